"""In-memory TLS streams. As with TCP, a stream keeps its order and a partition delays it until the heal."""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

from guildhall.testing.simulator.loop import Scheduler, VirtualLoop
from guildhall.transport.tls import PeerIdentity

RETRANSMISSION_SECONDS = 0.2
HANDSHAKE_TRIP_COUNT = 4
REGION_ROUND_TRIP_SECONDS = 0.08
# The simulated model has four parameters. On a SlowLink, a frame with one of these messages has about the
# size that it has with the default model.
FRAME_BYTES = {
    b"ModelSnapshot": 1_100_000,
    b"ModelDelta": 230_000,
    b"ShareReply": 280_000,
    b"ForwardRequest": 50_000,
    b"BackwardReply": 50_000,
    b"LocalRequest": 140_000,
    b"LocalReply": 50_000,
}
TLS_RECORD_BYTES = 1 << 14
# A lost retransmission doubles the wait, up to this many times.
MAX_CONSECUTIVE_LOSS_COUNT = 2


class SlowLink(NamedTuple):
    """Each stream of a host has this rate in each direction, and loses this fraction of its TLS records."""

    bytes_per_second: float
    loss_probability: float = 0.0


@dataclass
class Packet:
    """A frame or an etcd transaction on its way between two hosts. Fault injection changes the fields."""

    source: str
    destination: str
    # The frame, or the keys that the transaction writes. Empty for the end of a stream.
    data: bytes
    delay_seconds: float
    is_duplicated: bool = False
    # The destination receives the packet, but the source receives an error instead of the reply.
    is_reply_lost: bool = False


@dataclass(frozen=True)
class Partition:
    """Blocks one direction: from each of sources to each of destinations."""

    sources: frozenset[str]
    destinations: frozenset[str]


