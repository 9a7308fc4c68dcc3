"""The fraction by which each member's next update shrinks. See journal/pay-limits.md."""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.pay_rules import PayRules
from guildhall.accounting.quotas import Allocation
from guildhall.accounting.standings import Floats
from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.formats.standings import STANDING_DTYPE, FlatRows, copy_rows

# The rest of the update still has a score, from which a member can recover.
MAX_DISCOUNT = 990


def compute_discounts(
    rules: PayRules | None,
    allocation: Allocation,
    standings: FlatRows,
    harm_ratios: Floats,
    steps_ahead: int = 0,
) -> NDArray[np.int64]:
    """Return the discount of each enrolled member in a step, in index order.

    standings are those of model version step - steps_ahead. Any steps_ahead below STANDING_LAG_STEPS gives
    the same result, so a step can be planned before its parent is reduced.
    """
    if rules is None:
        return allocation.size_discounts
    norm, novelty, agreement, harm = compute_factors(rules, allocation, standings, harm_ratios, steps_ahead)
    discounts = np.floor(DISCOUNT_SCALE * (1 - norm * novelty * agreement * harm)).astype(np.int64)
    # A small dataset also has little novelty, and is discounted only once for it.
    return np.minimum(np.maximum(discounts, allocation.size_discounts), MAX_DISCOUNT)


def compute_factors(
    rules: PayRules, allocation: Allocation, standings: FlatRows, harm_ratios: Floats, steps_ahead: int = 0
) -> tuple[Floats, Floats, Floats, Floats]:
    """Return the factors for the norm, the novelty, the label agreement and the harm. Each is from 0 to 1."""
    indexes = allocation.member_indexes
    member_count = int(indexes.max(initial=-1)) + 1
    rows = copy_rows(standings, STANDING_DTYPE, member_count)
    harm_ratios = np.concatenate([harm_ratios, np.zeros(member_count)])[indexes]
    agreement = _apply_minimum(
        1 - rows["agreement_deficits"][indexes, steps_ahead], rules.min_agreement_percent
    )
    return (
        _apply_maximum(rows["norm_ratios"][indexes, steps_ahead], rules.max_norm_percent),
        _apply_minimum(1 - rows["novelty_deficits"][indexes, steps_ahead], rules.min_novelty_percent),
        # Random labels have a positive ratio, because of its margin.
        np.maximum(2 * agreement - 1, 0),
        # Squared, so that a more harmful gradient does less harm.
        np.square(_apply_maximum(harm_ratios, rules.max_harm_percent)),
    )


def _apply_maximum(ratios: Floats, max_percent: int) -> Floats:
    return max_percent / np.maximum(100 * ratios, max_percent)


def _apply_minimum(ratios: Floats, min_percent: int) -> Floats:
    return (100 * ratios / min_percent).clip(0, 1) if min_percent else np.ones_like(ratios)
