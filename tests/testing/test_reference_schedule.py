import pytest
from msgspec.structs import replace

from guildhall.accounting.entries import Reason
from guildhall.accounting.events import Event, MemberRemoved
from guildhall.accounting.records import decode_record
from guildhall.formats.entries import create_entries
from guildhall.testing.checks.reference_schedule import ReferenceSchedule, ScheduleRule
from guildhall.testing.simulator.model import create_genesis


@pytest.mark.parametrize(
    ("period_exponents", "expected_rules"), [((1, 2, 0), []), ((2, 1, 0), [ScheduleRule.QUOTA])]
)
def test_batch_that_no_nearby_member_can_fill_may_be_too_small_but_not_too_large(
    period_exponents, expected_rules
):
    """The only nearby member leaves in step 6. One member is due then, and the other has period 4."""
    node_ids = {member_id: [f"{member_id}-node"] for member_id in ("small", "large", "nearby")}
    genesis = decode_record(create_genesis(node_ids, target_batch_size=24, small_member_count=1).record)
    schedule = ReferenceSchedule()
    schedule.skip_step(genesis)
    entries = create_entries(3)
    entries["member_index"] = range(3)
    entries["reason"] = Reason.NODE_ERROR
    entries["period_exponent"] = period_exponents
    schedule.check_step(replace(genesis, step=4, events=()), entries)

    entries = entries[:2]
    entries["reason"][entries["period_exponent"] == 2] = Reason.NOT_DUE
    removal = Event(genesis.control_sequence + 1, MemberRemoved("nearby"), 6)
    violations = schedule.check_step(replace(genesis, step=6, events=(removal,), batch_size=24), entries)

    assert [rule for rule, _ in violations] == expected_rules


@pytest.mark.parametrize(("step", "exponent", "is_legal"), [(28, 1, True), (28, 2, False), (32, 2, True)])
def test_period_is_at_most_two_in_the_first_steps(step, exponent, is_legal):
    node_ids = {f"member-{index}": [f"node-{index}"] for index in range(24)}
    genesis = decode_record(create_genesis(node_ids, target_batch_size=48).record)
    schedule = ReferenceSchedule()
    schedule.skip_step(genesis)
    entries = create_entries(24)
    entries["member_index"], entries["reason"], entries["period_exponent"][0] = (
        range(24),
        Reason.NODE_ERROR,
        exponent,
    )
    violations = schedule.check_step(replace(genesis, step=step, events=()), entries)
    assert (ScheduleRule.PERIOD not in dict(violations)) == is_legal
