"""Allocation of free loopback ports to clusters that are created concurrently on one machine."""

import random
import socket
from pathlib import Path

from guildhall.errors import UnavailableError

PORT_RANGE = range(10240, 64000)
EPHEMERAL_RANGE_FILE = Path("/proc/sys/net/ipv4/ip_local_port_range")
DEFAULT_EPHEMERAL_RANGE = "32768 60999"
BLOCK_SIZE = 32

# The first port of each reserved block stays bound until this process exits, which makes other allocators
# skip the block even while its servers are not running.
_reservations: list[socket.socket] = []


def allocate_ports(port_count: int) -> list[int]:
    """Return port_count free loopback ports, reserved for the lifetime of the calling process.

    The first port begins a range of BLOCK_SIZE - 1 consecutive reserved ports.
    """
    ports: list[int] = []
    for block_start in _list_block_starts():
        if len(ports) >= port_count:
            return ports[:port_count]
        if reservation := _bind_port(block_start):
            _hold_port(reservation)
            block = range(block_start + 1, block_start + BLOCK_SIZE)
            if all(map(_is_port_free, block)):
                ports += block
    raise UnavailableError(f"fewer than port_count={port_count} loopback ports are free in {PORT_RANGE}")


def _list_block_starts() -> list[int]:
    """Blocks with ephemeral ports come last, because an outgoing connection can take a server's port."""
    text = EPHEMERAL_RANGE_FILE.read_text() if EPHEMERAL_RANGE_FILE.exists() else DEFAULT_EPHEMERAL_RANGE
    first_port, last_port = map(int, text.split())
    block_starts = list(PORT_RANGE[::BLOCK_SIZE])
    random.SystemRandom().shuffle(block_starts)
    return sorted(block_starts, key=lambda start: first_port - BLOCK_SIZE < start <= last_port)


def _hold_port(reservation: socket.socket) -> None:
    """Keep the port bound. A connection in TIME_WAIT also covers the minute after `cluster init` exits."""
    _reservations.append(reservation)
    reservation.listen()
    with socket.create_connection(reservation.getsockname()):
        reservation.accept()[0].close()


def _bind_port(port: int) -> socket.socket | None:
    bound_socket = socket.socket()
    try:
        bound_socket.bind(("127.0.0.1", port))
    except OSError:
        bound_socket.close()
        return None
    return bound_socket


def _is_port_free(port: int) -> bool:
    if bound_socket := _bind_port(port):
        bound_socket.close()
    return bound_socket is not None
