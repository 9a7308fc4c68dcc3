"""Infers why a member's updates were discounted, for its breakdown."""

from guildhall.accounting.entries import Entries
from guildhall.accounting.pay_rules import PayRules
from guildhall.accounting.standings import AGREEMENT_SCALE, EVIDENCE_COLUMNS, RECENCY_SCALE

_RECURRENCE_CODES = {
    "repeat_count": "repeats",
    "copy_count": "copies",
    "validation_count": "validation_overlap",
}


def infer_discount_code(entries: Entries, rules: PayRules) -> str:
    """An entry records only the product of the discount's factors, so this names the evident one."""
    sums = {name: int(entries[name].sum()) for name in EVIDENCE_COLUMNS}
    agreement = AGREEMENT_SCALE * (2 * sums["agreement_count"] - sums["compared_count"])
    if (
        sums["expected_agreement"]
        and 100 * agreement < rules.min_agreement_percent * sums["expected_agreement"]
    ):
        return "wrong_labels"
    if 100 * sums["recency"] > (100 - rules.min_novelty_percent) * RECENCY_SCALE * sums["compared_count"]:
        return _RECURRENCE_CODES[max(_RECURRENCE_CODES, key=sums.__getitem__)]
    return "large_updates"
