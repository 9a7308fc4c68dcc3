"""Drives the product's step functions without a cluster: quotas, visits, filters, entries and checkpoints."""

import asyncio
import functools
import itertools
import multiprocessing
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from typing import cast

import numpy as np
from numpy.typing import NDArray

from experiments.agents import Agent, VisitContext
from experiments.cooperative import Cooperative
from experiments.protected_updates import add_supplementary_noise, create_directions, protect_update
from experiments.scoring import Scorer, ScoringInputs
from experiments.shard import create_passes, create_shard, visit_member
from guildhall.accounting.control.events import Change, Event
from guildhall.accounting.control.quotas import allocate_batch
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Entries, Reason
from guildhall.accounting.pay.discounts import (
    compute_discounts,
    compute_norm_discounts,
    has_free_norm_discount,
)
from guildhall.accounting.profiles import HELD_OUT_SUFFIX, Rule, get_probe_names, get_probe_skill
from guildhall.accounting.steps.noise_floor import count_floor_samples
from guildhall.accounting.steps.schedule import compute_step_quotas, find_reason_without_visit
from guildhall.accounting.steps.skill_totals import MemberTotals, SkillTotals, advance_skill_totals
from guildhall.accounting.steps.standings import LabelControls
from guildhall.data.hashing import derive_seed
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.formats.weights import Checkpoint, Vector
from guildhall.learning import label_products as labels
from guildhall.learning.contribution import (
    UpdateParameters,
)
from guildhall.learning.curvature import CURVATURE_DIRECTION_COUNT
from guildhall.learning.filter import RuleContext, evaluate_rules
from guildhall.learning.inspection import SampleInspector
from guildhall.learning.projection import DirectionBuilder, HeldOutBaseline, ProbeDirection
from guildhall.learning.skill_baseline import ProbeResult, SkillBaseline, evaluate_probe
from guildhall.learning.traversal import (
    run_visit,
    sketch_validation_samples,
)
from guildhall.learning.update import (
    advance_checkpoint,
    compute_max_norm,
    compute_noisy_max_norm,
    compute_scale,
    get_learning_rate,
)
from guildhall.learning.vectors import compute_norm
from guildhall.learning.verdict import Verdict
from guildhall.scoring.rules import EvaluateRules, ReceiveDirection
from guildhall.wire.step_messages import StartStep, StepKey
from guildhall.worker.attempts import ConsentingAttempt
from guildhall.worker.passes import ConsentingRequests
from guildhall.worker.plan import StepPlan as WorkerPlan
from guildhall.worker.updates import ShardUpdates

# Shape [member_count, len(subset_sizes)].
Scores = NDArray[np.int64]
_runner: "ShardRunner"


@dataclass(frozen=True, eq=False)
class StepPlan(UpdateParameters):
    """What the orchestrator sends, and what the workers of a host compute once."""

    step: int
    weights: Vector
    checkpoint: Checkpoint
    skill_totals: SkillTotals
    periods: dict[str, int]
    # The result of compute_step_quotas.
    quotas: dict[str, int]
    discounts: dict[str, int]
    probe_results: dict[str, ProbeResult]
    scoring: ScoringInputs
    protected_ids: frozenset[str]
    late_ids: frozenset[str]
    # The result of create_directions, if any member is protected.
    directions: Vector | None
    head_factors: tuple[float, ...]


@dataclass(frozen=True)
class ShardResult:
    update_sum: Vector
    sketches: bytes
    entries: Entries
    scores: Scores


@dataclass(frozen=True)
class StepResult:
    """entries have the scores of the first subset. validation_loss is that of the parent model."""

    validation_loss: float
    batch_size: int
    entries: Entries
    scores: Scores


