"""The README's known issue of quotas."""

import pytest

from guildhall.accounting.quotas import count_distinct_samples
from tests.accounting.test_dataset_priority import (
    MODEL_CHANGE,
    ORIGINAL_ID,
    SOURCE_REPORTS,
    THIRD_ID,
    apply_after_copy,
    create_report,
)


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
