"""Virtual time, and processes that can be paused and killed. Each process is an asyncio event loop."""

import asyncio
import heapq
import itertools
import logging
import random
from collections import deque
from collections.abc import Callable, Coroutine
from contextvars import Context
from typing import Any

TIMER_RESOLUTION_SECONDS = 1e-6
MAX_THREAD_JOB_SECONDS = 0.003


class ViolationError(Exception):
    """The simulated cluster broke a guarantee, or one of its processes raised an unexpected exception."""


class Scheduler:
    """Runs callbacks in order of virtual time. Every random choice of a simulation comes from random."""

    def __init__(self, seed: int) -> None:
        self.now = 0.0
        self.random = random.Random(seed)
        self.sequence = itertools.count()
        self.failure: ViolationError | None = None
        self._queue: list[tuple[float, int, Callable[..., object], tuple[object, ...]]] = []

    def schedule_call(
        self, delay_seconds: float, callback: Callable[..., object], *arguments: object
    ) -> None:
        heapq.heappush(self._queue, (self.now + delay_seconds, next(self.sequence), callback, arguments))

    def advance_time(self, duration_seconds: float) -> None:
        end_time = self.now + duration_seconds
        while self._queue and self._queue[0][0] <= end_time:
            self.now, _, callback, arguments = heapq.heappop(self._queue)
            callback(*arguments)
            if self.failure:
                raise self.failure
        self.now = end_time

    def run_until(
        self, predicate: Callable[[], object], timeout_seconds: float, interval_seconds: float = 0.1
    ) -> bool:
        """Advance time until predicate holds, and return whether it did within timeout_seconds."""
        deadline = self.now + timeout_seconds
        while not predicate():
            if self.now >= deadline:
                return False
            self.advance_time(interval_seconds)
        return True


class _OrderedTask(asyncio.Task[Any]):
    """Hashes by creation order instead of address, so that iterating over a set of tasks is reproducible."""

    def __init__(self, coroutine: Coroutine[Any, Any, Any], loop: "VirtualLoop", **options: Any) -> None:
        self._sequence = next(loop.scheduler.sequence)
        super().__init__(coroutine, loop=loop, **options)

    def __hash__(self) -> int:
        return self._sequence


class VirtualLoop(asyncio.BaseEventLoop):
    """Code outside the process must enter it through deliver_call, and only from a Scheduler callback."""

    def __init__(self, name: str, scheduler: Scheduler) -> None:
        super().__init__()
        self.name = name
        self.scheduler = scheduler
        self.is_alive = True
        # Until this time, some of the process's fsync calls fail.
        self.disk_recovery_time = 0.0
        self._pause_count = 0
        self._pause_time = 0.0
        # The total of the pauses that have ended.
        self.paused_seconds = 0.0
        self._ready_handles: deque[asyncio.Handle] = deque()
        self._live_tasks: set[asyncio.Task[Any]] = set()
        self._executor_idle_times: dict[object, float] = {}

    def start_main(self, main: Callable[[], Coroutine[Any, Any, object]]) -> None:
        # Calling result passes an exception of main to call_exception_handler.
        self.deliver_call(lambda: self.create_task(main()).add_done_callback(lambda task: task.result()))

    def deliver_call(self, callback: Callable[..., object], *arguments: object) -> None:
        self._deliver_handle(asyncio.Handle(callback, arguments, self))

    def pause_process(self) -> None:
        if not self._pause_count:
            self._pause_time = self.time()
        self._pause_count += 1

    def resume_process(self) -> None:
        self._pause_count -= 1
        if not self._pause_count:
            self.paused_seconds += self.time() - self._pause_time
            self._run_ready_handles()

    def throttle_process(
        self, duration_seconds: float, period_seconds: float, running_fraction: float
    ) -> None:
        """Let the process run only during running_fraction of each period."""
        stopped_seconds = (1 - running_fraction) * period_seconds
        for index in range(int(duration_seconds / period_seconds)):
            self.scheduler.schedule_call(index * period_seconds, self.pause_process)
            self.scheduler.schedule_call(index * period_seconds + stopped_seconds, self.resume_process)

    def kill_process(self) -> None:
        """Unwind all tasks. Their cleanup has no outside effect, because a dead process performs no I/O."""
        self.is_alive = False
        self._run_ready_handles()
        while self._live_tasks:
            for task in list(self._live_tasks):
                task.cancel()
            self._run_ready_handles()
        self.close()

    def time(self) -> float:
        return self.scheduler.now

    def call_soon(self, callback: Any, *arguments: Any, context: Context | None = None) -> asyncio.Handle:  # type: ignore[override]
        self._ready_handles.append(handle := asyncio.Handle(callback, arguments, self, context))
        return handle

    def call_at(  # type: ignore[override]
        self, when: float, callback: Any, *arguments: Any, context: Context | None = None
    ) -> asyncio.TimerHandle:
        handle = asyncio.TimerHandle(when, callback, arguments, self, context)
        delay_seconds = max(0.0, when - self.time()) + TIMER_RESOLUTION_SECONDS
        self.scheduler.schedule_call(delay_seconds, self._deliver_handle, handle)
        return handle

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        self._live_tasks.add(task := _OrderedTask(coro, self, **options))
        task.add_done_callback(self._live_tasks.discard)
        return task

    def run_in_executor(self, executor: Any, func: Any, *arguments: Any) -> asyncio.Future[Any]:  # type: ignore[override]
        """Run func atomically after a random delay. An explicit executor runs its jobs in order."""
        future = self.create_future()
        start_time = max(self.time(), self._executor_idle_times.get(executor, 0.0))
        end_time = start_time + self.scheduler.random.uniform(0, MAX_THREAD_JOB_SECONDS)
        if executor is not None:
            self._executor_idle_times[executor] = end_time
        self.call_at(end_time, self._run_job, future, lambda: func(*arguments))
        return future

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        if self.is_alive and self.scheduler.failure is None:
            error = context.get("exception")
            self.scheduler.failure = ViolationError(f"{self.name} failed: {error or context['message']!r}")
            self.scheduler.failure.__cause__ = error

    def _run_job(self, future: asyncio.Future[Any], job: Callable[[], object]) -> None:
        if not self.is_alive:
            return
        try:
            result = job()
        except Exception as error:
            if not future.done():
                future.set_exception(error)
        else:
            if not future.done():
                future.set_result(result)

    def _deliver_handle(self, handle: asyncio.Handle) -> None:
        if self.is_alive and not handle.cancelled():
            self._ready_handles.append(handle)
            if not self._pause_count:
                self._run_ready_handles()

    def _run_ready_handles(self) -> None:
        asyncio._set_running_loop(self)
        try:
            while self._ready_handles:
                if not (handle := self._ready_handles.popleft()).cancelled():
                    handle._run()
        finally:
            asyncio._set_running_loop(None)


def add_process_name(record: logging.LogRecord) -> bool:
    """A logging filter that attributes record to the simulated process that is running."""
    loop = asyncio._get_running_loop()
    record.processName = loop.name if isinstance(loop, VirtualLoop) else "simulator"
    return True
