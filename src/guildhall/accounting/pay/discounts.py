"""The fraction by which each member's next update shrinks. See journal/pay-limits.md."""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import Allocation
from guildhall.accounting.entries import Entries, Status
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.steps.standings import UNIT, Integers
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
) -> Integers:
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
    max_norm_ratio = UNIT * rules.max_norm_percent // 100
    factors = (
        UNIT * max_norm_ratio // norm_ratios.clip(max_norm_ratio, max_norm_ratio if ignores_norms else None)
    )
    factors *= _apply_minimum(UNIT - novelty_deficits, rules.min_novelty_percent)
    # This factor reaches 0 at half the limit, because random labels can have an agreement above 0.
    factors *= (2 * _apply_minimum(UNIT - agreement_deficits, rules.min_agreement_percent) - UNIT).clip(0)
    discounts = DISCOUNT_SCALE * (UNIT**3 - factors) // UNIT**3
    # A small dataset also has little novelty, and is discounted only once for it.
    return np.asarray(np.maximum(discounts, allocation.size_discounts).clip(max=MAX_DISCOUNT))


def compute_norm_discounts(
    rules: PayRules | None, allocation: Allocation, standings: FlatRows, steps_ahead: int = 0
) -> Integers:
    """Return the part of each result of compute_discounts that only max_norm_percent causes.

    A protected update has no trunk part, so its norm cannot tell inflation from data that is new to the
    model. This part shrinks such an update to an ordinary size, and its samples still count in full.
    """
    discounts = compute_discounts(rules, allocation, standings, steps_ahead)
    return discounts - compute_discounts(rules, allocation, standings, steps_ahead, ignores_norms=True)


def compute_size_discounts(allocation: Allocation, entries: Entries) -> Integers:
    """Return the column size_discount of entries, which has one row per enrolled member."""
    return np.asarray(
        allocation.size_discounts.clip(max=MAX_DISCOUNT) * (entries["status"] == Status.APPLIED)
    )


def has_free_norm_discount(spec: ModelSpec, entries: Entries) -> NDArray[np.bool_]:
    """Return which entries record the result of compute_norm_discounts, and so lose no pay by it.

    With task heads, no update has a trunk part, and the norms of honest updates differ between kinds.
    """
    return np.asarray((entries["is_protected"] > 0) | spec.has_task_heads)


def _apply_minimum(ratios: Integers, min_percent: int) -> Integers:
    return (100 * ratios // min_percent).clip(0, UNIT) if min_percent else np.full_like(ratios, UNIT)
