"""Starts an etcd election as soon as the leader is unreachable, instead of after the election timeout.

That timeout must exceed the slowest fsync, or no election completes. A stalled client can tell a slow disk
from an unreachable process, so it sends a follower the Raft message of a leadership transfer. Raft is safe
whenever a member campaigns, and no read relies on a lease. See journal/etcd-failover.md.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine, Mapping
from typing import Any

import aiohttp

from guildhall.config import ReplicaEndpoint, Topology
from guildhall.errors import GuildhallError
from guildhall.ledger.etcd.gateway import Gateway, MemberStatus, format_address, get_client_url
from guildhall.ledger.etcd.protobuf import encode_fields

# A member counts as unreachable after this time, plus the round trips of a new TLS connection and a request.
MIN_ANSWER_TIMEOUT_SECONDS = 0.04
ANSWER_ROUND_TRIP_COUNT = 4
# A candidate has lost if it does not lead this long, plus two transactions. Each loss doubles that.
MIN_CAMPAIGN_TIMEOUT_SECONDS = 0.08
MAX_CAMPAIGNS_PER_MEMBER = 2
# In units of Topology.failure_timeout_seconds. A slow member needs several of its stalls for a handshake.
REQUEST_TIMEOUT_FACTOR = 5
POLL_INTERVAL_SECONDS = 0.005
# raftpb.MessageType
_TIMEOUT_NOW = 14

logger = logging.getLogger(__name__)

_ProbeStarter = Callable[[Coroutine[Any, Any, bool]], asyncio.Task[bool]]
_Statuses = Mapping[ReplicaEndpoint, MemberStatus]


class LeaderFailover:
    """One attempt, for one stall. latency_seconds is the usual duration of a transaction.

    start_task runs the probes, which can outlast replace_leader: cancellation aborts a TLS handshake.
    """

    def __init__(
        self,
        session: aiohttp.ClientSession,
        topology: Topology,
        latency_seconds: float,
        start_task: _ProbeStarter,
    ) -> None:
        # The caller sets this when a transaction succeeds, which proves that a leader works. Cancellation
        # would instead close the connections of the running requests.
        self.is_obsolete = False
        self._session = session
        self._start_task = start_task
        self._topology = topology
        self._request_timeout_seconds = REQUEST_TIMEOUT_FACTOR * topology.failure_timeout_seconds
        self._answer_timeout_seconds = MIN_ANSWER_TIMEOUT_SECONDS + max(
            ANSWER_ROUND_TRIP_COUNT * topology.round_trip_seconds, latency_seconds
        )
        self._campaign_timeout_seconds = MIN_CAMPAIGN_TIMEOUT_SECONDS + 2 * latency_seconds

    async def replace_leader(self) -> ReplicaEndpoint | None:
        """Return the replica that leads the reachable majority, after an election if none did.

        Returns None if all members or no majority are reachable, or if every candidate loses; etcd's own
        timeout then applies.
        """
        replicas = await self._list_reachable_replicas()
        if len(replicas) == len(self._topology.replicas):
            # The leader may have failed just after it answered.
            await asyncio.sleep(self._campaign_timeout_seconds)
            replicas = replicas if self.is_obsolete else await self._list_reachable_replicas()
        if self.is_obsolete or not self._topology.quorum_size <= len(replicas) < len(self._topology.replicas):
            return None
        with contextlib.suppress(GuildhallError, aiohttp.ClientError, OSError):
            statuses = await self._read_statuses(replicas)
            # All clients try the same order. A candidate loses if its log is shorter than a voter's.
            candidates = sorted(replicas, key=lambda replica: -statuses[replica].commit_index)
            # A status has the term of the last applied entry, so it does not show a lost election.
            first_term = max(status.term for status in statuses.values())
            for index, candidate in enumerate(MAX_CAMPAIGNS_PER_MEMBER * candidates):
                if not (self.is_obsolete or _find_leader(statuses)):
                    await self._start_campaign(candidate, statuses[candidate], first_term + index)
                    statuses = await self._wait_for_leader(
                        replicas, self._campaign_timeout_seconds * 2**index
                    )
            return _find_leader(statuses)
        return None

    async def _list_reachable_replicas(self) -> list[ReplicaEndpoint]:
        """A majority that answers slowly, as on an overloaded client, extends the others' timeout."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        probes = {self._start_task(self._is_reachable(each)): each for each in self._topology.replicas}
        pending = set(probes)
        while (
            pending and sum(probe.done() and probe.result() for probe in probes) < self._topology.quorum_size
        ):
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        elapsed_seconds = loop.time() - start_time
        # A vote can take as long as the slowest answer of the majority.
        self._campaign_timeout_seconds += elapsed_seconds
        await asyncio.wait(
            probes, timeout=max(self._answer_timeout_seconds - elapsed_seconds, elapsed_seconds / 2)
        )
        return [replica for probe, replica in probes.items() if probe.done() and probe.result()]

    async def _is_reachable(self, replica: ReplicaEndpoint) -> bool:
        """Unlike a status request, /version never waits for the member's disk."""
        try:
            async with (
                asyncio.timeout(self._request_timeout_seconds),
                self._session.get(f"{get_client_url(replica)}/version") as reply,
            ):
                await reply.read()
        except (aiohttp.ClientError, OSError):
            return False
        return True

    async def _read_statuses(self, replicas: list[ReplicaEndpoint]) -> _Statuses:
        timeout_seconds = self._request_timeout_seconds
        gateways = [Gateway(self._session, get_client_url(replica), timeout_seconds) for replica in replicas]
        statuses = await asyncio.gather(*(gateway.read_status() for gateway in gateways))
        return dict(zip(replicas, statuses, strict=True))

    async def _start_campaign(self, replica: ReplicaEndpoint, status: MemberStatus, term: int) -> None:
        """The member ignores the message once term has passed, so concurrent clients start one."""
        logger.warning("etcd has no reachable leader in term=%d; %s campaigns", term, replica.name)
        member_id = status.header.member_id
        message = encode_fields({1: _TIMEOUT_NOW, 2: member_id, 4: term})  # raftpb.Message
        url = f"https://{format_address(replica.host, replica.etcd_peer_port)}/raft"
        headers = {"X-Etcd-Cluster-ID": f"{status.header.cluster_id:x}", "X-Server-Version": status.version}
        async with (
            asyncio.timeout(self._request_timeout_seconds),
            self._session.post(url, data=message, headers=headers, raise_for_status=True),
        ):
            pass

    async def _wait_for_leader(self, replicas: list[ReplicaEndpoint], timeout_seconds: float) -> _Statuses:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        while not _find_leader(statuses := await self._read_statuses(replicas)) and loop.time() < deadline:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return statuses


def _find_leader(statuses: _Statuses) -> ReplicaEndpoint | None:
    return next((replica for replica, status in statuses.items() if status.is_leader), None)
