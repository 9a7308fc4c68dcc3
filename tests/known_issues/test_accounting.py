"""The README's known issues of quotas and of the status."""

import pytest

from guildhall.accounting.entries import Reason
from guildhall.accounting.steps.stoppages import list_stopped_tasks
from tests.accounting.test_absences import set_reasons
from tests.accounting.test_progress import Run
from tests.accounting.test_stoppages import compute_learned_loss


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a protected node hides its tasks")
def test_learned_task_is_reported_when_its_only_member_stops_while_a_protected_one_trains():
    """The protected update may have samples of any task, so no record has unsupplied_tasks."""
    run = Run()
    curves = lambda version: compute_learned_loss(min(version, 60)), compute_learned_loss
    run.train_until(60, *curves)
    set_reasons(run, Reason.ABSENT, 1, len(run.control.members))
    run.train_until(300, *curves)
    assert list_stopped_tasks(run.progress, run.control, run.version) == ("first",)
