"""Recognizes the changes by which a member withdraws consent or access, which limits must not refuse."""

from msgspec.structs import asdict

from guildhall.accounting.control import events
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.profiles import (
    DenyAll,
    Rule,
    list_dropped_rules,
    list_relaxed_rules,
    list_total_rules,
)


def is_finite_restriction(control: ControlState, change: events.Change) -> bool:
    """Return whether change restricts control in a way that can repeat only a bounded number of times."""
    match change:
        case events.TokenRevoked() | events.MemberRemoved():
            return True
        case events.NodeEnrolled(member_id, node_id, certificate_serials):
            node = control.get_member(member_id).nodes.get(node_id)
            return node is not None and set(certificate_serials) < set(node.certificate_serials)
        case events.ProfileEdited(member_id, _, rules):
            current_rules = control.get_member(member_id).profile.rules
            has_new_subject = not set(map(_get_subject, rules)) <= set(map(_get_subject, current_rules))
            is_extended = has_new_subject or set(current_rules) < set(rules)
            is_added = is_extended and not list_relaxed_rules(current_rules, rules)
            return is_added or DenyAll() in set(rules) - set(current_rules)
    return False


def _get_subject(rule: Rule) -> tuple[object, ...]:
    """Return what rule restricts, whatever its limit."""
    return type(rule), *(value for name, value in asdict(rule).items() if name != "limit")


def is_tighter_profile(control: ControlState, change: events.Change) -> bool:
    """Return whether change is an edit that keeps every rule, and adds one or lowers a limit."""
    if not isinstance(change, events.ProfileEdited):
        return False
    current_rules = control.get_member(change.member_id).profile.rules
    is_relaxed = list_relaxed_rules(current_rules, change.rules)
    return not is_relaxed and bool(list_dropped_rules(change.rules, current_rules))


def is_veto(control: ControlState, change: events.Change) -> bool:
    """Return whether change is an edit after which the profile allows less than before."""
    if not isinstance(change, events.ProfileEdited):
        return False
    # Removing such a rule discards its total, even under deny_all, so the rule would later allow more.
    total_rules = list_total_rules(control.get_member(change.member_id).profile.rules)
    return not list_dropped_rules(total_rules, change.rules) and (
        is_finite_restriction(control, change) or is_tighter_profile(control, change)
    )
