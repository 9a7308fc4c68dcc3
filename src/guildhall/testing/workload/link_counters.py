"""Counts each agent's visits and the bytes of its frames, in a file that the agent maps into its memory."""

import ctypes
import mmap
from pathlib import Path
from unittest import mock

from msgspec import Struct

from guildhall.transport.connection import Connection

_SUFFIX = ".link"


class LinkCounters(ctypes.Structure):
    """Totals since the agent's first start. The bytes are those of all frames, before TLS encrypts them."""

    visit_count: int
    download_bytes: int
    upload_bytes: int

    _fields_ = (
        ("visit_count", ctypes.c_int64),
        ("download_bytes", ctypes.c_int64),
        ("upload_bytes", ctypes.c_int64),
    )


class LinkUsage(Struct, frozen=True):
    """Sums of LinkCounters over agents."""

    visit_count: int = 0
    download_bytes: int = 0
    upload_bytes: int = 0

    def __sub__(self, other: "LinkUsage") -> "LinkUsage":
        return LinkUsage(*(getattr(self, name) - getattr(other, name) for name in self.__struct_fields__))


def open_link_counters(host_directory: Path, name: str) -> LinkCounters:
    with (host_directory / "run" / f"{name}{_SUFFIX}").open("a+b") as file:
        file.truncate(ctypes.sizeof(LinkCounters))
        return LinkCounters.from_buffer(mmap.mmap(file.fileno(), 0))


def install_byte_counting(counters: LinkCounters) -> None:
    """Add the bytes of every Connection that this process opens later to counters."""
    buffer_updated, send_frame = Connection.buffer_updated, Connection.send_frame

    def count_received_bytes(connection: Connection, byte_count: int) -> None:
        counters.download_bytes += byte_count
        buffer_updated(connection, byte_count)

    def count_sent_bytes(connection: Connection, frame: bytes | bytearray) -> None:
        counters.upload_bytes += len(frame)
        send_frame(connection, frame)

    mock.patch.multiple(Connection, buffer_updated=count_received_bytes, send_frame=count_sent_bytes).start()


def read_link_usage(host_directory: Path) -> LinkUsage:
    """Return the sums over all agents that have run on the host."""
    paths = (host_directory / "run").glob(f"*{_SUFFIX}")
    # The file of an agent that is starting can still be empty.
    agents = [LinkCounters.from_buffer_copy(data) for path in paths if (data := path.read_bytes())]
    return LinkUsage(*(sum(getattr(agent, name) for agent in agents) for name in LinkUsage.__struct_fields__))
