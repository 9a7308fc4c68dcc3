"""Finds the process at the other end of a loopback connection, without reading the whole socket table."""

import contextlib
import glob
import os
import re
import socket
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

# From sock_diag(7).
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ALL_STATES = _NO_COOKIE = -1
# nlmsghdr and inet_diag_req_v2.
_REQUEST = struct.Struct("=IHH8xBB2xiHH16s16s4xq")
# nlmsg_type of nlmsghdr, and idiag_inode of inet_diag_msg.
_RESPONSE = struct.Struct("=4xH78xI")
_SOCKET_LINK = re.compile(r"socket:\[([0-9]+)\]")

Address = tuple[str, int]


def find_socket_inode(local: Address, remote: Address) -> int | None:
    """Return the inode of the TCP socket that connects local to remote, or None if it no longer exists."""
    header = _REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST
    ports = socket.htons(local[1]), socket.htons(remote[1])
    hosts = socket.inet_aton(local[0]), socket.inet_aton(remote[0])
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(
            _REQUEST.pack(
                *header, socket.AF_INET, socket.IPPROTO_TCP, _ALL_STATES, *ports, *hosts, _NO_COOKIE
            )
        )
        message_type, inode = _RESPONSE.unpack(kernel.recv(_RESPONSE.size))
    return inode if message_type == _SOCK_DIAG_BY_FAMILY else None


def list_socket_inodes(pids: Iterable[int]) -> Iterator[int]:
    """Yield the inodes of the sockets that pids and their current descendants have open."""
    for pid in pids:
        with contextlib.suppress(OSError), os.scandir(f"/proc/{pid}/fd") as descriptors:
            for descriptor in descriptors:
                with contextlib.suppress(OSError):
                    if match := _SOCKET_LINK.fullmatch(os.readlink(descriptor)):
                        yield int(match[1])
        yield from list_socket_inodes(_list_children(pid))


def _list_children(pid: int) -> Iterator[int]:
    """Unlike psutil.Process.children, this does not read the state of every process on the machine."""
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(OSError):
            yield from map(int, Path(path).read_text().split())
