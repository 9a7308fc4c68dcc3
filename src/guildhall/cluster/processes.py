"""Pid files and termination. Every launched process leads a process group that contains its children."""

import contextlib
import functools
import os
import re
import signal
import time
from collections.abc import Iterable
from pathlib import Path

import psutil

from guildhall.errors import UnavailableError

TERMINATION_TIMEOUT_SECONDS = 10.0
KILL_TIMEOUT_SECONDS = 60.0
POLL_INTERVAL_SECONDS = 0.05
# Identifies the directory of a pid file. It is a separate file, so that every release can stop the process.
DIRECTORY_SUFFIX = ".directory"


def write_pid_file(path: Path, pid: int) -> None:
    path.write_text(f"{pid}\n{_read_identity(pid)}\n")
    path.with_suffix(DIRECTORY_SUFFIX).write_text(f"{pid} {_read_directory_identity(path)}")


def read_running_pid(path: Path) -> int | None:
    """Return the pid in path, or None if that process has exited or another process has reused the pid.

    A file that was copied from another directory names no process.
    """
    try:
        pid, identity = path.read_text().split()
        return int(pid) if _read_identity(int(pid)) == identity and not _is_copy(path, pid) else None
    except (FileNotFoundError, ValueError):
        return None


def terminate_process_groups(leader_pids: Iterable[int]) -> None:
    """End the groups with SIGTERM to each leader, then SIGKILL. Waits until all their processes exit."""
    group_ids = set(leader_pids)
    for pid in group_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
            os.killpg(pid, signal.SIGCONT)
    kill_process_groups(_wait_for_groups(group_ids, TERMINATION_TIMEOUT_SECONDS))


def kill_process_groups(group_ids: set[int]) -> None:
    """Send SIGKILL to the groups, and wait until all their processes exit."""
    for group_id in group_ids:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group_id, signal.SIGKILL)
    if group_ids := _wait_for_groups(group_ids, KILL_TIMEOUT_SECONDS):
        raise UnavailableError(f"process groups {sorted(group_ids)} still run after SIGKILL")


def _wait_for_groups(group_ids: set[int], timeout_seconds: float) -> set[int]:
    """Return the groups that still have a process after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while group_ids and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS)
        group_ids = _select_running_groups(group_ids)
    return group_ids


def _select_running_groups(group_ids: set[int]) -> set[int]:
    running_ids = set()
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError):
            if (group_id := os.getpgid(pid)) in group_ids and _read_identity(pid):
                running_ids.add(group_id)
    return running_ids


def _is_copy(path: Path, pid: str) -> bool:
    """A release before 0.4.0 writes no directory file, and leaves that of an earlier process."""
    try:
        stored_pid, _, identity = path.with_suffix(DIRECTORY_SUFFIX).read_text().partition(" ")
    except FileNotFoundError:
        return False
    return stored_pid == pid and identity != _read_directory_identity(path)


def _read_directory_identity(path: Path) -> str:
    """Return the device and inode of the parent of path, which a rename keeps and a copy does not."""
    status = path.parent.stat()
    return f"{status.st_dev}/{status.st_ino}"


def _read_identity(pid: int) -> str | None:
    """Return the boot identifier and start tick of pid, or None if all its threads have exited.

    Unlike a creation time in seconds since the epoch, this does not change when the clock is set.
    """
    try:
        # proc(5) lists the fields that follow the parenthesized command.
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    state, thread_count, start_tick = fields[0], int(fields[17]), fields[19]
    # The state is the main thread's. The process holds its locks and ports until the last thread exits.
    return None if state in "ZX" and thread_count <= 1 else f"{_read_boot_id()}/{start_tick}"


@functools.cache
def _read_boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def list_running_config_paths() -> set[Path]:
    """Return the configuration file of every `guildhall ROLE run --config FILE` on this machine."""
    paths = set()
    for process in psutil.process_iter(["cmdline", "cwd"], ad_value=""):
        if match := re.search(r"\0run\0--config[\0=]([^\0]+)", "\0".join(process.info["cmdline"] or ())):
            paths.add(Path(process.info["cwd"] or "/", match[1]).resolve())
    return paths
