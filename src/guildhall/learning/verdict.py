"""The result of evaluating a profile on one update."""

from msgspec import Struct

from guildhall.accounting.entries import Reason, Status


class Verdict(Struct, frozen=True):
    status: Status
    reason: Reason
    # The index in the profile of the rule that rejected the update or could not be evaluated.
    rule_index: int = 0
    # The value that exceeded the rule's limit.
    measurement: float = 0.0
    # If the update passed: its gain under each of list_summed_rules, in units of 1e-9 loss.
    skill_gains: tuple[int, ...] = ()


PASSED = Verdict(Status.APPLIED, Reason.NONE)
