"""Drives the product's step functions without a cluster: quotas, visits, filters, entries and checkpoints."""

import functools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from experiments.agents import Agent, VisitContext
from experiments.cooperative import Cooperative
from experiments.scoring import Scorer, ScoringInputs
from guildhall.accounting.control import Member, apply_events
from guildhall.accounting.discounts import compute_discounts
from guildhall.accounting.entries import Entries, Reason, Status, create_entries
from guildhall.accounting.events import Change, Event
from guildhall.accounting.profiles import get_skill_names
from guildhall.accounting.quotas import allocate_batch
from guildhall.accounting.schedule import compute_step_quotas, find_reason_without_visit
from guildhall.accounting.skill_totals import SkillTotals, advance_skill_totals
from guildhall.data.batch import Batch
from guildhall.data.masking import find_labelled_rows
from guildhall.formats.weights import Checkpoint, Vector
from guildhall.learning.contribution import (
    FilterResult,
    UpdateParameters,
    filter_gradient,
    record_filter_results,
)
from guildhall.learning.exclusion import count_tasks, list_excluded_tasks, omit_tasks
from guildhall.learning.filter import RuleContext, evaluate_rules
from guildhall.learning.inspection import SampleInspector
from guildhall.learning.planner import derive_visit_seed, get_sample_indexes
from guildhall.learning.sketches import sketch_visit
from guildhall.learning.skill_baseline import ProbeResult, SkillBaseline, evaluate_probe
from guildhall.learning.text_sketches import sketch_text_visit
from guildhall.learning.traversal import (
    EncoderPass,
    run_local_visit,
    run_trunk,
    run_visit,
    sketch_validation_samples,
)
from guildhall.learning.update import advance_checkpoint, compute_scale, get_learning_rate
from guildhall.learning.verdict import Verdict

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
        shards = [self._runner.run_shard(0, plan), *(future.result() for future in futures)]
        entries = np.concatenate([shard.entries for shard in shards])
        order = np.argsort(entries["member_index"])
        entries = entries[order]
        entries["discount"] = list(plan.discounts.values())
        entries["period_exponent"] = np.log2(list(plan.periods.values()))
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
        step_quotas = compute_step_quotas(np.array([*quotas.values()]), np.array([*periods.values()]), step)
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
        baselines = {
            name: SkillBaseline(self.cooperative.skills[name], plan.weights, result)
            for name, result in plan.probe_results.items()
        }
        score_update = self.scorer.bind_step(plan.scoring, plan.weights)
        update_sum = np.zeros_like(plan.weights)
        sketches = []
        results = []
        entries = create_entries(len(members))
        scores = np.zeros((len(members), len(self.scorer.subset_sizes)), np.int64)
        for member, entry, member_scores in zip(members, entries, scores, strict=True):
            entry["member_index"] = member.index
            entry["profile_version"] = member.profile.version
            result = self._visit_member(member, entry, plan, baselines)
            results.append(result)
            if result.update is not None:
                member_scores[:] = score_update(result.update, member.index)
                update_sum += result.update
                sketches.append(result.sketches)
        record_filter_results(entries, results)
        entries["score"] = scores[:, 0]
        return ShardResult(update_sum, b"".join(sketches), entries, scores)

    def _visit_member(
        self, member: Member, entry: np.void, plan: StepPlan, baselines: dict[str, SkillBaseline]
    ) -> FilterResult:
        """Also write the path to entry."""
        period = plan.periods[member.member_id]
        reason = find_reason_without_visit(plan.control, member, plan.step, period)
        if reason not in (Reason.NONE, Reason.DENY_ALL):
            return FilterResult(Verdict(Status.SKIPPED, reason))
        node = next(iter(member.nodes.values()))
        cursors = plan.checkpoint.cursors
        entry["node_index"] = node.index
        entry["sample_start"] = sample_start = cursors[node.index] if node.index < len(cursors) else 0
        sample_count = min(plan.quotas[member.member_id], period * node.sample_count)
        entry["sample_count"] = sample_count

        model = self.cooperative.model
        agent = self.cooperative.agents[member.member_id]
        seed = plan.control.manifest.seed
        visit_seed = derive_visit_seed(seed, plan.step, member.index)
        context = VisitContext(plan.step, model, plan.weights, plan.scale)
        indexes = get_sample_indexes(seed, node.index, node.sample_count, sample_start, sample_count)
        excluded_tasks = list_excluded_tasks(model.spec, member.profile.rules)
        batch = omit_tasks(agent.read_batch(context, indexes), excluded_tasks)
        if len(batch) < sample_count:
            entry["excluded_count"] = sample_count - len(batch)
            entry["exclusion_version"] = member.profile.version
        if not len(batch):
            return FilterResult(Verdict(Status.SKIPPED, Reason.ALL_EXCLUDED))
        rows = find_labelled_rows(model.spec, batch.tasks)
        is_split = len(rows) == len(batch)
        if is_split:
            activations, gradient = _run_split_visit(agent, context, batch, visit_seed)
        else:
            activations, gradient = run_local_visit(model, plan.weights, batch, visit_seed)
        skill_totals = plan.skill_totals.get(member.index, {})
        rule_context = RuleContext(baselines.__getitem__, count_tasks(model.spec, batch.tasks), skill_totals)
        evaluate_profile = functools.partial(evaluate_rules, rules=member.profile.rules, context=rule_context)
        generator = np.random.default_rng(visit_seed)
        sketches = sketch_visit(
            activations[rows], batch.tasks[rows], batch.labels[rows], member.index, plan.batch_size, generator
        )
        trunk_gradient = gradient[model.encoder_parameter_count :]
        sketches += sketch_text_visit(model, trunk_gradient, len(batch) - len(rows), member.index)
        discount = plan.discounts[member.member_id]
        trunk_start = model.encoder_parameter_count if is_split else model.parameter_count
        return filter_gradient(plan, gradient, len(batch), evaluate_profile, discount, trunk_start, sketches)


def _run_split_visit(
    agent: Agent, context: VisitContext, batch: Batch, visit_seed: int
) -> tuple[Vector, Vector]:
    """Return the activations and the gradient, as altered by agent."""
    model, weights = context.model, context.weights
    encoder_pass = EncoderPass(model, weights[: model.encoder_parameter_count], batch, visit_seed)
    activations = agent.send_activations(context, encoder_pass.activations)
    cut_gradient, gradient = run_trunk(model, weights, activations, batch.tasks, batch.labels, visit_seed)
    encoder_gradient = agent.send_gradient(context, encoder_pass.run_backward(cut_gradient))
    gradient[: model.encoder_parameter_count] += encoder_gradient
    return activations, gradient


def _set_runner(runner: ShardRunner) -> None:
    global _runner
    _runner = runner


def _run_shard(shard_index: int, plan: StepPlan) -> ShardResult:
    return _runner.run_shard(shard_index, plan)
