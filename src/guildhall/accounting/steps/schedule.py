"""Whether a step visits a member, and for how many samples. See journal/periods.md.

The first case that holds decides a member's entry:

| Case                                                 | Reason                  | Its samples          |
| ---------------------------------------------------- | ----------------------- | -------------------- |
| It awaits a review or its own confirmation           | unreviewed, unconfirmed | are forfeited        |
| Its profile has deny_all (a veto)                    | deny_all                | are forfeited        |
| It has no data                                       | no_data                 |                      |
| It is distant, and step is no multiple of its period | not_due                 | came in its due step |
| Its profile is too expensive for every due step      | profile_cost            | are forfeited        |
| Its visits overrun, from slow computation or jitter  | slow_nodes              | join its backlog     |
| No node answers in time, or the service skips it     | MISSED_REASONS          | join its backlog     |
| Otherwise it is visited                              |                         | are its step quota   |

A visit depends only on its own member, so the number of samples in a step varies around the batch size.
A visit also supplies a part of the member's backlog. No member ever has more samples applied or vetoed than
it would have without a miss. See journal/catch-up.md, and earlier_schedule for stored records.

The leader chooses the periods from measured durations, and the entries record them. Everything else follows
from the control state, so the audit reproduces it. Arrays have one element per enrolled member.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control.state import ControlState, Member
from guildhall.accounting.entries import Entries, Reason
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, Rule, SkillRule
from guildhall.formats.entries import get_periods

Integers = NDArray[np.int64]

# A smaller probe costs about as much as this one, because its gradient still has the size of the model.
MIN_RULE_SAMPLE_COUNT = 64
# The passes over a probe with its own labels run in float64, and are not compiled for a small model.
OWN_LABEL_COST_FACTOR = 2
# The largest sample_count that an entry can record.
MAX_STEP_QUOTA = 65535
MISSED_REASONS = (
    Reason.ABSENT,
    Reason.LATE,
    Reason.UNRESPONSIVE,
    Reason.SLOW_NODES,
    Reason.NO_CUSTODIAN,
    Reason.SMALL_GROUP,
    Reason.UNDEFINED_LOSS,
)
# These clear a backlog, and the member then counts as not started.
WITHHOLDING_REASONS = (Reason.UNREVIEWED, Reason.UNCONFIRMED, Reason.MODEL_CHANGE)
# Stands for the backlog of a member that has not begun to train, which has missed nothing.
NOT_STARTED = -1
# A backlog grows to the samples of at most this many steps, or of one visit if the period is longer.
MAX_BACKLOG_STEP_COUNT = 64
# A visit exceeds its step quota by at most the inverse of this, rounded up.
CATCH_UP_DIVISOR = 4
_DENY_ALL = DenyAll()


def find_reason_without_visit(
    control: ControlState,
    member: Member,
    step: int,
    period: int = 1,
    has_slow_nodes: bool = False,
    *,
    offset: int = 0,
) -> Reason:
    """Return why step, which pinned control, does not visit member, or Reason.NONE if it does.

    has_slow_nodes means that its last visit overran, and that the leader does not try another yet.
    offset is 0 except in stored records, so all members are due in the multiples of the longest cycle.
    """
    rules = member.profile.rules
    if withholding_reason := member.withholding_reason:
        return withholding_reason
    if _DENY_ALL in rules:
        return Reason.DENY_ALL
    if not member.sample_count:
        return Reason.NO_DATA
    if step % period:
        return Reason.NOT_DUE
    if rules and (step // period + offset) % compute_profile_interval(control, control.resolve_rules(member)):
        return Reason.PROFILE_COST
    return Reason.SLOW_NODES if has_slow_nodes else Reason.NONE


def compute_profile_interval(control: ControlState, rules: Iterable[Rule]) -> int:
    """Return N such that a member with rules contributes in one of every N due steps.

    rules is a result of ControlState.resolve_rules.
    N grows with the square of the probe samples: a few are evaluated while the step waits for visits, and
    the rest delay it. N is a power of 2, so the steps of a longer interval are among those of every shorter
    one, and alternating between profiles gains a member no steps. See journal/profile-cost.md.
    """
    sample_count = count_probe_samples(control, rules)
    interval = 1
    while interval * control.policy.probe_sample_budget**2 < sample_count**2:
        interval *= 2
    return interval


def count_probe_samples(control: ControlState, rules: Iterable[Rule]) -> int:
    skills = (control.skills[rule.skill] for rule in rules if isinstance(rule, SkillRule))
    return sum(
        max(MIN_RULE_SAMPLE_COUNT, skill.sample_count * (OWN_LABEL_COST_FACTOR if skill.labels else 1))
        for skill in skills
    )


def compute_max_periods(policy: TrainingPolicy, quotas: Integers) -> Integers:
    """Return the bounds on the periods. A large visit scores less per sample, because the loss is curved."""
    added_counts = np.minimum(int(policy.max_period_share * quotas.sum()), MAX_STEP_QUOTA - quotas)
    return np.asarray((1 + added_counts // np.maximum(quotas, 1)).clip(1, policy.max_period), np.int64)


def compute_step_quotas(quotas: Integers, periods: Integers, step: int) -> Integers:
    """Return how many samples each member supplies in step. quotas are those of allocate_batch.

    A due member supplies its quota for the whole period.
    """
    return np.asarray(np.minimum(quotas * periods * (step % periods == 0), MAX_STEP_QUOTA), np.int64)


def compute_max_catch_up(step_quotas: Integers) -> Integers:
    return -(-step_quotas // CATCH_UP_DIVISOR)


def list_backlogs(entries: Entries, member_count: int) -> Integers:
    """Return the backlogs after the step of entries, by member index."""
    backlogs = np.full(member_count, NOT_STARTED, np.int64)
    has_started = entries["awaits_first_visit"] == 0
    backlogs[entries["member_index"][has_started]] = entries["backlog"][has_started]
    return backlogs


def write_backlogs(entries: Entries, backlogs: Integers, step_quotas: Integers) -> None:
    """Set the columns backlog and awaits_first_visit. backlogs are those before the step, by row."""
    is_missed = np.isin(entries["reason"], MISSED_REASONS)
    backlogs = np.where(entries["sample_count"] > 0, backlogs.clip(0), backlogs)
    entries["backlog"] = advance_backlogs(backlogs, step_quotas, entries, is_missed)
    entries["awaits_first_visit"] = (backlogs == NOT_STARTED) | np.isin(
        entries["reason"], WITHHOLDING_REASONS
    )


def advance_backlogs(
    backlogs: Integers, step_quotas: Integers, entries: Entries, is_missed: NDArray[np.bool_]
) -> Integers:
    """Return the column backlog of entries. A vetoed visit has supplied its samples too."""
    limits = (step_quotas * (MAX_BACKLOG_STEP_COUNT // get_periods(entries)).clip(1)).clip(max=MAX_STEP_QUOTA)
    added_counts = (limits - backlogs).clip(0, step_quotas) * (is_missed & (backlogs != NOT_STARTED))
    supplied_counts = (entries["sample_count"] - step_quotas).clip(0) * ~is_missed
    is_kept = ~np.isin(entries["reason"], WITHHOLDING_REASONS)
    return np.asarray((backlogs.clip(0) + added_counts - supplied_counts) * is_kept, np.int64)


def find_illegal_period_changes(previous_periods: Integers, periods: Integers, step: int) -> Integers:
    """Return the rows whose period changes in step although step is no multiple of both values.

    Without such changes, each step's quota is supplied exactly once, so no change of period affects pay.
    """
    is_boundary = step % np.maximum(previous_periods, periods) == 0
    return np.flatnonzero((periods != previous_periods) & ~is_boundary)
