"""Partitions on loopback. A TCP proxy takes each advertised port, and the services listen on another address.

A partition holds bytes until it heals, as TCP retransmission does, so peers see silence and then late data.
"""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator, Iterator, Sequence
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import psutil
from msgspec.structs import replace

from guildhall.cluster.local import LOOPBACK_ADDRESS, LocalCluster
from guildhall.cluster.placement import PORT_NAMES
from guildhall.cluster.spec import ClusterSpec
from guildhall.ledger.batching import Batcher
from guildhall.testing.faults.processes import list_process_trees

LISTEN_ADDRESS = "127.0.0.2"
CHUNK_BYTES = 1 << 18

# The client's port and the proxy's port.
PortPair = tuple[int, int]


@dataclass
class Partition:
    """Separates the processes called names, and their children, from all others."""

    names: Sequence[str]
    blocks_inbound: bool
    blocks_outbound: bool
    held_byte_count: int = 0
    healed: asyncio.Event = field(default_factory=asyncio.Event)
    is_client_inside: dict[PortPair, bool] = field(default_factory=dict)

    def is_blocked(self, is_sender_inside: bool, is_receiver_inside: bool) -> bool:
        if is_sender_inside == is_receiver_inside:
            return False
        return self.blocks_outbound if is_sender_inside else self.blocks_inbound


def move_listeners(spec: ClusterSpec) -> ClusterSpec:
    """Return spec with services that leave their advertised address to the proxies."""
    overrides = {
        role: spec.overrides.get(role, {}) | {"listen_host": LISTEN_ADDRESS} for role in map(str, PORT_NAMES)
    }
    return replace(spec, overrides=spec.overrides | overrides)


class ProxyNetwork:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._partitions: list[tuple[Partition, Batcher[PortPair, bool]]] = []

    @contextlib.asynccontextmanager
    async def serve_proxies(self) -> AsyncIterator[None]:
        with contextlib.ExitStack() as servers:
            for name, port in self._list_ports():
                relay = functools.partial(self._relay_connection, name, port)
                servers.callback(
                    (await asyncio.start_server(relay, LOOPBACK_ADDRESS, port, backlog=4096)).close
                )
            yield

    @contextlib.contextmanager
    def apply_partition(self, partition: Partition) -> Iterator[None]:
        async def classify_clients(port_pairs: Sequence[PortPair]) -> list[bool]:
            inside_pairs = await asyncio.to_thread(self._list_connections, partition.names)
            return [port_pair in inside_pairs for port_pair in port_pairs]

        scan = Batcher(classify_clients)
        self._partitions.append((partition, scan))
        try:
            yield
        finally:
            self._partitions.remove((partition, scan))
            partition.healed.set()

    def _list_ports(self) -> Iterator[tuple[str, int]]:
        topology = self._cluster.admin_config.topology
        for replica in topology.replicas:
            yield from ((replica.name, getattr(replica, port_name)) for port_name in PORT_NAMES["ledger"])
        yield from ((worker.name, worker.port) for worker in topology.workers)
        for name, url in zip(self._cluster.list_names("api"), self._cluster.admin.api_urls, strict=True):
            yield name, urlsplit(url).port or 443

    def _list_connections(self, names: Sequence[str]) -> set[PortPair]:
        port_pairs: set[PortPair] = set()
        for process in list_process_trees(self._cluster, names):
            with contextlib.suppress(psutil.NoSuchProcess):
                sockets = process.net_connections("tcp4")
                port_pairs.update(
                    (socket.laddr.port, socket.raddr.port) for socket in sockets if socket.raddr
                )
        return port_pairs

    async def _relay_connection(
        self,
        server_name: str,
        port: int,
        client_reader: asyncio.StreamReader,
        client_writer: asyncio.StreamWriter,
    ) -> None:
        port_pair = client_writer.get_extra_info("peername")[1], port

        async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while True:
                    data = await reader.read(CHUNK_BYTES)
                    await self._wait_for_route(port_pair, server_name, reader is client_reader, len(data))
                    if not data or writer.is_closing():
                        return
                    writer.write(data)
                    await writer.drain()

        with contextlib.closing(client_writer), contextlib.suppress(OSError, asyncio.CancelledError):
            server_reader, server_writer = await asyncio.open_connection(LISTEN_ADDRESS, port)
            await asyncio.gather(
                copy_stream(client_reader, server_writer), copy_stream(server_reader, client_writer)
            )

    async def _wait_for_route(
        self, port_pair: PortPair, server_name: str, is_from_client: bool, byte_count: int
    ) -> None:
        for partition, scan in list(self._partitions):
            if port_pair not in partition.is_client_inside:
                partition.is_client_inside[port_pair] = await scan.submit_request(port_pair)
            sides = partition.is_client_inside[port_pair], server_name in partition.names
            if partition.is_blocked(*(sides if is_from_client else sides[::-1])):
                partition.held_byte_count += byte_count
                await partition.healed.wait()
