"""Attributes the samples that a member did not have applied in one month to their causes. No I/O."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from fractions import Fraction
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import (
    allocate_batch,
    count_distinct_samples,
    has_low_limit,
    has_unrecorded_length,
)
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.entries import Entries, Reason, Status
from guildhall.accounting.pay.discount_causes import infer_discount_code
from guildhall.accounting.profiles import ExcludeTask, Rules, SkillRule, get_omitted_task_names
from guildhall.accounting.steps.schedule import MISSED_REASONS
from guildhall.formats.entries import (
    DISCOUNT_SCALE,
    compute_sample_discounts,
    count_used_samples,
    get_periods,
)

# The cause of a discount is inferred from the evidence of this many consecutive discounted entries.
EVIDENCE_ENTRY_COUNT = 256


class LossCause(NamedTuple):
    kind: str
    code: str
    # The skill of a rule, or the excluded tasks.
    subject: str | None = None


# The error of the estimates from a part of the entries, including the causes that this part lacks.
UNSAMPLED = LossCause("unsampled", "unsampled")
UNVERIFIED_SIZE = LossCause("quota", "unverified_size")
# A gain, which offsets the member's absences.
CAUGHT_UP = LossCause("absence", "caught_up")


@dataclass
class Loss:
    # In the units of SampleCounts, times the step weights; negative for a quota above the average.
    sample_count: Fraction = Fraction(0)
    step_count: Fraction = Fraction(0)


@dataclass(frozen=True, eq=False)
class MemberEntries:
    """All of a member's entries in a month, or a representative part of them."""

    steps: NDArray[np.int64]
    entries: Entries
    # The StepScale of each entry's step.
    weights: NDArray[np.int64]
    average_quotas: NDArray[np.int64]
    # By profile version. A loss under another version has no subject.
    rules: Mapping[int, Rules]

    def select_rows(self, rows: NDArray[np.bool_] | slice) -> "MemberEntries":
        columns = self.steps[rows], self.entries[rows], self.weights[rows], self.average_quotas[rows]
        return MemberEntries(*columns, self.rules)


class MonthQuotas:
    """The quotas of a month's last step, which the breakdowns of all members share."""

    def __init__(self, control: ControlState) -> None:
        self.control = control
        allocation, members = allocate_batch(control), control.list_enrolled_members()
        self.quotas = allocation.quotas
        self.size_discounts = dict(zip(self.quotas, allocation.size_discounts.tolist(), strict=True))
        quotas = [quota for quota in self.quotas.values() if quota]
        self.average_quota = Fraction(DISCOUNT_SCALE * sum(quotas), len(quotas)) if quotas else Fraction(1)
        sizes = zip(members, count_distinct_samples(members), strict=True)
        self.duplicate_dataset_ids = {
            member.member_id for member, size in sizes if control.pay_rules and size < member.sample_count
        }

    def compute_unverified_quota(self, member_id: str) -> int:
        """Return by how much the member's quota would rise if the operator verified its reported size."""
        member = self.control.members.get(member_id)
        if member is None or not member.is_enrolled or member.max_sample_count is not None:
            return 0
        members = self.control.members | {member_id: replace(member, max_sample_count=member.sample_count)}
        return (
            allocate_batch(replace(self.control, members=members)).quotas[member_id] - self.quotas[member_id]
        )


def attribute_losses(
    quotas: MonthQuotas,
    member_id: str,
    sample: MemberEntries,
    entry_count: int,
    full_count: Fraction | int,
    applied_count: Fraction | int,
) -> dict[LossCause, Loss]:
    """Attribute the amount by which applied_count falls short of full_count, that of the average quota.

    entry_count is the member's number of entries in the month.
    """
    scale = Fraction(entry_count, len(sample.entries))
    losses = defaultdict[LossCause, Loss](Loss)
    caught_up_counts = _count_caught_up_samples(sample)
    caught_up_count = DISCOUNT_SCALE * int(sample.weights @ caught_up_counts)
    losses[CAUGHT_UP] = Loss(
        -scale * caught_up_count, scale * int(np.count_nonzero(sample.weights * caught_up_counts))
    )
    sample = sample.select_rows(sample.weights > 0)
    visited = sample.select_rows(_has_supplied_samples(sample.entries))
    if average_count := int(visited.weights * get_periods(visited.entries) @ visited.average_quotas):
        relative_quota = Fraction(
            DISCOUNT_SCALE * int(visited.weights @ visited.entries["sample_count"]) - caught_up_count,
            average_count,
        )
    else:
        relative_quota = DISCOUNT_SCALE * quotas.quotas.get(member_id, 0) / quotas.average_quota or Fraction(
            1
        )
    quota_loss = full_count * (1 - relative_quota)
    # Verification can explain only a quota below the average, and is known only for the last step's quotas.
    if quota_loss > 0:
        current_weight = int(sample.weights[sample.average_quotas == sample.average_quotas[-1:]].sum())
        unverified_count = (
            scale * DISCOUNT_SCALE * quotas.compute_unverified_quota(member_id) * current_weight
        )
        losses[UNVERIFIED_SIZE].sample_count = min(quota_loss, max(Fraction(0), unverified_count))
        quota_loss -= losses[UNVERIFIED_SIZE].sample_count
    for cause, sample_count, step_count in (
        *_list_withheld_samples(sample, relative_quota),
        *_list_excluded_samples(sample, quotas.control),
        *_list_discounted_samples(sample, quotas.size_discounts.get(member_id, 0), quotas.control.pay_rules),
    ):
        losses[cause].sample_count += scale * sample_count
        losses[cause].step_count += scale * step_count
    remainder = Fraction(full_count - applied_count - sum(loss.sample_count for loss in losses.values()))
    if scale > 1:
        losses[UNSAMPLED], remainder = Loss(remainder - quota_loss), quota_loss
    code = "duplicate_dataset" if member_id in quotas.duplicate_dataset_ids else "data_size"
    if remainder > 0 and (member := quotas.control.members.get(member_id)):
        if has_low_limit(member):
            code = "size_limit"
        elif code == "data_size" and has_unrecorded_length(quotas.control, member):
            code = "unrecorded_length"
    return dict(losses) | {LossCause("quota", code): Loss(remainder)}


