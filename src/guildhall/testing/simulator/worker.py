"""Drives the production WorkerCore, and computes its jobs for the simulated model in a random order."""

import asyncio
import functools
import ssl
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec
import numpy as np

from guildhall.config import Topology
from guildhall.formats.weights import Vector
from guildhall.formats.wire.agent_messages import (
    AGENT_IDLE_TIMEOUT_SECONDS,
    Hello,
    MessageFromAgent,
    Rejection,
)
from guildhall.formats.wire.protocols import AGENT_PROTOCOL, ORCHESTRATOR_PROTOCOL
from guildhall.formats.wire.step_messages import OrchestratorMessage
from guildhall.learning.contribution import FilterResult, filter_gradient
from guildhall.learning.exclusion import count_tasks
from guildhall.learning.filter import RuleContext, evaluate_rules
from guildhall.testing.simulator import model
from guildhall.testing.simulator.network import Process
from guildhall.transport.connection import Channel, Connection, serve_connections
from guildhall.worker import actions
from guildhall.worker.core import WorkerCore
from guildhall.worker.latency import LatencyTracker
from guildhall.worker.peers import PeerConnections

TICK_SECONDS = 0.05
MAX_TRAVERSAL_JOB_SECONDS = 0.05

Job = actions.TrunkJob | actions.FilterJob | actions.LossJob


class SimulatedWorker:
    """A loss job takes up to max_scoring_seconds, and fails with failure_probability."""

    def __init__(
        self, process: Process, topology: Topology, max_scoring_seconds: float, failure_probability: float
    ) -> None:
        self._process = process
        self._random = process.scheduler.random
        self._topology = topology
        self._max_scoring_seconds = max_scoring_seconds
        self._failure_probability = failure_probability
        self._core = WorkerCore(
            topology.workers, model.MODEL_DIGEST, model.FEATURE_COUNT, LatencyTracker(1.0, 3.0)
        )
        self._peers = PeerConnections(topology, self._core, self._perform_actions)

    async def run(self, context: ssl.SSLContext) -> None:
        timeout_seconds = self._topology.failure_timeout_seconds
        channels = {
            "agent": Channel(
                AGENT_PROTOCOL, msgspec.msgpack.Decoder(MessageFromAgent), AGENT_IDLE_TIMEOUT_SECONDS
            ),
            "worker": self._peers.channel,
            "orchestrator": Channel(
                ORCHESTRATOR_PROTOCOL, msgspec.msgpack.Decoder(OrchestratorMessage), timeout_seconds
            ),
        }
        self._handle_tick()
        await asyncio.gather(
            serve_connections(self._process.name, 0, context, channels, self._handle_connection),
            self._peers.maintain_parent_connection(self._process.name, context),
        )

    def _handle_tick(self) -> None:
        self._perform_actions(self._core.handle_tick(self._process.time()))
        self._process.call_later(TICK_SECONDS, self._handle_tick)

    async def _handle_connection(self, connection: Connection) -> None:
        if connection.peer.role == "worker":
            return await self._peers.serve_peer(connection)
        core = self._core
        try:
            while True:
                message, now = await connection.receive_message(), self._process.time()
                if connection.peer.role == "orchestrator":
                    self._perform_actions(core.handle_orchestrator_message(connection, message, now))
                elif isinstance(message, Hello):
                    self._perform_actions(core.handle_agent_hello(connection, connection.peer, message))
                else:
                    self._perform_actions(core.handle_agent_message(connection, message, now))
        finally:
            self._perform_actions(core.handle_disconnect(connection))

    def _perform_actions(self, requested: Iterable[actions.Action]) -> None:
        """CancelJobs is ignored: the core must tolerate the results of jobs that were already running."""
        for action in requested:
            match action:
                case actions.Send(Connection() as connection, message):
                    connection.send_message(message)
                case actions.Reject(Connection() as connection, reason):
                    connection.send_message(Rejection(reason))
                    connection.close()
                case actions.Close(Connection() as connection):
                    connection.close()
                case actions.LossJob():
                    self._schedule_job(action, self._max_scoring_seconds)
                case actions.TrunkJob() | actions.FilterJob():
                    self._schedule_job(action, MAX_TRAVERSAL_JOB_SECONDS)

    def _schedule_job(self, job: Job, max_seconds: float) -> None:
        delay_seconds = self._random.uniform(0, max_seconds)
        self._process.call_later(delay_seconds, lambda: self._perform_actions(self._run_job(job)))

    def _run_job(self, job: Job) -> list[actions.Action]:
        match job:
            case actions.TrunkJob():
                return self._core.handle_trunk_result(job, _run_trunk(job), self._process.time())
            case actions.FilterJob():
                return self._core.handle_filter_result(job, _filter_update(job))
            case actions.LossJob() if self._random.random() < self._failure_probability:
                return self._core.handle_job_failure(job.key, "simulated scorer failure")
            case actions.HalfDifferenceJob():
                return self._core.handle_loss(job, 0.0)
            case actions.LossJob():
                weights = job.weights.astype(np.float64) + (0 if job.update is None else job.update)
                loss = model.compute_validation_loss(weights, job.validation_set, job.draw)
                return self._core.handle_loss(job, loss)


def _filter_update(job: actions.FilterJob) -> FilterResult:
    visit = job.visit
    gradient = job.trunk_gradient.copy()
    gradient[: model.FEATURE_COUNT] = np.frombuffer(job.encoder_gradient)
    tasks = np.frombuffer(job.tasks, np.int32)
    task_counts = count_tasks(visit.step.control.manifest.model, tasks)
    context = RuleContext(functools.partial(_Skill, visit.step.weights), task_counts, job.skill_totals)
    evaluate_profile = functools.partial(evaluate_rules, rules=visit.member.profile.rules, context=context)
    return filter_gradient(visit.step, gradient, len(tasks), evaluate_profile, job.discount)


@dataclass(frozen=True)
class _Skill:
    weights: Vector
    name: str

    def compute_gain(self, update: Vector) -> float:
        return model.compute_skill_gain(self.name, self.weights.astype(np.float64), update.astype(np.float64))

    def find_violation(self, update: Vector, sign: int, limit: float) -> float | None:
        change = sign * self.compute_gain(update)
        return change if change > limit else None


def _run_trunk(job: actions.TrunkJob) -> actions.TrunkResult:
    trunk_weights = job.visit.step.weights[model.FEATURE_COUNT :]
    activations = np.frombuffer(job.reply.activations).reshape(-1, model.FEATURE_COUNT)
    errors = activations @ trunk_weights - np.frombuffer(job.reply.labels)
    gradient = np.zeros(model.PARAMETER_COUNT, np.float32)
    gradient[model.FEATURE_COUNT :] = errors @ activations
    return actions.TrunkResult(np.outer(errors, trunk_weights).astype(np.float32), gradient)
