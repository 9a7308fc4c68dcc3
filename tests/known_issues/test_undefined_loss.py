"""An open bug of the search for the member whose updates make the loss undefined."""

import random

import pytest

from guildhall.accounting.entries import Reason
from tests.orchestrator.test_undefined_loss import get_skips, run_steps

HARMFUL_INDEX = 3


@pytest.mark.xfail(reason="two scored steps clear a harmful member", raises=AssertionError, strict=True)
def test_member_whose_updates_are_only_sometimes_harmful_gets_no_other_quarantined():
    generator = random.Random(0)

    history, _ = run_steps(lambda _, visited: HARMFUL_INDEX in visited and generator.random() < 0.3, 500)

    skips = (skip for reasons in history for skip in get_skips(reasons).items())
    assert {index for index, reason in skips if reason == Reason.INVALID} <= {HARMFUL_INDEX}
