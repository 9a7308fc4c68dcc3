from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from guildhall.accounting.control.quotas import allocate_batch
from guildhall.accounting.control.state import Member, Node
from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.learning.planner import (
    advance_cursors,
    derive_permutation_seed,
    derive_visit_seed,
    get_sample_indexes,
    order_nodes,
)


def create_member(index, node_sizes):
    nodes = [Node(f"node-{i}", i, ("serial",), size) for i, size in enumerate(node_sizes)]
    return Member(f"member-{index}", index, nodes={node.node_id: node for node in nodes})


def list_quotas(sizes, **policy):
    members = [create_member(index, [size]) for index, size in enumerate(sizes)]
    control = SimpleNamespace(
        policy=TrainingPolicy(**policy), pay_rules=None, list_enrolled_members=lambda: members
    )
    return list(allocate_batch(control).quotas.values())


@given(
    st.lists(st.sampled_from([0, 1, 1000]) | st.integers(0, 10**12), max_size=30),
    st.integers(1, 600),
    st.integers(1, 5),
    st.integers(5, 60),
)
def test_quotas_respect_bounds_and_sum_to_the_nearest_feasible_batch_size(sizes, target, minimum, maximum):
    quotas = list_quotas(sizes, target_batch_size=target, min_quota=minimum, max_quota=maximum)
    active_count = np.count_nonzero(sizes)
    assert sum(quotas) == min(max(target, minimum * active_count), maximum * active_count)
    pairs = sorted(zip(sizes, quotas, strict=True))
    assert all(minimum <= quota <= maximum if size else quota == 0 for size, quota in pairs)
    assert [quota for _, quota in pairs] == sorted(quotas)


def test_quotas_are_proportional_between_the_bounds():
    assert list_quotas([1, 1000, 2000, 3000, 10**9], target_batch_size=64, max_quota=32) == [2, 5, 10, 15, 32]


@given(st.integers(1, 300), st.integers(0, 2**62))
def test_each_pass_is_a_permutation_however_it_is_divided(size, seed):
    sequence = get_sample_indexes(seed, 3, size, 0, 3 * size)
    assert (np.sort(sequence.reshape(3, size)) == np.arange(size)).all()
    assert np.array_equal(
        get_sample_indexes(seed, 3, size, size - 1, size), sequence[size - 1 : 2 * size - 1]
    )


def test_permutation_depends_on_seed_node_and_pass():
    arguments = [(0, 0, 0), (1, 0, 0), (0, 1, 0), (0, 0, 100)]
    assert (
        len({tuple(get_sample_indexes(seed, node, 100, start, 100)) for seed, node, start in arguments}) == 4
    )


def test_indexes_are_uniform_over_a_large_dataset():
    indexes = get_sample_indexes(0, np.uint32(1), 10**11, np.int64(10**12), np.uint16(5000))
    assert len(set(indexes)) == 5000
    assert np.bincount(indexes // 10**10) == pytest.approx([500] * 10, abs=90)


def test_first_node_is_proportional_to_size_and_unusable_nodes_are_omitted():
    member = create_member(0, [100, 300, 600, 0])
    member.nodes["revoked"] = Node("revoked", 4, (), 1000)
    orders = [[node.index for node in order_nodes(5, step, member)] for step in range(4000)]
    assert all(sorted(order) == [0, 1, 2] for order in orders)
    assert Counter(order[0] for order in orders) == pytest.approx({0: 400, 1: 1200, 2: 2400}, abs=110)


def test_visit_seeds_are_distinct():
    assert len({derive_visit_seed(0, step, index) for step in range(30) for index in range(30)}) == 900


def test_cursors_advance_for_completed_visits_only():
    entries = create_entries(3)
    entries["status"] = Status.APPLIED, Status.VETOED, Status.SKIPPED
    entries["node_index"], entries["sample_start"], entries["sample_count"] = (1, 3, 0), (7, 0, 0), (2, 4, 0)
    cursors = np.array([5, 7])
    assert advance_cursors(cursors, entries, 5).tolist() == [5, 9, 0, 4, 0]
    assert cursors.tolist() == [5, 7]


def test_each_epoch_has_its_own_sample_order_except_in_released_records():
    seeds = [derive_permutation_seed(7, epoch) for epoch in range(1, 5)]
    samples = [index for seed in seeds for index in get_sample_indexes(seed, 0, 10**9, 100, 50).tolist()]

    assert len(set(samples)) == 200
    assert {derive_permutation_seed(7, epoch, version) for epoch in range(1, 5) for version in (1, 2)} == {7}


def test_permutation_seeds_of_record_version_3_are_unchanged():
    """Members recompute stored entries with these seeds, and every checker imports the same function."""
    seeds = [derive_permutation_seed(7, epoch, 3) for epoch in (1, 2, 10**9 + 1)]
    assert seeds == [7, 8937038436887544283, 312392739044698548]
