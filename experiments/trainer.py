"""Drives the product's step functions without a cluster: quotas, visits, filters, entries and checkpoints."""

import asyncio
import multiprocessing
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from experiments.agents import VisitContext
from experiments.cooperative import Cooperative
from experiments.scoring import Scorer, ScoringInputs
from experiments.shard import create_passes, create_shard, visit_member
from guildhall.accounting.control import apply_events
from guildhall.accounting.discounts import compute_discounts
from guildhall.accounting.entries import Entries
from guildhall.accounting.events import Change, Event
from guildhall.accounting.profiles import Rule, get_skill_names
from guildhall.accounting.quotas import allocate_batch
from guildhall.accounting.schedule import compute_step_quotas, find_reason_without_visit
from guildhall.accounting.skill_totals import MemberTotals, SkillTotals, advance_skill_totals
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.formats.weights import Checkpoint, Vector
from guildhall.formats.wire.step_messages import StartStep, StepKey
from guildhall.learning.contribution import (
    UpdateParameters,
)
from guildhall.learning.filter import RuleContext, evaluate_rules
from guildhall.learning.inspection import SampleInspector
from guildhall.learning.skill_baseline import ProbeResult, SkillBaseline, evaluate_probe
from guildhall.learning.traversal import (
    run_visit,
    sketch_validation_samples,
)
from guildhall.learning.update import advance_checkpoint, compute_scale, get_learning_rate
from guildhall.learning.verdict import Verdict
from guildhall.scoring.rules import EvaluateRules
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
    entries: Entries
    scores: Scores


class Trainer:
    """The orchestrator's part. A process_count above 1 forks at the first step; call close afterwards."""

    def __init__(self, cooperative: Cooperative, scorer: Scorer, process_count: int = 1) -> None:
        self.control = cooperative.control
        self.weights = cooperative.model.initial_weights
        # By member_id; other members have period 1. Change a period only at a multiple of both values.
        self.periods: dict[str, int] = {}
        self.checkpoint = cooperative.checkpoint
        self.skill_totals: SkillTotals = {}
        self._cooperative = cooperative
        self._scorer = scorer
        self._inspector = SampleInspector()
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

    def run_step(self, step: int) -> StepResult:
        plan = self._plan_step(step)
        futures = [each.submit(_run_shard, index, plan) for index, each in enumerate(self._executors, 1)]
        # Shard 0 gets a copy, because it caches plan.builder while other threads pickle plan.
        shards = [self._runner.run_shard(0, replace(plan)), *(future.result() for future in futures)]
        entries = np.concatenate([shard.entries for shard in shards])
        order = np.argsort(entries["member_index"])
        entries = entries[order]
        self._inspector.write_evidence(entries)
        pool = self._cooperative.validation.batch
        pool_sketches = sketch_validation_samples(self._cooperative.model, plan.weights, pool, step)
        self._inspector.add_sketches(b"".join(shard.sketches for shard in shards), entries, plan.control)
        self._inspector.add_validation_sketches(pool_sketches)
        self.weights = plan.weights + np.sum([shard.update_sum for shard in shards], axis=0)
        self.checkpoint = advance_checkpoint(
            plan.checkpoint,
            plan.control.policy,
            plan.weights,
            self.weights,
            entries,
            plan.learning_rate,
            plan.batch_size,
        )
        self.skill_totals = advance_skill_totals(plan.skill_totals, plan.control, entries)

        scores = np.concatenate([shard.scores for shard in shards])[order]
        return StepResult(float(plan.scoring.sample_losses.mean()), entries, scores)

    def _plan_step(self, step: int) -> StepPlan:
        allocation = allocate_batch(self.control)
        quotas = allocation.quotas
        periods = {member_id: self.periods.get(member_id, 1) for member_id in quotas}
        step_quotas = compute_step_quotas(allocation.rotate_quotas(step), np.array([*periods.values()]), step)
        discounts = compute_discounts(self.control.pay_rules, allocation, self.checkpoint.standings)
        rules = (rule for member in self.control.list_enrolled_members() for rule in member.profile.rules)
        return StepPlan(
            control=self.control,
            scale=compute_scale(self.control.policy, self.checkpoint.second_moment),
            learning_rate=get_learning_rate(self.control.policy, step),
            batch_size=sum(quotas.values()),
            step=step,
            weights=self.weights,
            checkpoint=self.checkpoint,
            skill_totals=self.skill_totals,
            periods=periods,
            quotas=dict(zip(quotas, step_quotas.tolist(), strict=True)),
            discounts=dict(zip(quotas, discounts.tolist(), strict=True)),
            probe_results={
                name: evaluate_probe(self._cooperative.skills[name], self.weights)
                for name in get_skill_names(rules)
            },
            scoring=self._scorer.prepare_step(step, self.weights),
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
        updates = ShardUpdates(worker_plan, parent, self._bind_rules(plan), passes)
        context = VisitContext(plan.step, model, plan.weights, plan.scale)
        score_update = self.scorer.bind_step(plan.scoring, plan.weights)
        scores = np.zeros((len(plan.control.members), len(self.scorer.subset_sizes)), np.int64)
        sketches = []

        async def visit_members() -> None:
            for member in shard.start_step(worker_plan):
                job = visit_member(shard, passes, member, self.cooperative.agents[member.member_id], context)
                if job is None:
                    continue
                shard.record_verdict(member.member_id, await updates.filter_gradient(job))
                if update := updates.applied.pop(member.index, None):
                    scores[member.index] = score_update(update.value, member.index)
                    # With the visit's own seed, the sketches do not depend on shard_count.
                    seeded_passes = create_passes(model, job.attempt.request.dropout_seed)
                    sketches.append(seeded_passes.sketch_samples([job.attempt], plan.batch_size))

        asyncio.run(visit_members())
        entries = updates.create_entries(shard.finish_step())
        entry_scores = scores[entries["member_index"]]
        entries["score"] = entry_scores[:, 0]
        return ShardResult(updates.total.value.copy(), b"".join(sketches), entries, entry_scores)

    def _bind_rules(self, plan: StepPlan) -> EvaluateRules:
        """Return a function that evaluates rules in this process instead of on scorers."""
        baselines = {
            name: SkillBaseline(self.cooperative.skills[name], plan.weights, result)
            for name, result in plan.probe_results.items()
        }

        async def evaluate_profile(
            update: Shared[Vector],
            rules: Sequence[Rule],
            task_counts: Mapping[str, int],
            totals: MemberTotals,
        ) -> Verdict:
            return evaluate_rules(
                update.value, rules, RuleContext(baselines.__getitem__, task_counts, totals)
            )

        return evaluate_profile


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
        reasons=bytes(
            find_reason_without_visit(plan.control, member, plan.step, period)
            for member, period in zip(members.values(), periods, strict=True)
        ),
        quotas=tuple(plan.quotas.get(member_id, 0) for member_id in members),
        discounts=tuple(plan.discounts.get(member_id, 0) for member_id in members),
        period_exponents=np.log2(periods).astype(np.uint8).tobytes(),
        local_flags=bytes(len(members)),
        visit_seconds=(0.0,) * len(members),
        round_trip_seconds=(0.0,) * len(members),
        visit_sizes=(0,) * len(members),
    )


def _set_runner(runner: ShardRunner) -> None:
    global _runner
    _runner = runner


def _run_shard(shard_index: int, plan: StepPlan) -> ShardResult:
    return _runner.run_shard(shard_index, plan)
