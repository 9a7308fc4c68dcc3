"""Selects the months that a settlement counts, and the rule that values them. All arithmetic is exact."""

from collections.abc import Mapping, Sequence
from fractions import Fraction

from guildhall.accounting.control.pay_rules import SettlementRule, VerifiedData
from guildhall.accounting.pay import earlier_smoothed_rule, smoothed_rule, version_3_rule
from guildhall.accounting.pay.month_totals import MonthTotals
from guildhall.accounting.pay.month_values import SINGLE_TASK, ModelTasks, MonthValues
from guildhall.accounting.pay.rate_limit import compute_excess_scores, compute_paid_rates, find_median_member
from guildhall.formats.versions import RECORD_FORMAT

# The monthly rule is the same in all versions.
RULE_VERSION = 4
# Earlier versions use the pay rules that the month's last step pinned.
FIRST_CALENDAR_RULE_VERSION = 4
# By rule version, the record format of the last release that settled with it.
_LAST_RECORD_FORMATS = {RULE_VERSION: RECORD_FORMAT.version, 3: 5, 2: 4, 1: 3}


def list_rule_versions(record_format_version: int) -> list[int]:
    """Return the versions that can have settled a month whose last step has this format, the latest first."""
    return [version for version, last in _LAST_RECORD_FORMATS.items() if record_format_version <= last]


def value_months(
    history: Sequence[MonthTotals],
    rule: SettlementRule,
    max_rate_percent: int | None,
    rule_version: int = RULE_VERSION,
    verified_data: Mapping[str, VerifiedData] | None = None,
    model_tasks: ModelTasks = SINGLE_TASK,
    adjustment_factors: Mapping[str, Mapping[str, Fraction]] | None = None,
) -> list[MonthValues]:
    """Return the months that count for history[0]. history continues with earlier months, the latest first.

    The smoothed rule needs them until is_history_complete holds. Months without steps may be omitted.
    Only that rule uses verified_data, which is a result of get_verified_data, and only its version 4 uses
    model_tasks and adjustment_factors, which is a result of compute_adjustment_factors.
    """
    if rule == "monthly":
        return [_value_net_scores(history[0], max_rate_percent)]
    counted = list_counted_months(history, rule_version)
    if not counted:
        # Entries of release 0.1.0 have scores, but add no sample counts.
        scored = [totals for totals in history if max(totals.net_scores.values(), default=0) > 0]
        return [_value_net_scores(totals, max_rate_percent) for totals in scored[:1]]
    if rule_version <= 2:
        return earlier_smoothed_rule.value_months(counted, max_rate_percent, rule_version)
    if rule_version == 3:
        return version_3_rule.value_months(counted, max_rate_percent, verified_data or {})
    return smoothed_rule.value_months(
        counted, max_rate_percent, verified_data or {}, model_tasks, adjustment_factors or {}
    )


def list_counted_months(history: Sequence[MonthTotals], rule_version: int) -> list[MonthTotals]:
    """Return the months of history that the smoothed rule counts, the latest first."""
    counted: list[MonthTotals] = []
    for totals in history:
        if totals.applied_count:
            counted.append(totals)
            if is_history_complete(counted, rule_version):
                break
    return counted


def is_history_complete(history: Sequence[MonthTotals], rule_version: int) -> bool:
    """Return whether the smoothed rule counts no month before history, which has the latest month first."""
    rule = earlier_smoothed_rule if rule_version <= 2 else smoothed_rule
    return bool(rule.is_history_complete([totals for totals in history if totals.applied_count]))


def _value_net_scores(totals: MonthTotals, max_rate_percent: int | None) -> MonthValues:
    values = {member_id: max(0, net_score) for member_id, net_score in totals.net_scores.items()}
    excess = compute_excess_scores(values, totals.sample_counts, max_rate_percent) if max_rate_percent else {}
    rates = compute_paid_rates(values, totals.sample_counts)
    return MonthValues(
        totals=totals,
        median_value=rates[find_median_member(rates, totals.sample_counts)] if rates else Fraction(0),
        values=values,
        limited_values={member_id: value - excess.get(member_id, 0) for member_id, value in values.items()},
        factors=dict.fromkeys(values, Fraction(1)),
        paid_fraction=Fraction(1),
    )
