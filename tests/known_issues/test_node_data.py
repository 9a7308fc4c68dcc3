"""Damage that leaves a well-formed CSV file. See docs/data.md."""

import pytest

from tests.data.test_dialects import read_texts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are an undamaged file")
@pytest.mark.parametrize(
    "content",
    [
        "text,note\nfirst,\ncut within a wo" + "next row,note\n",
        'id,note,text\n1,,first\n2,,"cut\n' + '3,ignored,"\n',
    ],
    ids=["unquoted", "quoted"],
)
def test_row_that_was_appended_to_a_cut_line_is_left_out(tmp_path, content):
    (path := tmp_path / "rows.csv").write_text(content)
    assert read_texts(path, "rfc4180") == ["first"]
