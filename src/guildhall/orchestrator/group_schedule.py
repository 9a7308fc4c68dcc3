"""Which of the coming steps have their minimum group, given the periods and the expensive profiles. No I/O.

accounting.schedule says in which steps a member is visited. Arrays are indexed by member index.
"""

from collections import Counter

import numpy as np

from guildhall.accounting.groups import count_masking_samples, get_min_sample_count
from guildhall.accounting.schedule import (
    MAX_ALIGNMENT_STEP_COUNT,
    MAX_STEP_QUOTA,
    compute_profile_interval,
    compute_step_quotas,
    count_probe_samples,
)
from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.learning.exclusion import list_excluded_tasks
from guildhall.orchestrator.durations import Integers
from guildhall.orchestrator.membership import Membership
from guildhall.protection.planning import Flags, plan_shares
from guildhall.protection.shares import MIN_ROWS_PER_SAMPLE, describe_row_shortage

# The steps between two choices of the alignment, and the consecutive due steps in which a period is checked.
ALIGNMENT_STEP_COUNT = 16
# Periods that leave a group this share of its samples hardly change what vetoes and exclusions do to it.
MIN_UNAFFECTED_GROUP_SHARE = 63 / 64
# A group of this multiple of the minimum is expected to outlast vetoes and exclusions.
LARGE_GROUP_FACTOR = 3


