"""Connections to all workers. A standby keeps them too, so that a takeover needs no handshake."""

import asyncio
import functools
import logging
from collections.abc import Iterable
from typing import Protocol

import msgspec

from guildhall.config import Endpoint, OrchestratorConfig
from guildhall.config.cluster import ConfigurationTracker
from guildhall.orchestrator.metrics import CONNECTED_WORKERS
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.standby import replay_visits
from guildhall.orchestrator.workers import WorkerPool
from guildhall.transport.congestion import CongestionDetector
from guildhall.transport.connection import (
    Channel,
    Connection,
    ConnectionClosedError,
    encode_frame,
    open_connection,
)
from guildhall.transport.routes import Router
from guildhall.transport.slow_peers import SlowPeerDetector, probe_peers
from guildhall.transport.tls import create_tls_context
from guildhall.wire.protocols import ORCHESTRATOR_PROTOCOL
from guildhall.wire.step_messages import (
    LeaderLost,
    MeasuredVisits,
    UpdateConfiguration,
    WorkerMessage,
)

RECONNECT_DELAY_SECONDS = 0.1

logger = logging.getLogger(__name__)


class WorkerListener(Protocol):
    def handle_connect(self, name: str) -> None: ...

    def handle_message(self, name: str, message: WorkerMessage) -> None: ...

    def handle_disconnect(self, name: str, reason: str) -> None: ...


class WorkerConnections:
    """Keeps pool and router current, and reports to listener while an epoch is running.

    A slow worker counts as disconnected. Its connection carries only probes until it has recovered.
    """

    def __init__(self, config: OrchestratorConfig, tracker: ConfigurationTracker) -> None:
        self._tracker = tracker
        self.router = Router(tracker.configuration.workers)
        self._timeout_seconds = config.topology.failure_timeout_seconds
        self.pool = WorkerPool(self._timeout_seconds)
        self.slow_peers = SlowPeerDetector(config.topology.round_trip_seconds)
        self.listener: WorkerListener | None = None
        self._context = create_tls_context(config.tls, is_server=False)
        self.congestion_detector = CongestionDetector(self._timeout_seconds)
        self._channel = Channel(
            ORCHESTRATOR_PROTOCOL,
            msgspec.msgpack.Decoder(WorkerMessage),
            self._timeout_seconds,
            congestion_detector=self.congestion_detector,
        )
        self._connections: dict[str, Connection] = {}
        # Of those, the ones that are not in pool.
        self._avoided_names: set[str] = set()
        # By worker name, the epoch of its latest LeaderLost.
        self._lost_epochs: dict[str, int] = {}

    def send_messages(self, sends: Iterable[Send]) -> None:
        for send in sends:
            frame = encode_frame(send.message, ORCHESTRATOR_PROTOCOL)
            for name in send.worker_names:
                self._connections[name].send_frame(frame)

    def close_connection(self, name: str, reason: str) -> None:
        self._connections[name].close(reason)

    def is_leader_lost(self, epoch: int) -> bool:
        names = self.pool.connected_names
        return 2 * sum(self._lost_epochs.get(name) == epoch for name in names) > len(names)

    def close_silent_neighbors(self, name: str) -> None:
        """If the host of a failed worker has failed, its other workers must not join the next epoch."""
        workers = self.router.workers
        for other, connection in self._connections.items():
            if connection.is_overdue and name in workers and workers[other].host == workers[name].host:
                connection.close(f"it is silent, and worker={name} of its host has failed")

    async def follow_workers(self) -> None:
        """Stay connected to the configuration's workers and pass it on to them, until cancelled."""
        has_changed = asyncio.Event()
        self._tracker.add_listener(lambda _: has_changed.set())
        self._tracker.add_listener(lambda _: self._send_configuration(self._connections))
        tasks: dict[Endpoint, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            group.create_task(self._probe_workers())
            while await has_changed.wait():
                has_changed.clear()
                workers = self._tracker.configuration.workers
                for endpoint in [endpoint for endpoint in tasks if endpoint not in workers]:
                    # The epoch must end as after a failure, before the router forgets the worker.
                    while endpoint.name in self._connections:
                        self.close_connection(endpoint.name, "it was removed from the configuration")
                        await asyncio.sleep(RECONNECT_DELAY_SECONDS / 2)
                    tasks.pop(endpoint).cancel()
                self.router.update_workers(workers)
                self.slow_peers.hosts = {endpoint.name: endpoint.host for endpoint in workers}
                # Training without a minority of congested workers is faster than waiting for them.
                self.congestion_detector.min_peer_count = len(workers) // 2 + 1
                for endpoint in workers:
                    tasks[endpoint] = tasks.get(endpoint) or group.create_task(
                        self._maintain_connection(endpoint)
                    )

    def _send_configuration(self, names: Iterable[str]) -> None:
        """It precedes every route and upload that depends on it, so workers never read it from etcd."""
        if self._tracker.configuration.version:
            self.send_messages([Send(tuple(names), UpdateConfiguration(self._tracker.configuration))])

    async def _probe_workers(self) -> None:
        def close_connections() -> None:
            for name in sorted(self._avoided_names ^ (self._connections.keys() & self.slow_peers.slow_names)):
                self.close_connection(
                    name, "it has recovered" if name in self._avoided_names else "it is slow"
                )

        await probe_peers(self._connections, self.slow_peers, close_connections)

    async def _maintain_connection(self, endpoint: Endpoint) -> None:
        """Connect to the worker and reconnect after every failure, until cancelled."""
        logged_reason = None
        while True:
            try:
                connection = await open_connection(
                    endpoint, self._context, "worker", self._channel, self._timeout_seconds
                )
                is_slow = endpoint.name in self.slow_peers.slow_names
                serve = self._wait_for_recovery if is_slow else self._receive_messages
                reason = await serve(endpoint.name, connection)
            except ConnectionClosedError as error:
                reason = str(error)
            if reason != logged_reason:
                logger.warning("%s", logged_reason := reason)
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)

    async def _wait_for_recovery(self, name: str, connection: Connection) -> str:
        """Raises ConnectionClosedError when connection closes."""
        self._connections[name] = connection
        self._avoided_names.add(name)
        try:
            await connection.dispatch_messages(lambda _: None)
        finally:
            self._avoided_names.remove(name)
            self._connections.pop(name).close()

    async def _receive_messages(self, name: str, connection: Connection) -> str:
        """Return the reason for which connection closed."""
        self._connections[name] = connection
        self.pool.add_connection(name, asyncio.get_running_loop().time())
        CONNECTED_WORKERS.inc()
        try:
            self._send_configuration([name])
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
        if isinstance(message, LeaderLost):
            self._lost_epochs[name] = message.epoch
        elif self.listener:
            self.listener.handle_message(name, message)
        elif isinstance(message, MeasuredVisits):
            replay_visits(message, self.pool.durations)
