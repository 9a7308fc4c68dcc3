"""Limits of a node's index. See docs/data.md."""

import pytest

from guildhall.data.index.cleanup import erase_removed_text
from guildhall.data.version_1_index import write_version_1_indexes
from tests.data.test_file_dataset import EXAMPLES, append_bytes, open_files, write_examples
from tests.support.masked_tokens import MASKED_SPEC
from tests.support.models import TEXT_SPEC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that index does not name its file")
def test_index_of_release_0_1_loses_the_tokens_of_a_deleted_file(tmp_path):
    path = write_examples(tmp_path / "rows.jsonl", EXAMPLES[:3])
    write_version_1_indexes([path], TEXT_SPEC, tmp_path / "index", sample_count=3)
    path.unlink()
    erase_removed_text(tmp_path / "index", TEXT_SPEC)
    assert not list(tmp_path.glob("index/*/*.index"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like a text that is being written")
def test_unlabelled_csv_rows_after_an_unclosed_quote_are_indexed_at_once(tmp_path):
    (path := tmp_path / "rows.csv").write_text("text\nfirst\n")
    open_files(path, spec=MASKED_SPEC)
    append_bytes(path, b'"unclosed\nsecond\nthird\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count == 3
