"""Checks each step's virtual batch, whose sample counts and batch_size the recomputation takes as given."""

import functools
import heapq
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting import events
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.testing.checks.evidence import Check, Evidence
from guildhall.testing.checks.ledger import ExportedLedger


def check_paths_follow_the_quotas(evidence: Evidence) -> Iterator[str]:
    """A path has its member's quota of samples, or all samples of a smaller node. A revoked node has none."""
    ledger = evidence.ledger
    owners = np.array([ledger.member_indexes[member_id] for member_id, _ in ledger.nodes])
    for step, node_sizes, sample_limits in _replay_sizes(ledger, evidence.workload.preloaded_step_count):
        member_sizes = np.bincount(owners, node_sizes, len(ledger.member_ids)) * ledger.entry_counts[step]
        sizes = tuple(np.minimum(member_sizes, sample_limits).tolist())
        policy = ledger.policies[step]
        max_quotas = np.full(len(sizes), policy.max_quota)
        if ledger.pay_rules[step] and any(sizes):
            max_quotas = _bound_quotas(np.array(sizes), np.isfinite(sample_limits), policy)
        quotas = _apportion_samples(sizes, tuple(max_quotas.tolist()), policy)
        if (batch_size := ledger.steps[step].batch_size) != quotas.sum():
            yield f"{step=} has {batch_size=}; the quotas sum to {quotas.sum()}"
        actual = ledger.entries["sample_count"][step]
        expected = np.minimum(quotas, node_sizes[ledger.entries["node_index"][step]])
        for index in np.flatnonzero((actual > 0) & (actual != expected)).tolist():
            description = ledger.describe_entry(step, index)
            yield f"{description} has sample_count={actual[index]}; expected {expected[index]}"


def _replay_sizes(
    ledger: ExportedLedger, start_step: int
) -> Iterator[tuple[int, NDArray[np.int64], NDArray[np.float64]]]:
    """Yield each step from start_step on, with its usable sample counts by node and its limits by member."""
    sample_limits = np.full(len(ledger.member_ids), np.inf)
    node_indexes = {node: index for index, node in enumerate(ledger.nodes)}
    sample_counts, is_usable = np.zeros(len(ledger.nodes), np.int64), np.zeros(len(ledger.nodes), bool)
    for record in ledger.records:
        for event in record.events:
            match event.change:
                case events.NodeEnrolled(member_id, node_id, certificate_serials):
                    is_usable[node_indexes[member_id, node_id]] = bool(certificate_serials)
                case events.NodeDataChanged(member_id, node_id, sample_count):
                    sample_counts[node_indexes[member_id, node_id]] = sample_count
                case events.SampleLimitChanged(member_id, max_sample_count):
                    sample_limits[ledger.member_indexes[member_id]] = max_sample_count or np.inf
        if record.step >= start_step:
            yield record.step, sample_counts * is_usable, sample_limits


def _bound_quotas(
    sizes: NDArray[np.float64], is_verified: NDArray[np.bool_], policy: TrainingPolicy
) -> NDArray[np.int64]:
    """No two nodes of a workload have the same dataset, so every size counts in full."""
    ranking = np.sort(sizes[sizes > 0])
    equal_share = np.clip(policy.target_batch_size // len(ranking), policy.min_quota, policy.max_quota)
    size_bounds = 2 * equal_share * sizes // ranking[(len(ranking) - 1) // 2]
    return np.asarray(np.minimum(size_bounds, np.where(is_verified, policy.max_quota, equal_share)), np.int64)


@functools.lru_cache(maxsize=1)
def _apportion_samples(
    member_sizes: tuple[float, ...], max_quotas: tuple[int, ...], policy: TrainingPolicy
) -> NDArray[np.int64]:
    """Apply Webster's method one sample at a time, independently of the planner's bisection."""
    quotas = [policy.min_quota if size else 0 for size in member_sizes]
    heap = sorted((-size / (quotas[index] + 0.5), index) for index, size in enumerate(member_sizes) if size)
    remaining_count = policy.target_batch_size - sum(quotas)
    while heap and remaining_count > 0:
        _, index = heapq.heappop(heap)
        if quotas[index] < max_quotas[index]:
            quotas[index] += 1
            remaining_count -= 1
            heapq.heappush(heap, (-member_sizes[index] / (quotas[index] + 0.5), index))
    return np.array(quotas, np.int64)


CHECKS: tuple[Check, ...] = (check_paths_follow_the_quotas,)
