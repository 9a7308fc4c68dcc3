"""Lengths and tasks reach the pay rules in events of bounded size, whatever the number of members."""

from hypothesis import given
from hypothesis import strategies as st

from guildhall.accounting.control.events import Event, PayRulesAdopted, PayRulesScheduled
from guildhall.accounting.control.pay_rules import PayRules, create_patch, split_change
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.manifest import MAX_IDENTIFIER_LENGTH
from guildhall.ledger.control.admission import MAX_MEMBER_COUNT, normalize_change
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger

CONTROL = MemoryLedger().control


def create_rules(length_indexes, task_indexes, token_count=1 << 20, task="t" * MAX_IDENTIFIER_LENGTH):
    counts, tasks = (
        {f"{index:0{MAX_IDENTIFIER_LENGTH}}": value for index in indexes}
        for indexes, value in ((length_indexes, token_count), (task_indexes, task))
    )
    fields = {"mean_token_counts": counts, "member_tasks": tasks, "default_token_count": counts and 20}
    return PayRules(**{name: value for name, value in fields.items() if value})


def apply_changes(control, *changes):
    return apply_events(control, (Event(*each) for each in enumerate(changes, control.sequence + 1)))


def schedule_rules(control, rules):
    """normalize_change refuses an event that is too large."""
    for part in split_change(control.latest_pay_rules, rules):
        patch, cleared_member_ids = create_patch(control.latest_pay_rules, part)
        change = normalize_change(PayRulesScheduled(patch, FIRST_MONTH, cleared_member_ids))
        control = apply_changes(control, change)
    return control


def test_values_of_all_members_are_recorded_changed_and_removed():
    indexes, control = range(MAX_MEMBER_COUNT), CONTROL
    for rules in create_rules(indexes, indexes), create_rules(indexes[::2], indexes[::3], 7), PayRules():
        control = apply_changes(schedule_rules(control, rules), PayRulesAdopted(FIRST_MONTH))
        assert control.pay_rules == rules


RANGES = st.builds(range, st.integers(0, 200), st.integers(0, 200), st.integers(1, 3))
RULES = st.builds(create_rules, RANGES, RANGES, st.integers(1, 2), st.sampled_from("ab"))


@given(st.lists(st.tuples(RULES, st.booleans()), max_size=4))
def test_patches_lead_to_the_requested_rules(changes):
    control = CONTROL
    for rules, is_adopted in changes:
        in_force, control = control.pay_rules, schedule_rules(control, rules)
        assert (control.pay_rules, control.scheduled_pay_rules) == (
            in_force,
            PayRulesScheduled(rules, FIRST_MONTH),
        )
        if is_adopted:
            control = apply_changes(control, PayRulesAdopted(FIRST_MONTH))
