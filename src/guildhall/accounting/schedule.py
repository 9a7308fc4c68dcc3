"""Whether a step visits a member, and for how many samples. See journal/periods.md.

The first case that holds decides a member's entry:

| Case                                                 | Reason                  | Its samples          |
| ---------------------------------------------------- | ----------------------- | -------------------- |
| It awaits a review or its own confirmation           | unreviewed, unconfirmed | are forfeited        |
| Its profile has deny_all (a veto)                    | deny_all                | are forfeited        |
| It has no data                                       | no_data                 |                      |
| It is distant, and step is no multiple of its period | not_due                 | came in its due step |
| Its profile is too expensive for every due step      | profile_cost            | are forfeited        |
| Its visits overrun, from slow computation or jitter  | slow_nodes              | are forfeited        |
| Otherwise it is visited                              |                         | are its step quota   |

The leader chooses the periods from measured durations, and the entries record them. Everything else follows
from the control state, so the audit reproduces it. Arrays have one element per enrolled member.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control import ControlState, Member
from guildhall.accounting.entries import Reason
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, Rule, SkillRule
from guildhall.data.hashing import hash_counter

Integers = NDArray[np.int64]

# A smaller probe costs about as much as this one, because its gradient still has the size of the model.
MIN_RULE_SAMPLE_COUNT = 64
# The largest sample_count that an entry can record.
MAX_STEP_QUOTA = 65535
# StepRecord.is_aligned moves a visit only within a block of this many steps.
MAX_ALIGNMENT_STEP_COUNT = 256
_DENY_ALL = DenyAll()


def find_reason_without_visit(
    control: ControlState,
    member: Member,
    step: int,
    period: int = 1,
    has_slow_nodes: bool = False,
    *,
    is_aligned: bool = False,
) -> Reason:
    """Return why step, which pinned control, does not visit member, or Reason.NONE if it does.

    has_slow_nodes means that its last visit overran, and that the leader does not try another yet.
    is_aligned is that of a stored record of format version 4.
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
    # The offset spreads the expensive members over the due steps.
    offset = member.index
    if is_aligned:
        offset += -offset % max(1, MAX_ALIGNMENT_STEP_COUNT // period)
    if rules and (step // period + offset) % compute_profile_interval(control, rules):
        return Reason.PROFILE_COST
    return Reason.SLOW_NODES if has_slow_nodes else Reason.NONE


def compute_profile_interval(control: ControlState, rules: Iterable[Rule]) -> int:
    """Return N such that a member with rules contributes in one of every N due steps.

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
    return sum(
        max(MIN_RULE_SAMPLE_COUNT, control.skills[rule.skill].sample_count)
        for rule in rules
        if isinstance(rule, SkillRule)
    )


def compute_max_periods(policy: TrainingPolicy, quotas: Integers, step: int) -> Integers:
    """Return the bound on a period that starts in step. Beyond it, a member would earn less than its share.

    A large visit scores less per sample, because the loss is curved. And a few of the first steps hold most
    of their credit, so it would be chance whether a member is due in them.
    """
    share = policy.max_period_share
    added_counts = np.minimum(int(share * quotas.sum()), MAX_STEP_QUOTA - quotas)
    max_periods = 1 + added_counts // np.maximum(quotas, 1)
    return np.asarray(max_periods.clip(1, max(1, min(policy.max_period, int(share * step)))), np.int64)


def compute_step_quotas(quotas: Integers, periods: Integers, step: int) -> Integers:
    """Return how many samples each member supplies in step. quotas are those of allocate_batch.

    A due member with a period supplies its quota for the whole period. The members of period 1 supply the
    rest of the batch: one sample each, and the remainder in proportion to their further quota. That is linear
    in the remainder, so over the longest period they too supply their quota on average.
    """
    step_quotas = np.minimum(quotas * periods * (step % periods == 0), MAX_STEP_QUOTA)
    is_nearby = (periods == 1) & (quotas > 0)
    shares = quotas[is_nearby] - 1
    if share_total := int(shares.sum()):
        remainder = max(0, share_total + int(quotas.sum() - step_quotas.sum()))
        # Systematic rounding: the parts sum to remainder, and the offset favors no member over many steps.
        offset = hash_counter(0, step) % share_total
        boundaries = (np.cumsum(shares) * remainder + offset) // share_total
        step_quotas[is_nearby] = np.minimum(1 + np.diff(boundaries, prepend=0), MAX_STEP_QUOTA)
    return np.asarray(step_quotas, np.int64)


def find_illegal_period_changes(previous_periods: Integers, periods: Integers, step: int) -> Integers:
    """Return the rows whose period changes in step although step is no multiple of both values.

    Without such changes, each step's quota is supplied exactly once, so no change of period affects pay.
    """
    is_boundary = step % np.maximum(previous_periods, periods) == 0
    return np.flatnonzero((periods != previous_periods) & ~is_boundary)
