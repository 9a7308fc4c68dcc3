"""Which of the coming steps have their minimum group, given the periods and the expensive profiles. No I/O.

accounting.schedule says in which steps a member is visited. Arrays are indexed by member index.
"""

import numpy as np

from guildhall.accounting.schedule import compute_profile_interval, compute_step_quotas, count_probe_samples
from guildhall.orchestrator.durations import Integers
from guildhall.orchestrator.membership import Membership
from guildhall.protection.planning import Flags, plan_shares

# The steps, or due steps of one period, over which two schedules of expensive profiles are compared.
ALIGNMENT_STEP_COUNT = 16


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
        for index in np.flatnonzero(self.nodes.has_share_node).tolist():
            self.probe_counts[index] = count_probe_samples(control, profiles[index])
        self._intervals = np.array([compute_profile_interval(control, rules) for rules in profiles], np.int64)
        self._spec = control.manifest.model
        self._visit_quotas = membership.visit_quotas
        self._enrolled_indexes = membership.allocation.member_indexes

    def update_alignment(self, discounts: Integers) -> None:
        """Visit the members with expensive profiles in the same steps if fewer visits then lack a group."""
        is_contributor = self._find_contributors(self._visit_quotas, discounts)

        def count_exclusions(is_aligned: bool) -> int:
            count = 0
            for step in range(self._get_cycle_length()):
                is_due = self._is_profile_due(step, is_aligned)
                has_group = self._find_contributors(self._visit_quotas * is_due, discounts)
                count += int((is_contributor & is_due & ~has_group).sum())
            return count

        self.is_aligned = count_exclusions(True) < count_exclusions(False)

    def keeps_minimum_group(self, base_quotas: Integers, new_periods: Integers, discounts: Integers) -> bool:
        """Return whether new_periods cost no visit its group. The first two omit departed members."""
        if new_periods.max(initial=1) == 1:
            return True
        periods, quotas = np.ones_like(discounts), np.zeros_like(discounts)
        periods[self._enrolled_indexes] = new_periods
        is_distant_contributor = (periods > 1) & self._find_contributors(self._visit_quotas, discounts)
        # Every step visits the same members as one of these.
        steps = np.outer(np.unique(periods), np.arange(1, self._get_cycle_length() + 1))
        for step in np.unique(steps).tolist():
            quotas[self._enrolled_indexes] = compute_step_quotas(base_quotas, new_periods, step)
            quotas *= self._is_profile_due(step // periods, self.is_aligned) & (self._visit_quotas > 0)
            if (is_excluded := (quotas > 0) & ~self._find_contributors(quotas, discounts)).any():
                nearby_quotas = self._visit_quotas * self._is_profile_due(step, self.is_aligned)
                is_expected = is_distant_contributor | self._find_contributors(nearby_quotas, discounts)
                if (is_excluded & is_expected).any():
                    return False
        return True

    def _get_cycle_length(self) -> int:
        return min(int(self._intervals.max(initial=1)), ALIGNMENT_STEP_COUNT)

    def _is_profile_due(self, visit_indexes: Integers | int, is_aligned: bool) -> Flags:
        offsets = 0 if is_aligned else np.arange(len(self._intervals))
        return np.asarray((visit_indexes + offsets) % self._intervals == 0)

    def _find_contributors(self, quotas: Integers, discounts: Integers) -> Flags:
        return plan_shares(self._spec, self.nodes, quotas, discounts).can_contribute
