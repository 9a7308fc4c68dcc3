"""Attributes the samples that a member did not have applied in one month to their causes. No I/O."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from fractions import Fraction
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from guildhall.accounting.control import ControlState
from guildhall.accounting.entries import Entries, Reason, Status
from guildhall.accounting.pay_rules import PayRules
from guildhall.accounting.profiles import ExcludeTask, Rules, SkillRule, get_omitted_task_names
from guildhall.accounting.quotas import Allocation, allocate_batch, count_distinct_samples
from guildhall.accounting.standings import AGREEMENT_SCALE, EVIDENCE_COLUMNS, RECENCY_SCALE
from guildhall.formats.entries import (
    DISCOUNT_SCALE,
    compute_sample_discounts,
    count_used_samples,
    get_periods,
)

# The cause of a discount is inferred from the evidence of this many consecutive discounted entries.
EVIDENCE_ENTRY_COUNT = 256
# The reasons for which a step skips all members alike.
_SHARED_REASONS = (Reason.MODEL_CHANGE, Reason.SMALL_GROUP, Reason.NO_CUSTODIAN)
_RECURRENCE_CODES = {
    "repeat_count": "repeats",
    "copy_count": "copies",
    "validation_count": "validation_overlap",
}


class LossCause(NamedTuple):
    kind: str
    code: str
    # The skill of a rule, or the excluded tasks.
    subject: str | None = None


# The error of the estimates from a part of the entries, including the causes that this part lacks.
UNSAMPLED = LossCause("unsampled", "unsampled")


@dataclass
class Loss:
    # In the units of SampleCounts; negative for a quota above the average.
    sample_count: Fraction = Fraction(0)
    step_count: Fraction = Fraction(0)


@dataclass(frozen=True, eq=False)
class MemberEntries:
    """All of a member's entries in a month, or a representative part of them."""

    steps: NDArray[np.int64]
    entries: Entries
    # By profile version. A loss under another version has no subject.
    rules: Mapping[int, Rules]


