"""Linearizable reads that write no Raft entry, so they need one round trip and wait for no fsync.

Every completed transaction was applied by the member that answered it, and a restarted member serves clients
only after it has applied a new entry. So the highest revision among the local states of all members includes
every transaction that completed earlier. A majority would not suffice. See journal/ledger-reads.md.

The same holds for the version that begins a change of the voters, so no new voter can be overlooked.
"""

import asyncio
import functools
import math
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from guildhall.config import TlsConfig, Topology
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client.store import FAILOVER_DELAY_SECONDS, LATENCY_SMOOTHING, EtcdClient
from guildhall.ledger.etcd.supervisor.membership import CLAIM_KEY
from guildhall.ledger.keyspace.configuration import CONFIGURATION_READ, VERSION_KEY, track_configuration
from guildhall.ledger.keyspace.transactions import Condition, Get, Operation, TransactionResult
from guildhall.transport.hedging import HedgedRequest

# While reads go through the log, one in this interval also tries all members at once.
LOCAL_RETRY_INTERVAL_SECONDS = 0.5

_ReadFunction = Callable[[], Coroutine[Any, Any, TransactionResult]]
_HedgedRead = HedgedRequest[_ReadFunction, TransactionResult]


class LocalReadClient(EtcdClient):
    """Not for orchestrators: a standby would see a heartbeat as overdue that only waits for the disks."""

    def __init__(
        self, topology: Topology, tls: TlsConfig, tracker: ConfigurationTracker | None = None
    ) -> None:
        super().__init__(topology, tls, tracker)
        self._min_delay_seconds = FAILOVER_DELAY_SECONDS + topology.round_trip_seconds
        self._read_latency_seconds = topology.round_trip_seconds
        # Whether the log has answered the last hedged read, as it does while a member is unreachable.
        self._is_log_faster = False
        # The read that lost last, on the path that is now the second one.
        self._slower_read: asyncio.Task[TransactionResult] | None = None
        self._local_start_time = -math.inf
        self._local_failure_time = -math.inf

    async def run_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        run_logged = functools.partial(super().run_transaction, conditions, success, failure)
        if not all(isinstance(operation, Get) for operation in (*success, *failure)):
            return await run_logged()
        start_time = time.monotonic()
        run_local = functools.partial(self._read_locally, conditions, success, failure)
        result = await self._read_with_hedge(run_local, run_logged)
        latency_seconds = time.monotonic() - start_time
        self._read_latency_seconds += LATENCY_SMOOTHING * (latency_seconds - self._read_latency_seconds)
        return result

    async def _read_with_hedge(
        self, run_local: _ReadFunction, run_logged: _ReadFunction
    ) -> TransactionResult:
        """A read starts on the path that answered last, and is hedged on the other one."""
        run_first, run_second = (run_logged, run_local) if self._is_log_faster else (run_local, run_logged)
        read: _HedgedRead = HedgedRequest(Exception)
        read.add_attempt(run_first, self._tasks.start_redundant_task(run_first()))
        await self._wait_until_hedge(read)
        if answer := read.pop_answer():
            return answer.result
        if read.pending and run_second is run_logged:
            # If the silent member is the leader, the logged read would stall too before it starts this.
            self._start_failover()
        read.add_attempt(run_second, self._tasks.start_redundant_task(run_second()))
        if not (answer := await read.wait_for_answer()):
            raise dict(read.errors)[run_logged]
        self._is_log_faster = answer.target is run_logged
        self._slower_read = next(iter(read.pending), None)
        return answer.result

    async def _wait_until_hedge(self, read: _HedgedRead) -> None:
        """Return when the first attempt has ended, or when the other path should be tried."""
        has_ended, was_log_faster = False, self._is_log_faster
        is_retry_due = time.monotonic() - self._local_start_time > LOCAL_RETRY_INTERVAL_SECONDS
        if not (self._is_log_faster and is_retry_due):
            has_ended = await read.wait_for_attempt(self._min_delay_seconds + self._read_latency_seconds)
        # Further reads on a stalled path would each open connections, and so deepen an overload. If the paths
        # have changed places meanwhile, the stalled one is this read's own.
        if (
            not has_ended
            and self._is_log_faster == was_log_faster
            and self._slower_read
            and not self._slower_read.done()
        ):
            await read.wait_for_attempt(interrupt=self._slower_read)

    async def _read_locally(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation]
    ) -> TransactionResult:
        """While a member is down, each attempt only adds load to the others, which the log needs."""
        if time.monotonic() - self._local_failure_time < LOCAL_RETRY_INTERVAL_SECONDS:
            raise UnavailableError("a local read has just failed")
        try:
            return await self._read_all_members(conditions, success, failure)
        except UnavailableError:
            self._local_failure_time = time.monotonic()
            raise

    async def _read_all_members(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation]
    ) -> TransactionResult:
        """Read the values from the leader, which is rarely behind, and only the revision from the others."""
        self._local_start_time = time.monotonic()
        earlier_header = self._rollbacks.latest_header
        configuration = self._tracker.configuration
        if configuration.joint_voters:
            raise UnavailableError("the voters are changing")
        gateways = [member.gateway for member in self._rank_members()]
        checks = [Get(CLAIM_KEY), Get(VERSION_KEY)]
        answers = await asyncio.gather(
            gateways[0].read_locally(conditions, [*success, *checks], [*failure, *checks]),
            *(gateway.read_locally([], checks, []) for gateway in gateways[1:]),
        )
        headers = [header for header, _ in answers]
        results = [result for _, result in answers]
        if len({header.cluster_id for header in headers}) > 1:
            raise UnavailableError("the etcd members belong to different generations")
        stored_versions = [result.values.pop(VERSION_KEY, None) for result in results]
        if any(int(stored.value if stored else 0) != configuration.version for stored in stored_versions):
            _, result = await gateways[0].read_locally([], [CONFIGURATION_READ], [])
            track_configuration(self._tracker, result)
            if self._tracker.configuration is not configuration:
                return await self._read_all_members(conditions, success, failure)
            raise UnavailableError(f"a member has another configuration than version={configuration.version}")
        # A member that was replaced at another address can still answer, and would hide its successor.
        claim, *other_claims = {result.values.pop(CLAIM_KEY, None) for result in results}
        if other_claims or (claim and int(claim.value) in {header.member_id for header in headers}):
            raise UnavailableError("an etcd member may have been replaced")
        revisions = [header.revision for header in headers]
        latest_index = revisions.index(max(revisions))
        if not self._rollbacks.accept_header(headers[latest_index], earlier_header):
            raise UnavailableError(
                f"every etcd member is behind the earlier revision={earlier_header.revision}"
            )
        if latest_index == 0:
            return results[0]
        # The member's revision cannot decrease, and a successor serves only once it has caught up.
        _, result = await gateways[latest_index].read_locally(conditions, success, failure)
        return result