class Trainer:
    """The orchestrator's part. A process_count above 1 forks at the first step; call close afterwards."""

    def __init__(self, cooperative: Cooperative, scorer: Scorer, process_count: int = 1) -> None:
        self.control = cooperative.control
        self.weights = cooperative.model.initial_weights
        # By member_id; other members have period 1. Change a period only at a multiple of both values.
        self.periods: dict[str, int] = {}
        # The members that the next step skips as late, and by member_id the samples that it adds to a quota.
        self.late_ids: set[str] = set()
        self.catch_up_counts: dict[str, int] = {}
        # These members have noise and protected scores. Their rules decide before the noise.
        self.protected_ids: set[str] = set()
        self.checkpoint = cooperative.checkpoint
        self.skill_totals: SkillTotals = {}
        self._cooperative = cooperative
        self._scorer = scorer
        self.reset_inspector()
        self._runner = ShardRunner(cooperative, scorer, process_count)
        # Compiles the traversal before the fork.
        run_visit(cooperative.model, self.weights, cooperative.validation.batch[:1])
        # One executor per shard keeps each agent in one process. This process runs shard 0.
        self._executors = [
            ProcessPoolExecutor(1, multiprocessing.get_context("fork"), _set_runner, (self._runner,))
            for _ in range(1, process_count)
        ]

    def close(self) -> None:
        for executor in self._executors:
            executor.shutdown()

    def apply_change(self, change: Change, step: int) -> None:
        """Append change to the control log. step is the next to run."""
        self.control = apply_events(self.control, [Event(self.control.sequence + 1, change, step)])

    def reset_inspector(self) -> None:
        """Lose the state that a failover of the orchestrator loses."""
        self._inspector = SampleInspector()
        self._step_counter = itertools.count()

    def run_step(self, step: int) -> StepResult:
        plan = self._plan_step(step)
        futures = [each.submit(_run_shard, index, plan) for index, each in enumerate(self._executors, 1)]
        # Shard 0 gets a copy, because it caches plan.builder while other threads pickle plan.
        shards = [self._runner.run_shard(0, replace(plan)), *(future.result() for future in futures)]
        entries = np.concatenate([shard.entries for shard in shards])
        order = np.argsort(entries["member_index"])
        entries = entries[order]
        inputs = plan.control.pay_rules, allocate_batch(plan.control), plan.checkpoint.standings
        entries["norm_discount"] = compute_norm_discounts(*inputs) * has_free_norm_discount(
            plan.control.manifest.model, entries
        )
        self._inspector.write_evidence(entries)
        pool = self._cooperative.validation.batch
        pool_sketches = sketch_validation_samples(self._cooperative.model, plan.weights, pool, step)
        self._inspector.add_sketches(b"".join(shard.sketches for shard in shards), entries, plan.control)
        self._inspector.add_validation_sketches(pool_sketches)
        self._inspector.add_scores(
            entries, self._run_control_visits(plan), plan.control, plan.learning_rate, plan.head_factors
        )
        total = np.sum([shard.update_sum for shard in shards], axis=0)
        generator = np.random.default_rng([self.control.manifest.seed, step])
        supplements = add_supplementary_noise(
            total, self.control.manifest.model, entries, plan.learning_rate, plan.batch_size, generator
        )
        self.weights = plan.weights + total
        self.checkpoint = advance_checkpoint(
            plan.checkpoint,
            plan.control.policy,
            plan.weights,
            self.weights,
            entries,
            plan.learning_rate,
            plan.batch_size,
            supplements=supplements,
        )
        self.skill_totals = advance_skill_totals(plan.skill_totals, plan.control, entries)

        scores = np.concatenate([shard.scores for shard in shards])[order]
        return StepResult(float(plan.scoring.sample_losses.mean()), plan.batch_size, entries, scores)

    def _run_control_visits(self, plan: StepPlan) -> Iterator[LabelControls]:
        model, pool = self._cooperative.model, self._cooperative.validation.batch
        evaluation, (samples, baseline) = plan.scoring.evaluation, plan.scoring.columns[0]
        rates = labels.StepRates(plan.control.policy, plan.learning_rate, plan.batch_size)
        state = model, plan.weights, plan.checkpoint.second_moment, rates
        for seed in labels.list_control_seeds(plan.step, next(self._step_counter)):
            batch = labels.choose_control_rows(
                model, pool, samples, evaluation.losses, baseline.draw_weights, seed
            )
            if controls := labels.run_control_visits(*state, batch, evaluation.gradient, seed):
                yield controls

    def _plan_step(self, step: int) -> StepPlan:
        allocation = allocate_batch(self.control)
        quotas = allocation.quotas
        periods = {member_id: self.periods.get(member_id, 1) for member_id in quotas}
        step_quotas = compute_step_quotas(allocation.rotate_quotas(step), np.array([*periods.values()]), step)
        step_quotas += [self.catch_up_counts.get(member_id, 0) for member_id in quotas]
        discounts = compute_discounts(self.control.pay_rules, allocation, self.checkpoint.standings)
        rules = (rule for member in self.control.list_enrolled_members() for rule in member.profile.rules)
        model, scale = (
            self._cooperative.model,
            compute_scale(self.control.policy, self.checkpoint.second_moment),
        )
        learning_rate, batch_size = get_learning_rate(self.control.policy, step), sum(quotas.values())
        scoring, directions = self._scorer.prepare_step(step, self.weights), None
        if self.protected_ids:
            seeds = [derive_seed("curvature", step, index) for index in range(CURVATURE_DIRECTION_COUNT)]
            label_direction = labels.compute_label_direction(
                model, self.weights, scale, learning_rate, batch_size, self._inspector.head_factors
            )
            directions = create_directions(model, self.weights, scoring, seeds, label_direction)
        return StepPlan(
            control=self.control,
            scale=scale,
            learning_rate=learning_rate,
            batch_size=batch_size,
            step=step,
            weights=self.weights,
            checkpoint=self.checkpoint,
            skill_totals=self.skill_totals,
            periods=periods,
            quotas=dict(zip(quotas, step_quotas.tolist(), strict=True)),
            discounts=dict(zip(quotas, discounts.tolist(), strict=True)),
            probe_results={
                name: evaluate_probe(self._cooperative.get_probe(name), self.weights)
                for name in get_probe_names(rules)
            },
            scoring=scoring,
            protected_ids=frozenset(self.protected_ids),
            late_ids=frozenset(self.late_ids),
            directions=directions,
            head_factors=self._inspector.head_factors,
        )


