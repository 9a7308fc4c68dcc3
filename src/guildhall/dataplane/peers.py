"""Connections between workers, and the messages that have arrived on them."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable, Coroutine, Iterable
from typing import Any

import msgspec

from guildhall.config import Endpoint, Topology
from guildhall.transport.congestion import CongestionDetector
from guildhall.transport.connection import (
    Channel,
    Connection,
    ConnectionClosedError,
    encode_frame,
    open_connection,
)
from guildhall.wire.peer_messages import PeerMessage, Topic
from guildhall.wire.protocols import PEER_PROTOCOL

# A handshake takes several round trips, and an epoch's first step starts one with every other host at once.
CONNECT_TIMEOUT_FACTOR = 3
RECONNECT_DELAY_SECONDS = 0.5


class PeerNetwork:
    """Connects on demand, and after a failure until the peer is reachable again.

    on_link_change receives the peer's name and the reason of a failure, or None once it is reachable again.
    Messages are not sent again, so a failure must end the epoch.
    """

    def __init__(
        self,
        name: str,
        topology: Topology,
        context: ssl.SSLContext,
        on_link_change: Callable[[str, str | None], None],
    ) -> None:
        self.unreachable_names: set[str] = set()
        self.name = name
        self.congestion_detector = CongestionDetector(topology.failure_timeout_seconds)
        self.channel = Channel(
            PEER_PROTOCOL,
            msgspec.msgpack.Decoder(PeerMessage),
            topology.failure_timeout_seconds,
            congestion_detector=self.congestion_detector,
        )
        self._endpoints = {endpoint.name: endpoint for endpoint in topology.workers}
        self._context = context
        self._on_link_change = on_link_change
        self._connections: dict[str, Connection] = {}
        # The frames that wait for each connection that is being opened.
        self._unsent_frames: dict[str, list[bytearray]] = {}
        self._connection_tasks: set[asyncio.Task[None]] = set()
        # By topic and sender. Whichever of the message and its receiver is first creates the future.
        self._mailbox: dict[tuple[Topic, str], asyncio.Future[PeerMessage]] = {}

    def update_workers(self, workers: Iterable[Endpoint]) -> None:
        self._endpoints = {endpoint.name: endpoint for endpoint in workers}
        # The leader would otherwise avoid a worker that is added again under that name.
        for name in self.unreachable_names - self._endpoints.keys():
            self.unreachable_names.remove(name)
            self._on_link_change(name, None)

    def send_message(self, names: Iterable[str], message: PeerMessage) -> None:
        """names may include this worker's own, which receives message without a copy."""
        frame = bytearray()
        for name in names:
            if name == self.name:
                self._deliver_message(name, message)
                continue
            frame = frame or encode_frame(message, PEER_PROTOCOL)
            if connection := self._connections.get(name):
                connection.send_frame(frame)
            elif name in self._unsent_frames:
                self._unsent_frames[name].append(frame)
            else:
                self._unsent_frames[name] = [frame]
                self._start_task(self._connect_to_peer(name))

    async def receive_message(self, sender: str, topic: Topic) -> PeerMessage:
        try:
            return await self._get_future(topic, sender)
        finally:
            self._mailbox.pop((topic, sender), None)

    def discard_messages(self, epoch: int, step: int) -> None:
        """Drop the unclaimed messages that precede step of epoch."""
        self._mailbox = {
            (topic, sender): future
            for (topic, sender), future in self._mailbox.items()
            if (topic.epoch, topic.step) >= (epoch, step) or not future.done()
        }

    async def serve_peer(self, connection: Connection) -> None:
        """Receive messages until connection closes, which raises ConnectionClosedError."""
        name = connection.peer.name
        self._connections[name] = connection
        for frame in self._unsent_frames.pop(name, []):
            connection.send_frame(frame)
        if name in self.unreachable_names:
            self.unreachable_names.remove(name)
            self._on_link_change(name, None)
        try:
            await connection.dispatch_messages(lambda message: self._deliver_message(name, message))
        except ConnectionClosedError as error:
            self._record_failure(name, error)
            raise
        finally:
            connection.close()
            if self._connections.get(name) is connection:
                del self._connections[name]

    async def _connect_to_peer(self, name: str) -> None:
        try:
            await self.serve_peer(await self._open_connection(name))
        except ConnectionClosedError as error:
            if self._unsent_frames.pop(name, None):
                self._record_failure(name, error)

    async def _open_connection(self, name: str) -> Connection:
        if name not in self._endpoints:
            raise ConnectionClosedError(f"{name} is not in the topology of {self.name}")
        timeout_seconds = CONNECT_TIMEOUT_FACTOR * self.channel.idle_timeout_seconds
        return await open_connection(
            self._endpoints[name], self._context, "worker", self.channel, timeout_seconds
        )

    def _record_failure(self, name: str, error: ConnectionClosedError) -> None:
        if name not in self.unreachable_names:
            self.unreachable_names.add(name)
            self._start_task(self._reconnect_to_peer(name))
        self._on_link_change(name, str(error))

    async def _reconnect_to_peer(self, name: str) -> None:
        while name in self.unreachable_names:
            try:
                connection = await self._open_connection(name)
            except ConnectionClosedError:
                await asyncio.sleep(RECONNECT_DELAY_SECONDS)
                continue
            with contextlib.suppress(ConnectionClosedError):
                await self.serve_peer(connection)
            return

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._connection_tasks.add(task)
        task.add_done_callback(self._connection_tasks.discard)

    def _deliver_message(self, sender: str, message: PeerMessage) -> None:
        if not (future := self._get_future(message.topic, sender)).done():
            future.set_result(message)

    def _get_future(self, topic: Topic, sender: str) -> asyncio.Future[PeerMessage]:
        if (topic, sender) not in self._mailbox:
            self._mailbox[topic, sender] = asyncio.get_running_loop().create_future()
        return self._mailbox[topic, sender]
