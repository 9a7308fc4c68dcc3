"""A worker's part of every step of one epoch, from the parent model to the scores."""

import asyncio
import functools
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

import msgspec

from guildhall.accounting.control.state import ControlState
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.collective import Collective
from guildhall.dataplane.host import HostGroup
from guildhall.dataplane.models import ModelKey, ModelState, ModelStore
from guildhall.dataplane.peers import PeerNetwork
from guildhall.errors import GuildhallError, IntegrityError, UndefinedLossError
from guildhall.formats.weights import Vector
from guildhall.learning.contribution import get_fingerprinter
from guildhall.learning.step_scoring import UpdateScore
from guildhall.scheduling.deadlines import TimerSettings
from guildhall.scoring.jobs import SharedBaseline, SharedProbe
from guildhall.scoring.probe_exchange import ProbeExchange
from guildhall.scoring.rules import RuleEvaluator
from guildhall.scoring.scores import score_updates, score_valid_updates
from guildhall.scoring.service import ScoringService
from guildhall.system.computation_runner import ComputationRunner
from guildhall.wire import step_messages as messages
from guildhall.wire.agent_messages import EvaluatedProbe
from guildhall.worker.collection import GradientCollector
from guildhall.worker.coordination import (
    BASELINE,
    DIRECTIONS,
    MODEL,
    PACKED_PROBE,
    PROBE,
    SHARD_SUM,
    HostCoordinator,
    ShardSum,
)
from guildhall.worker.custodian_links import CustodianLinks
from guildhall.worker.fallback import FallbackLimiter
from guildhall.worker.model_frames import ModelFrames
from guildhall.worker.noise_exchange import NoiseExchange
from guildhall.worker.passes import VisitPasses
from guildhall.worker.plan import StepPlan
from guildhall.worker.release import SumRelease
from guildhall.worker.sessions import SessionRegistry
from guildhall.worker.shard import Decision, Shard, ShardAction
from guildhall.worker.share_requests import ShareRequests
from guildhall.worker.shares import ShareCollector, ShareServices
from guildhall.worker.trials import StepResults, TrialRunner
from guildhall.worker.updates import ShardUpdates

T = TypeVar("T")
logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class Components:
    """The parts of a worker that outlive an epoch."""

    sessions: SessionRegistry
    timer_settings: TimerSettings
    fallback_limiter: FallbackLimiter
    peers: PeerNetwork
    models: ModelStore
    model_frames: ModelFrames = field(default_factory=ModelFrames)
    scoring: ScoringService
    passes: VisitPasses
    runner: ComputationRunner
    custodians: CustodianLinks
    trials: TrialRunner


