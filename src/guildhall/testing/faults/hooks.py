"""Hooks inside a cluster's processes, which the fault injector controls through shared memory."""

import contextlib
import ctypes
import enum
import mmap
import os
import signal
import stat
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from unittest import mock


class Breakpoint(enum.IntEnum):
    """A protocol phase at which a process stops itself with SIGSTOP, once."""

    NONE = 0
    BEFORE_COMMIT = enum.auto()
    AFTER_COMMIT = enum.auto()
    BEFORE_SETTLEMENT_WRITE = enum.auto()
    AFTER_SETTLEMENT_WRITE = enum.auto()
    BEFORE_APPEND_SYNC = enum.auto()
    BEFORE_BACKWARD_REPLY = enum.auto()
    # Armed on a worker, it stops one of that worker's scorers.
    DURING_RULE = enum.auto()


class HookState(ctypes.Structure):
    # The process that installed the hooks.
    pid: int
    breakpoint: int
    # The process or scorer that last reached a breakpoint.
    stopping_pid: int
    clock_offset_seconds: float
    skewed_read_count: int
    is_scoring_paused: bool

    _fields_ = (
        ("pid", ctypes.c_int64),
        ("breakpoint", ctypes.c_int64),
        ("stopping_pid", ctypes.c_int64),
        ("clock_offset_seconds", ctypes.c_double),
        ("skewed_read_count", ctypes.c_int64),
        ("is_scoring_paused", ctypes.c_bool),
    )

    def stop_if_armed(self, phase: Breakpoint) -> None:
        if self.breakpoint == phase:
            self.stopping_pid = os.getpid()
            self.breakpoint = Breakpoint.NONE
            signal.raise_signal(signal.SIGSTOP)


def open_hook_state(host_directory: Path, name: str) -> HookState:
    with (host_directory / "run" / f"{name}.hooks").open("a+b") as file:
        file.truncate(ctypes.sizeof(HookState))
        return HookState.from_buffer(mmap.mmap(file.fileno(), 0))


def register_process(host_directory: Path, name: str) -> HookState:
    state = open_hook_state(host_directory, name)
    state.pid = os.getpid()
    return state


@contextlib.contextmanager
def pause_scoring(host_directory: Path, worker_names: Iterable[str]) -> Iterator[None]:
    """Let steps begin and traverse during the block, while no further one is scored.

    Stopping scorer processes cannot do that: rules need them too, and the others take over their jobs.
    """
    states = [open_hook_state(host_directory, name) for name in worker_names]
    for state in states:
        state.is_scoring_paused = True
    yield
    for state in states:
        state.is_scoring_paused = False


def install_clock_hook(state: HookState) -> None:
    """Add state.clock_offset_seconds to time.time."""
    read_true_time = time.time

    def read_skewed_time() -> float:
        state.skewed_read_count += bool(state.clock_offset_seconds)
        return read_true_time() + state.clock_offset_seconds

    time.time = read_skewed_time


class SyncJournal:
    """The size of each file, by inode, when the process called name last synchronized it."""

    def __init__(self, host_directory: Path, name: str) -> None:
        self._path = host_directory / "run" / f"{name}.synced"

    def read_sizes(self) -> dict[int, int]:
        rows = (line.split() for line in self._path.read_text().splitlines())
        return {int(inode): int(size) for inode, size in rows}

    def install_hook(self, state: HookState, data_directory: Path) -> None:
        """Record each later os.fsync. The files now in data_directory count as synchronized."""
        journal = self._path.open("wb", buffering=0)
        sizes: dict[int, int] = {}
        sync_file = os.fsync

        def record_size(status: os.stat_result) -> None:
            sizes[status.st_ino] = status.st_size
            # This write fails while the disk is full, when no other file can grow either.
            with contextlib.suppress(OSError):
                journal.write(f"{status.st_ino} {status.st_size}\n".encode())

        def sync_and_record(descriptor: int) -> None:
            status = os.fstat(descriptor)
            if stat.S_ISREG(status.st_mode) and status.st_size > sizes.get(status.st_ino, status.st_size):
                state.stop_if_armed(Breakpoint.BEFORE_APPEND_SYNC)
            sync_file(descriptor)
            record_size(status)

        for path in data_directory.rglob("*"):
            record_size(path.stat())
        mock.patch("os.fsync", sync_and_record).start()
