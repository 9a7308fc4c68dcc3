"""Damage that leaves a well-formed CSV file. See docs/data.md."""

import pytest

from tests.data.test_dialects import read_texts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are an undamaged file")
@pytest.mark.parametrize(
    "content",
    ["id,text\n1,first\n2,cut within a wo", "text,note\nfirst,\ncut within a wo" + "next row,note\n"],
    ids=["truncated", "appended_after_a_crash"],
)
def test_row_that_is_cut_within_an_unquoted_text_is_left_out(tmp_path, content):
    (path := tmp_path / "rows.csv").write_text(content)
    assert read_texts(path) == ["first"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are a row whose note is 'text'")
def test_appended_header_with_a_sentence_as_a_name_is_noticed(tmp_path):
    (path := tmp_path / "rows.csv").write_text(
        "text,note\nfirst,\nWhat is your email address?,text\nsecret,b\n"
    )
    assert "secret" not in read_texts(path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are a row that MySQL wrote")
def test_row_name_of_an_unquoted_r_table_does_not_train(tmp_path):
    (path := tmp_path / "rows.tsv").write_text("text\tnote\nrow1\tfirst\\\tx\nrow2\tsecond\ty\n")
    assert "row1" not in read_texts(path)
