"""Irregular visits of a small dataset among large ones, from the sketches to the discounts."""

import numpy as np
import pytest

from guildhall.accounting import events
from guildhall.accounting.control import apply_events
from guildhall.accounting.discounts import compute_discounts
from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.pay_rules import PayRules
from guildhall.accounting.quotas import Allocation
from guildhall.accounting.standings import advance_standings
from guildhall.learning.inspection import SampleInspector
from guildhall.learning.planner import get_sample_indexes
from tests.learning.test_inspection import read_rows, sketch_rows
from tests.support.worker import NODE_IDS, create_control

MEMBER_IDS = ["small", "large-1", "large-2"]
LARGE_SIZE = 6000
QUOTA = 20
ALLOCATION = Allocation(np.arange(3), {}, np.zeros(3, np.int64))


def set_size(control, member_id, size):
    for node_id, sample_count in zip(NODE_IDS, [size, 0], strict=True):
        change = events.NodeDataChanged(member_id, node_id, sample_count, member_id)
        control = apply_events(control, [events.Event(control.sequence + 1, change)])
    return control


def compute_small_discounts(period, sizes, distinct_count=LARGE_SIZE):
    """sizes has the small member's reported size in each step. Return its discount in each step."""
    control = create_control(MEMBER_IDS)
    for member_id in MEMBER_IDS[1:]:
        control = set_size(control, member_id, LARGE_SIZE)
    inspector = SampleInspector()
    standings = np.zeros(0)
    cursors = np.zeros(3, np.int64)
    discounts = []
    for step, size in enumerate(sizes):
        control = set_size(control, "small", size)
        entries = create_entries(3)
        entries["member_index"] = range(3)
        entries["node_index"] = [control.members[each].nodes[NODE_IDS[0]].index for each in MEMBER_IDS]
        entries["sample_start"] = cursors
        entries["sample_count"] = period * QUOTA * (step % period == 0), QUOTA, QUOTA
        entries["update_norm"] = np.sqrt(entries["sample_count"])
        entries["status"] = np.where(entries["sample_count"], Status.APPLIED, Status.SKIPPED)
        data = b""
        for index in np.flatnonzero(entries["sample_count"]):
            rows = get_sample_indexes(
                1, index, LARGE_SIZE if index else size, cursors[index], entries["sample_count"][index]
            )
            data += sketch_rows(
                *read_rows(index * LARGE_SIZE + (rows if index else rows % distinct_count)), index
            )
        cursors += entries["sample_count"]
        inspector.write_evidence(entries)
        inspector.add_sketches(data, entries, control)
        standings = advance_standings(standings, entries)
        discounts.append(compute_discounts(PayRules(), ALLOCATION, standings)[0])
    return np.array(discounts)


@pytest.mark.parametrize("period", [1, 4])
@pytest.mark.parametrize("sizes", [[310] * 80, [310] * 25 + [400] * 55], ids=["constant", "growing"])
def test_distinct_rows_are_never_discounted(period, sizes):
    assert not compute_small_discounts(period, sizes).any()


@pytest.mark.parametrize("period", [1, 4])
def test_size_does_not_explain_recurrences_of_fewer_rows(period):
    assert compute_small_discounts(period, [610] * 80, distinct_count=61)[20:].min() > 700
