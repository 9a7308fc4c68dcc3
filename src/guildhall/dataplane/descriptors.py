"""Opens another local process's anonymous memory or pipe, which the kernel removes with its last user."""

import contextlib
import hashlib
import os
from pathlib import Path

from guildhall.wire.peer_messages import SharedDescriptor

# The lines of /proc/PID/status that the kernel compares before it opens /proc/PID/fd for another process.
_CREDENTIAL_FIELDS = ("Uid:", "Gid:", "CapPrm:", "CapEff:")


def share_descriptor(number: int) -> SharedDescriptor:
    return SharedDescriptor(os.getpid(), number, os.fstat(number).st_ino)


def is_descriptor_open(descriptor: SharedDescriptor) -> bool:
    try:
        return os.stat(_get_path(descriptor)).st_ino == descriptor.inode
    except OSError:
        return False


def open_descriptor(descriptor: SharedDescriptor, flags: int) -> int:
    """Return a descriptor of this process. Raises OSError if the owner has exited."""
    if os.stat(_get_path(descriptor)).st_ino != descriptor.inode:
        raise FileNotFoundError(f"pid={descriptor.pid} has closed inode={descriptor.inode}")
    return os.open(_get_path(descriptor), flags)


def get_sharing_domain() -> str:
    """Return a value that is equal only for processes that can open each other's descriptors.

    It covers the inputs of the ptrace access check, which ptrace(2) describes.
    """
    status_lines = Path("/proc/self/status").read_text().splitlines()
    parts = [line for line in status_lines if line.startswith(_CREDENTIAL_FIELDS)]
    parts.append(Path("/proc/sys/kernel/random/boot_id").read_text())
    parts.append(os.readlink("/proc/self/ns/pid"))
    # A kernel may have neither user namespaces nor a security module that labels processes.
    with contextlib.suppress(OSError):
        parts.append(os.readlink("/proc/self/ns/user"))
    with contextlib.suppress(OSError):
        parts.append(Path("/proc/self/attr/current").read_text())
    return hashlib.sha256("\n".join(parts).encode()).hexdigest()[:32]


def _get_path(descriptor: SharedDescriptor) -> str:
    return f"/proc/{descriptor.pid}/fd/{descriptor.number}"
