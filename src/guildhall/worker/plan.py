"""A step's plan as a worker uses it."""

import functools
from dataclasses import dataclass

from guildhall.accounting.control.state import ControlState, Member
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.profiles import DenyAll
from guildhall.accounting.steps.schedule import find_reason_without_visit
from guildhall.learning.planner import derive_permutation_seed
from guildhall.learning.verdict import Verdict
from guildhall.wire.step_messages import StartStep


@dataclass(frozen=True, eq=False)
class StepPlan:
    """control is the state that the step pinned."""

    message: StartStep
    control: ControlState

    @property
    def step(self) -> int:
        return self.message.key.step

    @property
    def batch_size(self) -> int:
        return self.message.batch_size

    @functools.cached_property
    def permutation_seed(self) -> int:
        return derive_permutation_seed(self.control.manifest.seed, self.message.key.epoch)

    def expects_next_visit(self, member: Member) -> bool:
        """Return whether the next step visits member, if its period and its profile stay the same."""
        period = 1 << self.message.period_exponents[member.index]
        has_slow_nodes = self.message.reasons[member.index] == Reason.SLOW_NODES
        return not find_reason_without_visit(self.control, member, self.step + 1, period, has_slow_nodes)

    def find_verdict_without_visit(self, member: Member) -> Verdict | None:
        """Return the member's verdict if the step does not visit it; see accounting.steps.schedule."""
        if not (reason := self.message.reasons[member.index]):
            return None
        if reason == Reason.DENY_ALL:
            return Verdict(Status.VETOED, Reason.DENY_ALL, member.profile.rules.index(DenyAll()))
        return Verdict(Status.SKIPPED, Reason(reason))
