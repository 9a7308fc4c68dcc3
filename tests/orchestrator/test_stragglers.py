import numpy as np
import pytest

from guildhall.accounting.entries import Reason, create_entries
from guildhall.orchestrator.stragglers import WINDOW_STEP_COUNT, StragglerHistory


def list_early_steps(member_count, is_missed):
    """The first member_count members miss the steps for which is_missed holds."""
    history, entries, steps = StragglerHistory(), create_entries(8), []
    entries["member_index"] = np.arange(8)
    for step in range(2 * WINDOW_STEP_COUNT):
        entries["reason"][:member_count] = Reason.UNRESPONSIVE if is_missed(step) else Reason.NONE
        history.record_step(step, entries)
        steps += [step] * history.are_stragglers_frequent
    return steps


@pytest.mark.parametrize("missed_step_count", [4, 1000])
def test_steps_close_early_for_one_window_after_several_members_have_stopped(missed_step_count):
    assert list_early_steps(4, lambda step: step < missed_step_count) == list(range(3, 3 + WINDOW_STEP_COUNT))


def test_neither_a_few_members_nor_brief_delays_make_steps_close_early():
    assert not list_early_steps(3, lambda step: step % 8)
    assert not list_early_steps(8, lambda step: step % 4)
