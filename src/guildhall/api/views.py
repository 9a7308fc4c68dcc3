"""Bounds the rate of the etcd transactions that concurrent read requests cause."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence

from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.keyspace.batching import Batcher

# A read costs more CPU time in etcd than five requests in this server.
# See journal/service-overhead.md for the trade-off.
READ_INTERVAL_SECONDS = 0.02
# The interval applies for this long after two requests overlapped. A sequential client is never delayed.
CONCURRENCY_WINDOW_SECONDS = 0.1


class ViewThrottle:
    """Delays a read so that more requests share it. No view is reused, so each one is linearizable."""

    def __init__(self, read_view: Callable[[], Awaitable[LedgerView]], max_running_count: int = 1) -> None:
        self._read_view = read_view
        self._reads: Batcher[None, LedgerView] = Batcher(
            self._read_batch, max_running_count=max_running_count
        )
        self._request_count = 0
        self._overlap_time = -math.inf

    async def read_view(self) -> LedgerView:
        if self._request_count:
            self._overlap_time = asyncio.get_running_loop().time()
        self._request_count += 1
        try:
            return await self._reads.submit_request(None)
        finally:
            self._request_count -= 1

    async def _read_batch(self, requests: Sequence[None]) -> list[LedgerView]:
        now = asyncio.get_running_loop().time()
        if now - self._overlap_time < CONCURRENCY_WINDOW_SECONDS:
            self._reads.next_start_time = now + READ_INTERVAL_SECONDS
        return [await self._read_view()] * len(requests)
