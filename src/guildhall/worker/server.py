"""Drives WorkerCore with sockets, a computation thread and scorer processes."""

import asyncio
import logging
import math
import time
from collections.abc import Iterable

import msgspec
from prometheus_client import Counter, Gauge

from guildhall.backends.selection import get_backend
from guildhall.computation_runner import ComputationRunner
from guildhall.config import WorkerConfig
from guildhall.errors import GuildhallError
from guildhall.formats.wire.agent_messages import (
    AGENT_IDLE_TIMEOUT_SECONDS,
    Hello,
    MessageFromAgent,
    Rejection,
    RenewCertificate,
)
from guildhall.formats.wire.protocols import AGENT_PROTOCOL, ORCHESTRATOR_PROTOCOL
from guildhall.formats.wire.step_messages import OrchestratorMessage, StartStep
from guildhall.models.flat import FlatModel
from guildhall.models.tensors import count_dense_parameters
from guildhall.transport.connection import Channel, Connection, ProtocolError, serve_connections
from guildhall.transport.tls import create_tls_context
from guildhall.worker.actions import (
    Action,
    CancelJobs,
    Close,
    FilterJob,
    LossJob,
    ModelLossJob,
    PrepareSkills,
    Reject,
    Send,
    TrunkJob,
)
from guildhall.worker.assets import AssetLoader
from guildhall.worker.certificates import LINGER_SECONDS, CertificateGuard
from guildhall.worker.computation import ShardComputation
from guildhall.worker.core import WorkerCore
from guildhall.worker.host_cache import HostCache
from guildhall.worker.latency import LatencyTracker
from guildhall.worker.peers import PeerConnections
from guildhall.worker.scorer_pool import ScorerPool
from guildhall.worker.skills import SkillBaselines
from guildhall.worker.validation import ValidationLosses

TICK_SECONDS = 0.01
HELLO_TIMEOUT_SECONDS = 30.0
FRAME_OVERHEAD_BYTES = 1 << 16
FLOAT32_BYTES = 4
# A veto can end a filter before any probe is evaluated, so recent durations do not bound the next one.
MAX_INLINE_FILTER_MULTIPLICATIONS = 5 * 10**9

logger = logging.getLogger(__name__)
CONNECTED_AGENTS = Gauge("guildhall_worker_agents", "Agents with a session on this worker")
ACTIVE_JOBS = Gauge("guildhall_worker_active_jobs", "Trunk, filter and loss jobs that are queued or running")
COMPLETED_JOBS = Counter("guildhall_worker_jobs", "Completed jobs", ["kind"])


