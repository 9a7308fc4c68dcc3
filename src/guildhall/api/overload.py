"""Keeps a server responsive when all callers together send more reads than it can answer."""

import asyncio
import math
from collections.abc import Awaitable, Callable

from guildhall.api.anonymous import REFUSAL_DELAY_SECONDS
from guildhall.errors import UnavailableError
from guildhall.ledger.control.metadata import LedgerView

# A caller's only pending read is admitted beyond this, so the number of members bounds the excess.
MAX_WAITING_READS = 512
# Once half of the queue is in use, the rest is for callers with at most this many pending reads.
MAX_READS_PER_CALLER_UNDER_OVERLOAD = 4
# An edit takes about 20 iterations of the event loop, so each iteration must be short.
READS_PER_ITERATION = 4
# Without this limit, the refusals for thousands of connections would leave no CPU time for reads.
MAX_REFUSALS_PER_SECOND = 500
MAX_REFUSAL_DELAY_SECONDS = 8.0


class OverloadError(UnavailableError):
    """The read was refused before any work."""


class RefusalPacer:
    """A refused connection sends no further request until it has its response."""

    def __init__(self) -> None:
        self._last_send_time = -math.inf

    def reserve_delay(self, now: float) -> float:
        """Return how many seconds one more refusal waits before it is sent."""
        queue_seconds = self._last_send_time + 1 / MAX_REFUSALS_PER_SECOND - now
        delay_seconds = min(max(REFUSAL_DELAY_SECONDS, queue_seconds), MAX_REFUSAL_DELAY_SECONDS)
        self._last_send_time = now + delay_seconds
        return delay_seconds


class ReadAdmission:
    def __init__(self, read_view: Callable[[], Awaitable[LedgerView]]) -> None:
        self._read_view = read_view
        self._waiting_count = 0
        self._iteration_slots = asyncio.Semaphore(READS_PER_ITERATION)

    async def read_view(self, caller_pending_count: int) -> LedgerView:
        """Return a linearizable view once the read may run, or raise OverloadError."""
        has_few_pending_reads = caller_pending_count <= MAX_READS_PER_CALLER_UNDER_OVERLOAD
        max_waiting_count = MAX_WAITING_READS if has_few_pending_reads else MAX_WAITING_READS // 2
        if caller_pending_count > 1 and self._waiting_count >= max_waiting_count:
            raise OverloadError(f"the server is overloaded: waiting_read_count={self._waiting_count}")
        self._waiting_count += 1
        try:
            view = await self._read_view()
            async with self._iteration_slots:
                await asyncio.sleep(0)
            return view
        finally:
            self._waiting_count -= 1
