"""Starts an etcd election as soon as the leader is unreachable, instead of after the election timeout.

That timeout must exceed the slowest fsync, or no election completes. A stalled client can tell a slow disk
from an unreachable process, so it sends a follower the Raft message of a leadership transfer. Raft is safe
whenever a member campaigns, and no read relies on a lease. See journal/etcd-failover.md.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Mapping

import aiohttp

from guildhall.config import ReplicaEndpoint, Topology
from guildhall.errors import GuildhallError
from guildhall.ledger.etcd.client.gateway import (
    Gateway,
    MemberStatus,
    ResponseHeader,
    format_address,
    get_client_url,
)
from guildhall.ledger.etcd.client.probes import (
    ANSWER_ROUND_TRIP_COUNT,
    MIN_ANSWER_TIMEOUT_SECONDS,
    TICK_SECONDS,
    MemberProber,
)
from guildhall.ledger.etcd.log_files.protobuf import encode_fields

# A candidate has lost if it does not lead this long, plus two transactions. Each loss doubles that.
MIN_CAMPAIGN_TIMEOUT_SECONDS = 0.08
# Each voter must also answer this many probes during that time, so that a slow one has had time to vote.
CAMPAIGN_PROBE_COUNT = 3
MAX_CAMPAIGNS_PER_MEMBER = 2
# raftpb.MessageType
_TIMEOUT_NOW = 14

logger = logging.getLogger(__name__)

_Statuses = Mapping[ReplicaEndpoint, MemberStatus]


class LeaderFailover:
    """One attempt, for one stall. latency_seconds is the usual duration of a transaction.

    previous_leader is the replica that the caller last saw leading.
    """

    def __init__(
        self,
        prober: MemberProber,
        topology: Topology,
        latency_seconds: float,
        previous_leader: ReplicaEndpoint | None = None,
    ) -> None:
        # The caller sets this when a transaction succeeds, which proves that a leader works. Cancellation
        # would instead close the connections of the running requests.
        self.is_obsolete = False
        self._prober = prober
        self._topology = topology
        self._previous_leader = previous_leader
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
            return await self._elect_leader(replicas)
        return None

    async def _elect_leader(self, replicas: list[ReplicaEndpoint]) -> ReplicaEndpoint | None:
        fast_replicas = [replica for replica in replicas if not self._prober.is_slow(replica)] or replicas
        slow_replicas = [replica for replica in replicas if replica not in fast_replicas]
        statuses = await self._read_statuses(fast_replicas)
        if slow_replicas and not _find_leader(statuses) and self._previous_leader in (None, *replicas):
            statuses = await self._read_statuses(replicas)
        # Clients try the same order. A candidate loses if its log is shorter than a voter's.
        candidates = sorted(fast_replicas, key=lambda each: -statuses[each].commit_index) + slow_replicas
        # A status has the term of the last applied entry, so it does not show a lost election.
        first_term = max(status.term for status in statuses.values())
        for index, candidate in enumerate(MAX_CAMPAIGNS_PER_MEMBER * candidates):
            if self.is_obsolete or _find_leader(statuses):
                break
            await self._start_campaign(candidate, statuses[candidate], first_term + index)
            votes = self._prober.start_task(
                self._wait_for_votes(replicas, self._campaign_timeout_seconds * 2**index)
            )
            while not _find_leader(statuses := await self._read_statuses(fast_replicas)) and not votes.done():
                await asyncio.sleep(TICK_SECONDS)
            votes.cancel()
            if slow_replicas and not _find_leader(statuses):
                statuses = await self._read_statuses(replicas)
        return _find_leader(statuses)

    async def _list_reachable_replicas(self) -> list[ReplicaEndpoint]:
        """A majority that answers slowly, as on an overloaded client, extends the others' timeout."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        probes = {replica: self._prober.start_probe(replica) for replica in self._topology.replicas}
        while pending := {replica: probe for replica, probe in probes.items() if not probe.done()}:
            answered = _list_answered_replicas(probes)
            if len(answered) >= self._topology.quorum_size:
                break
            # A leader whose probe has failed cannot be disturbed, so a slow voter's answer is not awaited.
            has_leader_failed = self._previous_leader in probes.keys() - pending.keys() - set(answered)
            if has_leader_failed and answered and all(map(self._prober.is_slow, pending)):
                return [*answered, *pending]
            timeout_seconds = TICK_SECONDS if has_leader_failed else None
            await asyncio.wait(pending.values(), timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
        elapsed_seconds = loop.time() - start_time
        # A vote can take as long as the slowest answer of the majority.
        self._campaign_timeout_seconds += elapsed_seconds
        remaining_seconds = max(self._answer_timeout_seconds - elapsed_seconds, elapsed_seconds / 2)
        for _ in range(math.ceil(remaining_seconds / TICK_SECONDS)):
            await asyncio.wait(probes.values(), timeout=TICK_SECONDS)
            if all(probe.done() for probe in probes.values()):
                break
        return _list_answered_replicas(probes)

    async def _read_statuses(self, replicas: list[ReplicaEndpoint]) -> _Statuses:
        gateways = [_create_gateway(self._prober, replica) for replica in replicas]
        statuses = await asyncio.gather(*(gateway.read_status() for gateway in gateways))
        return dict(zip(replicas, statuses, strict=True))

    async def _start_campaign(self, replica: ReplicaEndpoint, status: MemberStatus, term: int) -> None:
        logger.warning("etcd has no reachable leader in term=%d; %s campaigns", term, replica.name)
        address = format_address(replica.host, replica.etcd_peer_port)
        async with asyncio.timeout(self._prober.request_timeout_seconds):
            await request_campaign(self._prober.session, address, status.header, status.version, term)

    async def _wait_for_votes(self, replicas: list[ReplicaEndpoint], timeout_seconds: float) -> None:
        for _ in range(CAMPAIGN_PROBE_COUNT):
            await asyncio.sleep(timeout_seconds / CAMPAIGN_PROBE_COUNT)
            await asyncio.wait([self._prober.start_probe(replica) for replica in replicas])


async def request_campaign(
    session: aiohttp.ClientSession, peer_address: str, member: ResponseHeader, version: str, term: int
) -> None:
    """The member ignores the message once term has passed, so concurrent clients start one election."""
    message = encode_fields({1: _TIMEOUT_NOW, 2: member.member_id, 4: term})  # raftpb.Message
    headers = {"X-Etcd-Cluster-ID": f"{member.cluster_id:x}", "X-Server-Version": version}
    async with session.post(
        f"https://{peer_address}/raft", data=message, headers=headers, raise_for_status=True
    ):
        pass


async def replace_slow_leader(prober: MemberProber, topology: Topology, leader: ReplicaEndpoint) -> None:
    """Have a slow leader hand over if every majority needs it. LeaderFailover covers the other cases.

    A forced election would fail, because the leader keeps appending entries that the candidate lacks.
    """
    live_replicas = [replica for replica in topology.replicas if not prober.is_down(replica)]
    successors = [replica for replica in live_replicas if not prober.is_slow(replica)]
    if len(live_replicas) == topology.quorum_size and successors and prober.is_slow(leader):
        with contextlib.suppress(GuildhallError):
            status = await _create_gateway(prober, successors[0]).read_status()
            logger.warning("the etcd leader %s is slow; it hands over to %s", leader.name, successors[0].name)
            await _create_gateway(prober, leader).transfer_leadership(status.header.member_id)


def _create_gateway(prober: MemberProber, replica: ReplicaEndpoint) -> Gateway:
    return Gateway(prober.session, get_client_url(replica), prober.request_timeout_seconds)


def _list_answered_replicas(probes: Mapping[ReplicaEndpoint, asyncio.Task[bool]]) -> list[ReplicaEndpoint]:
    return [replica for replica, probe in probes.items() if probe.done() and probe.result()]


def _find_leader(statuses: _Statuses) -> ReplicaEndpoint | None:
    return next((replica for replica, status in statuses.items() if status.is_leader), None)
