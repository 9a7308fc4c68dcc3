"""The limits that a host or a container sets on this process, and the errors that they cause."""

import contextlib
import errno
import math
import os
from collections.abc import Iterator
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup")
CGROUP_MEMBERSHIP_FILE = Path("/proc/self/cgroup")

_MEMORY_REMEDY = "add memory, or raise the address-space limit (`ulimit -v`, LimitAS)"
_TASK_REMEDY = "raise the limit on processes and threads (`ulimit -u`, TasksMax, --pids-limit)"
_REMEDIES_BY_ERRNO: dict[int | None, str] = {
    errno.ENOMEM: _MEMORY_REMEDY,
    errno.EMFILE: "raise the limit on file descriptors (`ulimit -n`, LimitNOFILE)",
    errno.ENFILE: "raise the host's limit on file descriptors (fs.file-max)",
    errno.EFBIG: "raise the limit on the file size (`ulimit -f`, LimitFSIZE)",
    errno.EAGAIN: _TASK_REMEDY,
}
# PyTorch and the threading module raise a plain RuntimeError, so only the message identifies the cause.
_REMEDIES_BY_MESSAGE = {
    "can't allocate memory": _MEMORY_REMEDY,
    "std::bad_alloc": _MEMORY_REMEDY,
    "can't start new thread": f"{_TASK_REMEDY}, {_MEMORY_REMEDY}",
}


def get_limit_remedy(error: BaseException) -> str | None:
    """Return how to raise the limit that caused error, or None if error has another cause."""
    if isinstance(error, MemoryError):
        return _MEMORY_REMEDY
    if isinstance(error, OSError):
        return _REMEDIES_BY_ERRNO.get(error.errno)
    if isinstance(error, RuntimeError):
        return next((remedy for text, remedy in _REMEDIES_BY_MESSAGE.items() if text in str(error)), None)
    return None


def is_limit_error(error: BaseException) -> bool:
    """Return whether the process lacked a resource, in which case error says nothing about its input."""
    return get_limit_remedy(error) is not None


def describe_error(error: BaseException) -> str:
    """Return the message of error, followed by the remedy if a limit caused it."""
    message = str(error) or type(error).__name__
    remedy = get_limit_remedy(error)
    return f"{message}; {remedy}" if remedy and remedy not in message else message


def count_available_cores() -> int:
    """Return the smallest of the CPU affinity's size and the cgroups' CPU quotas, rounded up."""
    core_counts = [len(os.sched_getaffinity(0))]
    for directory in _list_cpu_cgroups():
        # A cgroup without the CPU controller lacks the files.
        with contextlib.suppress(OSError):
            quota, period = _read_cpu_quota(directory)
            if quota not in ("max", "-1"):
                core_counts.append(math.ceil(int(quota) / int(period)))
    return min(core_counts)


def _list_cpu_cgroups() -> Iterator[Path]:
    """Yield this process's cgroup and its ancestors. A container may see its own cgroup as the root."""
    if not CGROUP_MEMBERSHIP_FILE.exists():
        return
    for line in CGROUP_MEMBERSHIP_FILE.read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        # The list of controllers is empty for cgroup version 2.
        if not controllers or "cpu" in controllers.split(","):
            root = CGROUP_ROOT / "cpu" if controllers else CGROUP_ROOT
            cgroup = Path(path.lstrip("/"))
            yield from (root / ancestor for ancestor in (cgroup, *cgroup.parents))


def _read_cpu_quota(directory: Path) -> list[str]:
    """Return the quota and the period in microseconds, from the files of cgroup version 2 or 1."""
    if (directory / "cpu.max").exists():
        return (directory / "cpu.max").read_text().split()
    return [(directory / name).read_text().strip() for name in ("cpu.cfs_quota_us", "cpu.cfs_period_us")]
