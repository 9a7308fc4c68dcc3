"""The steps in which a member with an expensive profile contributes. See journal/profile-cost.md."""

from collections.abc import Iterable

from guildhall.accounting.control import ControlState, Member
from guildhall.accounting.profiles import Rule, SkillRule

# A smaller probe costs about as much as this one, because its gradient still has the size of the model.
MIN_RULE_SAMPLE_COUNT = 64


def compute_contribution_period(control: ControlState, rules: Iterable[Rule]) -> int:
    """Return N such that a member with rules contributes in one of every N steps.

    N grows with the square of the probe samples: a few are evaluated while the step waits for visits, and
    the rest delay it. N is a power of 2, so the steps of a longer period are among those of every shorter
    one, and alternating between profiles gains a member no steps.
    """
    sample_count = sum(
        max(MIN_RULE_SAMPLE_COUNT, control.skills[rule.skill].sample_count)
        for rule in rules
        if isinstance(rule, SkillRule)
    )
    period = 1
    while period * control.policy.probe_sample_budget**2 < sample_count**2:
        period *= 2
    return period


def is_throttled(control: ControlState, member: Member, step: int) -> bool:
    """Return whether step, which pinned control, must not evaluate the rules of member.

    The offset by member.index spreads the expensive profiles over the steps.
    """
    return (step + member.index) % compute_contribution_period(control, member.profile.rules) != 0
