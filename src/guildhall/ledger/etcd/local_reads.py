"""Linearizable reads that wait for no disk, for periods in which the Raft log is slow.

Every completed transaction was applied by the member that answered it, and a restarted member serves clients
only after it has applied a new entry. So the highest revision among the local states of all members includes
every transaction that completed earlier. A majority would not suffice. See journal/overload.md.
"""

import asyncio
import functools
import time
from collections.abc import Coroutine, Sequence
from typing import Any

from guildhall.config import TlsConfig, Topology
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client import MIN_HEDGE_DELAY_SECONDS, EtcdClient
from guildhall.ledger.etcd.membership import CLAIM_KEY
from guildhall.ledger.transactions import Condition, Get, Operation, TransactionResult

# After a local read has overtaken the log, reads bypass the log for this long.
BYPASS_SECONDS = 5.0


class LocalReadClient(EtcdClient):
    """Not for orchestrators: a standby would see a heartbeat as overdue that only waits for the disks."""

    def __init__(self, topology: Topology, tls: TlsConfig) -> None:
        super().__init__(topology, tls)
        self._delay_seconds = MIN_HEDGE_DELAY_SECONDS + 3 * topology.round_trip_seconds
        self._bypass_end_time = 0.0

    async def run_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        """A read starts on the path that answered last, and is hedged on the other one."""
        run_logged = functools.partial(super().run_transaction, conditions, success, failure)
        if not all(isinstance(operation, Get) for operation in (*success, *failure)):
            return await run_logged()
        run_local = functools.partial(self._read_all_members, conditions, success, failure)
        is_bypassing = time.monotonic() < self._bypass_end_time
        run_first, run_second = (run_local, run_logged) if is_bypassing else (run_logged, run_local)
        first = self._start_read(run_first())
        await asyncio.wait([first], timeout=self._delay_seconds)
        if first.done() and not first.exception():
            return first.result()
        second = self._start_read(run_second())
        pending = {first, second}
        while pending:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if winner := next((task for task in done if not task.exception()), None):
                if winner is second:
                    self._bypass_end_time = 0.0 if is_bypassing else time.monotonic() + BYPASS_SECONDS
                return winner.result()
        return (second if is_bypassing else first).result()

    def _start_read(self, read: Coroutine[Any, Any, TransactionResult]) -> asyncio.Task[TransactionResult]:
        """The slower read continues, because cancellation would close its connections."""
        task = self._start_task(read)
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        return task

    async def _read_all_members(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation]
    ) -> TransactionResult:
        branches = [(*operations, Get(CLAIM_KEY)) for operations in (success, failure)]
        reads = (member.gateway.read_locally(conditions, *branches) for member in self._rank_members())
        answers = await asyncio.gather(*reads)
        if len({header.cluster_id for header, _ in answers}) > 1:
            raise UnavailableError("the etcd members belong to different generations")
        # A member that was replaced at another address can still answer, and would hide its successor.
        claim, *other_claims = {result.values.pop(CLAIM_KEY, None) for _, result in answers}
        if other_claims or (claim and int(claim.value) in {header.member_id for header, _ in answers}):
            raise UnavailableError("an etcd member may have been replaced")
        return max((result for _, result in answers), key=lambda result: result.revision)
