import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import Event, MemberRemoved
from guildhall.accounting.entries import Reason
from guildhall.accounting.records import decode_record
from guildhall.formats.entries import create_entries
from guildhall.testing.checks.reference_schedule import ReferenceSchedule, ScheduleRule
from guildhall.testing.simulator.model import create_genesis


@pytest.mark.parametrize(
    ("period_exponents", "expected_rules"), [((1, 2, 0), []), ((2, 1, 0), [ScheduleRule.QUOTA])]
)
def test_earlier_batch_that_no_nearby_member_can_fill_may_be_too_small_but_not_too_large(
    period_exponents, expected_rules
):
    """The only nearby member leaves in step 6. One member is due then, and the other has period 4."""
    node_ids = {member_id: [f"{member_id}-node"] for member_id in ("small", "large", "nearby")}
    genesis = decode_record(create_genesis(node_ids, target_batch_size=24, small_member_count=1).record)
    genesis, schedule = replace(genesis, format_version=5), ReferenceSchedule()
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


@pytest.mark.parametrize(
    ("model_step_count", "exponent", "is_legal"),
    [(28, 2, True), (28, 3, False), (32, 5, True), (63, 6, False), (64, 6, True)],
)
def test_period_is_at_most_four_at_first_and_then_the_models_steps(model_step_count, exponent, is_legal):
    node_ids, step = {f"member-{index}": [f"node-{index}"] for index in range(72)}, 64
    genesis = decode_record(create_genesis(node_ids, target_batch_size=144).record)
    schedule = ReferenceSchedule()
    schedule.skip_step(genesis)
    schedule._model_step = step - model_step_count
    entries = create_entries(72)
    entries["member_index"], entries["reason"] = range(72), Reason.NODE_ERROR
    entries["period_exponent"][0] = exponent
    violations = schedule.check_step(replace(genesis, step=step, events=()), entries)
    assert (ScheduleRule.PERIOD not in dict(violations)) == is_legal
