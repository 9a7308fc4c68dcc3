"""Limits of a node's index. See docs/data.md."""

import pytest

from tests.data.test_file_dataset import EXAMPLES, append_bytes, open_files, write_examples
from tests.support.masked_tokens import MASKED_SPEC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like a text that is being written")
def test_unlabelled_csv_rows_after_an_unclosed_quote_are_indexed_at_once(tmp_path):
    (path := tmp_path / "rows.csv").write_text("text\nfirst\n")
    open_files(path, spec=MASKED_SPEC)
    append_bytes(path, b'"unclosed\nsecond\nthird\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are a file with separate rows")
@pytest.mark.parametrize(
    "content",
    [
        'text,label,task,note\nfirst,1,stars,\nsecond,1,stars,"note\nsecret,1,stars,\n',
        'text,note\nfirst,\nsecond,"a 5\\"\nsecret\n',
    ],
    ids=["labelled_line", "spark_quote"],
)
def test_file_that_ends_within_an_ignored_cell_supplies_none_of_its_lines(tmp_path, monkeypatch, content):
    monkeypatch.setattr("guildhall.data.index.file_scan.NEW_FILE_IDLE_SECONDS", 0)
    (path := tmp_path / "rows.csv").write_text(content)
    assert open_files(path, spec=MASKED_SPEC).sample_count == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are a file without quoting")
def test_quoted_text_in_a_tsv_file_with_one_column_is_one_sample(tmp_path):
    (path := tmp_path / "rows.tsv").write_text('text\n"first line\nsecond line"\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count <= 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the name is also a valid pattern")
def test_removed_directory_with_a_range_in_its_name_selects_no_other(tmp_path):
    write_examples(tmp_path / "customers 1" / "rows.jsonl", EXAMPLES[:1])
    listed_path = write_examples(tmp_path / "listed.jsonl", EXAMPLES[1:2])
    assert open_files(listed_path, tmp_path / "customers [1-3]" / "*.jsonl").sample_count == 1
