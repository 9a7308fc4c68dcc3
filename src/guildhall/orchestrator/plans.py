"""Builds the messages with which workers run a step. No I/O."""

import random
from collections.abc import Iterator

import numpy as np

from guildhall.accounting.discounts import compute_discounts, compute_norm_discounts
from guildhall.accounting.entries import Reason
from guildhall.accounting.schedule import MAX_STEP_QUOTA, Integers
from guildhall.accounting.validation_draw import create_draw
from guildhall.codecs.visits import prefers_local_visits
from guildhall.formats.wire.step_messages import AssignMembers, MemberState, StartStep, StepKey
from guildhall.learning.update import get_learning_rate
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.noise_plans import plan_noise
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.step import PlannerState
from guildhall.orchestrator.visit_limits import VisitLimits
from guildhall.scheduling.deadlines import compute_grace_fraction
from guildhall.scheduling.planning import plan_step

# A local visit saves a round trip but moves more bytes. With a large trunk or in float32, it is used from
# this round trip on, if that is also this fraction of a step.
MIN_LOCAL_SECONDS = 0.025
MIN_LOCAL_STEP_FRACTION = 0.2


class Planner:
    """Plans the consecutive steps of one epoch. period_exponents are those of the last committed step."""

    def __init__(
        self, membership: Membership, period_exponents: bytes, draw_generator: random.Random
    ) -> None:
        # See StartStep. The next plan takes these.
        self.late_steps: dict[int, int] = {}
        self._membership = membership
        self._estimate = membership.pool.durations
        self._period_exponents = period_exponents
        self._draw_generator = draw_generator
        self._limits: VisitLimits | None = None
        # By step in flight: the most that it can take from each member's backlog.
        self._backlog_claims: dict[int, Integers] = {}

    def build_plan(
        self, step: int, committed_version: int, reduced: tuple[int, PlannerState], now: float
    ) -> StartStep:
        """reduced is the latest model version whose entries are known, with its state."""
        control = self._membership.control
        allocation = self._membership.allocation
        indexes = allocation.member_indexes
        estimate = self._estimate
        estimate.add_members(len(control.members))
        reduced_version, reduced_state = reduced

        member_count = len(control.members)
        discounts = np.zeros(member_count, np.int64)
        inputs = control.pay_rules, allocation, reduced_state.checkpoint.standings, step - reduced_version
        discounts[indexes] = compute_discounts(*inputs)
        limits, can_contribute = self._get_limits(), self._membership.can_contribute
        exponents = np.frombuffer(self._period_exponents.ljust(member_count, b"\0"), np.uint8)
        claims = {key: value for key, value in self._backlog_claims.items() if key >= reduced_version}
        backlogs = reduced_state.get_backlogs(member_count) * can_contribute
        for counts in claims.values():
            backlogs[: len(counts)] -= counts
        periods, quotas, catch_up_counts, reasons, has_rotated_quotas = plan_step(
            step, control, allocation, 1 << exponents.astype(np.int64), backlogs, limits.sizes, estimate, now
        )
        self._period_exponents = np.log2(periods).astype(np.uint8).tobytes()
        # A step clears the backlog of a member that it withholds or lacks.
        self._backlog_claims = claims | {step: np.where(can_contribute, catch_up_counts, MAX_STEP_QUOTA)}
        reasons = self._membership.pool.loss_bisection.override_reasons(step, reasons)
        is_visited = np.frombuffer(reasons, np.uint8) == Reason.NONE
        estimate.record_plan(is_visited, now)
        nodes = self._membership.nodes
        noise = plan_noise(nodes, is_visited & (quotas > 0))
        min_local_seconds = max(MIN_LOCAL_SECONDS, MIN_LOCAL_STEP_FRACTION * estimate.step_seconds)
        is_local = (estimate.round_trip_seconds >= min_local_seconds) | (periods > 1)
        is_local |= prefers_local_visits(control.manifest.parameter_shapes, control.policy.visit_codec)
        norm_discounts = {}
        if noise.session_key:
            is_local |= nodes.has_share_node
            pairs = zip(indexes.tolist(), compute_norm_discounts(*inputs).tolist(), strict=True)
            norm_discounts = {index: discount for index, discount in pairs if discount}
        base_quotas = [quota for quota in allocation.quotas.values() if quota]
        mean_quota = sum(base_quotas) / max(1, len(base_quotas))
        late_steps, self.late_steps = self.late_steps, {}
        return StartStep(
            key=StepKey(self._membership.epoch, step),
            control_sequence=control.sequence,
            committed_version=committed_version,
            learning_rate=get_learning_rate(control.policy, step),
            validation_draw=create_draw(control, self._draw_generator, estimate.step_seconds, mean_quota),
            batch_size=sum(base_quotas),
            typical_visit_seconds=estimate.typical_visit_seconds,
            reasons=reasons,
            quotas=tuple(quotas.tolist()),
            discounts=tuple(discounts.tolist()),
            period_exponents=self._period_exponents,
            local_flags=is_local.tobytes(),
            visit_seconds=tuple(estimate.estimate_visit_seconds(periods).tolist()),
            round_trip_seconds=tuple(estimate.estimate_round_trip_seconds().tolist()),
            noisy_member_count=noise.noisy_member_count,
            protected_member_count=noise.protected_member_count,
            session_key=noise.session_key,
            has_custodian=nodes.session_key is not None,
            visit_sizes=tuple(((quotas + limits.probe_counts) * is_visited // periods).tolist()),
            typical_visit_size=estimate.typical_visit_size,
            scores_first=step < self._membership.pool.scores_first_end_step,
            has_rotated_quotas=has_rotated_quotas,
            norm_discounts=norm_discounts,
            grace_fraction=compute_grace_fraction(int(is_visited.sum())),
            late_steps=late_steps,
            catch_up_counts={index: count for index, count in enumerate(catch_up_counts.tolist()) if count},
        )

    def _get_limits(self) -> VisitLimits:
        if self._limits is None or self._limits.nodes is not self._membership.nodes:
            self._limits = VisitLimits(self._membership)
        return self._limits


def build_assignments(membership: Membership, step: int, parent: PlannerState) -> Iterator[Send]:
    cursors = dict(enumerate(parent.checkpoint.cursors.tolist()))

    def build_state(member_id: str) -> MemberState:
        member = membership.control.members[member_id]
        member_cursors = {node.index: cursors.get(node.index, 0) for node in member.nodes.values()}
        return MemberState(member_id, member_cursors, parent.skill_totals.get(member.index, {}))

    for host in membership.hosts:
        host_member_ids = tuple(
            member_id for name in host.worker_names for member_id in membership.shards[name]
        )
        for index, name in enumerate(host.worker_names):
            states = tuple(map(build_state, membership.shards[name]))
            yield Send((name,), AssignMembers(step, states, () if index else host_member_ids))
