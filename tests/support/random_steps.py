"""Steps with given or random entries, and the settlement of months that consist of them."""

import itertools

import numpy as np

from guildhall.accounting.control.pay_rules import get_verified_data
from guildhall.accounting.entries import Reason, Status, create_entries
from guildhall.accounting.pay.month_totals import Boundary, compute_month_totals
from guildhall.accounting.pay.settlement import settle_totals
from guildhall.accounting.pay.valuation import RULE_VERSION
from guildhall.testing.checks.reference_weights import ReferenceStep

MEMBER_IDS = [f"m{-index % 100:02}" for index in range(100)]
MONTH_NAMES = [f"{2030 + index // 12}-{index % 12 + 1:02}" for index in range(48)]
REVENUE_CENTS = 10**9


def create_step(rates, quotas=10, absent=(), vetoed=(), departed=(), **columns):
    """rates has each member's score per sample. The last three named arguments list member indexes."""
    entries = create_entries(len(rates))
    entries["member_index"], entries["status"] = range(len(rates)), Status.APPLIED
    entries["sample_count"], entries["update_norm"] = quotas, np.sqrt(quotas)
    batch_size = int(np.delete(entries["sample_count"], list(departed)).sum())
    for name, values in columns.items():
        entries[name] = values
    entries["score"] = np.multiply(rates, entries["sample_count"]) * (1 - entries["discount"] / 1000)
    entries["status"][list(vetoed)], entries["reason"][list(vetoed)] = Status.VETOED, Reason.MAX_SKILL_GAIN
    entries["status"][list(absent)], entries["reason"][list(absent)] = Status.SKIPPED, Reason.ABSENT
    entries["sample_count"][list(absent)] = entries["excluded_count"][list(absent)] = 0
    for name in "score", "update_norm":
        entries[name][entries["status"] != Status.APPLIED] = 0
    return ReferenceStep(np.delete(entries, list(departed)), batch_size)


def sum_steps(steps, start=None):
    """Return the boundary before each of steps, and after the last."""
    return list(
        itertools.accumulate(
            steps, lambda total, step: total.add_entries(*step), initial=start or Boundary.create_empty()
        )
    )


def settle_boundaries(
    boundaries,
    rule="smoothed",
    max_rate_percent=120,
    adjustments=(),
    version=RULE_VERSION,
    pay_rules=None,
    **options,
):
    """Settle the month between the last two of boundaries. The months have the names of MONTH_NAMES."""
    pairs = zip(MONTH_NAMES, itertools.pairwise(boundaries), strict=False)
    history = [compute_month_totals(month, 0, 0, MEMBER_IDS, *pair) for month, pair in pairs]
    terms = rule, max_rate_percent, adjustments, version, get_verified_data(pay_rules)
    return settle_totals(history[::-1], REVENUE_CENTS, *terms, **options)


def settle_months(*months, **options):
    """Settle the last of months, which are lists of steps."""
    boundaries = sum_steps(itertools.chain(*months))
    return settle_boundaries(
        [boundaries[step] for step in itertools.accumulate(map(len, months), initial=0)], **options
    )


def get_percentages(settlement, member_count):
    """Return each member's percentage of the revenue, by member index."""
    amounts = [settlement.amounts.get(member_id, 0) for member_id in MEMBER_IDS[:member_count]]
    return 100 * np.array(amounts) / REVENUE_CENTS
