"""Infers why a member's updates were discounted, for its breakdown."""

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import Entries
from guildhall.accounting.steps.standings import LABEL_COLUMNS, RECENCY_SCALE, REPEAT_COLUMNS

_RECURRENCE_CODES = {
    "repeat_count": "repeats",
    "copy_count": "copies",
    "validation_count": "validation_overlap",
}


def infer_discount_code(entries: Entries, rules: PayRules) -> str:
    """An entry records only the product of the discount's factors, so this names the evident one."""
    names = *REPEAT_COLUMNS, *LABEL_COLUMNS, "agreement_count", "expected_agreement"
    sums = {name: int(entries[name].sum()) for name in names}
    expected, agreement = sums["label_weight"], sums["label_weight"] - sums["wrong_label_weight"]
    # Entries before format version 5 have these columns instead.
    if sums["expected_agreement"]:
        expected, agreement = (
            sums["expected_agreement"],
            16 * (2 * sums["agreement_count"] - sums["compared_count"]),
        )
    if expected and 100 * agreement < rules.min_agreement_percent * expected:
        return "wrong_labels"
    if 100 * sums["recency"] > (100 - rules.min_novelty_percent) * RECENCY_SCALE * sums["compared_count"]:
        return _RECURRENCE_CODES[max(_RECURRENCE_CODES, key=sums.__getitem__)]
    return "large_updates"
