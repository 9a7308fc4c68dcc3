"""A step's plan as a worker uses it."""

import functools
from dataclasses import dataclass

from guildhall.accounting.control import ControlState, Member
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.profile_cost import is_throttled
from guildhall.accounting.profiles import DenyAll
from guildhall.formats.wire.step_messages import StartStep
from guildhall.learning.verdict import Verdict


@dataclass(frozen=True, eq=False)
class StepPlan:
    """control is the state that the step pinned."""

    message: StartStep
    control: ControlState

    @property
    def step(self) -> int:
        return self.message.key.step

    @functools.cached_property
    def batch_size(self) -> int:
        return sum(self.message.quotas)

    def find_verdict_without_visit(self, member: Member) -> Verdict | None:
        """Return the member's verdict if the step must not use a gradient of it, or else None."""
        rules = member.profile.rules
        if withholding_reason := member.withholding_reason:
            return Verdict(Status.SKIPPED, withholding_reason)
        if DenyAll() in rules:
            return Verdict(Status.VETOED, Reason.DENY_ALL, rules.index(DenyAll()))
        if not self.message.quotas[member.index]:
            return Verdict(Status.SKIPPED, Reason.NO_DATA)
        if rules and is_throttled(self.control, member, self.step):
            return Verdict(Status.SKIPPED, Reason.PROFILE_COST)
        if member.index in self.message.suspended_indexes:
            return Verdict(Status.SKIPPED, Reason.LATE)
        return None

    def count_needed_visits(self, member: Member, *, is_awaited: bool) -> int:
        """Return how many gradients this step and those within the member's lag are expected to use."""
        if member.index in self.message.suspended_indexes:
            return 0
        # A throttled member contributes only in even or only in odd steps, so it cannot take turns.
        if (
            self.control.policy.max_staleness == 1
            and not is_awaited
            and self.find_verdict_without_visit(member)
        ):
            return 0
        later_steps = range(self.step + 1, self.step + 1 + self.message.early_visit_counts[member.index])
        if not later_steps or member.withholding_reason or DenyAll() in member.profile.rules:
            return is_awaited
        return is_awaited + sum(not is_throttled(self.control, member, step) for step in later_steps)
