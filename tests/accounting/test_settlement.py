import math
from fractions import Fraction

import msgspec
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from guildhall.accounting.pay.settlement import (
    MAX_REVENUE_CENTS,
    Settlement,
    compute_settlement,
    verify_total,
)
from guildhall.errors import IntegrityError, InvalidInputError

REVENUES = st.integers(0, 20) | st.integers(0, 10**9) | st.integers(2**53, MAX_REVENUE_CENTS)
WEIGHTS = st.one_of(
    st.dictionaries(st.text("ab01-", min_size=1, max_size=4), st.integers(0, limit), max_size=40)
    for limit in (0, 3, 2**63 - 1)
)


def settle_month(revenue_cents, weights):
    return compute_settlement("2027-01", 0, 1, revenue_cents, weights)


def allocate_with_fractions(revenue_cents, weights):
    """Round down, then give one cent at a time to the member that is furthest below its exact share."""
    total_weight = sum(weights.values()) or 1
    shares = {
        member_id: Fraction(weight, total_weight) * revenue_cents for member_id, weight in weights.items()
    }
    amounts = {member_id: math.floor(share) for member_id, share in shares.items()}
    while sum(amounts.values()) < sum(shares.values()):
        amounts[max(sorted(shares), key=lambda member_id: shares[member_id] - amounts[member_id])] += 1
    return amounts


@given(REVENUES, WEIGHTS)
@example(2**53 + 1, {"a": 2**62, "b": 2**62 + 1})
@example(2**70 + 1, {"a": 1, "b": 2})
def test_settlement_matches_exact_fractions(revenue_cents, weights):
    settlement = settle_month(revenue_cents, weights)
    assert settlement.amounts == allocate_with_fractions(revenue_cents, weights)
    assert sum(settlement.amounts.values()) + settlement.unallocated_cents == revenue_cents
    assert all(settlement.amounts[member_id] == 0 for member_id in weights if weights[member_id] == 0)
    assert msgspec.json.decode(msgspec.json.encode(settlement), type=Settlement) == settlement


@given(REVENUES, WEIGHTS)
def test_settlement_does_not_depend_on_member_order(revenue_cents, weights):
    assert settle_month(revenue_cents, weights) == settle_month(
        revenue_cents, dict(reversed(weights.items()))
    )


def test_fewer_cents_than_tied_members_go_to_the_lowest_member_ids():
    assert settle_month(2, {"d": 5, "b": 5, "c": 5, "a": 0}).amounts == {"a": 0, "b": 1, "c": 1, "d": 0}


def test_revenue_is_unallocated_without_a_positive_weight():
    settlement = settle_month(500, {"a": 0, "b": 0})
    assert (settlement.unallocated_cents, settlement.amounts) == (500, {"a": 0, "b": 0})


@pytest.mark.parametrize("revenue_cents", [-1, MAX_REVENUE_CENTS + 1, 1.0, True])
def test_invalid_revenue_is_refused(revenue_cents):
    with pytest.raises(InvalidInputError, match="revenue_cents"):
        settle_month(revenue_cents, {"a": 1})


@pytest.mark.parametrize("amounts", [{"a": 9}, {"a": 11, "b": -1}])
def test_stored_settlement_with_wrong_amounts_is_detected(amounts):
    with pytest.raises(IntegrityError):
        verify_total(msgspec.structs.replace(settle_month(10, {"a": 1}), amounts=amounts))
