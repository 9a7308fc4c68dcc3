from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from guildhall.accounting.control.events import (
    Event,
    MemberKeysChanged,
    ModelChanged,
    NodeDataChanged,
    PayRulesAdopted,
    PayRulesScheduled,
)
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import QUOTA_CHANGES, allocate_batch, count_distinct_samples
from guildhall.accounting.control.state import Member, Node, apply_events
from guildhall.accounting.manifest import ModelSpec, Task, TrainingPolicy
from guildhall.testing.checks.reference_quotas import compute_quotas
from tests.support.memory_ledger import FIRST_MONTH, MEMBER_IDS, MemoryLedger

DEFAULT_RULES = PayRules()
SPEC = ModelSpec(tasks=(Task("task", ("no", "yes")),))


def create_member(index, size, verified_size=None, digests=None):
    nodes = [
        Node(f"node-{i}", 10 * index + i, ("serial",), size, digest)
        for i, digest in enumerate(digests or [str(index)])
    ]
    return Member(
        f"member-{index}", index, nodes={node.node_id: node for node in nodes}, max_sample_count=verified_size
    )


def create_allocation(members, pay_rules=DEFAULT_RULES, spec=SPEC, **policy):
    control = SimpleNamespace(
        policy=TrainingPolicy(**{"max_quota": 32} | policy),
        pay_rules=pay_rules,
        list_enrolled_members=lambda: members,
        manifest=SimpleNamespace(model=spec),
    )
    return allocate_batch(control)


def allocate_samples(members, pay_rules=DEFAULT_RULES, **policy):
    allocation = create_allocation(members, pay_rules, **policy)
    return list(allocation.quotas.values()), allocation.size_discounts.tolist()


def test_only_a_verified_size_raises_a_quota_above_the_equal_share():
    others = [create_member(index, 1000, 1000) for index in range(3)]
    unverified = [*others, create_member(3, 10**9)]
    assert allocate_samples(unverified, target_batch_size=40)[0] == [10, 10, 10, 10]
    assert allocate_samples(unverified, None, target_batch_size=40)[0] == [3, 3, 2, 32]
    assert allocate_samples([*others, create_member(3, 10**9, 2000)], target_batch_size=40)[0] == [
        8,
        8,
        8,
        16,
    ]


def test_small_dataset_counts_in_proportion_to_its_size_although_the_batch_is_not_full():
    members = [create_member(index, size) for index, size in enumerate([6000, 6000, 6000, 400, 19])]
    assert allocate_samples(members) == ([32, 32, 32, 4, 2], [0, 0, 0, 0, 899])
    assert allocate_samples(members, None) == ([32] * 5, [0] * 5)


def test_dataset_counts_once_for_the_first_node_that_reports_it():
    digest_lists = [["a", "a", "b"], ["b"], ["b", "c"]]
    members = [create_member(index, 1000, digests=digests) for index, digests in enumerate(digest_lists)]
    assert count_distinct_samples(members) == [2000, 1, 1000]
    assert allocate_samples(members) == ([32, 2, 32], [0, 968, 0])


def test_older_node_cannot_take_over_a_dataset_by_reporting_its_digest():
    oldest_id, _, newest_id = MEMBER_IDS
    control = MemoryLedger().control
    for change in (
        PayRulesScheduled(DEFAULT_RULES, FIRST_MONTH),
        PayRulesAdopted(FIRST_MONTH),
        *(NodeDataChanged(member_id, "node", 1000, member_id) for member_id in MEMBER_IDS),
        NodeDataChanged(oldest_id, "node", 1000, newest_id),
        NodeDataChanged(newest_id, "node", 999, newest_id),
    ):
        control = apply_events(control, [Event(control.sequence + 1, change)])
    assert count_distinct_samples(control.list_enrolled_members()) == [1, 1000, 999]


@given(st.lists(st.tuples(st.integers(0, 1 << 40), st.booleans()), max_size=20), st.integers(1, 1000))
def test_quotas_stay_within_their_bounds(sizes, batch_size):
    members = [
        create_member(index, size, size + 1 if is_verified else None)
        for index, (size, is_verified) in enumerate(sizes)
    ]
    quotas, _ = allocate_samples(members, target_batch_size=batch_size)
    active_count = sum(size > 0 for size, _ in sizes)
    assert sum(quotas) <= max(batch_size, 2 * active_count)
    for (size, is_verified), quota in zip(sizes, quotas, strict=True):
        assert 2 <= quota <= 32 if size else quota == 0
        assert is_verified or quota * active_count <= max(batch_size, 2 * active_count)


