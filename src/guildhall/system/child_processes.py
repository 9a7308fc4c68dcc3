"""What a process and the children that it forks for its computations need to know about each other."""

import asyncio
import contextlib
import gc
import os
import signal
import stat

import psutil

STOP_CHECK_INTERVAL_SECONDS = 0.5


def detach_from_parent() -> None:
    """Drop the signal handlers and sockets inherited by fork, which would keep closed connections open."""
    gc.freeze()
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if number > 2 and stat.S_ISSOCK(os.fstat(number).st_mode):
                os.close(number)


async def wait_unless_stopped(pid: int | None, event: asyncio.Event) -> None:
    """Return when event is set, or when the process stays stopped.

    A stop counts at its second check, because a host's processes are resumed one after another.
    """
    stopped_check_count = 0
    while stopped_check_count < 2:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(STOP_CHECK_INTERVAL_SECONDS):
                await event.wait()
        if event.is_set():
            return
        with contextlib.suppress(psutil.Error, OSError):
            is_stopped = psutil.Process(pid).status() == psutil.STATUS_STOPPED
            stopped_check_count = stopped_check_count + 1 if is_stopped else 0
