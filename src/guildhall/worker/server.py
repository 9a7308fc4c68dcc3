"""Serves a worker's connections, and passes their messages to its state machines and its epoch's trainer."""

import asyncio
import functools
import logging
import math
import time
from collections.abc import Iterable
from typing import cast

import msgspec

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.manifest import Manifest
from guildhall.accounting.profiles import MAX_RULE_COUNT
from guildhall.config import WorkerConfig
from guildhall.config.cluster import ClusterConfiguration
from guildhall.dataplane.models import ModelStore
from guildhall.dataplane.peers import PeerNetwork
from guildhall.dataplane.upload import store_steps
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.scheduling.deadlines import TimerSettings
from guildhall.scoring.assets import preload_assets
from guildhall.scoring.service import ScoringService
from guildhall.system.computation_runner import ComputationRunner
from guildhall.transport.connection import Channel, Connection, ProtocolError, serve_connections
from guildhall.transport.tls import create_tls_context
from guildhall.wire import agent_messages, step_messages
from guildhall.wire.protocols import AGENT_PROTOCOL, ORCHESTRATOR_PROTOCOL
from guildhall.worker.actions import Reject, Send
from guildhall.worker.admission import AgentAdmission
from guildhall.worker.certificates import LINGER_SECONDS, CertificateGuard
from guildhall.worker.core import WorkerCore
from guildhall.worker.custodian_links import CustodianLinks
from guildhall.worker.fallback import FallbackLimiter
from guildhall.worker.passes import VisitPasses
from guildhall.worker.sessions import AgentSession, SessionRegistry
from guildhall.worker.training import Components, EpochTrainer
from guildhall.worker.trials import TrialRunner

TICK_SECONDS = 0.05
HELLO_TIMEOUT_SECONDS = 30.0
FRAME_OVERHEAD_BYTES = 1 << 16
FLOAT32_BYTES = 4
# A node that has stopped reading is disconnected once this many requests to it are unsent.
MAX_UNSENT_REQUESTS = 8
# A forward and a backward pass need this long on a slow core, for each multiplication of the forward pass.
SECONDS_PER_MULTIPLICATION = 1e-10
# Only a coordinator reads assets, so the first worker of a host loads them in advance, as does its successor.
PRELOADING_WORKERS_PER_HOST = 2

logger = logging.getLogger(__name__)


