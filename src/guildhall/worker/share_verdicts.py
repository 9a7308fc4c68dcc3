"""The worker's validation of a protected node's verdict."""

from typing import cast

from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.profiles import VETO_REASONS, Rules, list_summed_rules
from guildhall.accounting.steps.skill_totals import MemberTotals, get_allowed_gain
from guildhall.errors import InvalidInputError
from guildhall.learning.verdict import Verdict
from guildhall.wire.agent_messages import ProtectedReply, ShareReply, VetoReply


def read_verdict(reply: ProtectedReply, rules: Rules, skill_totals: MemberTotals) -> Verdict:
    """Raises InvalidInputError for a verdict that rules cannot give, which the replicas would refuse."""
    if isinstance(reply, VetoReply):
        if (index := reply.rule_index) >= len(rules):
            raise InvalidInputError(f"rule_index={index}; the pinned profile has {len(rules)} rules")
        if reply.measurement is None:
            return Verdict(Status.SKIPPED, Reason.RULE_ERROR, index)
        return Verdict(Status.VETOED, VETO_REASONS[type(rules[index])], index, reply.measurement)
    allowed_gains = [get_allowed_gain(rule, skill_totals) for rule in list_summed_rules(rules)]
    gains = cast(ShareReply, reply).skill_gains
    if len(gains) != len(allowed_gains) or any(map(int.__gt__, gains, allowed_gains)):
        raise InvalidInputError(f"skill_gains={gains}; the pinned profile has {allowed_gains=}")
    return Verdict(Status.APPLIED, Reason.NONE, skill_gains=gains)
