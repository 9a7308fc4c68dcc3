import pytest
from hypothesis import given
from hypothesis import strategies as st

from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.steps.balances import Balances, decode_balances, encode_balances
from guildhall.errors import IntegrityError


def add_scores(balances, scores):
    entries = create_entries(len(scores))
    entries["member_index"], entries["score"] = list(scores), list(scores.values())
    return balances.add_entries(entries)


def test_vetoed_samples_count_in_a_step_that_applies_no_update():
    entries = create_entries(1)
    entries["status"] = Status.VETOED
    entries["sample_count"] = 3
    assert Balances.create_empty().add_entries(entries).get_sample_counts(0).tolist() == [0, 3000]


@given(st.lists(st.dictionaries(st.integers(0, 5), st.integers(-(2**56), 2**56)), max_size=20))
def test_balances_equal_the_sums_of_positive_and_negative_scores(steps):
    balances = Balances.create_empty()
    for scores in steps:
        balances = add_scores(decode_balances(encode_balances(balances)), scores)
    for member_index in range(7):
        scores = [step.get(member_index, 0) for step in steps]
        expected = sum(score for score in scores if score > 0), -sum(score for score in scores if score < 0)
        assert balances.get_totals(member_index) == expected


def test_overflow_is_refused():
    balances = add_scores(Balances.create_empty(), {1: 2**63 - 1})
    with pytest.raises(IntegrityError, match="member_index=1"):
        add_scores(balances, {1: 1})


def test_truncated_balances_are_refused():
    with pytest.raises(IntegrityError):
        decode_balances(encode_balances(add_scores(Balances.create_empty(), {0: 1}))[:-8])
