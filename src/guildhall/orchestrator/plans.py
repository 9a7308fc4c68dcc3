"""Builds the messages with which workers run a step. No I/O."""

import random
from collections.abc import Iterator

import numpy as np

from guildhall.accounting.control import ControlState
from guildhall.accounting.discounts import compute_discounts
from guildhall.accounting.entries import Reason
from guildhall.accounting.schedule import (
    compute_max_periods,
    compute_profile_interval,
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
from guildhall.protection.planning import Flags, ReadyNodes, plan_shares

# A local visit saves a round trip but moves more bytes. It is used from this round trip on, if that is also
# this fraction of a step.
MIN_LOCAL_SECONDS = 0.025
MIN_LOCAL_STEP_FRACTION = 0.2
# Stands in for the step's duration until one is measured. It only scales the periods that are kept.
UNKNOWN_STEP_SECONDS = 1.0
# The steps over which the two ways to schedule expensive profiles are compared.
ALIGNMENT_STEP_COUNT = 16


class Planner:
    """Plans the consecutive steps of one epoch. period_exponents are those of the last committed step."""

    def __init__(
        self, membership: Membership, period_exponents: bytes, draw_generator: random.Random
    ) -> None:
        self._membership = membership
        self._estimate = membership.pool.durations
        self._period_exponents = period_exponents
        self._draw_generator = draw_generator
        self._is_aligned = False
        # Membership replaces its nodes whenever they or the control state change.
        self._alignment_nodes: ReadyNodes | None = None

    def build_plan(
        self, step: int, committed_version: int, reduced: tuple[int, PlannerState], now: float
    ) -> StartStep:
        """reduced is the latest model version whose entries are known, with its state."""
        control = self._membership.control
        allocation = self._membership.allocation
        indexes = allocation.member_indexes
        estimate = self._estimate
        estimate.add_members(len(control.members))
        step_seconds = estimate.step_seconds or UNKNOWN_STEP_SECONDS
        reduced_version, reduced_state = reduced

        base_quotas = np.fromiter(allocation.quotas.values(), np.int64)
        periods = np.ones(len(control.members), np.int64)
        quotas, discounts = np.zeros((2, len(control.members)), np.int64)
        discounts[indexes] = compute_discounts(
            control.pay_rules, allocation, reduced_state.checkpoint.standings, step - reduced_version
        )
        periods[indexes] = self._choose_periods(step, base_quotas, discounts, step_seconds)
        self._period_exponents = np.log2(periods).astype(np.uint8).tobytes()
        quotas[indexes] = compute_step_quotas(allocation.rotate_quotas(step), periods[indexes], step)
        min_local_seconds = max(MIN_LOCAL_SECONDS, MIN_LOCAL_STEP_FRACTION * estimate.step_seconds)
        self._update_alignment()
        reasons = _list_reasons(control, step, periods, estimate.find_slow_members(now), self._is_aligned)
        is_visited = np.frombuffer(reasons, np.uint8) == Reason.NONE
        estimate.record_plan(is_visited, now)
        nodes = self._membership.nodes
        shares = plan_shares(control.manifest.model, nodes, quotas * is_visited, discounts)
        is_local = (estimate.round_trip_seconds >= min_local_seconds) | (periods > 1)
        if shares.session_key:
            is_local |= nodes.has_share_node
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
            admits_protected_nodes=self._membership.pool.group_gate.admit_protected_nodes(
                is_minimum_expected=shares.is_minimum_expected,
                has_consenting_member=bool(self._membership.visit_quotas[nodes.has_consenting_node].any()),
            ),
            session_key=shares.session_key,
            share_reason=shares.reason,
            prefers_shares=shares.prefers_shares,
        )

    def _find_contributors(self, quotas: Integers, discounts: Integers) -> Flags:
        """Return which members could contribute to a step with quotas. All arrays are by member index."""
        membership = self._membership
        spec, visit_quotas = membership.control.manifest.model, quotas * (membership.visit_quotas > 0)
        return plan_shares(spec, membership.nodes, visit_quotas, discounts).can_contribute

    def _update_alignment(self) -> None:
        """Visit the members with expensive profiles in the same steps if more updates then have a group."""
        membership = self._membership
        if membership.nodes is self._alignment_nodes:
            return
        self._alignment_nodes, control = membership.nodes, membership.control
        intervals = np.array(
            [compute_profile_interval(control, each.profile.rules) for each in control.members.values()]
        )
        zeros = np.zeros_like(intervals)

        def count_updates(offsets: Integers) -> int:
            is_due = (np.arange(ALIGNMENT_STEP_COUNT)[:, None] + offsets) % intervals == 0
            return sum(
                int(self._find_contributors(each, zeros).sum()) for each in is_due * membership.visit_quotas
            )

        self._is_aligned = bool((intervals > 1).any()) and count_updates(zeros) > count_updates(
            np.arange(len(zeros))
        )

    def _choose_periods(
        self, step: int, quotas: Integers, discounts: Integers, step_seconds: float
    ) -> Integers:
        """No member gets a period that would leave another one without its minimum group."""
        control = self._membership.control
        estimate = self._estimate
        indexes = self._membership.allocation.member_indexes
        exponents = np.frombuffer(self._period_exponents.ljust(len(control.members), b"\0"), np.uint8)
        previous_periods = np.left_shift(1, exponents[indexes], dtype=np.int64)
        is_known = estimate.is_distance_known & (estimate.step_seconds > 0)
        round_trips = np.where(is_known, estimate.round_trip_seconds, np.nan)[indexes]
        max_periods = compute_max_periods(control.policy, quotas, step)
        if (needs_group := self._membership.nodes.needs_group[indexes]).any():
            for is_limited in needs_group, ~needs_group:
                # Every period can change in step 0, so these are the periods that the members would reach.
                targets = choose_periods(0, quotas, previous_periods, round_trips, step_seconds, max_periods)
                if self._keeps_minimum_group(quotas, targets, discounts):
                    break
                max_periods[is_limited] = 1
        return choose_periods(step, quotas, previous_periods, round_trips, step_seconds, max_periods)

    def _keeps_minimum_group(self, base_quotas: Integers, periods: Integers, discounts: Integers) -> bool:
        """Return whether each member that can contribute without periods still can in all its due steps."""
        if (longest_period := int(periods.max(initial=1))) == 1:
            return True
        contributors = self._find_contributors(self._membership.visit_quotas, discounts)
        quotas = np.zeros_like(discounts)
        for exponent in range(longest_period.bit_length()):
            quotas[self._membership.allocation.member_indexes] = compute_step_quotas(
                base_quotas, periods, 1 << exponent
            )
            if (contributors & (quotas > 0) & ~self._find_contributors(quotas, discounts)).any():
                return False
        return True


def _list_reasons(
    control: ControlState, step: int, periods: Integers, is_slow: Flags, is_aligned: bool
) -> bytes:
    members = zip(control.members.values(), periods.tolist(), is_slow.tolist(), strict=True)
    return bytes(
        find_reason_without_visit(control, member, step, period, has_slow_nodes, is_aligned=is_aligned)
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