class Network:
    """Each process has its own network interface, so faults can separate even the workers of one machine."""

    def __init__(
        self, scheduler: Scheduler, max_latency_seconds: float, has_losses: Callable[[], bool] = lambda: True
    ) -> None:
        self.scheduler = scheduler
        self._has_losses = has_losses
        self._partitions: list[Partition] = []
        # Ports are unique in the cluster.
        self.names_by_port: dict[int, str] = {}
        self.listeners: dict[int, Listener] = {}
        # Both by process name. A process without a region is near to all others.
        self.regions: dict[str, str] = {}
        self.access_latencies: dict[str, float] = {}
        self.slow_links: dict[str, SlowLink] = {}
        # Hosts that send no reset for their lost connections.
        self.unpowered_hosts: set[str] = set()
        self.on_packet: Callable[[Packet], None] | None = None
        self._max_latency_seconds = max_latency_seconds

    def draw_latency(self) -> float:
        return self._max_latency_seconds * self.scheduler.random.random()

    def create_packet(self, source: str, destination: str, data: bytes) -> Packet:
        packet = Packet(source, destination, data, self.draw_latency())
        packet.delay_seconds += self.access_latencies.get(source, 0) + self.access_latencies.get(
            destination, 0
        )
        if (region := self.regions.get(source)) and self.regions.get(destination, region) != region:
            packet.delay_seconds += REGION_ROUND_TRIP_SECONDS / 2
        if self.on_packet:
            self.on_packet(packet)
        return packet

    def split_packet(self, packet: Packet) -> list[tuple[float, Packet]]:
        """Return the parts in which packet arrives, each with the time for which it occupies the link."""
        link = self.slow_links.get(packet.source) or self.slow_links.get(packet.destination)
        data = packet.data
        byte_count = link and next((count for name, count in FRAME_BYTES.items() if name in data), 0)
        if not (link and byte_count) or packet.is_duplicated or packet.is_reply_lost:
            return [(0.0, packet)]
        part_count, parts = min(len(data), math.ceil(byte_count / TLS_RECORD_BYTES)), []
        for index in range(part_count):
            seconds = byte_count / part_count / link.bytes_per_second
            for loss_count in range(MAX_CONSECUTIVE_LOSS_COUNT * self._has_losses()):
                if self.scheduler.random.random() >= link.loss_probability:
                    break
                seconds += RETRANSMISSION_SECONDS * 2**loss_count
            part = data[index * len(data) // part_count : (index + 1) * len(data) // part_count]
            parts.append((seconds, replace(packet, data=part)))
        return parts

    def add_partition(self, partition: Partition, duration_seconds: float) -> None:
        self._partitions.append(partition)
        self.scheduler.schedule_call(duration_seconds, self._partitions.remove, partition)

    def is_blocked(self, source: str, destination: str) -> bool:
        return source in self.unpowered_hosts or any(
            source in partition.sources and destination in partition.destinations
            for partition in self._partitions
        )


class Process(VirtualLoop):
    """identity is the subject of the process's certificate."""

    def __init__(self, identity: PeerIdentity, network: Network) -> None:
        super().__init__(identity.name, network.scheduler)
        self.identity = identity
        self.network = network
        # Differences between workers make the orchestrator move members.
        self.cpu_share = network.scheduler.random.uniform(0.2, 1)

    async def create_server(self, protocol_factory: Any, host: Any = None, port: Any = None, **_: Any) -> Any:
        listener = self.network.listeners[port] = Listener(self, port, protocol_factory)
        return listener

    async def create_connection(
        self, protocol_factory: Any, host: Any = None, port: Any = None, **_: Any
    ) -> Any:
        network = self.network
        await asyncio.sleep(HANDSHAKE_TRIP_COUNT * network.draw_latency())
        name = network.names_by_port[port]
        while network.is_blocked(self.name, name) or network.is_blocked(name, self.name):
            await asyncio.sleep(RETRANSMISSION_SECONDS)
        if (listener := network.listeners.get(port)) is None:
            raise ConnectionRefusedError(f"host={host} refused the connection")
        local, remote = (
            Stream(self, protocol_factory()),
            Stream(listener.process, listener.protocol_factory()),
        )
        local.peer, remote.peer = remote, local
        self.scheduler.schedule_call(
            0, listener.process.deliver_call, remote.protocol.connection_made, remote
        )
        local.protocol.connection_made(local)
        return local, local.protocol


@dataclass(frozen=True)
class Listener:
    process: Process
    port: int
    protocol_factory: Callable[[], asyncio.BufferedProtocol]

    def close(self) -> None:
        del self.process.network.listeners[self.port]


class Stream(asyncio.Transport):
    """One end of a connection. It is also the TLS session that get_extra_info returns."""

    peer: "Stream"

    def __init__(self, process: Process, protocol: asyncio.BufferedProtocol) -> None:
        super().__init__({"ssl_object": self})
        self.process = process
        self.protocol = protocol
        self._network = process.network
        self._is_closed = False
        self._is_reading = True
        # Packets with the earliest time of their delivery.
        self._outgoing: deque[tuple[float, Packet]] = deque()
        # When the link has sent them.
        self._idle_time = 0.0

    def getpeercert(self) -> dict[str, object]:
        peer = self.peer.process.identity
        subject = {
            "commonName": peer.name,
            "organizationalUnitName": peer.role,
            "organizationName": peer.member_id,
        }
        return {
            "subject": [subject.items()],
            "serialNumber": peer.serial,
            "notAfter": "Dec 31 23:59:59 9999 GMT",
        }

    def is_closing(self) -> bool:
        return self._is_closed or not self.process.is_alive

    def is_reading(self) -> bool:
        return self._is_reading or self.is_closing()

    def pause_reading(self) -> None:
        self._is_reading = False

    def resume_reading(self) -> None:
        self._is_reading = True

    def get_write_buffer_size(self) -> int:
        return 0

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self.is_closing():
            self._send_packet(bytes(data))

    def abort(self) -> None:
        if not self._is_closed and self.process.name not in self._network.unpowered_hosts:
            self._send_packet(b"")
        self._is_closed = True

    def receive_data(self, data: bytes) -> None:
        if self.is_closing():
            return
        if data:
            memoryview(self.protocol.get_buffer(len(data)))[: len(data)] = data
            self.protocol.buffer_updated(len(data))
        else:
            self.protocol.connection_lost(None)

    def _send_packet(self, data: bytes) -> None:
        packet = self._network.create_packet(self.process.name, self.peer.process.name, data)
        scheduler = self._network.scheduler
        for seconds, part in self._network.split_packet(packet):
            self._idle_time = max(self._idle_time, scheduler.now) + seconds
            self._outgoing.append((self._idle_time + packet.delay_seconds, part))
            if len(self._outgoing) == 1:
                scheduler.schedule_call(seconds + packet.delay_seconds, self._deliver_packet)

    def _deliver_packet(self) -> None:
        scheduler, peer, (_, packet) = self._network.scheduler, self.peer, self._outgoing[0]
        if self._network.is_blocked(packet.source, packet.destination) or not peer.is_reading():
            scheduler.schedule_call(RETRANSMISSION_SECONDS, self._deliver_packet)
            return
        self._outgoing.popleft()
        if self._outgoing:
            scheduler.schedule_call(max(0.0, self._outgoing[0][0] - scheduler.now), self._deliver_packet)
        if peer.is_closing() and packet.data:
            peer._send_packet(b"")
        for _ in range(1 + packet.is_duplicated):
            peer.process.deliver_call(peer.receive_data, packet.data)
        if packet.is_reply_lost:
            self.process.deliver_call(self.receive_data, b"")
