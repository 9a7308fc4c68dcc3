"""A member's quota does not fall because its text is cut into longer samples than the majority's."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.pay_rules import LENGTH_SCALE, PayRules
from guildhall.accounting.control.quotas import (
    MIN_STEPS_PER_PASS,
    allocate_batch,
    compute_relative_lengths,
    has_unrecorded_length,
)
from guildhall.accounting.control.state import apply_events
from guildhall.testing.checks.reference_schedule import ReferenceSchedule
from tests.support.memory_ledger import FIRST_MONTH, MEMBER_IDS, MemoryLedger

GENESIS = MemoryLedger().replicas.records[0]
MEMBER_ID, MEDIAN_SIZE, MEDIAN_LENGTH, SEQUENCE_LENGTH = MEMBER_IDS[0], 100_000, 16, 512
LENGTH_RULES = PayRules(mean_token_counts={MEMBER_ID: 10 * MEDIAN_LENGTH}, default_token_count=MEDIAN_LENGTH)


def create_log(size, token_count, *changes):
    """The other two members have MEDIAN_SIZE and MEDIAN_LENGTH."""
    created, *admissions = (event.change for event in GENESIS.events)
    model = replace(created.manifest.model, sequence_length=SEQUENCE_LENGTH)
    changes = (
        replace(created, manifest=replace(created.manifest, model=model)),
        *admissions,
        events.PayRulesScheduled(PayRules(), FIRST_MONTH),
        events.PayRulesAdopted(FIRST_MONTH),
        events.NodeDataChanged(MEMBER_ID, "node", size, MEMBER_ID, "", token_count),
        *(events.NodeDataChanged(key, "node", MEDIAN_SIZE, key, "", MEDIAN_LENGTH) for key in MEMBER_IDS[1:]),
        *changes,
    )
    return tuple(events.Event(*each) for each in enumerate(changes, 1))


def create_control(*arguments):
    return apply_events(None, create_log(*arguments))


def compute_quota(*arguments):
    """The independent checker must agree."""
    quotas, reference = allocate_batch(create_control(*arguments)).quotas, ReferenceSchedule()
    reference.skip_step(replace(GENESIS, events=create_log(*arguments)))
    assert list(quotas.values()) == reference.quotas.tolist()
    return quotas[MEMBER_ID]


@given(st.integers(2000, MEDIAN_SIZE), st.integers(1, SEQUENCE_LENGTH // MEDIAN_LENGTH))
def test_same_text_in_longer_samples_has_the_same_quota(size, ratio):
    assert compute_quota(size, ratio * MEDIAN_LENGTH) == compute_quota(ratio * size, MEDIAN_LENGTH)


@given(st.integers(1, 10 * MEDIAN_SIZE), st.integers(0, 1 << 20))
def test_reported_length_never_lowers_a_quota_and_gains_no_more_than_a_false_size(size, token_count):
    quota, ordinary_quota = compute_quota(size, token_count), compute_quota(size, MEDIAN_LENGTH)
    assert ordinary_quota <= quota <= compute_quota(1 << 40, MEDIAN_LENGTH)
    assert quota <= max(ordinary_quota, size // MIN_STEPS_PER_PASS)


def test_verified_size_is_raised_only_by_a_recorded_length_that_the_settlement_does_not_yet_pay():
    size, token_count = MEDIAN_SIZE // 10, 10 * MEDIAN_LENGTH
    changes = (
        events.SampleLimitChanged(MEMBER_ID, size),
        events.PayRulesScheduled(LENGTH_RULES, "2027-02"),
        events.PayRulesAdopted("2027-02"),
    )
    full, small = compute_quota(MEDIAN_SIZE, MEDIAN_LENGTH), compute_quota(size, MEDIAN_LENGTH)
    assert full > 4 * small
    quotas = [compute_quota(size, token_count, *changes[:count]) for count in range(4)]
    assert quotas == [full, small, full, small]
    controls = [create_control(size, token_count, *changes[:count]) for count in (0, 1, 3)]
    assert [has_unrecorded_length(each, each.members[MEMBER_ID]) for each in controls] == [False, True, False]


@pytest.mark.parametrize(
    ("token_count", "expected_ratio"), [(0, 1), (4, 1), (160, 10), (1 << 20, 2 * SEQUENCE_LENGTH // 16)]
)
def test_reported_length_extends_the_time_of_a_visit_up_to_the_models_limit(token_count, expected_ratio):
    lengths = compute_relative_lengths(create_control(MEDIAN_SIZE, token_count))
    assert lengths.tolist() == [expected_ratio * LENGTH_SCALE, LENGTH_SCALE, LENGTH_SCALE]


def test_recorded_length_replaces_the_reported_one_for_the_time_of_a_visit():
    control = create_control(MEDIAN_SIZE, 512, events.PayRulesScheduled(LENGTH_RULES, "2027-02"))
    assert compute_relative_lengths(control)[0] == 10 * LENGTH_SCALE


def test_node_of_an_earlier_release_reports_its_length_once_after_the_upgrade():
    report = 1000, MEMBER_ID, ""
    earlier, current = (create_control(1000, count).members[MEMBER_ID].nodes["node"] for count in (0, 20))
    assert earlier.has_dataset(*report, 0)
    assert not earlier.has_dataset(*report, 20)
    assert all(current.has_dataset(*report, count) for count in (0, 20, 21))