@pytest.mark.parametrize("period", [1, 2, 16])
@pytest.mark.parametrize(("member_count", "batch_size"), [(4, 42), (400, 1024)])
def test_equal_members_have_equal_mean_quotas_whatever_their_order_of_admission(
    member_count, batch_size, period
):
    members = [create_member(index, 1000, 1000) for index in range(member_count)]
    allocation = create_allocation(members, target_batch_size=batch_size)
    quotas = np.array([allocation.rotate_quotas(period * index) for index in range(64)])
    assert set(quotas.sum(axis=1)) == {batch_size}
    assert quotas.mean(axis=0) == pytest.approx(batch_size / member_count, abs=0.08)


def test_rotation_spares_other_and_unverified_sizes():
    sizes = [(1000, None), (1000, 1000), (1000, 1000), (500, 500)]
    members = [create_member(index, *each) for index, each in enumerate(sizes)]
    allocation = create_allocation(members, target_batch_size=41)
    assert {tuple(allocation.rotate_quotas(step)) for step in range(9)} == {(10, 13, 12, 6), (10, 12, 13, 6)}


def list_default_quotas(sizes, is_verified=True, **options):
    members = [create_member(index, size, size if is_verified else None) for index, size in enumerate(sizes)]
    return allocate_samples(members, max_quota=TrainingPolicy().max_quota, **options)[0]


@pytest.mark.parametrize("is_verified", [False, True])
@pytest.mark.parametrize(
    ("member_count", "batch_size"),
    [(1, 171), (3, 513), (6, 1026), (9, 1026), (16, 1024), (32, 1024), (64, 2048), (400, 4096)],
)
def test_default_batch_carries_the_noise_floor_from_six_members_on(member_count, batch_size, is_verified):
    quotas = list_default_quotas([10_000] * member_count, is_verified)
    assert sum(quotas) == (batch_size if is_verified else batch_size // member_count * member_count)


def test_default_quotas_are_proportional_to_verified_sizes():
    assert list_default_quotas([2000] * 3 + [4000] * 3) == [114] * 3 + [228] * 3
    assert list_default_quotas([2000] * 8 + [135_701]) == [97, 97] + [96] * 6 + [256]
    assert list_default_quotas([10_000] * 48 + [30_000] * 16)[47:49] == [21, 64]
    assert list_default_quotas([2000] * 8 + [135_701], is_verified=False) == [114] * 9


def test_default_quotas_follow_the_models_floor_but_exceed_no_explicit_batch_size():
    assert ModelChanged in QUOTA_CHANGES
    spec = replace(SPEC, tasks=(*SPEC.tasks, Task("text", kind="masked-token")))
    assert list_default_quotas([10_000] * 8, spec=spec) == [256] * 8
    assert list_default_quotas([10_000] * 8, target_batch_size=80) == [10] * 8


def test_default_batch_of_a_pretrained_language_model_is_a_third_of_its_floor():
    task, options = Task("text", kind="causal-language-model"), {"adapted_layer_count": 3}
    spec = replace(SPEC, factory="huggingface", tasks=(task,), options=options)
    expected, _ = compute_quotas(np.full(6, 10_000), np.ones(6, bool), TrainingPolicy(), True, 2048, True)
    assert list_default_quotas([10_000] * 6, spec=spec) == expected.tolist() == [114] * 6
    assert list_default_quotas([10_000] * 6, spec=replace(spec, tasks=(*SPEC.tasks, task))) == [342] * 6


def test_default_quotas_grow_no_further_than_a_quarter_of_small_datasets():
    assert list_default_quotas([400] * 6) == [100] * 6
    assert list_default_quotas([100] * 6) == [32] * 6


@given(
    st.lists(st.tuples(st.sampled_from([0, 1, 2000]) | st.integers(0, 10**6), st.booleans()), max_size=40),
    st.sampled_from([100, 4096]),
    st.sampled_from([None, 32, 500]),
    st.sampled_from([None, DEFAULT_RULES]),
)
def test_quotas_equal_the_reference(pairs, batch_size, max_quota, rules):
    members = [
        create_member(index, size, size + 1 if is_verified else None)
        for index, (size, is_verified) in enumerate(pairs)
    ]
    policy = {"target_batch_size": batch_size, "max_quota": max_quota}
    quotas, _ = allocate_samples(members, rules, **policy)
    sizes, flags = np.array(pairs, np.int64).reshape(-1, 2).T
    assert quotas == compute_quotas(sizes, flags > 0, TrainingPolicy(**policy), bool(rules), 1024)[0].tolist()
    # A protected node has at least 1,024 rows, and refuses a visit for more than half of them.
    assert max_quota or max(quotas, default=0) <= 256


def test_audit_allocates_the_batch_again_after_a_change_of_keys():
    # A new recovery key revokes the member's nodes, so its quota goes to the others.
    assert MemberKeysChanged in QUOTA_CHANGES
