"""What a visit costs a node that sends shares, and how large it may be. No I/O."""

import numpy as np

from guildhall.accounting.schedule import MAX_STEP_QUOTA, Integers, count_probe_samples
from guildhall.orchestrator.membership import Membership
from guildhall.protection.shares import MIN_ROWS_PER_SAMPLE, describe_row_shortage


class VisitLimits:
    """Valid until membership replaces its nodes, which it does whenever they or the control state change.

    Arrays are indexed by member index.
    """

    def __init__(self, membership: Membership) -> None:
        self.nodes = membership.nodes
        control = membership.control
        members = list(control.members.values())
        # A node that sends shares evaluates this many probe samples within its visit.
        self.probe_counts: Integers = np.zeros(len(members), np.int64)
        # The largest visit that each such node accepts, if it accepts its member's quota.
        self.max_quotas: Integers = np.full(len(members), MAX_STEP_QUOTA, np.int64)
        for index in np.flatnonzero(self.nodes.has_share_node).tolist():
            self.probe_counts[index] = count_probe_samples(control, members[index].profile.rules)
            quota = int(membership.visit_quotas[index])
            for node in members[index].nodes.values():
                if quota and not describe_row_shortage(control.manifest.model, node.sample_count, quota):
                    max_quota = node.sample_count // MIN_ROWS_PER_SAMPLE
                    self.max_quotas[index] = min(self.max_quotas[index], max_quota)
