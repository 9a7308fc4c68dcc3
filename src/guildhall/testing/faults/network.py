"""Partitions on loopback. A TCP proxy takes each advertised port, and the services listen on another address.

A partition holds bytes until it heals, as TCP retransmission does, so peers see silence and then late data.
"""

import asyncio
import contextlib
import functools
import socket
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from msgspec.structs import replace

from guildhall.cluster.local import LOOPBACK_ADDRESS, LocalCluster
from guildhall.cluster.placement import PORT_NAMES
from guildhall.cluster.spec import ClusterSpec
from guildhall.config import CustodianConfig, load_config
from guildhall.system.runtime import raise_descriptor_limit
from guildhall.testing.faults.sockets import Address, find_socket_inode, list_socket_inodes

LISTEN_ADDRESS = "127.0.0.2"
CHUNK_BYTES = 1 << 18
# New connections share one scan of the partitioned processes, so that a burst of them costs bounded CPU time.
MIN_SCAN_INTERVAL_SECONDS = 0.1


@dataclass(frozen=True)
class Link:
    """One proxied connection."""

    client_inode: int | None
    server_name: str
    accept_time: float = field(default_factory=time.monotonic)


@dataclass(eq=False)
class Partition:
    """Separates the processes called names, with pids, and their children from all others."""

    names: Sequence[str]
    pids: Sequence[int]
    blocks_inbound: bool
    blocks_outbound: bool
    held_byte_count: int = 0
    healed: asyncio.Event = field(default_factory=asyncio.Event)
    _inside_inodes: set[int] = field(default_factory=set)
    _scan_time: float = 0.0

    async def is_blocked(self, link: Link, is_from_client: bool) -> bool:
        if self._scan_time < link.accept_time:
            await asyncio.sleep(self._scan_time + MIN_SCAN_INTERVAL_SECONDS - time.monotonic())
        if self._scan_time < link.accept_time:
            self._inside_inodes.update(list_socket_inodes(self.pids))
            # No connection is accepted during the scan, because it blocks the event loop.
            self._scan_time = time.monotonic()
        is_client_inside = link.client_inode in self._inside_inodes
        if is_client_inside == (link.server_name in self.names):
            return False
        return self.blocks_outbound if is_client_inside == is_from_client else self.blocks_inbound


def move_listeners(spec: ClusterSpec) -> ClusterSpec:
    """Return spec with services that leave their advertised address to the proxies."""
    overrides = {
        role: spec.overrides.get(role, {}) | {"listen_host": LISTEN_ADDRESS} for role in map(str, PORT_NAMES)
    }
    return replace(spec, overrides=spec.overrides | overrides)


class ProxyNetwork:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._partitions: list[Partition] = []

    @contextlib.asynccontextmanager
    async def serve_proxies(self) -> AsyncIterator[None]:
        raise_descriptor_limit()
        with contextlib.ExitStack() as servers:
            hosts = {worker.name: worker.host for worker in self._cluster.admin_config.topology.workers}
            for name, port in self._list_ports():
                address = socket.gethostbyname(hosts.get(name, LOOPBACK_ADDRESS)), port
                relay = functools.partial(self._relay_connection, name, address)
                servers.callback((await asyncio.start_server(relay, *address, backlog=4096)).close)
            yield

    @contextlib.contextmanager
    def apply_partition(self, partition: Partition) -> Iterator[None]:
        self._partitions.append(partition)
        try:
            yield
        finally:
            self._partitions.remove(partition)
            partition.healed.set()

    def _list_ports(self) -> Iterator[tuple[str, int]]:
        topology = self._cluster.admin_config.topology
        for replica in topology.replicas:
            yield from ((replica.name, getattr(replica, port_name)) for port_name in PORT_NAMES["ledger"])
        yield from ((worker.name, worker.port) for worker in topology.workers)
        for name in self._cluster.list_names("custodian"):
            yield name, load_config(self._cluster.get_config_path(name), CustodianConfig).port
        for name, url in zip(self._cluster.list_names("api"), self._cluster.admin.api_urls, strict=True):
            yield name, urlsplit(url).port or 443

    async def _relay_connection(
        self,
        server_name: str,
        address: Address,
        client_reader: asyncio.StreamReader,
        client_writer: asyncio.StreamWriter,
    ) -> None:
        # peername is None if the client has already reset the connection.
        client_address = client_writer.get_extra_info("peername") or (LOOPBACK_ADDRESS, 0)
        link = Link(find_socket_inode(client_address, address), server_name)

        async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while True:
                    data = await reader.read(CHUNK_BYTES)
                    await self._wait_for_route(link, reader is client_reader, len(data))
                    if not data or writer.is_closing():
                        return
                    writer.write(data)
                    await writer.drain()

        with contextlib.closing(client_writer), contextlib.suppress(OSError, asyncio.CancelledError):
            server_reader, server_writer = await asyncio.open_connection(LISTEN_ADDRESS, address[1])
            await asyncio.gather(
                copy_stream(client_reader, server_writer), copy_stream(server_reader, client_writer)
            )

    async def count_unused_partitions(self) -> int:
        """Return how many active partitions have held no byte yet."""
        return sum(not partition.held_byte_count for partition in self._partitions)

    async def _wait_for_route(self, link: Link, is_from_client: bool, byte_count: int) -> None:
        for partition in list(self._partitions):
            if await partition.is_blocked(link, is_from_client):
                partition.held_byte_count += byte_count
                await partition.healed.wait()