class EpochTrainer:
    """Runs from its construction until stop_training, or until a failure, which it reports to the leader."""

    def __init__(
        self,
        epoch: int,
        start: messages.StartTraining,
        components: Components,
        send_to_leader: Callable[[messages.Message], None],
    ) -> None:
        self.shard = Shard(components.sessions, components.timer_settings, components.fallback_limiter)
        self.first_step = start.head.model_version
        self._epoch = epoch
        self._components = components
        self._send_to_leader = send_to_leader
        self._hosts = start.hosts
        self._peer_names = [name for host in start.hosts for name in host.worker_names]
        self._host = HostGroup(epoch, start.hosts, components.peers, components.scoring.arena)
        self._coordinator: HostCoordinator | None = None
        if self._host.is_coordinator:
            collective = Collective(epoch, start.hosts, components.peers)
            exchange = ProbeExchange(epoch, start.hosts, components.peers, components.scoring)
            self._coordinator = HostCoordinator(self._host, collective, exchange, components.scoring)
        # Set while a step is collecting.
        self._collector: GradientCollector | None = None
        # The plans that have arrived, from that of the collecting step on.
        self._plans: deque[StepPlan] = deque()
        self._next_planned_step = start.head.model_version
        self._has_plan = asyncio.Event()
        # By first_step.
        self._assignments: dict[int, messages.AssignMembers] = {}
        self._reported_cpu_seconds = time.process_time()
        self._report_time = -math.inf
        self._is_stopped = False
        self._tasks: set[asyncio.Task[Any]] = set()
        self._start_task(self._run_steps(start))

    def stop_training(self) -> None:
        """Discard the uncompleted steps, and every gradient, since its model may be aborted."""
        self._is_stopped = True
        self._collector = None
        self._plans.clear()
        for task in self._tasks:
            task.cancel()

    def list_planned_member_ids(self) -> set[str]:
        """Return the members that a step which has already begun may still visit here."""
        if not self._plans:
            return set()
        assigned_ids = (state.member_id for each in self._assignments.values() for state in each.members)
        return {*self.shard.member_ids, *assigned_ids}

    def handle_message(self, message: messages.TrainingMessage, control: ControlState) -> None:
        """control is the worker's current state."""
        if self._is_stopped:
            return
        match message:
            case messages.AssignMembers(first_step) if first_step == self._next_planned_step:
                self._assignments[first_step] = message
            case messages.StartStep(key) if key.step == self._next_planned_step:
                self._add_plan(StepPlan(message, control))
            case messages.CloseStep():
                self.perform_actions(self.shard.close_step(message, time.monotonic()))

    def handle_peer_failure(self, name: str, reason: str) -> None:
        if name in self._peer_names:
            self._report_failure(GuildhallError(reason), name)

    def perform_actions(self, actions: Iterable[ShardAction]) -> None:
        """actions is the result of a handler of shard."""
        if self._collector:
            try:
                self._collector.perform_actions(actions)
            except Exception as error:
                self._report_failure(error)

    def _add_plan(self, plan: StepPlan) -> None:
        if (sequence := plan.message.control_sequence) != plan.control.sequence:
            error = IntegrityError(f"control_sequence={sequence}; the worker has {plan.control.sequence}")
            return self._report_failure(error)
        self._next_planned_step += 1
        self._plans.append(plan)
        self._has_plan.set()
        self._host.release_values(plan.message.committed_version)
        self._components.models.release_models(plan.message.committed_version - 1)
        return None

    async def _run_steps(self, start: messages.StartTraining) -> None:
        models = self._components.models
        version = start.head.model_version
        committed_key = ModelKey(start.head_epoch, version)
        models.discard_other_models(committed_key)
        if self._coordinator:
            self._host.broadcast_value(
                version, MODEL, await models.load_committed_model(committed_key, start.head)
            )
        model = await self._receive_model(version)
        models.add_model(committed_key, model)
        while True:
            while not self._plans:
                self._has_plan.clear()
                await self._has_plan.wait()
            model = await self._run_step(self._plans[0], model)

    async def _run_step(self, plan: StepPlan, parent: Shared[ModelState]) -> Shared[ModelState]:
        """Return the model that the step produces. Its scores follow in another task."""
        if assignment := self._assignments.pop(plan.step, None):
            self.shard.assign_members(assignment.members)
        if coordinator := self._coordinator:
            probe_sharing = self._start_task(coordinator.share_probes(plan, parent))
            self._start_task(coordinator.share_next_model(plan, parent.value))
        components, length = self._components, len(parent.value.weights)
        receive_probe = functools.cache(lambda skill: self._start_task(self._receive_probe(plan.step, skill)))
        evaluator = RuleEvaluator(components.scoring, parent, receive_probe)
        shares = share_requests = None
        start_baseline = functools.cache(lambda: self._start_baseline(plan, parent))
        if plan.message.session_key:
            services = ShareServices(
                length, components.custodians, components.runner, self._host.coordinator_name
            )
            # Shares are scored before their sum is released, so that no custodian can fail between the two.
            start_baseline()
            shares = ShareCollector(
                plan, services, self._start_task(self._host.receive_value(plan.step, DIRECTIONS))
            )
            if coordinator:
                self._start_task(shares.send_basis(has_other_hosts=len(self._hosts) > 1))
            # A coordinator without members would otherwise start the probes only after encoding the model.
            if self.shard.member_ids:
                components.model_frames.set_model(plan.message.key, parent, plan.message.committed_version)
            share_requests = ShareRequests(
                plan,
                components.model_frames,
                components.scoring.model,
                lambda skill: self._start_task(self._receive_packed_probe(plan.step, skill)),
            )
        updates = ShardUpdates(
            plan,
            parent.value,
            evaluator.evaluate_rules,
            components.passes,
            shares,
            evaluator.receive_direction,
        )
        self._collector = GradientCollector(
            self.shard,
            parent,
            updates,
            components.passes,
            share_requests,
            components.runner,
            self._start_task,
            self._send_to_leader,
        )
        decisions = await self._collector.collect_step(plan)
        self._collector = None
        evaluator.verify_inputs()
        scores: dict[int, UpdateScore] = {}
        if plan.message.scores_first:
            baseline = (await start_baseline()).value
            scores = await score_valid_updates(components.scoring, parent, baseline, updates.applied)
            updates.discard_updates(decisions, updates.applied.keys() - scores.keys())
        if plan.message.noisy_member_count:
            fingerprinter = get_fingerprinter(plan.control.manifest.seed, length)
            release = SumRelease(plan, length, components.custodians)
            exchange = NoiseExchange(
                plan.message, components.peers, self._hosts, self._host, fingerprinter, shares, release
            )
            await updates.reach_noise_floor(decisions, exchange)
            scores = {index: scores[index] for index in scores.keys() & updates.applied.keys()}
        if coordinator:
            # Probes that no update has awaited would otherwise accumulate over steps.
            await probe_sharing
        # The first coordinator's total also has the protected sum and the supplementary noise.
        total = updates.total if updates.applied or coordinator else None
        self._host.send_to_coordinator(plan.step, SHARD_SUM, ShardSum(total, updates.count_applied_samples()))

        # The host's cores would be idle from here until the next model arrives.
        self._plans.popleft()
        scores |= updates.complete_shares()
        self._send_entries(plan, updates, decisions)
        baseline_task = start_baseline()
        next_model = self._start_task(self._receive_model(plan.step + 1))
        unscored_updates = {index: each for index, each in updates.applied.items() if index not in scores}
        scores_task = self._start_task(
            self._send_scores(plan, parent, unscored_updates, scores, baseline_task, next_model)
        )
        components.trials.offer_step(
            StepResults(
                plan,
                parent,
                decisions,
                updates.applied,
                scores_task,
                baseline_task,
                self.shard.get_skill_totals,
            )
        )
        model = await next_model
        self.shard.advance_skill_totals(decisions)
        return model

    def _start_baseline(
        self, plan: StepPlan, parent: Shared[ModelState]
    ) -> asyncio.Task[Shared[SharedBaseline]]:
        if self._coordinator:
            self._start_task(self._coordinator.share_baseline(plan, parent))
        return self._start_task(self._host.receive_value(plan.step, BASELINE))

    def _send_entries(self, plan: StepPlan, updates: ShardUpdates, decisions: Sequence[Decision]) -> None:
        previous_time, self._report_time = self._report_time, time.monotonic()
        previous_cpu_seconds = self._reported_cpu_seconds
        self._reported_cpu_seconds = time.process_time()
        message = messages.ShardUpdate(
            key=plan.message.key,
            entries=updates.create_entries(decisions).tobytes(),
            sketches=updates.sketch_applied_samples(decisions),
            visit_seconds=tuple(each.visit_seconds for each in decisions),
            round_trip_seconds=tuple(
                each.attempt.round_trip_seconds if each.attempt else 0.0 for each in decisions
            ),
            cpu_seconds=self._reported_cpu_seconds - previous_cpu_seconds,
            supplementary_noise=updates.supplements,
            supplied_tasks=updates.list_supplied_tasks(decisions),
            pong_delay_seconds=self._components.sessions.take_pong_delay(),
            near_node_indexes=tuple(
                attempt.node.index
                for each in decisions
                if (attempt := each.attempt) and attempt.session.near_pong_time > previous_time
            ),
            transfer_node_indexes=tuple(
                attempt.node.index
                for each in decisions
                if (attempt := each.attempt) and attempt.session.transfer_end_time > previous_time
            ),
        )
        self._send_to_leader(message)

    async def _send_scores(
        self,
        plan: StepPlan,
        parent: Shared[ModelState],
        updates: dict[int, Shared[Vector]],
        known_scores: dict[int, UpdateScore],
        shared_baseline: asyncio.Future[Shared[SharedBaseline]],
        next_model: asyncio.Future[Shared[ModelState]],
    ) -> dict[int, UpdateScore]:
        baseline = (await shared_baseline).value
        has_other_hosts = len(self._peer_names) > len(self._host.worker_names)
        results = await score_updates(
            self._components.scoring, parent, baseline, list(updates.values()), has_other_hosts
        )
        scores = dict(zip(updates, results, strict=True)) | known_scores
        # The leader asks for a step to be stored once it has all scores, so the model must be here by then.
        model = await next_model
        message = messages.ShardScores(
            key=plan.message.key,
            scores={index: result.score for index, result in scores.items()},
            half_differences={index: result.half_difference for index, result in scores.items()},
            host_result=await self._coordinator.describe_result(plan, parent, model, baseline)
            if self._coordinator
            else None,
        )
        self._send_to_leader(message)
        return scores

    async def _receive_probe(self, step: int, skill: str) -> SharedProbe | None:
        probe: Shared[SharedProbe | None] = await self._host.receive_value(step, f"{PROBE}/{skill}")
        return probe.value

    async def _receive_packed_probe(self, step: int, skill: str) -> EvaluatedProbe | None:
        packed_probe: bytes | None = (await self._host.receive_value(step, f"{PACKED_PROBE}/{skill}")).value
        return msgspec.msgpack.decode(packed_probe, type=EvaluatedProbe) if packed_probe else None

    async def _receive_model(self, version: int) -> Shared[ModelState]:
        model = await self._host.receive_value(version, MODEL)
        self._components.models.add_model(ModelKey(self._epoch, version), model)
        return model

    def _start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        if self._is_stopped:
            task.cancel()
        return task

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            self._report_failure(error)

    def _report_failure(self, error: BaseException, peer_name: str | None = None) -> None:
        if not self._is_stopped:
            details = None if isinstance(error, GuildhallError) else error
            logger.error("epoch=%d failed: %s", self._epoch, error, exc_info=details)
            is_loss_undefined = isinstance(error, UndefinedLossError)
            self._send_to_leader(messages.EpochFailed(self._epoch, str(error), peer_name, is_loss_undefined))
            self.stop_training()
