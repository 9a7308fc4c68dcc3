"""Scorers use only idle cores, except while other work on the host leaves them none."""

import asyncio
import contextlib
import os
import time
from collections import deque

import psutil

NICENESS = 19
# A scorer is starved if it is runnable throughout this window, while it and its worker together use less than
# MIN_CORE_SHARE. A busy worker indicates a long traversal, which is meant to preempt scoring.
STARVATION_WINDOW_SECONDS = 3.0
SAMPLES_PER_WINDOW = 6
MIN_CORE_SHARE = 0.15
# A process cannot raise its priority, so a starved scorer is replaced. The new one lowers it after this time.
NORMAL_PRIORITY_SECONDS = 60.0


def lower_priority() -> None:
    os.nice(NICENESS)
    # Unlike the niceness, this policy yields the core as soon as a traversal needs it. gVisor rejects it.
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


async def wait_for_starvation(process: psutil.Process) -> None:
    """Return once process is starved at low priority. Raises psutil.NoSuchProcess if it exits."""
    cpu_seconds: deque[float] = deque(maxlen=SAMPLES_PER_WINDOW + 1)
    min_cpu_seconds = MIN_CORE_SHARE * STARVATION_WINDOW_SECONDS
    while len(cpu_seconds) <= SAMPLES_PER_WINDOW or cpu_seconds[-1] - cpu_seconds[0] >= min_cpu_seconds:
        await asyncio.sleep(STARVATION_WINDOW_SECONDS / SAMPLES_PER_WINDOW)
        if process.status() == psutil.STATUS_RUNNING and process.nice() > os.nice(0):
            cpu_seconds.append(sum(process.cpu_times()[:2]) + time.process_time())
        else:
            cpu_seconds.clear()
