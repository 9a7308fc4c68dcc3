"""The virtual batch of a step: how many samples each member supplies, from which node, at which indexes."""

import functools
import math

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control import ControlState, Member, Node
from guildhall.accounting.entries import Entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.data.batch import Indexes
from guildhall.data.hashing import derive_seed, hash_counter

_FEISTEL_ROUND_COUNT = 6


def compute_quotas(control: ControlState) -> dict[str, int]:
    """Return the samples per step of each enrolled member, in index order; their sum is the batch size.

    A member without data has quota 0. The others are proportional to sample counts within
    [min_quota, max_quota], and sum to target_batch_size whenever those bounds allow it.
    """
    sample_counts = {member.member_id: member.sample_count for member in control.list_enrolled_members()}
    quotas = iter(apportion_batch(tuple(filter(None, sample_counts.values())), control.policy))
    return {member_id: next(quotas) if count else 0 for member_id, count in sample_counts.items()}


@functools.lru_cache(maxsize=4)
def apportion_batch(sample_counts: tuple[int, ...], policy: TrainingPolicy) -> tuple[int, ...]:
    """Apply Webster's divisor method with bounds. Ties go to the lowest index."""
    sizes = np.array(sample_counts, np.float64)

    def round_quotas(rate: float) -> Indexes:
        return np.floor(rate * sizes + 0.5).clip(policy.min_quota, policy.max_quota).astype(np.int64)

    low_rate, high_rate = 0.0, float(policy.max_quota)
    while low_rate < (rate := (low_rate + high_rate) / 2) < high_rate:
        if round_quotas(rate).sum() <= policy.target_batch_size:
            low_rate = rate
        else:
            high_rate = rate
    quotas = round_quotas(low_rate)
    remainder = max(0, policy.target_batch_size - int(quotas.sum()))
    quotas[np.flatnonzero(round_quotas(high_rate) > quotas)[:remainder]] += 1
    return tuple(quotas.tolist())


def order_nodes(seed: int, step: int, member: Member) -> list[Node]:
    """Return the nodes that have data and a certificate, in the order in which step tries them.

    Within any subset of them, each node is first with a probability proportional to its sample count.
    """
    key = derive_seed("nodes", seed, step, member.index)

    def draw_exponential(node: Node) -> float:
        return -math.log((hash_counter(key, node.index) + 1) / 2**64) / node.sample_count

    nodes = [node for node in member.nodes.values() if node.certificate_serials and node.sample_count]
    return sorted(nodes, key=draw_exponential)


def derive_visit_seed(seed: int, step: int, member_index: int) -> int:
    """Return the 63-bit dropout seed of a member's visit, which is the same for every attempt."""
    return derive_seed("visit", seed, step, member_index)


def get_sample_indexes(seed: int, node_index: int, node_sample_count: int, start: int, count: int) -> Indexes:
    """Return positions [start, start + count) of a node's sample sequence.

    The sequence concatenates passes over the dataset, each in the order of a differently keyed permutation.
    """
    # Callers pass fields of entries, and NumPy's fixed-width integers would overflow.
    size, position, end = int(node_sample_count), int(start), int(start) + int(count)
    pass_indexes, offsets = np.divmod(np.arange(position, end), size)
    first_pass = position // size
    keys = [derive_seed("samples", seed, node_index, index) for index in range(first_pass, end // size + 1)]
    return _permute_indexes(np.array(keys, np.uint64)[pass_indexes - first_pass], size, offsets)


def _permute_indexes(keys: NDArray[np.uint64], size: int, indexes: Indexes) -> Indexes:
    """Evaluate the permutation of range(size) that each key selects: a Feistel network with cycle walking."""
    # The domain is the next square instead of a power of 4, so that a second iteration is rare.
    radix = math.isqrt(size - 1) + 1
    left, right = np.divmod(indexes.astype(np.uint64), radix)
    for round_index in range(_FEISTEL_ROUND_COUNT):
        round_bits = hash_counter(keys, right * _FEISTEL_ROUND_COUNT + round_index)
        left, right = right, (left + round_bits % radix) % radix
    results: Indexes = (left * radix + right).astype(np.int64)
    if (is_outside := results >= size).any():
        results[is_outside] = _permute_indexes(keys[is_outside], size, results[is_outside])
    return results


def advance_cursors(cursors: Indexes, entries: Entries, node_count: int = 0) -> Indexes:
    """Return at least node_count cursors, moved past every completed visit, whether applied or not."""
    visits = entries[entries["sample_count"] > 0]
    size = max(len(cursors), node_count, int(visits["node_index"].astype(np.int64).max(initial=-1)) + 1)
    advanced = np.zeros(size, np.int64)
    advanced[: len(cursors)] = cursors
    advanced[visits["node_index"]] = visits["sample_start"] + visits["sample_count"]
    return advanced
