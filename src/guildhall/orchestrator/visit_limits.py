"""What a visit costs a node with noise, and how large it may be. No I/O."""

import numpy as np

from guildhall.accounting.noise_floor import FLOOR_VISIT_COUNT, get_min_sample_count
from guildhall.accounting.schedule import MAX_STEP_QUOTA, Integers, count_probe_samples
from guildhall.orchestrator.membership import Membership
from guildhall.protection.shares import MIN_ROWS_PER_SAMPLE, describe_row_shortage
from guildhall.scheduling.planning import SizeLimits


class VisitLimits:
    """Valid until membership replaces its nodes, which it does whenever they or the control state change.

    Arrays are indexed by member index.
    """

    def __init__(self, membership: Membership) -> None:
        self.nodes = nodes = membership.nodes
        control, quotas = membership.control, membership.visit_quotas
        members, spec = list(control.members.values()), control.manifest.model
        # A node that sends shares evaluates this many probe samples within its visit.
        self.probe_counts: Integers = np.zeros(len(members), np.int64)
        max_quotas = np.full(len(members), MAX_STEP_QUOTA, np.int64)
        for index in np.flatnonzero(nodes.has_share_node).tolist():
            self.probe_counts[index] = count_probe_samples(control, members[index].profile.rules)
            for node in members[index].nodes.values():
                if quotas[index] and not describe_row_shortage(spec, node.sample_count, int(quotas[index])):
                    max_quotas[index] = min(max_quotas[index], node.sample_count // MIN_ROWS_PER_SAMPLE)
        has_noise = nodes.has_share_node | (nodes.operator_minimums > 0)
        # The step has the noise of this many samples in any case.
        noise_count = max(get_min_sample_count(spec), int(quotas[has_noise].sum()))
        max_noisy_quota = max(noise_count // FLOOR_VISIT_COUNT, quotas.max(initial=0, where=has_noise))
        self.sizes = SizeLimits(
            max_quotas, np.where(has_noise, max_quotas.clip(max=max_noisy_quota), max_quotas)
        )
