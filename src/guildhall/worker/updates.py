"""The tensors of one step on one worker: its members' updates, their sum and their entries."""

import logging
from collections.abc import Sequence

import numpy as np

from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.groups import GroupCounts, count_masking_samples
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.errors import InvalidInputError
from guildhall.formats.entries import Entries, create_entries
from guildhall.formats.weights import Vector
from guildhall.learning.contribution import (
    FilterResult,
    UpdateParameters,
    create_filter_result,
    create_update,
    record_filter_result,
)
from guildhall.learning.exclusion import count_tasks
from guildhall.learning.sketches import measure_trunk_norm
from guildhall.learning.update import compute_scale
from guildhall.learning.verdict import PASSED, Verdict
from guildhall.scoring.rules import RuleEvaluator
from guildhall.scoring.service import ScoringService
from guildhall.worker.passes import VisitPasses
from guildhall.worker.plan import StepPlan
from guildhall.worker.shard import Decision, FilterJob
from guildhall.worker.visits import Attempt

logger = logging.getLogger(__name__)


class ShardUpdates:
    def __init__(
        self,
        plan: StepPlan,
        parent: Shared[ModelState],
        evaluator: RuleEvaluator,
        scoring: ScoringService,
        passes: VisitPasses,
    ) -> None:
        self.total = passes.allocate_gradient()
        self.total.value.fill(0)
        self._applied_attempts: list[Attempt] = []
        # By member index.
        self.applied: dict[int, Shared[Vector]] = {}
        self._results: dict[int, FilterResult] = {}
        self._trunk_norms: dict[int, float] = {}
        self._encoder_size = scoring.model.encoder_parameter_count
        self._plan = plan
        self._passes = passes
        self._evaluator = evaluator
        scale = compute_scale(plan.control.policy, parent.value.second_moment)
        self._parameters = UpdateParameters(plan.control, scale, plan.message.learning_rate, plan.batch_size)

    async def filter_gradient(self, job: FilterJob) -> Verdict:
        """Turn the job's gradient into an update, and add that to total if it passes."""
        member = job.member
        attempt = job.attempt
        discount = self._plan.message.discounts[member.index]
        try:
            update = self._passes.complete_gradient(attempt)
            update_norm = create_update(self._parameters, update.value, attempt.row_count, discount)
        except InvalidInputError as error:
            logger.warning("step=%d skips member_id=%s: %s", self._plan.step, member.member_id, error)
            return Verdict(Status.SKIPPED, Reason.INVALID)
        verdict = PASSED
        if rules := member.profile.rules:
            task_counts = count_tasks(self._plan.control.manifest.model, attempt.trunk_result.tasks)
            verdict = await self._evaluator.evaluate_rules(update, rules, task_counts, job.skill_totals)
        if verdict.status == Status.APPLIED:
            self._results[member.index] = create_filter_result(
                self._parameters, update.value, update_norm, verdict
            )
            if not attempt.trunk_result.is_computed_by_node:
                trunk_norm = measure_trunk_norm(update.value, self._encoder_size, discount)
                self._trunk_norms[member.index] = trunk_norm
            self.applied[member.index] = update
            self._applied_attempts.append(attempt)
            np.add(self.total.value, update.value, out=self.total.value)
        return verdict

    def count_group(self) -> GroupCounts:
        attempts = self._applied_attempts
        sample_counts = [each.row_count for each in attempts]
        discounts = [self._plan.message.discounts[each.request.member.index] for each in attempts]
        return GroupCounts(
            sum(sample_counts),
            count_masking_samples(self._plan.control.manifest.model, sample_counts, discounts),
            sum(not each.session.hello.discloses_to_members for each in attempts),
        )

    def create_entries(self, decisions: Sequence[Decision]) -> Entries:
        entries = create_entries(len(decisions))
        for entry, decision in zip(entries, decisions, strict=True):
            member = decision.member
            entry["member_index"] = member.index
            entry["profile_version"] = member.profile.version
            entry["discount"] = self._plan.message.discounts[member.index]
            entry["period_exponent"] = self._plan.message.period_exponents[member.index]
            entry["trunk_norm"] = self._trunk_norms.get(member.index, 0.0)
            if decision.verdict:
                record_filter_result(entry, self._results.get(member.index) or FilterResult(decision.verdict))
            if attempt := decision.attempt:
                entry["node_index"] = attempt.node.index
                entry["attempt"] = attempt.key.attempt
                entry["sample_start"] = attempt.sample_start
                entry["sample_count"] = attempt.sample_count
                if excluded_count := attempt.sample_count - attempt.row_count:
                    entry["excluded_count"] = excluded_count
                    entry["exclusion_version"] = member.profile.version
        return entries

    def sketch_applied_samples(self, decisions: Sequence[Decision]) -> bytes:
        attempts = [each.attempt for each in decisions if each.attempt and each.member.index in self.applied]
        return self._passes.sketch_samples(attempts, self._plan.batch_size) if attempts else b""