def remove_idle_entries(sample: MemberEntries, idle_share: Fraction) -> MemberEntries:
    """Remove the steps in which nobody earned. Only their share is known, so shared causes go first."""
    entries = sample.entries
    is_unapplied = entries["status"] != Status.APPLIED
    is_kept = np.ones(len(entries), bool)
    remaining_count = int(idle_share * len(entries))
    for is_candidate in (
        entries["is_migrated"] > 0,
        np.isin(entries["reason"], _SHARED_REASONS),
        is_unapplied,
    ):
        rows = np.flatnonzero(is_candidate & is_kept)
        if count := min(remaining_count, len(rows)):
            is_kept[rows[np.arange(count) * len(rows) // count]] = False
            remaining_count -= count
    return MemberEntries(sample.steps[is_kept], entries[is_kept], sample.rules)


def estimate_applied_count(sample: MemberEntries, entry_count: int) -> int:
    """Return what SampleCounts.applied would be for entries of release 0.1.0, which add nothing to it."""
    applied = sample.entries[sample.entries["status"] == Status.APPLIED]
    return DISCOUNT_SCALE * int(count_used_samples(applied).sum()) * entry_count // len(sample.entries)


def compute_average_quota(control: ControlState) -> Fraction:
    quotas = [quota for quota in allocate_batch(control).quotas.values() if quota]
    return Fraction(sum(quotas), len(quotas) or 1)


def attribute_losses(
    control: ControlState, member_id: str, sample: MemberEntries, entry_count: int, missing_count: Fraction
) -> dict[LossCause, Loss]:
    """Divide missing_count, by which the applied samples fall short of the average quota, among its causes.

    control is that of the month's last step, and entry_count the member's number of entries in the month.
    """
    allocation = allocate_batch(control)
    losses: defaultdict[LossCause, Loss] = defaultdict(Loss)
    entries = sample.entries
    is_visited = entries["sample_count"] > 0
    quota = (
        Fraction(int(entries["sample_count"].sum()), int(get_periods(entries)[is_visited].sum()))
        if is_visited.any()
        else allocation.quotas.get(member_id) or compute_average_quota(control)
    )
    for cause, sample_count, step_count in (
        *_list_withheld_samples(sample, Fraction(quota)),
        *_list_excluded_samples(sample),
        *_list_discounted_samples(entries, _get_size_discount(allocation, member_id), control.pay_rules),
    ):
        losses[cause].sample_count += sample_count * Fraction(entry_count, len(entries))
        losses[cause].step_count += step_count * Fraction(entry_count, len(entries))
    if withheld_quota := _compute_unverified_quota(control, allocation, member_id):
        losses[LossCause("quota", "unverified_size")] = Loss(
            Fraction(DISCOUNT_SCALE * withheld_quota * entry_count)
        )
    remainder = missing_count - sum(loss.sample_count for loss in losses.values())
    if len(entries) < entry_count:
        quota_loss = DISCOUNT_SCALE * (compute_average_quota(control) - quota - withheld_quota) * entry_count
        losses[UNSAMPLED], remainder = Loss(remainder - quota_loss), quota_loss
    code = "duplicate_dataset" if _has_duplicate_dataset(control, member_id) else "data_size"
    return dict(losses) | {LossCause("quota", code): Loss(remainder)}


def _list_withheld_samples(
    sample: MemberEntries, quota: Fraction
) -> Iterator[tuple[LossCause, Fraction, int]]:
    """A distant member's samples belong to its due steps, so its other entries cost nothing."""
    periods = get_periods(sample.entries)
    is_withheld = (sample.entries["status"] != Status.APPLIED) & (sample.steps % periods == 0)
    is_withheld &= ~np.isin(sample.entries["reason"], (Reason.NOT_DUE, Reason.ALL_EXCLUDED))
    entries, periods = sample.entries[is_withheld], periods[is_withheld]
    columns = entries[["status", "reason", "profile_version", "rule_index"]].tolist()
    rows_by_cause = defaultdict(list)
    for row, (status, reason, profile_version, rule_index) in enumerate(columns):
        code = Reason(reason).name.lower()
        if status == Status.VETOED:
            subject = _get_subject(sample.rules.get(profile_version, ()), rule_index)
            rows_by_cause[LossCause("veto", code, subject)].append(row)
        else:
            rows_by_cause[LossCause("absence", code)].append(row)
    for cause, rows in rows_by_cause.items():
        unvisited_step_count = int(periods[rows][entries["sample_count"][rows] == 0].sum())
        sample_count = int(count_used_samples(entries[rows]).sum()) + quota * unvisited_step_count
        yield cause, DISCOUNT_SCALE * sample_count, len(rows)


def _list_excluded_samples(sample: MemberEntries) -> Iterator[tuple[LossCause, Fraction, int]]:
    entries = sample.entries[sample.entries["excluded_count"] > 0]
    for version in np.unique(entries["exclusion_version"]).tolist():
        counts = entries["excluded_count"][entries["exclusion_version"] == version]
        subject = ", ".join(sorted(get_omitted_task_names(sample.rules.get(version, ())))) or None
        cause = LossCause("excluded_tasks", "excluded_tasks", subject)
        yield cause, Fraction(DISCOUNT_SCALE * int(counts.sum())), len(counts)


def _list_discounted_samples(
    entries: Entries, size_discount: int, rules: PayRules | None
) -> Iterator[tuple[LossCause, Fraction, int]]:
    entries = entries[(entries["status"] == Status.APPLIED) & (compute_sample_discounts(entries) > 0)]
    is_small = compute_sample_discounts(entries) <= size_discount
    groups = [("small_dataset", entries[is_small])] if is_small.any() else []
    entries = entries[~is_small]
    for start in range(0, len(entries), EVIDENCE_ENTRY_COUNT):
        group = entries[start : start + EVIDENCE_ENTRY_COUNT]
        groups.append((_infer_discount_code(group, rules or PayRules()), group))
    for code, group in groups:
        sample_count = int(count_used_samples(group) @ compute_sample_discounts(group))
        yield LossCause("discount", code), Fraction(sample_count), len(group)


def _infer_discount_code(entries: Entries, rules: PayRules) -> str:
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


def _get_subject(rules: Rules, rule_index: int) -> str | None:
    rule = rules[rule_index] if rule_index < len(rules) else None
    if isinstance(rule, SkillRule):
        return rule.skill
    return rule.task if isinstance(rule, ExcludeTask) else None


def _get_size_discount(allocation: Allocation, member_id: str) -> int:
    return int(dict(zip(allocation.quotas, allocation.size_discounts, strict=True)).get(member_id, 0))


def _compute_unverified_quota(control: ControlState, allocation: Allocation, member_id: str) -> int:
    """Return by how much the member's quota would rise if the operator verified its reported size."""
    member = control.members.get(member_id)
    if member is None or not member.is_enrolled or member.max_sample_count is not None:
        return 0
    members = control.members | {member_id: replace(member, max_sample_count=member.sample_count)}
    return allocate_batch(replace(control, members=members)).quotas[member_id] - allocation.quotas[member_id]


def _has_duplicate_dataset(control: ControlState, member_id: str) -> bool:
    members = control.list_enrolled_members()
    sizes = zip(members, count_distinct_samples(members), strict=True)
    return control.pay_rules is not None and any(
        member.member_id == member_id and size < member.sample_count for member, size in sizes
    )
