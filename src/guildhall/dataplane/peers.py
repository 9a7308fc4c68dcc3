"""Connections between workers, and the messages that have arrived on them."""

import asyncio
import ssl
from collections.abc import Callable, Iterable

import msgspec

from guildhall.config import Topology
from guildhall.formats.wire.peer_messages import PeerMessage, Topic
from guildhall.formats.wire.protocols import PEER_PROTOCOL
from guildhall.transport.connection import (
    Channel,
    Connection,
    ConnectionClosedError,
    encode_frame,
    open_connection,
)

# A handshake takes several round trips, and an epoch's first step starts one with every other host at once.
CONNECT_TIMEOUT_FACTOR = 3


class PeerNetwork:
    """Connects on demand. Messages are not sent again, so on_failure(name, reason) must end the epoch."""

    def __init__(
        self, name: str, topology: Topology, context: ssl.SSLContext, on_failure: Callable[[str, str], None]
    ) -> None:
        self.name = name
        self.channel = Channel(
            PEER_PROTOCOL, msgspec.msgpack.Decoder(PeerMessage), topology.failure_timeout_seconds
        )
        self._endpoints = {endpoint.name: endpoint for endpoint in topology.workers}
        self._context = context
        self._on_failure = on_failure
        self._connections: dict[str, Connection] = {}
        # The frames that wait for each connection that is being opened.
        self._unsent_frames: dict[str, list[bytearray]] = {}
        self._connection_tasks: set[asyncio.Task[None]] = set()
        # By topic and sender. Whichever of the message and its receiver is first creates the future.
        self._mailbox: dict[tuple[Topic, str], asyncio.Future[PeerMessage]] = {}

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
                task = asyncio.create_task(self._connect_to_peer(name))
                self._connection_tasks.add(task)
                task.add_done_callback(self._connection_tasks.discard)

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
        try:
            await connection.dispatch_messages(lambda message: self._deliver_message(name, message))
        except ConnectionClosedError as error:
            self._on_failure(name, str(error))
            raise
        finally:
            connection.close()
            if self._connections.get(name) is connection:
                del self._connections[name]

    async def _connect_to_peer(self, name: str) -> None:
        timeout_seconds = CONNECT_TIMEOUT_FACTOR * self.channel.idle_timeout_seconds
        try:
            await self.serve_peer(
                await open_connection(
                    self._endpoints[name], self._context, "worker", self.channel, timeout_seconds
                )
            )
        except ConnectionClosedError as error:
            if self._unsent_frames.pop(name, None):
                self._on_failure(name, str(error))

    def _deliver_message(self, sender: str, message: PeerMessage) -> None:
        if not (future := self._get_future(message.topic, sender)).done():
            future.set_result(message)

    def _get_future(self, topic: Topic, sender: str) -> asyncio.Future[PeerMessage]:
        if (topic, sender) not in self._mailbox:
            self._mailbox[topic, sender] = asyncio.get_running_loop().create_future()
        return self._mailbox[topic, sender]
