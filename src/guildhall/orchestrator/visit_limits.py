"""How large the visit of a node with noise may be. No I/O."""

import numpy as np

from guildhall.accounting.steps.noise_floor import FLOOR_VISIT_COUNT, get_min_sample_count
from guildhall.accounting.steps.schedule import MAX_STEP_QUOTA
from guildhall.orchestrator.membership import Membership
from guildhall.protection.shares import MIN_ROWS_PER_SAMPLE
from guildhall.scheduling.planning import SizeLimits


def compute_size_limits(membership: Membership) -> SizeLimits:
    nodes, quotas, table = membership.nodes, membership.visit_quotas, membership.table
    min_count = get_min_sample_count(membership.control.manifest.model)
    # A node with fewer rows sends no shares of its usual visit either; see describe_row_shortage.
    owners, row_counts = table.node_member_indexes, table.node_sample_counts
    has_rows = row_counts >= np.maximum(min_count, MIN_ROWS_PER_SAMPLE * quotas[owners])
    is_limiting = has_rows & (nodes.has_share_node & (quotas > 0))[owners]
    max_quotas = np.full_like(quotas, MAX_STEP_QUOTA)
    np.minimum.at(max_quotas, owners[is_limiting], row_counts[is_limiting] // MIN_ROWS_PER_SAMPLE)
    has_noise = nodes.has_share_node | (nodes.operator_minimums > 0)
    # The step has the noise of this many samples in any case.
    noise_count = max(min_count, int(quotas[has_noise].sum()))
    max_noisy_quota = max(noise_count // FLOOR_VISIT_COUNT, quotas.max(initial=0, where=has_noise))
    return SizeLimits(max_quotas, np.where(has_noise, max_quotas.clip(max=max_noisy_quota), max_quotas))
