"""The README's known issues of quotas and of the status."""

import pytest

from guildhall.accounting.control.quotas import count_distinct_samples
from guildhall.accounting.entries import Reason
from guildhall.accounting.steps.stoppages import list_stopped_tasks
from tests.accounting.test_absences import set_reasons
from tests.accounting.test_dataset_priority import (
    MODEL_CHANGE,
    ORIGINAL_ID,
    SOURCE_REPORTS,
    THIRD_ID,
    apply_after_copy,
    create_report,
)
from tests.accounting.test_progress import Run
from tests.accounting.test_stoppages import compute_learned_loss


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger cannot verify a digest")
def test_modified_older_node_cannot_claim_anothers_rows_for_its_own_files():
    changes = [
        create_report(ORIGINAL_ID, "order:set", source="older files"),
        *SOURCE_REPORTS,
        MODEL_CHANGE,
        create_report(ORIGINAL_ID, "new", 600, source="older files"),
        create_report(THIRD_ID, "new", 600, source="files"),
    ]
    control = apply_after_copy(changes, format_version=5)
    assert count_distinct_samples(control.list_enrolled_members())[2] == 600


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a protected node hides its tasks")
def test_learned_task_is_reported_when_its_only_member_stops_while_a_protected_one_trains():
    """The protected update may have samples of any task, so no record has unsupplied_tasks."""
    run = Run()
    curves = lambda version: compute_learned_loss(min(version, 60)), compute_learned_loss
    run.train_until(60, *curves)
    set_reasons(run, Reason.ABSENT, 1, len(run.control.members))
    run.train_until(300, *curves)
    assert list_stopped_tasks(run.progress, run.control, run.version) == ("first",)
