"""Attributes CPU time, in any process, to the request that caused it."""

import asyncio
import contextlib
import contextvars
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")
# Receives CPU seconds, on the event loop's thread.
ChargeCost = Callable[[float], object]

_charge_cost: contextvars.ContextVar[ChargeCost | None] = contextvars.ContextVar("charge_cost", default=None)


@contextlib.contextmanager
def attribute_cost(charge_cost: ChargeCost) -> Iterator[None]:
    """Pass on the add_cost calls of the block and of the tasks that it starts, even if those outlive it."""
    token = _charge_cost.set(charge_cost)
    try:
        yield
    finally:
        _charge_cost.reset(token)


def add_cost(cpu_seconds: float) -> None:
    """Has no effect outside attribute_cost."""
    if charge_cost := _charge_cost.get():
        charge_cost(cpu_seconds)


class MeteredExecutor(ThreadPoolExecutor):
    """Passes the CPU time of each job to add_cost, in the context that submitted it."""

    def submit(self, function: Callable[..., T], /, *arguments: Any, **options: Any) -> Future[T]:
        loop = asyncio.get_running_loop()
        context = contextvars.copy_context()

        def run_job() -> T:
            start_seconds = time.thread_time()
            try:
                return function(*arguments, **options)
            finally:
                loop.call_soon_threadsafe(add_cost, time.thread_time() - start_seconds, context=context)

        return super().submit(run_job)
