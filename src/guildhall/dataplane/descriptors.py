"""Opens another local process's anonymous memory or pipe, which the kernel removes with its last user."""

import os

from guildhall.formats.wire.peer_messages import SharedDescriptor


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
    """Return a value that is equal for exactly the processes that can open each other's descriptors."""
    with open("/proc/sys/kernel/random/boot_id") as file:
        boot_id = file.read().strip()
    return f"{boot_id}/{os.stat('/proc/self/ns/pid').st_ino}/{os.getuid()}"


def _get_path(descriptor: SharedDescriptor) -> str:
    return f"/proc/{descriptor.pid}/fd/{descriptor.number}"
