"""Builds the messages with which workers run a step. No I/O."""

import random
from collections.abc import Iterator

import numpy as np

from guildhall.accounting.control import ControlState
from guildhall.accounting.discounts import compute_discounts, compute_norm_discounts
from guildhall.accounting.entries import Reason
from guildhall.accounting.schedule import (
    MAX_STEP_QUOTA,
    compute_max_periods,
    compute_step_quotas,
    find_reason_without_visit,
)
from guildhall.accounting.validation_draw import create_draw
from guildhall.formats.wire.step_messages import AssignMembers, MemberState, StartStep, StepKey
from guildhall.learning.update import get_learning_rate
from guildhall.orchestrator.durations import Integers
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.periods import choose_periods
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.step import PlannerState
from guildhall.orchestrator.visit_limits import VisitLimits
from guildhall.protection.planning import Flags, plan_noise

# A local visit saves a round trip but moves more bytes. It is used from this round trip on, if that is also
# this fraction of a step.
MIN_LOCAL_SECONDS = 0.025
MIN_LOCAL_STEP_FRACTION = 0.2
# Stands in for the step's duration until one is measured. It only scales the periods that are kept.
UNKNOWN_STEP_SECONDS = 1.0


class Planner:
    """Plans the consecutive steps of one epoch. period_exponents are those of the last committed step."""

    def __init__(
        self, membership: Membership, period_exponents: bytes, draw_generator: random.Random
    ) -> None:
        self._membership = membership
        self._estimate = membership.pool.durations
        self._period_exponents = period_exponents
        self._draw_generator = draw_generator
        self._limits: VisitLimits | None = None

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

        base_quotas = np.fromiter(allocation.quotas.values(), np.int64)
        periods = np.ones(len(control.members), np.int64)
        quotas, rotated_quotas, discounts = np.zeros((3, len(control.members)), np.int64)
        inputs = control.pay_rules, allocation, reduced_state.checkpoint.standings, step - reduced_version
        discounts[indexes] = compute_discounts(*inputs)
        limits = self._get_limits()
        periods[indexes] = self._choose_periods(step, base_quotas, limits.max_quotas[indexes])
        self._period_exponents = np.log2(periods).astype(np.uint8).tobytes()
        quotas[indexes] = compute_step_quotas(base_quotas, periods[indexes], step)
        rotated_quotas[indexes] = compute_step_quotas(allocation.rotate_quotas(step), periods[indexes], step)
        # The periods fit the quotas without rotation into the batch and into the nodes' limits.
        has_rotated_quotas = bool(
            allocation.tied_groups
            and rotated_quotas.sum() == quotas.sum()
            and (rotated_quotas <= limits.max_quotas).all()
        )
        if has_rotated_quotas:
            quotas = rotated_quotas
        reasons = _list_reasons(control, step, periods, estimate.find_slow_members(now))
        reasons = self._membership.pool.loss_bisection.override_reasons(step, reasons)
        is_visited = np.frombuffer(reasons, np.uint8) == Reason.NONE
        estimate.record_plan(is_visited, now)
        nodes = self._membership.nodes
        noise = plan_noise(nodes, is_visited & (quotas > 0))
        min_local_seconds = max(MIN_LOCAL_SECONDS, MIN_LOCAL_STEP_FRACTION * estimate.step_seconds)
        is_local = (estimate.round_trip_seconds >= min_local_seconds) | (periods > 1)
        norm_discounts = {}
        if noise.session_key:
            is_local |= nodes.has_share_node
            pairs = zip(indexes.tolist(), compute_norm_discounts(*inputs).tolist(), strict=True)
            norm_discounts = {index: discount for index, discount in pairs if discount}
        return StartStep(
            key=StepKey(self._membership.epoch, step),
            control_sequence=control.sequence,
            committed_version=committed_version,
            learning_rate=get_learning_rate(control.policy, step),
            validation_draw=create_draw(control, self._draw_generator, estimate.step_seconds),
            batch_size=int(base_quotas.sum()),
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
        )

    def _get_limits(self) -> VisitLimits:
        if self._limits is None or self._limits.nodes is not self._membership.nodes:
            self._limits = VisitLimits(self._membership)
        return self._limits

    def _choose_periods(self, step: int, quotas: Integers, max_quotas: Integers) -> Integers:
        """No member gets a period that would make a visit larger than max_quotas."""
        control = self._membership.control
        indexes = self._membership.allocation.member_indexes
        exponents = np.frombuffer(self._period_exponents.ljust(len(control.members), b"\0"), np.uint8)
        all_periods = np.left_shift(1, exponents, dtype=np.int64)
        previous_periods = all_periods[indexes]
        round_trips = self._estimate.estimate_distances(all_periods)[indexes]
        step_seconds = self._estimate.step_seconds or UNKNOWN_STEP_SECONDS
        max_periods = compute_max_periods(control.policy, quotas, step)
        if (max_quotas < MAX_STEP_QUOTA).any():
            max_periods = max_periods.clip(max=(max_quotas // quotas.clip(1)).clip(1))
            # Every period can change in step 0, so these are the periods that the members would reach.
            targets = choose_periods(0, quotas, previous_periods, round_trips, step_seconds, max_periods)
            # No distant member is due in step 1. Rounding can add one sample in another step.
            if (compute_step_quotas(quotas, targets, 1) >= max_quotas).any():
                max_periods[:] = 1
        return choose_periods(step, quotas, previous_periods, round_trips, step_seconds, max_periods)


def _list_reasons(control: ControlState, step: int, periods: Integers, is_slow: Flags) -> bytes:
    members = zip(control.members.values(), periods.tolist(), is_slow.tolist(), strict=True)
    return bytes(
        find_reason_without_visit(control, member, step, period, has_slow_nodes)
        for member, period, has_slow_nodes in members
    )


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
