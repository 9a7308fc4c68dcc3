"""The process-wide state that a simulation replaces: clocks, randomness, threads, fsync, TLS and sizes."""

import asyncio
import contextlib
import errno
import functools
import gc
import logging
import os
import random
import sys
import time
from collections.abc import Callable, Hashable, Iterator
from typing import TypeVar, cast
from unittest.mock import patch

from guildhall.backends.selection import BACKEND_VARIABLE, BACKENDS
from guildhall.system.computation_runner import ComputationRunner
from guildhall.testing.simulator.backend import SimulatedBackend
from guildhall.testing.simulator.loop import Scheduler, VirtualLoop
from guildhall.testing.simulator.network import Process

T = TypeVar("T")

# By package. With these values, a short run with a few members and parameters does what a large one does.
_CONSTANTS: dict[str, dict[str, float]] = {
    # Replicas seal segments, install snapshots and read old states from disk.
    "ledger": {"STEPS_PER_SEGMENT": 8, "RECENT_STATE_COUNT": 2},
    # Steps are planned ahead.
    "orchestrator": {"RATE_WINDOW_SIZE": 3},
    # A step of five members closes without one of them, and a few visits suffice as evidence.
    "scheduling": {
        "VISITS_PER_OVERDUE_VISIT": 4,
        "GRACE_VISIT_COUNT": 5,
        "PRIOR_VISIT_COUNT": 64,
        "NEAR_VISIT_COUNT": 4,
    },
    # Sums have several slices, and probes and draws are divided among jobs and hosts.
    "dataplane": {"MIN_SLICE_BYTES": 4, "SEGMENT_BYTES": 1 << 26},
    "scoring": {"MULTIPLICATIONS_PER_JOB": 1, "MIN_SAMPLES_PER_JOB": 4, "MIN_DRAW_JOBS_PER_HOST": 2},
}
FSYNC_FAILURE_PROBABILITY = 0.3
INLINE_PROBABILITY = 0.7
MAX_COMPUTATION_SECONDS = 0.05
GARBAGE_COLLECTION_INTERVAL_SECONDS = 2.0


@contextlib.contextmanager
def virtualize_environment(scheduler: Scheduler) -> Iterator[None]:
    """Enter this after importing the roles' modules, and use no real cluster until it exits."""
    random.seed(scheduler.random.random())

    async def run_computation(_: ComputationRunner, kind: Hashable, compute: Callable[[], T]) -> T:
        await asyncio.sleep(scheduler.random.uniform(0, MAX_COMPUTATION_SECONDS))
        return compute()

    with (
        patch.multiple(
            time,
            time=lambda: scheduler.now,
            monotonic=lambda: scheduler.now,
            process_time=_get_cpu_seconds,
            thread_time=_get_cpu_seconds,
        ),
        patch.multiple(
            ComputationRunner,
            run_computation=run_computation,
            can_run_inline=lambda *_: scheduler.random.random() < INLINE_PROBABILITY,
        ),
        patch.dict(BACKENDS, simulated=SimulatedBackend),
        patch.dict(os.environ, {BACKEND_VARIABLE: "simulated"}),
        patch("os.fsync", _simulate_fsync),
        patch("ssl.SSLContext"),
        patch("guildhall.transport.connection.open_listener", _open_listener),
        _replace_constants(),
        _schedule_garbage_collection(scheduler),
        _report_logged_exceptions(),
    ):
        yield


@contextlib.contextmanager
def _replace_constants() -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for package, constants in _CONSTANTS.items():
            prefix = f"guildhall.{package}."
            for module in [module for name, module in sys.modules.items() if name.startswith(prefix)]:
                for constant in constants.keys() & vars(module).keys():
                    stack.enter_context(patch.object(module, constant, constants[constant]))
        yield


@contextlib.contextmanager
def _schedule_garbage_collection(scheduler: Scheduler) -> Iterator[None]:
    """A collection releases arena slots, so its time must not depend on the process's earlier allocations."""

    def collect_garbage() -> None:
        gc.collect()
        scheduler.schedule_call(GARBAGE_COLLECTION_INTERVAL_SECONDS, collect_garbage)

    _freeze_existing_objects()
    collect_garbage()
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


@functools.cache
def _freeze_existing_objects() -> None:
    """Make later collections skip the objects of the loaded libraries."""
    gc.collect()
    gc.freeze()


class _ExceptionReporter(logging.Handler):
    """A worker survives an unexpected exception by ending the epoch, and only logs its traceback."""

    def emit(self, record: logging.LogRecord) -> None:
        process = asyncio._get_running_loop()
        if record.exc_info and isinstance(process, Process) and process.identity.role == "worker":
            process.call_exception_handler({"exception": record.exc_info[1]})
        # Another handler may keep the record, and an exception in its arguments would keep slots allocated.
        record.msg = record.getMessage()
        record.args = None


@contextlib.contextmanager
def _report_logged_exceptions() -> Iterator[None]:
    logger = logging.getLogger("guildhall")
    logger.addHandler(handler := _ExceptionReporter())
    try:
        yield
    finally:
        logger.removeHandler(handler)


async def _open_listener(
    create_protocol: Callable[[], asyncio.Protocol], host: str, port: int, _: object
) -> object:
    return await asyncio.get_running_loop().create_server(create_protocol, host, port)


def _get_cpu_seconds() -> float:
    process = cast(Process, asyncio.get_running_loop())
    return process.cpu_share * (process.time() - process.paused_seconds)


def _simulate_fsync(_: int) -> None:
    loop = asyncio._get_running_loop()
    if (
        isinstance(loop, VirtualLoop)
        and loop.time() < loop.disk_recovery_time
        and loop.scheduler.random.random() < FSYNC_FAILURE_PROBABILITY
    ):
        raise OSError(errno.EIO, "simulated fsync failure")
