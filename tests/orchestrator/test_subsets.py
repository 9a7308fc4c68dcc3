import random

import pytest
from guildhall.orchestrator.subsets import SubsetQueue
from msgspec.structs import replace

from guildhall.accounting.control import apply_events
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.pay_rules import PayRules
from guildhall.accounting.records import ScoringSubset, decode_record
from guildhall.testing.simulator.model import create_genesis

POLICY = TrainingPolicy(scoring="sampled")
CONTROL = replace(
    apply_events(None, decode_record(create_genesis({}).record).events), policy=POLICY, pay_rules=PayRules()
)


@pytest.mark.parametrize(
    "changes",
    [
        {"validation_set": "new"},
        {"policy": replace(POLICY, scoring="direct")},
        {"policy": replace(POLICY, scoring_subset_size=7)},
        {"policy": replace(POLICY, validation_draw_size=7)},
    ],
)
def test_subsets_are_used_in_order_until_a_setting_changes(changes):
    queue = SubsetQueue(random.Random(0))
    first, second = (ScoringSubset((index,), (1.0,)) for index in range(2))
    assert queue.take_plan(CONTROL).subset is None
    queue.add_subset(queue.create_plan(CONTROL), first)
    queue.add_subset(queue.create_plan(CONTROL), second)
    assert [queue.take_plan(CONTROL).subset for _ in range(3)] == [first, second, second]
    assert queue.take_plan(replace(CONTROL, **changes)).subset is None