class WorkerServer:
    def __init__(self, config: WorkerConfig, model: FlatModel, load_asset: AssetLoader) -> None:
        self._config = config
        self._model = model
        latency = LatencyTracker(config.min_deadline_seconds, config.max_deadline_seconds)
        self._core = WorkerCore(
            config.topology.workers,
            model.digest,
            model.encoder_parameter_count,
            latency,
            model.reference_output,
            get_backend(model).description,
        )
        self._runner = ComputationRunner()
        self._computation = ShardComputation(model)
        sample_cost = max(1, count_dense_parameters(model.module) * model.spec.sequence_length)
        self._max_inline_probe_samples = MAX_INLINE_FILTER_MULTIPLICATIONS // sample_cost
        self._scorers = ScorerPool(model, config.scorer_count, self._runner)
        cache = HostCache(config.cache_directory, model.digest)
        self._load_asset = load_asset
        self._skills = SkillBaselines(model, load_asset, self._runner, cache)
        self._losses = ValidationLosses(load_asset, self._scorers, cache)
        self._job_tasks: set[asyncio.Task[None]] = set()
        self._peers = PeerConnections(config.topology, self._core, self._perform_actions)
        self._certificates = CertificateGuard(config, self._handle_connection)
        self._agent_channel = Channel(
            AGENT_PROTOCOL,
            msgspec.msgpack.Decoder(MessageFromAgent | RenewCertificate),
            AGENT_IDLE_TIMEOUT_SECONDS,
            max_frame_bytes=0,
        )
        self._raise_agent_limits(max_quota=1)
        CONNECTED_AGENTS.set_function(lambda: len(self._core.sessions.by_link))
        ACTIVE_JOBS.set_function(lambda: len(self._job_tasks))

    async def run(self) -> None:
        config, topology = self._config, self._config.topology
        channels = {
            "agent": self._agent_channel,
            "worker": self._peers.channel,
            "orchestrator": Channel(
                ORCHESTRATOR_PROTOCOL,
                msgspec.msgpack.Decoder(OrchestratorMessage),
                topology.failure_timeout_seconds,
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
            self._scorers.run(),
            self._run_ticks(),
            self._peers.maintain_parent_connection(
                config.name, create_tls_context(config.tls, is_server=False)
            ),
        )

    async def _run_ticks(self) -> None:
        while True:
            await asyncio.sleep(TICK_SECONDS)
            self._perform_actions(self._core.handle_tick(time.monotonic()))

    async def _handle_connection(self, connection: Connection) -> None:
        if connection.peer.role == "worker":
            return await self._peers.serve_peer(connection)
        serve_peer = self._serve_agent if connection.peer.role == "agent" else self._serve_orchestrator
        is_protocol_error = False
        try:
            await serve_peer(connection)
        except ProtocolError:
            is_protocol_error = True
            raise
        finally:
            self._perform_actions(
                self._core.handle_disconnect(connection, is_protocol_error=is_protocol_error)
            )

    async def _serve_agent(self, connection: Connection) -> None:
        loop = asyncio.get_running_loop()
        timer = loop.call_later(HELLO_TIMEOUT_SECONDS, connection.close, "no Hello was received")
        hello = await connection.receive_message()
        timer.cancel()
        if isinstance(hello, RenewCertificate):
            return await self._certificates.relay_renewal(connection, hello)
        if not isinstance(hello, Hello):
            raise ProtocolError(f"node_id={connection.peer.name!r} sent {type(hello).__name__} before Hello")
        self._perform_actions(self._core.handle_agent_hello(connection, connection.peer, hello))
        while True:
            message = await connection.receive_message()
            if isinstance(message, RenewCertificate):
                raise ProtocolError(f"node_id={connection.peer.name!r} sent RenewCertificate after Hello")
            self._perform_actions(self._core.handle_agent_message(connection, message, time.monotonic()))

    async def _serve_orchestrator(self, connection: Connection) -> None:
        while True:
            message = await connection.receive_message()
            if isinstance(message, StartStep):
                self._raise_agent_limits(max((plan.quota for plan in message.plans), default=1))
            self._perform_actions(
                self._core.handle_orchestrator_message(connection, message, time.monotonic())
            )

    def _raise_agent_limits(self, max_quota: int) -> None:
        """Allow the largest valid reply for max_quota samples: activations, a task and a label for each."""
        value_count = max(
            self._model.encoder_parameter_count, max_quota * (math.prod(self._model.cut_shape) + 2)
        )
        channel = self._agent_channel
        channel.max_frame_bytes = max(
            channel.max_frame_bytes, FLOAT32_BYTES * value_count + FRAME_OVERHEAD_BYTES
        )
        channel.max_buffered_bytes = 4 * channel.max_frame_bytes

    def _perform_actions(self, actions: Iterable[Action]) -> None:
        for action in actions:
            match action:
                case Send(Connection() as connection, message):
                    connection.send_message(message)
                case Reject(Connection() as connection, reason):
                    logger.warning("rejected node_id=%s: %s", connection.peer.name, reason)
                    connection.send_message(Rejection(reason))
                    asyncio.get_running_loop().call_later(LINGER_SECONDS, connection.close)
                case Close(Connection() as connection):
                    connection.close("superseded by another connection")
                case PrepareSkills(step, skills):
                    self._skills.prepare_baselines(step, skills)
                case CancelJobs():
                    for task in self._job_tasks:
                        task.cancel()
                case TrunkJob() | FilterJob() | LossJob():
                    task = asyncio.create_task(self._run_job(action))
                    self._job_tasks.add(task)
                    task.add_done_callback(self._job_tasks.discard)

    async def _run_job(self, job: TrunkJob | FilterJob | LossJob) -> None:
        try:
            actions = await self._execute_job(job)
        except Exception as error:
            key = job.key if isinstance(job, LossJob) else job.visit.step.key
            is_unexpected = not isinstance(error, GuildhallError)
            logger.error(
                "step=%d: %s failed: %s", key.step, type(job).__name__, error, exc_info=is_unexpected
            )
            actions = self._core.handle_job_failure(key, str(error))
        COMPLETED_JOBS.labels(type(job).__name__).inc()
        self._perform_actions(actions)

    async def _execute_job(self, job: TrunkJob | FilterJob | LossJob) -> list[Action]:
        run_computation = self._runner.run_computation
        match job:
            case TrunkJob():
                result = await run_computation("trunk", lambda: self._computation.run_trunk_job(job))
                return self._core.handle_trunk_result(job, result, time.monotonic())
            case FilterJob(visit):
                baselines = await self._skills.load_baselines(visit.step, visit.member.profile.rules)
                sample_count = sum(visit.step.control.skills[name].sample_count for name in baselines)
                kind = ("filter", sample_count) if sample_count <= self._max_inline_probe_samples else None
                filtered = await run_computation(
                    kind, lambda: self._computation.run_filter_job(job, baselines)
                )
                return self._core.handle_filter_result(job, filtered)
            case ModelLossJob():
                pool = await self._load_asset(job.validation_pool)
                sketches = await run_computation("sketch", lambda: self._computation.sketch_pool(job, pool))
                return self._core.handle_loss(job, *await self._losses.evaluate_model(job), sketches)
            case LossJob():
                return self._core.handle_loss(job, await self._losses.compute_loss(job))
