"""The process-wide state that a simulation replaces: clocks, randomness, fsync, TLS and store sizes."""

import asyncio
import contextlib
import errno
import random
import sys
import time
from collections.abc import Iterator
from unittest.mock import patch

from guildhall.testing.simulator.loop import Scheduler, VirtualLoop

# Small enough that a short run seals segments, installs snapshots and reads old states from disk.
_LEDGER_CONSTANTS = {"STEPS_PER_SEGMENT": 8, "RECENT_STATE_COUNT": 2}
FSYNC_FAILURE_PROBABILITY = 0.3


@contextlib.contextmanager
def virtualize_environment(scheduler: Scheduler) -> Iterator[None]:
    """Enter this after importing the ledger's modules, and use no real cluster until it exits."""
    random.seed(scheduler.random.random())
    patches = [
        patch.object(module, constant, value)
        for name, module in list(sys.modules.items())
        if name.startswith("guildhall.ledger.")
        for constant, value in _LEDGER_CONSTANTS.items()
        if hasattr(module, constant)
    ]
    with (
        patch.multiple(time, time=lambda: scheduler.now, monotonic=lambda: scheduler.now),
        patch("os.fsync", _simulate_fsync),
        patch("ssl.SSLContext"),
        contextlib.ExitStack() as stack,
    ):
        for constant_patch in patches:
            stack.enter_context(constant_patch)
        yield


def _simulate_fsync(_: int) -> None:
    loop = asyncio._get_running_loop()
    if (
        isinstance(loop, VirtualLoop)
        and loop.time() < loop.disk_recovery_time
        and loop.scheduler.random.random() < FSYNC_FAILURE_PROBABILITY
    ):
        raise OSError(errno.EIO, "simulated fsync failure")