def _has_supplied_samples(entries: Entries) -> NDArray[np.bool_]:
    """The path of a missed visit can include samples of the backlog, which remain in it."""
    return np.asarray((entries["sample_count"] > 0) & ~np.isin(entries["reason"], MISSED_REASONS))


def _count_caught_up_samples(sample: MemberEntries) -> NDArray[np.int64]:
    """A visit takes those from the backlog of the previous step's entry, if sample has that."""
    backlogs = sample.entries["backlog"].astype(np.int64)
    is_known = (np.diff(sample.steps, prepend=sample.steps[:1]) == 1) & (sample.entries["sample_count"] > 0)
    return np.asarray(-np.diff(backlogs, prepend=0).clip(max=0) * is_known, np.int64)


def _list_withheld_samples(
    sample: MemberEntries, relative_quota: Fraction
) -> Iterator[tuple[LossCause, Fraction, int]]:
    """A distant member's samples belong to its due steps, so its other entries cost nothing."""
    entries = sample.entries
    is_withheld = (entries["status"] != Status.APPLIED) & (sample.steps % get_periods(entries) == 0)
    sample = sample.select_rows(
        is_withheld & ~np.isin(entries["reason"], (Reason.NOT_DUE, Reason.ALL_EXCLUDED))
    )
    entries = sample.entries
    has_supplied = _has_supplied_samples(entries)
    used_counts = DISCOUNT_SCALE * sample.weights * count_used_samples(entries) * has_supplied
    average_counts = sample.weights * sample.average_quotas * get_periods(entries)
    average_counts[has_supplied] = 0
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
        yield (
            cause,
            int(used_counts[rows].sum()) + relative_quota * int(average_counts[rows].sum()),
            len(rows),
        )


def _list_excluded_samples(
    sample: MemberEntries, control: ControlState
) -> Iterator[tuple[LossCause, Fraction, int]]:
    sample = sample.select_rows(
        (sample.entries["excluded_count"] > 0) & _has_supplied_samples(sample.entries)
    )
    for version in np.unique(sample.entries["exclusion_version"]).tolist():
        group = sample.select_rows(sample.entries["exclusion_version"] == version)
        rules = sample.rules.get(version, ())
        # A rule on a skill omits samples only if a task has the skill's name.
        manifests = (control.get_manifest(int(step))[0] for step in group.steps[[0, -1]])
        task_names = {task.name for manifest in manifests for task in manifest.model.tasks}
        task_names.update(rule.task for rule in rules if isinstance(rule, ExcludeTask))
        subject = ", ".join(sorted(get_omitted_task_names(rules) & task_names)) or None
        sample_count = DISCOUNT_SCALE * int(group.weights @ group.entries["excluded_count"])
        yield LossCause("excluded_tasks", "excluded_tasks", subject), Fraction(sample_count), len(group.steps)


def _list_discounted_samples(
    sample: MemberEntries, size_discount: int, rules: PayRules | None
) -> Iterator[tuple[LossCause, Fraction, int]]:
    discounts = compute_sample_discounts(sample.entries) * (sample.entries["status"] == Status.APPLIED)
    # Entries before format version 6 lack the column.
    size_discounts = np.maximum(sample.entries["size_discount"], size_discount)
    groups = [("small_dataset", sample.select_rows((discounts > 0) & (discounts <= size_discounts)))]
    sample = sample.select_rows(discounts > size_discounts)
    for start in range(0, len(sample.steps), EVIDENCE_ENTRY_COUNT):
        group = sample.select_rows(slice(start, start + EVIDENCE_ENTRY_COUNT))
        groups.append((infer_discount_code(group.entries, rules or PayRules()), group))
    for code, group in groups:
        counts = count_used_samples(group.entries) * compute_sample_discounts(group.entries)
        yield LossCause("discount", code), Fraction(int(group.weights @ counts)), len(counts)


def _get_subject(rules: Rules, rule_index: int) -> str | None:
    rule = rules[rule_index] if rule_index < len(rules) else None
    if isinstance(rule, SkillRule):
        return rule.skill
    return rule.task if isinstance(rule, ExcludeTask) else None
