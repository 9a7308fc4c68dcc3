"""The running totals of max_total_skill_gain rules, as integers in units of 1e-9 loss.

A total belongs to a member and a skill. It persists while the profiles that the member's entries pin have a
rule for that skill, whatever its limit, and is discarded by the first entry whose profile has none. Workers,
orchestrators, replicas and the audit all derive it with advance_member_totals. See journal/task-rules.md.

A projected rule has a total in the same way, which measures its held-out rows and limits nothing.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS, Entries, Status
from guildhall.accounting.profiles import (
    MaxSkillGain,
    MaxTotalSkillGain,
    Rule,
    get_total_name,
    list_summed_rules,
)
from guildhall.errors import IntegrityError

# A total never falls below this, so harm to a skill cannot pay for unbounded later gains. Stored ledgers
# depend on the value.
MIN_TOTAL = -SCORE_UNITS_PER_LOSS // 10
# A held-out total stays within this in both directions, so that it fits 64 bits whatever a node reports.
MAX_HELD_OUT_TOTAL = (1 << 63) - 1

# By get_total_name. A missing skill has total 0.
MemberTotals = dict[str, int]
# By member index. Neither level is mutated after construction.
SkillTotals = dict[int, MemberTotals]


def get_allowed_gain(rule: MaxTotalSkillGain | MaxSkillGain, totals: MemberTotals) -> int:
    """Return the largest gain that rule allows the next update.

    If an edit lowered the limit below the total, this is 0: only updates that do not raise the total pass.
    """
    if isinstance(rule, MaxSkillGain):
        return MAX_HELD_OUT_TOTAL
    return max(0, round(rule.limit * SCORE_UNITS_PER_LOSS) - totals.get(rule.skill, 0))


def name_gains(rules: Iterable[Rule], gains: Sequence[int]) -> dict[str, int]:
    """Return the skill_gains of an entry or a Verdict under rules, by get_total_name."""
    return dict(zip(map(get_total_name, list_summed_rules(rules)), gains, strict=False))


def advance_member_totals(totals: MemberTotals, rules: Iterable[Rule], gains: Sequence[int]) -> MemberTotals:
    """Return the totals after one entry. Call this for every entry of the member, whatever its status.

    rules are those that the entry pinned. gains is the skill_gains of the entry or of its Verdict.
    """
    advanced = {}
    for index, rule in enumerate(list_summed_rules(rules)):
        name, gain = get_total_name(rule), gains[index] if gains else 0
        min_total = MIN_TOTAL if isinstance(rule, MaxTotalSkillGain) else -MAX_HELD_OUT_TOTAL
        if total := min(max(min_total, totals.get(name, 0) + gain), MAX_HELD_OUT_TOTAL):
            advanced[name] = total
    return advanced


def advance_skill_totals(totals: SkillTotals, control: ControlState, entries: Entries) -> SkillTotals:
    """Return the totals after a step that pinned control. A member without an entry keeps its totals."""
    members = list(control.members.values())
    member_indexes, all_gains = entries["member_index"], entries["skill_gains"]
    has_total = np.zeros(len(members), bool)
    has_total[list(totals)] = True
    rows = has_total[member_indexes] | all_gains.any(axis=1)
    advanced = dict(totals)
    for index, gains in zip(member_indexes[rows].tolist(), all_gains[rows].tolist(), strict=True):
        previous_totals = advanced.pop(index, {})
        if member_totals := advance_member_totals(previous_totals, members[index].profile.rules, gains):
            advanced[index] = member_totals
    return advanced


def verify_skill_gains(step: int, totals: SkillTotals, control: ControlState, entries: Entries) -> None:
    """Raise IntegrityError unless the pinned rules allow every recorded gain. totals precede the step."""
    members = list(control.members.values())
    rows = entries[entries["skill_gains"].any(axis=1)]
    columns = (rows[name].tolist() for name in ("member_index", "status", "skill_gains"))
    for index, status, gains in zip(*columns, strict=True):
        subject = f"step={step}: entry of member_id={members[index].member_id!r}"
        rules = list_summed_rules(members[index].profile.rules)
        if status != Status.APPLIED or any(gains[len(rules) :]):
            raise IntegrityError(f"{subject} has skill_gains={gains} with {status=} and {len(rules)} rules")
        for rule, gain in zip(rules, gains, strict=False):
            if gain > (allowed_gain := get_allowed_gain(rule, totals.get(index, {}))):
                raise IntegrityError(f"{subject} is applied with {gain=}; {rule} has {allowed_gain=}")
