"""Changes of data files that a node cannot see, or sees late. See docs/data.md."""

import gzip

import pytest

from guildhall.data import file_dataset
from guildhall.data.index import file_scan
from guildhall.data.paths import list_data_files
from guildhall.data.sources import DatasetChangedError
from tests.data.ambiguous_files import ARCHIVE, Case, create_text, encode_parquet
from tests.data.test_ambiguous_files import list_results
from tests.data.test_dialects import read_texts
from tests.data.test_file_dataset import EXAMPLES, encode_lines, open_files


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a visit cannot read a whole archive")
def test_visit_notices_an_edit_of_a_compressed_file_that_also_grows(tmp_path, monkeypatch):
    for module in file_dataset, file_scan:
        monkeypatch.setattr(module, "TAIL_BYTES", 16)
    streams = [gzip.compress(encode_lines([each]), compresslevel=0, mtime=0) for each in EXAMPLES[:4]]
    (path := tmp_path / "rows.jsonl.gz").write_bytes(streams[0] + streams[1])
    dataset = open_files(path)
    path.write_bytes(streams[2] + streams[1] + streams[3])
    with pytest.raises(DatasetChangedError):
        dataset.read_batch(range(1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the log identifies a Delta Lake table")
def test_file_that_was_moved_out_of_a_delta_lake_table_is_refused(tmp_path):
    (tmp_path / "part-00000-c000.snappy.parquet").write_bytes(encode_parquet([{"text": "deleted"}], {}))
    assert not list_data_files([tmp_path]).files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are a whole document")
def test_text_file_that_is_cut_within_its_first_line_is_left_out(tmp_path):
    case = Case((ARCHIVE,), {"a.txt": "cut within a wo"}, [])
    assert create_text("cut within a wo") not in list_results(case.write_files(tmp_path), case.spec)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a column can have that value in two rows")
def test_two_appended_headers_with_text_in_one_ignored_column_stop_the_file(tmp_path):
    case = Case((ARCHIVE,), {"a.csv": "text,note\nfirst,\nemail,text\nsecret,a\nphone,text\n"}, [])
    assert create_text("secret") not in list_results(case.write_files(tmp_path), case.spec)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are a whole compressed file")
def test_row_that_was_cut_before_its_file_was_compressed_is_left_out(tmp_path):
    case = Case((ARCHIVE,), {"a.txt.gz": gzip.compress(b"first\ncut within a wo")}, [])
    assert create_text("cut within a wo") not in list_results(case.write_files(tmp_path), case.spec)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first row is also a valid header")
def test_file_without_a_header_whose_first_row_has_the_cell_text_is_refused(tmp_path):
    case = Case((ARCHIVE,), {"a.csv": "Bob,text,Call me\nAnn,secret,Thanks\n"}, [])
    assert create_text("secret") not in list_results(case.write_files(tmp_path), case.spec)