class WorkerServer:
    """backend and sharing_domain are reported in WorkerStatus."""

    def __init__(
        self,
        config: WorkerConfig,
        scoring: ScoringService,
        passes: VisitPasses,
        replicas: ReplicaClient,
        backend: str,
        sharing_domain: str,
    ) -> None:
        model = scoring.model
        self.sessions = SessionRegistry()
        self.runner = ComputationRunner()
        self.trials = TrialRunner(model, self.sessions, replicas.get_asset)
        self._config = config
        self._replicas = replicas
        self._admission = AgentAdmission(
            self.sessions, config.topology.workers, model.digest, model.reference_output, model.precise_output
        )
        self._core = WorkerCore(self.sessions, self._admission, backend, sharing_domain)
        client_context = create_tls_context(config.tls, is_server=False)
        self._components = Components(
            sessions=self.sessions,
            timer_settings=TimerSettings(
                config.min_deadline_seconds,
                config.max_deadline_seconds,
                SECONDS_PER_MULTIPLICATION * scoring.sample_multiplication_count,
            ),
            fallback_limiter=FallbackLimiter(),
            peers=PeerNetwork(config.name, config.topology, client_context, self._handle_link_change),
            models=ModelStore(replicas),
            scoring=scoring,
            passes=passes,
            runner=self.runner,
            custodians=CustodianLinks(config, self._handle_custodian_change),
            trials=self.trials,
        )
        self._congestion_detector = self._components.peers.congestion_detector
        self._trainer: EpochTrainer | None = None
        self._loading: asyncio.Task[None] | None = None
        self._orchestrators: list[Connection] = []
        self._uploads: set[asyncio.Task[None]] = set()
        self._certificates = CertificateGuard(config, self._handle_connection)
        self._agent_channel = Channel(
            AGENT_PROTOCOL,
            msgspec.msgpack.Decoder(agent_messages.MessageFromAgent | agent_messages.RenewCertificate),
            agent_messages.AGENT_IDLE_TIMEOUT_SECONDS,
            max_frame_bytes=0,
        )
        self._raise_agent_limits(max_quota=1)
        replicas.tracker.add_listener(self._follow_configuration)

    async def run(self) -> None:
        config = self._config
        channels = {
            "agent": self._agent_channel,
            "worker": self._components.peers.channel,
            "orchestrator": Channel(
                ORCHESTRATOR_PROTOCOL,
                msgspec.msgpack.Decoder(step_messages.OrchestratorMessage),
                config.topology.failure_timeout_seconds,
                congestion_detector=self._congestion_detector,
            ),
        }
        context = self._certificates.create_server_context()
        await asyncio.gather(
            serve_connections(
                config.listen_host,
                config.endpoint.port,
                context,
                channels,
                self._certificates.serve_connection,
            ),
            self._run_ticks(),
            self._components.custodians.run(),
        )

    def replace_backend(self, backend: str) -> None:
        """Abort the uncommitted steps, which used the failed backend, and report the new one."""
        self._core.backend = backend
        if link := self._core.leader_link:
            cast(Connection, link).close("compiled code differed from eager execution")

    def _follow_configuration(self, configuration: ClusterConfiguration) -> None:
        self._components.peers.update_workers(configuration.workers)
        self._certificates.api_urls = configuration.api_urls or self._config.api_urls
        self._perform_actions(self._admission.update_workers(configuration.workers))

    async def _run_ticks(self) -> None:
        while True:
            await asyncio.sleep(TICK_SECONDS)
            self._perform_actions(self._core.handle_tick(time.monotonic(), self._list_planned_member_ids))

    async def _handle_connection(self, connection: Connection) -> None:
        if connection.peer.role == "worker":
            await self._components.peers.serve_peer(connection)
        elif connection.peer.role == "agent":
            await self._serve_agent(connection)
        else:
            await self._serve_orchestrator(connection)

    async def _serve_agent(self, connection: Connection) -> None:
        timer = asyncio.get_running_loop().call_later(
            HELLO_TIMEOUT_SECONDS, connection.close, "no Hello was received"
        )
        hello = await connection.receive_message()
        timer.cancel()
        if isinstance(hello, agent_messages.RenewCertificate):
            await self._certificates.relay_renewal(connection, hello)
            return
        if not isinstance(hello, agent_messages.Hello):
            raise ProtocolError(f"node_id={connection.peer.name!r} sent {type(hello).__name__} before Hello")
        session = AgentSession(connection, connection.peer, hello)
        connection.report_transfers(lambda: session.record_transfer(time.monotonic()))
        is_invalid = False
        try:
            self._perform_actions(
                self._admission.admit_agent(
                    session, self._core.control, self._core.session_keys, time.monotonic()
                )
            )
            await connection.dispatch_messages(functools.partial(self._handle_agent_message, session))
        except ProtocolError:
            is_invalid = True
            raise
        finally:
            self.sessions.remove_session(connection)
            self.trials.handle_disconnect(session)
            if trainer := self._trainer:
                now = time.monotonic()
                trainer.perform_actions(trainer.shard.handle_disconnect(session, now, is_invalid=is_invalid))

    def _handle_agent_message(self, session: AgentSession, message: step_messages.Message) -> None:
        now = time.monotonic()
        if isinstance(message, agent_messages.RenewCertificate):
            raise ProtocolError(f"node_id={session.peer.name!r} sent RenewCertificate after Hello")
        if session.link not in self.sessions.by_link:
            return
        if isinstance(message, agent_messages.Pong):
            queue_seconds = cast(Connection, session.link).measure_queue_seconds()
            self.sessions.record_pong(session, message.send_time, now, queue_seconds)
        elif isinstance(message, agent_messages.Receiving):
            session.record_transfer(now)
        elif isinstance(message, agent_messages.TrialReply):
            self.trials.handle_reply(session, message)
        elif isinstance(message, agent_messages.VisitReply) and (trainer := self._trainer):
            if isinstance(message, agent_messages.FirstReply):
                session.queue_seconds = cast(Connection, session.link).measure_queue_seconds()
            trainer.perform_actions(trainer.shard.handle_reply(session, message, now))

    async def _serve_orchestrator(self, connection: Connection) -> None:
        self._orchestrators.append(connection)
        try:
            await connection.dispatch_messages(
                functools.partial(self._handle_orchestrator_message, connection)
            )
        finally:
            self._orchestrators.remove(connection)
            if connection is self._core.leader_link:
                self._core.leader_link = None
                self._stop_training()
                self._send_to_standbys(step_messages.LeaderLost(self._core.epoch))

    def _send_to_standbys(self, message: step_messages.Message) -> None:
        for connection in self._orchestrators:
            if connection is not self._core.leader_link:
                connection.send_message(message)

    def _handle_orchestrator_message(
        self, connection: Connection, message: step_messages.OrchestratorMessage
    ) -> None:
        core = self._core
        if isinstance(message, step_messages.UpdateConfiguration):
            self._replicas.tracker.update_configuration(message.configuration)
            return
        if isinstance(message, step_messages.StartEpoch):
            self._start_epoch(connection, message)
            return
        if connection is not core.leader_link or core.control is None:
            return
        match message:
            case step_messages.UpdateControl(events):
                self._perform_actions(core.update_control(events, self._list_planned_member_ids()))
            case step_messages.UpdateRoutes():
                self._perform_actions(self._admission.update_routes(message.decode_routes()))
            case step_messages.UpdateDemands():
                self._admission.demands = message
            case step_messages.StartTraining():
                core.trained_epoch = core.epoch
                self._trainer = self._trainer or EpochTrainer(
                    core.epoch, message, self._components, connection.send_message
                )
            case step_messages.StoreSteps():
                task = asyncio.create_task(self._store_steps(connection, message, core.control.manifest))
                self._uploads.add(task)
                task.add_done_callback(self._uploads.discard)
            case step_messages.MeasuredVisits():
                self._send_to_standbys(message)
            case _ if self._trainer:
                if isinstance(message, step_messages.StartStep):
                    self._raise_agent_limits(max(message.quotas.values(), default=1))
                    if message.committed_version > self._trainer.first_step:
                        self._congestion_detector.end_recovery()
                self._trainer.handle_message(message, core.control)

    def _start_epoch(self, connection: Connection, message: step_messages.StartEpoch) -> None:
        if not self._core.accepts_epoch(message.epoch):
            connection.close("superseded by another connection")
            return
        previous_link = self._core.leader_link
        if not (control := self._core.derive_control(message)):
            if connection is previous_link:
                # The leader would plan steps with this worker's earlier status.
                connection.close("the leader's control state differs from this worker's")
            else:
                connection.send_message(step_messages.ControlMissing(message.epoch))
            return
        actions = self._core.start_epoch(connection, message.epoch, control)
        self._stop_training()
        # In every epoch, because the orchestrators detect the failure of a machine by themselves.
        self._congestion_detector.start_recovery(time.monotonic())
        if previous_link not in (None, connection):
            cast(Connection, previous_link).close("superseded by another connection")
        self._perform_actions(actions)
        # A removal can make this worker the next coordinator. Assets that are loaded already cost nothing.
        if self._loading is None or self._loading.done():
            self._loading = asyncio.create_task(self._load_assets(control))

    async def _load_assets(self, control: ControlState) -> None:
        endpoint = self._config.endpoint
        host_workers = [
            each for each in self._replicas.tracker.configuration.workers if each.host == endpoint.host
        ]
        if endpoint in host_workers[:PRELOADING_WORKERS_PER_HOST]:
            await preload_assets(self._components.scoring.load_asset, control)
        self._core.finish_loading()

    async def _store_steps(
        self, connection: Connection, request: step_messages.StoreSteps, manifest: Manifest
    ) -> None:
        connection.send_message(await store_steps(request, manifest, self._components.models, self._replicas))

    def _stop_training(self) -> None:
        if self._trainer:
            self._trainer.stop_training()
            self._trainer = None

    def _handle_link_change(self, name: str, failure_reason: str | None) -> None:
        """The status precedes EpochFailed, so that the leader knows the link when it chooses new workers."""
        self._perform_actions(self._core.record_unreachable_peers(self._components.peers.unreachable_names))
        if self._trainer and failure_reason is not None:
            self._trainer.handle_peer_failure(name, failure_reason)

    def _handle_custodian_change(self, session_keys: tuple[step_messages.SessionKey, ...]) -> None:
        is_unreachable = self._components.custodians.is_unreachable
        self._perform_actions(self._core.record_session_keys(session_keys, is_unreachable))

    def _list_planned_member_ids(self) -> set[str]:
        return self._trainer.list_planned_member_ids() if self._trainer else set()

    def _raise_agent_limits(self, max_quota: int) -> None:
        """Allow the largest valid reply: a gradient, and each sample's activations, task, label and hash."""
        model = self._components.scoring.model
        has_custodian = self._config.custodian is not None
        is_whole = model.spec.requires_local_visits or has_custodian
        gradient_size = model.parameter_count if is_whole else model.encoder_parameter_count
        value_count = gradient_size + max_quota * (math.prod(model.cut_shape) + 3)
        channel = self._agent_channel
        channel.max_frame_bytes = max(
            channel.max_frame_bytes, FLOAT32_BYTES * value_count + FRAME_OVERHEAD_BYTES
        )
        # A protected node receives at most the weights, the second moment and a gradient for each rule.
        vector_count = 2 + MAX_RULE_COUNT if has_custodian else 1
        request_bytes = FLOAT32_BYTES * model.parameter_count * vector_count + channel.max_frame_bytes
        channel.max_buffered_bytes = MAX_UNSENT_REQUESTS * request_bytes

    def _perform_actions(self, actions: Iterable[Send | Reject]) -> None:
        for action in actions:
            connection = cast(Connection, action.link)
            if isinstance(action, Send):
                connection.send_message(action.message)
            else:
                logger.warning("rejected node_id=%s: %s", connection.peer.name, action.reason)
                connection.send_message(agent_messages.Rejection(action.reason))
                asyncio.get_running_loop().call_later(LINGER_SECONDS, connection.close)