class GroupSchedule:
    """Valid until membership replaces its nodes, which it does whenever they or the control state change."""

    def __init__(self, membership: Membership) -> None:
        self.nodes = membership.nodes
        # See find_reason_without_visit. Plans adopt it as soon as can_change_alignment.
        self.is_aligned = False
        control = membership.control
        profiles = [member.profile.rules for member in control.members.values()]
        # A node that sends shares evaluates this many probe samples within its visit.
        self.probe_counts = np.zeros(len(profiles), np.int64)
        # The largest visit that each such node accepts, if it accepts its member's quota.
        self.max_quotas = np.full(len(profiles), MAX_STEP_QUOTA, np.int64)
        members = list(control.members.values())
        for index in np.flatnonzero(self.nodes.has_share_node).tolist():
            self.probe_counts[index] = count_probe_samples(control, profiles[index])
            quota = int(membership.visit_quotas[index])
            for node in members[index].nodes.values():
                if quota and not describe_row_shortage(control.manifest.model, node.sample_count, quota):
                    max_quota = node.sample_count // MIN_ROWS_PER_SAMPLE
                    self.max_quotas[index] = min(self.max_quotas[index], max_quota)
        self._intervals = np.array([compute_profile_interval(control, rules) for rules in profiles], np.int64)
        self._spec = control.manifest.model
        self._has_exclusion = np.array(
            [bool(list_excluded_tasks(self._spec, rules)) for rules in profiles], bool
        )
        self._has_rules = np.array([bool(rules) for rules in profiles], bool)
        self._visit_quotas = membership.visit_quotas
        self._enrolled_indexes = membership.allocation.member_indexes

    def update_alignment(self, discounts: Integers) -> None:
        """Visit the members with expensive profiles in the same steps if fewer visits then lack a group.

        Also do so if a member's every group would otherwise depend on samples that a rule may exclude.
        """
        is_contributor = self._find_contributors(self._visit_quotas, discounts)
        # A member is due in step -offset, so these steps include a visit of every member in both schedules.
        max_offset = self._compute_offsets(1, True).max(initial=0)
        steps = -np.arange(min(self._intervals.max(initial=1), max_offset + 1))

        def count_visits(is_aligned: bool, discounts: Integers) -> tuple[Integers, Integers]:
            """Return each contributor's number of visits with a group, and without one."""
            counts = np.zeros((2, len(discounts)), np.int64)
            step_counts = Counter(map(bytes, self._is_profile_due(steps[:, np.newaxis], 1, is_aligned)))
            for due_flags, step_count in step_counts.items():
                is_due = np.frombuffer(due_flags, bool)
                has_group = self._find_contributors(self._visit_quotas * is_due, discounts)
                counts += step_count * (is_contributor & is_due & np.stack([has_group, ~has_group]))
            return counts[0], counts[1]

        self.is_aligned = bool(
            count_visits(True, discounts)[1].sum() < count_visits(False, discounts)[1].sum()
        )
        if len(steps) > 1 and self._has_exclusion.any():
            # The ledger does not know a member's tasks, so an exclusion may omit all of its samples.
            group_counts, _ = count_visits(False, np.where(self._has_exclusion, DISCOUNT_SCALE, discounts))
            self.is_aligned |= not group_counts[is_contributor].all()

    def keeps_minimum_group(self, base_quotas: Integers, new_periods: Integers, discounts: Integers) -> bool:
        """Return whether new_periods cost no visit its group. The first two omit departed members.

        A small group that the periods shrink must hold without the members that have rules.
        """
        if new_periods.max(initial=1) == 1:
            return True
        periods, quotas = np.ones_like(discounts), np.zeros_like(discounts)
        periods[self._enrolled_indexes] = new_periods
        is_distant_contributor = (periods > 1) & self._find_contributors(self._visit_quotas, discounts)
        visit_count = min(self._intervals.max(initial=1), ALIGNMENT_STEP_COUNT)
        first_steps = np.outer(np.unique(periods), np.arange(1, visit_count + 1))
        aligned_steps = periods * (self._intervals - self._compute_offsets(periods, True) % self._intervals)
        for step in np.union1d(first_steps, aligned_steps).tolist():
            quotas[self._enrolled_indexes] = compute_step_quotas(base_quotas, new_periods, step)
            quotas *= self._is_profile_due(step, periods, self.is_aligned) & (self._visit_quotas > 0)
            nearby_quotas = self._visit_quotas * self._is_profile_due(step, 1, self.is_aligned)
            is_uncertain = self._has_rules & self._is_group_reduced(quotas, nearby_quotas, discounts)
            has_group = self._find_contributors(quotas, np.where(is_uncertain, DISCOUNT_SCALE, discounts))
            if (is_excluded := (quotas > 0) & ~has_group).any():
                is_expected = is_distant_contributor | self._find_contributors(nearby_quotas, discounts)
                if (is_excluded & is_expected).any():
                    return False
        return True

    def keeps_visit_sizes(self, base_quotas: Integers, new_periods: Integers) -> bool:
        """Return whether max_quotas holds while no distant member is due. Both omit departed members."""
        if new_periods.max(initial=1) == 1:
            return True
        # Rounding can add one sample in another step.
        quotas = compute_step_quotas(base_quotas, new_periods, 1) + 1
        return bool((quotas <= self.max_quotas[self._enrolled_indexes]).all())

    def _is_group_reduced(self, quotas: Integers, nearby_quotas: Integers, discounts: Integers) -> bool:
        """Return whether the kind of node that forms the group has few samples, and more in nearby_quotas."""
        nodes = self.nodes
        has_shares = plan_shares(self._spec, nodes, nearby_quotas, discounts).session_key is not None
        is_included = (
            nodes.has_share_node if has_shares else nodes.has_plain_node & ~nodes.has_consenting_node
        )
        sample_count, nearby_count = (
            count_masking_samples(self._spec, each[is_included], discounts[is_included])
            for each in (quotas, nearby_quotas)
        )
        large_count = LARGE_GROUP_FACTOR * get_min_sample_count(self._spec)
        return sample_count < min(MIN_UNAFFECTED_GROUP_SHARE * nearby_count, large_count)

    def _compute_offsets(self, periods: Integers | int, is_aligned: bool) -> Integers:
        """Return each member's offset in find_reason_without_visit."""
        indexes = np.arange(len(self._intervals))
        return indexes + is_aligned * (-indexes % np.maximum(1, MAX_ALIGNMENT_STEP_COUNT // periods))

    def _is_profile_due(self, steps: Integers | int, periods: Integers | int, is_aligned: bool) -> Flags:
        offsets = self._compute_offsets(periods, is_aligned)
        return np.asarray((steps // periods + offsets) % self._intervals == 0)

    def _find_contributors(self, quotas: Integers, discounts: Integers) -> Flags:
        return plan_shares(self._spec, self.nodes, quotas, discounts).can_contribute
