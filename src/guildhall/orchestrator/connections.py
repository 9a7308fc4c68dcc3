"""Connections to all workers. A standby keeps them too, so that a takeover needs no handshake."""

import asyncio
import functools
import logging
from collections.abc import Iterable
from typing import Protocol

import msgspec

from guildhall.config import Endpoint, OrchestratorConfig
from guildhall.formats.wire.protocols import ORCHESTRATOR_PROTOCOL
from guildhall.formats.wire.step_messages import WorkerMessage
from guildhall.orchestrator.metrics import CONNECTED_WORKERS
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.workers import WorkerPool
from guildhall.transport.congestion import CongestionDetector
from guildhall.transport.connection import (
    Channel,
    Connection,
    ConnectionClosedError,
    encode_frame,
    open_connection,
)
from guildhall.transport.tls import create_tls_context

RECONNECT_DELAY_SECONDS = 0.1

logger = logging.getLogger(__name__)


class WorkerListener(Protocol):
    def handle_connect(self, name: str) -> None: ...

    def handle_message(self, name: str, message: WorkerMessage) -> None: ...

    def handle_disconnect(self, name: str, reason: str) -> None: ...


class WorkerConnections:
    """Keeps pool current, and reports to listener while an epoch is running."""

    def __init__(self, config: OrchestratorConfig) -> None:
        self._timeout_seconds = config.topology.failure_timeout_seconds
        self.pool = WorkerPool(self._timeout_seconds)
        self.listener: WorkerListener | None = None
        self._context = create_tls_context(config.tls, is_server=False)
        self._channel = Channel(
            ORCHESTRATOR_PROTOCOL,
            msgspec.msgpack.Decoder(WorkerMessage),
            self._timeout_seconds,
            # Training without a minority of congested workers is faster than waiting for them.
            congestion_detector=CongestionDetector(
                self._timeout_seconds, min_peer_count=len(config.topology.workers) // 2 + 1
            ),
        )
        self._connections: dict[str, Connection] = {}

    def send_messages(self, sends: Iterable[Send]) -> None:
        for send in sends:
            frame = encode_frame(send.message, ORCHESTRATOR_PROTOCOL)
            for name in send.worker_names:
                self._connections[name].send_frame(frame)

    def close_connection(self, name: str, reason: str) -> None:
        self._connections[name].close(reason)

    async def maintain_connection(self, endpoint: Endpoint) -> None:
        """Connect to the worker and reconnect after every failure, until cancelled."""
        logged_reason = None
        while True:
            try:
                connection = await open_connection(
                    endpoint, self._context, "worker", self._channel, self._timeout_seconds
                )
                reason = await self._receive_messages(endpoint.name, connection)
            except ConnectionClosedError as error:
                reason = str(error)
            if reason != logged_reason:
                logger.warning("%s", logged_reason := reason)
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)

    async def _receive_messages(self, name: str, connection: Connection) -> str:
        """Return the reason for which connection closed."""
        self._connections[name] = connection
        self.pool.add_connection(name, asyncio.get_running_loop().time())
        CONNECTED_WORKERS.inc()
        try:
            if self.listener:
                self.listener.handle_connect(name)
            await connection.dispatch_messages(functools.partial(self._handle_message, name))
        except ConnectionClosedError as error:
            if self.listener:
                self.listener.handle_disconnect(name, str(error))
            return str(error)
        finally:
            CONNECTED_WORKERS.dec()
            self.pool.remove_connection(name)
            self._connections.pop(name).close()

    def _handle_message(self, name: str, message: WorkerMessage) -> None:
        if self.listener:
            self.listener.handle_message(name, message)
