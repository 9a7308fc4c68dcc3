"""Limits of a node's index. See docs/data.md."""

import pytest

from tests.data.test_file_dataset import append_bytes, open_files
from tests.support.masked_tokens import MASKED_SPEC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like a text that is being written")
def test_unlabelled_csv_rows_after_an_unclosed_quote_are_indexed_at_once(tmp_path):
    (path := tmp_path / "rows.csv").write_text("text\nfirst\n")
    open_files(path, spec=MASKED_SPEC)
    append_bytes(path, b'"unclosed\nsecond\nthird\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count == 3
