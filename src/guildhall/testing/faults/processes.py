"""Signals and resource limits for a cluster's processes and their children."""

import asyncio
import contextlib
import os
import resource
import signal
import threading
import time
from collections.abc import AsyncIterator, Iterable, Sequence

import psutil

from guildhall.cluster.host import Host

POLL_INTERVAL_SECONDS = 0.01
# A child that is exiting never stops.
STOP_TIMEOUT_SECONDS = 5.0


def list_process_trees(host: Host, names: Iterable[str]) -> list[psutil.Process]:
    """Return the running processes called names, followed by their children."""
    pids = {pid for name in names if (pid := host.get_pid(name))}
    processes = list(psutil.process_iter(["ppid"]))
    parents = [process for process in processes if process.pid in pids]
    return parents + [process for process in processes if process.info["ppid"] in pids]


def send_signal(processes: Iterable[psutil.Process], signal_number: signal.Signals) -> int:
    """Return the number of processes that received the signal."""
    process_count = 0
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)
            process_count += 1
    return process_count


def is_stopped(process: psutil.Process) -> bool:
    """Return whether every thread has stopped. Process.status covers only the main thread."""
    with contextlib.suppress(psutil.NoSuchProcess):
        statuses = {psutil.Process(thread.id).status() for thread in process.threads()}
        return statuses == {psutil.STATUS_STOPPED}
    return False


def has_exited(process: psutil.Process) -> bool:
    """Return whether every thread has exited, and so the descriptors are closed."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    return True


def can_execute(pid: int) -> bool:
    """Return False once SIGSTOP or SIGKILL has taken effect in every thread of pid."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return not (is_stopped(process := psutil.Process(pid)) or has_exited(process))
    return False


@contextlib.asynccontextmanager
async def pause_processes(processes: Sequence[psutil.Process]) -> AsyncIterator[int]:
    """Yield how many were seen stopped. A worker can replace a stopped scorer before the last one stops."""
    send_signal(processes, signal.SIGSTOP)
    try:
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        pending = list(processes)
        while (pending := [each for each in pending if not is_stopped(each)]) and time.monotonic() < deadline:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        yield len(processes) - len(pending)
    finally:
        send_signal(processes, signal.SIGCONT)


def throttle_groups(
    group_ids: Sequence[int], stopped_seconds: float, running_seconds: float, has_ended: threading.Event
) -> int:
    """Stop and resume the process groups until has_ended is set. Returns the number of stops."""
    stop_count = 0
    while not has_ended.is_set():
        for signal_number, seconds in (signal.SIGSTOP, stopped_seconds), (signal.SIGCONT, running_seconds):
            for group_id in group_ids:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(group_id, signal_number)
                    stop_count += signal_number == signal.SIGSTOP
            has_ended.wait(seconds)
    return stop_count


def set_file_size_limit(host: Host, names: Sequence[str], is_full: bool) -> int:
    """Make every write to a file fail, or succeed again. Returns the number of processes affected."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_FSIZE)
    limited: set[psutil.Process] = set()
    # A child that starts meanwhile may have inherited the previous limit.
    while processes := set(list_process_trees(host, names)) - limited:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.rlimit(resource.RLIMIT_FSIZE, (0 if is_full else soft_limit, hard_limit))
        limited |= processes
    return len(limited)
