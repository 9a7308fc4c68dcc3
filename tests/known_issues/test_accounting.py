"""The README's known issues of quotas."""

import pytest

from guildhall.accounting.quotas import count_distinct_samples
from tests.accounting.test_dataset_priority import (
    COPIER_ID,
    MODEL_CHANGE,
    THIRD_ID,
    apply_after_copy,
    create_report,
)

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in the README")


def test_copy_that_is_first_reported_at_a_model_change_does_not_displace_a_resized_original():
    reports = create_report(COPIER_ID, "new", 600), create_report(THIRD_ID, "new", 600)
    control = apply_after_copy([MODEL_CHANGE, *reports])
    assert count_distinct_samples(control.list_enrolled_members())[2] == 600
