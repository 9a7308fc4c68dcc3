"""The bisection, against a rule that says which sets of members make the loss undefined."""

import random

import pytest

from guildhall.accounting.entries import Reason
from guildhall.orchestrator.undefined_loss import MIN_QUARANTINE_STEP_COUNT, LossBisection

MEMBER_COUNT = 400


def run_steps(is_undefined, step_count):
    """Return the reasons of each completed step, and the number of aborts."""
    bisection, history, abort_count = LossBisection(), [], 0
    while len(history) < step_count and not bisection.is_model_undefined:
        reasons = bisection.override_reasons(step := len(history), bytes(MEMBER_COUNT))
        visited = {index for index, reason in enumerate(reasons) if not reason}
        if is_undefined(step, visited):
            bisection.record_abort(step, visited)
            abort_count += 1
        else:
            bisection.record_scored_step(step)
            history.append(reasons)
    return history, abort_count


def get_skips(reasons):
    return {index: reason for index, reason in enumerate(reasons) if reason}


@pytest.mark.parametrize("seed", range(4))
def test_exactly_the_harmful_members_are_quarantined(seed):
    harmful = set(random.Random(seed).sample(range(MEMBER_COUNT), 1 + seed))

    history, abort_count = run_steps(lambda _, visited: visited & harmful, 500)

    assert get_skips(history[-1]) == dict.fromkeys(harmful, Reason.INVALID)
    assert abort_count <= 14 * len(harmful)
    assert {
        index
        for reasons in history
        for index, reason in get_skips(reasons).items()
        if reason == Reason.INVALID
    } == harmful


def test_one_of_two_members_whose_sum_is_harmful_is_quarantined():
    history, _ = run_steps(lambda _, visited: {3, 300} <= visited, 500)

    assert get_skips(history[-1]) in ({3: Reason.INVALID}, {300: Reason.INVALID})


def test_member_returns_once_its_updates_are_harmless():
    history, _ = run_steps(lambda step, visited: step < 10 and 7 in visited, 100)

    assert 7 in get_skips(history[10])
    assert not get_skips(history[3 * MIN_QUARANTINE_STEP_COUNT])


def test_loss_that_is_undefined_without_any_member_ends_the_search():
    assert run_steps(lambda *_: True, 1) == ([], 10)
