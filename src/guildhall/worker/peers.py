"""A worker's connections to its parent and children in the relay tree. The child dials."""

import asyncio
import logging
import ssl
from collections.abc import Callable, Iterable

import msgspec

from guildhall.config import Topology
from guildhall.formats.wire.protocols import PEER_PROTOCOL
from guildhall.formats.wire.step_messages import PeerMessage
from guildhall.transport.connection import Channel, Connection, ConnectionClosedError, open_connection
from guildhall.transport.relay import compute_relay_parents
from guildhall.worker.actions import Action
from guildhall.worker.core import WorkerCore

# Until it is connected, the worker exchanges its tensors directly with the orchestrator.
RECONNECT_DELAY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class PeerConnections:
    def __init__(
        self, topology: Topology, core: WorkerCore, perform_actions: Callable[[Iterable[Action]], None]
    ) -> None:
        self.channel = Channel(
            PEER_PROTOCOL, msgspec.msgpack.Decoder(PeerMessage), topology.failure_timeout_seconds
        )
        self._topology = topology
        self._core = core
        self._perform_actions = perform_actions

    async def maintain_parent_connection(self, name: str, context: ssl.SSLContext) -> None:
        """Reconnect after every failure, until cancelled. Return if the worker called name has no parent."""
        parent = compute_relay_parents(self._topology).get(name)
        timeout_seconds = self._topology.failure_timeout_seconds
        logged_reason = None
        while parent:
            try:
                await self.serve_peer(
                    await open_connection(parent, context, "worker", self.channel, timeout_seconds)
                )
            except ConnectionClosedError as error:
                if str(error) != logged_reason:
                    logger.warning("%s", logged_reason := str(error))
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)

    async def serve_peer(self, connection: Connection) -> None:
        """Pass messages to the core until ConnectionClosedError is raised."""
        core, name, get_time = self._core, connection.peer.name, asyncio.get_running_loop().time
        try:
            self._perform_actions(core.handle_peer_connect(name, connection))
            while True:
                message = await connection.receive_message()
                self._perform_actions(core.handle_relay_message(connection, message, get_time()))
        finally:
            connection.close()
            self._perform_actions(core.handle_peer_disconnect(name, connection))