@dataclass(frozen=True)
class ShardRunner:
    """The worker's part. A member's first node supplies all of its samples."""

    cooperative: Cooperative
    scorer: Scorer
    shard_count: int

    def run_shard(self, shard_index: int, plan: StepPlan) -> ShardResult:
        members = [
            member
            for member in plan.control.list_enrolled_members()
            if member.index % self.shard_count == shard_index
        ]
        model, checkpoint = self.cooperative.model, plan.checkpoint
        worker_plan = WorkerPlan(_create_message(plan), plan.control)
        shard = create_shard(members, dict(enumerate(checkpoint.cursors.tolist())), plan.skill_totals)
        passes = create_passes(model)
        parent = ModelState(plan.weights, checkpoint.second_moment)
        updates = ShardUpdates(
            worker_plan, parent, self._bind_rules(plan), passes, None, _bind_directions(plan)
        )
        requests = ConsentingRequests(passes, worker_plan, plan.weights)
        context = VisitContext(plan.step, model, plan.weights, plan.scale)
        score_update = self.scorer.bind_step(plan.scoring, plan.weights)
        scores = np.zeros((len(plan.control.members), len(self.scorer.subset_sizes)), np.int64)
        sketches, protected_updates = [], {}

        async def visit_members() -> None:
            for member in shard.start_step(worker_plan):
                agent, is_protected = (
                    self.cooperative.agents[member.member_id],
                    member.member_id in plan.protected_ids,
                )
                job = visit_member(shard, passes, member, agent, context, None if is_protected else requests)
                if job is None:
                    continue
                shard.record_verdict(member.member_id, await updates.filter_gradient(job))
                if (update := updates.applied.pop(member.index, None)) is None:
                    continue
                if is_protected:
                    protected_updates[member.index] = update.value.copy()
                else:
                    scores[member.index] = score_update(update.value, member.index)
                    # With the visit's own seed, the sketches do not depend on shard_count.
                    seeded_passes = create_passes(model, job.attempt.request.dropout_seed)
                    sketches.append(
                        seeded_passes.sketch_samples([cast(ConsentingAttempt, job.attempt)], plan.batch_size)
                    )

        asyncio.run(visit_members())
        entries = updates.create_entries(shard.finish_step())
        total = updates.total.value.copy()
        for member, entry in zip(members, entries, strict=True):
            if (update := protected_updates.get(member.index)) is not None:
                total -= update
                self._protect_update(plan, context, self.cooperative.agents[member.member_id], update, entry)
                total += update
                scores[member.index] = entry["score"]
        entry_scores = scores[entries["member_index"]]
        entries["score"] = entry_scores[:, 0]
        return ShardResult(total, b"".join(sketches), entries, entry_scores)

    def _protect_update(
        self, plan: StepPlan, context: VisitContext, agent: Agent, update: Vector, entry: np.void
    ) -> None:
        sample_count = int(entry["sample_count"] - entry["excluded_count"])
        floor_count = count_floor_samples(plan.control.manifest.model, sample_count)
        max_norm = (1 - entry["discount"] / DISCOUNT_SCALE) * min(
            compute_max_norm(plan.control.policy, len(update), plan.batch_size, sample_count),
            compute_noisy_max_norm(
                plan.learning_rate, len(update), plan.batch_size, sample_count, floor_count
            ),
        )
        update *= np.float32(max_norm / max(max_norm, compute_norm(update)))
        agent.alter_update(context, update, max_norm)
        generator = np.random.default_rng([plan.control.manifest.seed, plan.step, entry["member_index"] + 1])
        protect_update(
            update, entry, cast(Vector, plan.directions), plan.learning_rate, plan.batch_size, generator
        )

    def _bind_rules(self, plan: StepPlan) -> EvaluateRules:
        """Return a function that evaluates rules in this process instead of on scorers."""
        baselines = {
            name: SkillBaseline(self.cooperative.get_probe(name), plan.weights, result)
            for name, result in plan.probe_results.items()
        }

        @functools.cache
        def get_held_out(name: str) -> HeldOutBaseline:
            evaluator = self.cooperative.get_probe(get_probe_skill(name) + HELD_OUT_SUFFIX)
            return HeldOutBaseline(evaluator, plan.weights, plan.probe_results[name].head)

        async def evaluate_profile(
            update: Shared[Vector],
            rules: Sequence[Rule],
            task_counts: Mapping[str, int],
            totals: MemberTotals,
        ) -> Verdict:
            return evaluate_rules(
                update.value, rules, RuleContext(baselines.__getitem__, task_counts, totals, get_held_out)
            )

        return evaluate_profile


