"""The fraction by which each member's next update shrinks. See journal/pay-limits.md."""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.pay_rules import PayRules
from guildhall.accounting.quotas import Allocation
from guildhall.accounting.standings import Floats
from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.formats.standings import FlatRows, copy_rows

# No update is zero, so an applied entry always stands for a change of the model.
MAX_DISCOUNT = 990


def compute_discounts(
    rules: PayRules | None,
    allocation: Allocation,
    standings: FlatRows,
    steps_ahead: int = 0,
    *,
    ignores_norms: bool = False,
) -> NDArray[np.int64]:
    """Return the discount of each enrolled member in a step, in index order.

    standings are those of model version step - steps_ahead. Any steps_ahead below STANDING_LAG_STEPS gives
    the same result, so a step can be planned before its parent is reduced.
    """
    if rules is None:
        return allocation.size_discounts
    indexes = allocation.member_indexes
    rows = copy_rows(standings, int(indexes.max(initial=-1)) + 1)
    norm_ratios, novelty_deficits, agreement_deficits = (
        rows[name][indexes, steps_ahead] for name in ("norm_ratios", "novelty_deficits", "agreement_deficits")
    )
    if ignores_norms:
        norm_ratios = np.zeros_like(norm_ratios)
    factors = rules.max_norm_percent / np.maximum(100 * norm_ratios, rules.max_norm_percent)
    factors *= _apply_minimum(1 - novelty_deficits, rules.min_novelty_percent)
    # This factor reaches 0 at half the limit, because the ratio of random labels includes a positive margin.
    factors *= np.maximum(2 * _apply_minimum(1 - agreement_deficits, rules.min_agreement_percent) - 1, 0)
    discounts = np.floor(DISCOUNT_SCALE * (1 - factors)).astype(np.int64)
    # A small dataset also has little novelty, and is discounted only once for it.
    return np.asarray(np.maximum(discounts, allocation.size_discounts).clip(max=MAX_DISCOUNT))


def compute_norm_discounts(
    rules: PayRules | None, allocation: Allocation, standings: FlatRows, steps_ahead: int = 0
) -> NDArray[np.int64]:
    """Return the part of each result of compute_discounts that only max_norm_percent causes.

    A protected update has no trunk part, so its norm cannot tell inflation from data that is new to the
    model. This part shrinks such an update to an ordinary size, and its samples still count in full.
    """
    discounts = compute_discounts(rules, allocation, standings, steps_ahead)
    return discounts - compute_discounts(rules, allocation, standings, steps_ahead, ignores_norms=True)


def _apply_minimum(ratios: Floats, min_percent: int) -> Floats:
    return (100 * ratios / min_percent).clip(0, 1) if min_percent else np.ones_like(ratios)
