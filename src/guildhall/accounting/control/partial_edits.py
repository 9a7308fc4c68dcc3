"""The part of a refused profile edit that a token alone can store. No I/O."""

import functools
from collections.abc import Sequence

from guildhall.accounting.control.state import ControlState, validate_rules
from guildhall.accounting.profiles import Rule, Rules, list_dropped_rules, list_new_projections
from guildhall.errors import InvalidInputError


def add_keyless_rules(
    control: ControlState, member_id: str, rules: Rules, requested: Sequence[Rule]
) -> Rules:
    """Return rules with each rule of requested that needs no signature and fits the limits, in order.

    The result equals rules if there is none. A rule with a lower limit replaces the one that it tightens.
    """

    def is_valid(next_rules: Sequence[Rule]) -> bool:
        try:
            validate_rules(control, member_id, next_rules, accepted_rules=rules)
        except InvalidInputError:
            return False
        return True

    result = rules
    for rule in dict.fromkeys(requested):
        if list_dropped_rules([rule], result) and not list_new_projections(rules, [rule]):
            candidate = _add_rule(result, rule)
            if not is_valid(candidate):
                # A rule that a stricter one implies needs no signature to be removed.
                candidate = functools.reduce(_add_rule, candidate, ())
            if is_valid(candidate):
                result = candidate
    return result


def _add_rule(rules: Rules, rule: Rule) -> Rules:
    return (*list_dropped_rules(rules, [rule]), rule) if list_dropped_rules([rule], rules) else rules