def _bind_directions(plan: StepPlan) -> ReceiveDirection:
    """A protected member's noise is added after its rules here, and so is not projected."""
    directions: dict[str, ProbeDirection] = {}

    async def receive_direction(name: str, builder: DirectionBuilder) -> ProbeDirection:
        if name not in directions:
            directions[name] = builder.create_direction(
                plan.probe_results[name].gradient, has_own_labels=False
            )
        return directions[name]

    return receive_direction


def _create_message(plan: StepPlan) -> StartStep:
    """Every visit is split unless the model requires a local one."""
    members = plan.control.members
    periods = [plan.periods.get(member_id, 1) for member_id in members]
    return StartStep(
        key=StepKey(0, plan.step),
        control_sequence=plan.control.sequence,
        committed_version=plan.step,
        learning_rate=plan.learning_rate,
        validation_draw=None,
        batch_size=plan.batch_size,
        typical_visit_seconds=1.0,
        head_factors=plan.head_factors,
        reasons={
            member.index: find_reason_without_visit(plan.control, member, plan.step, period)
            or Reason.LATE * (member.member_id in plan.late_ids)
            for member, period in zip(members.values(), periods, strict=True)
        },
        quotas={each.index: plan.quotas.get(each.member_id, 0) for each in members.values()},
        discounts={each.index: plan.discounts.get(each.member_id, 0) for each in members.values()},
        period_exponents={index: period.bit_length() - 1 for index, period in enumerate(periods)},
        local_flags=dict.fromkeys(range(len(members)), False),
        visit_seconds=dict.fromkeys(range(len(members)), 0.0),
        round_trip_seconds=dict.fromkeys(range(len(members)), 0.0),
        visit_sizes=dict.fromkeys(range(len(members)), 0),
    )


def _set_runner(runner: ShardRunner) -> None:
    global _runner
    _runner = runner


def _run_shard(shard_index: int, plan: StepPlan) -> ShardResult:
    return _runner.run_shard(shard_index, plan)
