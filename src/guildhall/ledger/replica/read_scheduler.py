"""Keeps the reads of API clients from delaying a replica's acknowledgements.

All threads share the interpreter lock, which the writer must reacquire after each system call. So only one
thread decodes history for clients, and it pauses while a group of steps is being stored.
"""

import asyncio
import contextlib
import enum
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from guildhall.errors import UnavailableError
from guildhall.ledger.request_cost import MeteredExecutor

T = TypeVar("T")

# Per thread pool. A further read raises UnavailableError, so that its caller tries another replica.
MAX_QUEUED_READS = 64
# A write that lasts longer is waiting for the disk or a peer, and does not need the interpreter lock.
WRITE_PRIORITY_SECONDS = 0.03
SCAN_THREAD_NAME = "replica-scan"


class ReadCost(enum.Enum):
    # Answered on the event loop, which costs less than a thread switch.
    MEMORY = enum.auto()
    # Reads a few files, mostly without the interpreter lock.
    FILE = enum.auto()
    # Decodes or replays up to a segment of records per segment that it covers.
    SCAN = enum.auto()


class ReadScheduler:
    def __init__(self) -> None:
        self._executors = {
            ReadCost.FILE: MeteredExecutor(2, "replica-file"),
            ReadCost.SCAN: MeteredExecutor(1, SCAN_THREAD_NAME),
        }
        self._index_executor = ThreadPoolExecutor(1, SCAN_THREAD_NAME)
        self._queue_lengths: Counter[ReadCost] = Counter()
        self._is_writer_idle = threading.Event()
        self._priority_end_time = 0.0

    def close(self) -> None:
        for executor in (*self._executors.values(), self._index_executor):
            executor.shutdown(cancel_futures=True)

    @contextlib.contextmanager
    def prioritize_write(self) -> Iterator[None]:
        self._priority_end_time = time.monotonic() + WRITE_PRIORITY_SECONDS
        self._is_writer_idle.clear()
        try:
            yield
        finally:
            self._is_writer_idle.set()

    def yield_to_writer(self) -> None:
        """Block a scanning thread during prioritize_write. Has no effect on other threads."""
        remaining_seconds = self._priority_end_time - time.monotonic()
        if remaining_seconds > 0 and threading.current_thread().name.startswith(SCAN_THREAD_NAME):
            self._is_writer_idle.wait(remaining_seconds)

    async def run_read(self, read: Callable[[], T], cost: ReadCost, *, is_for_client: bool) -> T:
        """Run read and pass its CPU time to add_cost. Cancellation drops a read that has not started.

        Training and repair depend on the reads that are not for a client, so those bypass the queues.
        """
        if cost is ReadCost.MEMORY:
            return read()
        if not is_for_client:
            return await asyncio.to_thread(read)
        if self._queue_lengths[cost] >= MAX_QUEUED_READS:
            raise UnavailableError(f"the replica is overloaded: max_queued_reads={MAX_QUEUED_READS}")
        self._queue_lengths[cost] += 1
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executors[cost], read)
        finally:
            self._queue_lengths[cost] -= 1

    async def run_indexing(self, build_index: Callable[[], None]) -> None:
        await asyncio.get_running_loop().run_in_executor(self._index_executor, build_index)
