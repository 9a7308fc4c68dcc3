"""One file's problem is reported under its name, and affects neither other files nor other rows."""

import csv
import errno
import functools
import gzip
import os
import random
from unittest.mock import Mock

import pyarrow.parquet
import pytest
from msgspec.structs import replace

from guildhall.config import FileSource
from guildhall.data import formats
from guildhall.data.examples import Document, Example, read_examples, stream_documents
from guildhall.data.index import blocks, file_scan, indexer, writer
from guildhall.data.index.report import list_problems
from guildhall.data.sources import DatasetChangedError
from guildhall.member.node_data import find_recorded_dataset
from tests.data.test_file_dataset import (
    EXAMPLES,
    append_bytes,
    assert_samples,
    open_catalog,
    open_files,
    write_examples,
)
from tests.support.masked_tokens import MASKED_SPEC
from tests.support.models import TEXT_SPEC


@pytest.fixture
def directory(tmp_path):
    return write_examples(tmp_path / "data" / "valid.jsonl", EXAMPLES[1:]).parent


def test_unused_column_may_have_a_name_in_another_encoding(directory):
    header = "text;task;label;Priorität\n".encode("cp1252")
    (directory / "excel.csv").write_bytes(header + b"review 0;stars;1;hoch\n" + header)
    assert_samples(open_files(directory), EXAMPLES)
    assert list_problems(open_catalog(directory)) == []


def test_partition_name_in_another_encoding_affects_only_its_files(directory):
    (partition := directory / os.fsdecode(b"label=\xe4")).mkdir()
    (partition / "part.csv").write_text("text,task\nreview,stars\n")
    # Only a file with valid rows has its partition stored in the index.
    write_examples(partition / "labelled.csv", EXAMPLES[:1])
    assert_samples(open_files(directory), EXAMPLES)
    [problem] = list_problems(open_catalog(directory))
    assert "part.csv: refused: 1 of 1 rows are invalid" in problem


@pytest.mark.parametrize(
    "column_type", [pyarrow.timestamp("ns"), pyarrow.duration("ns"), pyarrow.timestamp("ms")], ids=str
)
def test_parquet_label_without_a_python_value_affects_only_its_file(directory, column_type):
    table = pyarrow.table({"text": ["review"], "label": pyarrow.array([10**18 + 1], column_type)})
    pyarrow.parquet.write_table(table, directory / "times.parquet")
    assert_samples(open_files(directory), EXAMPLES[1:])
    [problem] = list_problems(open_catalog(directory))
    [error] = stream_documents(directory / "times.parquet", TEXT_SPEC)
    assert "times.parquet: refused" in problem
    assert "times.parquet" in str(error)


@pytest.mark.parametrize("function", [blocks.index_chunk, formats.read_chunks])
def test_unexpected_error_is_a_problem_of_its_file(directory, monkeypatch, function):
    def fail_on_csv(source, chunk_or_layout, *arguments):
        if getattr(chunk_or_layout, "layout", chunk_or_layout).format == "delimited":
            raise RuntimeError("secret")
        return function(source, chunk_or_layout, *arguments)

    monkeypatch.setattr(file_scan, function.__name__, fail_on_csv)
    path = write_examples(directory / "other.csv", EXAMPLES[:1])
    assert_samples(open_files(directory), EXAMPLES[1:])
    assert list_problems(open_catalog(directory)) == [f"{path}: refused: reading it raised RuntimeError"]


def test_files_are_indexed_without_shared_memory(directory, monkeypatch):
    monkeypatch.setattr(indexer, "MIN_PARALLEL_BYTES", 0)
    error = OSError(errno.EROFS, os.strerror(errno.EROFS))
    monkeypatch.setattr("multiprocessing.synchronize.SemLock.__init__", Mock(side_effect=error))
    indexer.Indexer(catalog := open_catalog(directory), process_count=2).update_index()
    assert catalog.sample_count == 399


def test_appended_leading_quote_does_not_hide_later_rows_of_a_plain_file(tmp_path):
    path = tmp_path / "rows.tsv"
    path.write_bytes(b"task\tlabel\ttext\nstars\t1\treview 0\n")
    open_files(path, dialect="plain")
    append_bytes(path, b'stars\t1\t"quoted\nstars\t2\treview 1\nstars\t3\trev')
    expected = [EXAMPLES[0], Example('"quoted', "stars", "1"), *EXAMPLES[1:3]]
    assert_samples(open_files(path, dialect="plain"), expected[:3])
    append_bytes(path, b"iew 2\n")
    assert_samples(open_files(path, dialect="plain"), expected)


@pytest.mark.parametrize(
    ("name", "cause"),
    [
        ("a.csv.xz", "xz"),
        ("a.jsonl.zip", "ZIP"),
        ("a.json.snappy", "Snappy"),
        ("a.parquet.gz", "within gzip"),
    ],
)
def test_unreadable_compression_is_named_unless_the_file_was_extracted(directory, name, cause):
    (directory / name).write_bytes(b"compressed")
    assert_samples(open_files(directory), EXAMPLES[1:])
    [problem] = list_problems(open_catalog(directory))
    assert f"{name}: refused" in problem
    assert f"{cause}, which cannot be read" in problem
    write_examples((directory / name).with_suffix(""), EXAMPLES[:1])
    open_files(directory)
    assert list_problems(open_catalog(directory)) == []


@pytest.mark.parametrize("name", ["rows.csv", "rows.jsonl"])
def test_row_with_a_run_of_nul_bytes_is_invalid_except_in_an_older_segment(tmp_path, name):
    path = write_examples(tmp_path / name, EXAMPLES[:3])
    path.write_bytes(path.read_bytes().replace(b"review 1", b"re" + b"\0" * 100))
    first, error, last = stream_documents(path, TEXT_SPEC)
    assert (first.text, last.text) == ("review 0", "review 2")
    assert "NUL bytes" in str(error)
    assert all(isinstance(each, Document) for each in stream_documents(path, TEXT_SPEC, reader_version=2))


@pytest.mark.parametrize("chunk_bytes", [7, 1 << 20])
@pytest.mark.parametrize("text", ['a 5"\nscreen', 'sizes 5",\n6 and 7', 'a "\nquotation"'])
def test_spark_quote_before_a_line_break_does_not_end_the_text(tmp_path, monkeypatch, chunk_bytes, text):
    monkeypatch.setattr(formats, "CHUNK_BYTES", chunk_bytes)
    path = tmp_path / "rows.csv"
    escaped_text = text.replace('"', '\\"')
    path.write_text(f'task,label,text\nstars,1,"{escaped_text}"\nstars,1,"next"\n')
    assert [example.text for example in read_examples(path, TEXT_SPEC)] == [text, "next"]


@pytest.mark.parametrize("delimiter", [",", "\t"])
@pytest.mark.parametrize("text", ["open C:\\share\\", "open C:\\new\\table"])
def test_spark_escapes_nothing_in_an_unquoted_text(tmp_path, delimiter, text):
    rows = [("task", "label", "text", "note"), ("stars", "1", text, r'"said \"private\" twice"')]
    path = tmp_path / ("rows.csv" if delimiter == "," else "rows.tsv")
    path.write_text("".join(delimiter.join(row) + "\n" for row in rows))
    assert [example.text for example in read_examples(path, TEXT_SPEC)] == [text]


def test_earlier_index_with_an_ignored_column_in_a_text_is_rebuilt(tmp_path, monkeypatch):
    (path := tmp_path / "rows.csv").write_text(
        f'task,label,text,note\nstars,1,C:\\,"\\"{"private " * 200}\\""\n'
    )
    with monkeypatch.context() as patch:
        patch.setattr(blocks, "ExampleParser", functools.partial(blocks.ExampleParser, reader_version=2))
        for module in file_scan, writer:
            patch.setattr(module, "READER_VERSION", 2)
        assert open_files(path).sample_count > 1
    assert open_files(path).sample_count == 1


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ('"a 5\\"",secret,stars,1\nnext,",x",stars,1\n', ['a 5"', "next"]),
        ('"a 5\\"",",\nsecret,x",stars,1\n', ['a 5"']),
        ('"a 5\\", b",secret,stars,1\n', ['a 5", b']),
    ],
)
def test_spark_quote_before_a_delimiter_does_not_turn_an_ignored_column_into_text(tmp_path, rows, expected):
    (path := tmp_path / "rows.csv").write_text("text,note,task,label\n" + rows)
    assert [example.text for example in read_examples(path, TEXT_SPEC)] == expected


@pytest.mark.parametrize("chunk_bytes", [7, 1 << 20])
@pytest.mark.parametrize("is_from_spark", [False, True])
def test_random_cells_stay_in_their_columns(tmp_path, monkeypatch, chunk_bytes, is_from_spark):
    monkeypatch.setattr(formats, "CHUNK_BYTES", chunk_bytes)
    generator = random.Random(0)

    def create_cell(letter):
        characters = [letter, ",", "\n", '"', letter if is_from_spark else "\\"]
        return "".join(generator.choices(characters, k=generator.randint(0, 4)))

    def quote_cell(cell):
        escaped = cell.replace('"', '\\"' if is_from_spark else '""')
        return cell if cell.isalpha() else f'"{escaped}"'

    rows = [[create_cell(letter) for letter in "ntn"] for _ in range(3000)]
    content = "".join(",".join(map(quote_cell, row)) + "\n" for row in rows)
    (path := tmp_path / "rows.csv").write_text("note,text,other\n" + content)
    texts = [each.text for each in stream_documents(path, MASKED_SPEC) if isinstance(each, Document)]
    assert texts == [text.strip() for _, text, _ in rows if text.strip()]


@pytest.mark.parametrize("text", ['say \\"hello\\", then\nleave', 'a 5\\"\nscreen'])
def test_standard_multiline_text_with_an_escaped_quote_is_valid_beside_an_ignored_column(tmp_path, text):
    with (path := tmp_path / "rows.csv").open("w", newline="") as stream:
        csv.writer(stream).writerows([("text", "note", "task", "label"), (text, "secret", "stars", "1")])
    assert [example.text for example in read_examples(path, TEXT_SPEC)] == [text]


def test_backslashes_in_standard_csv_are_text(tmp_path, monkeypatch):
    monkeypatch.setattr(formats, "CHUNK_BYTES", 200)
    generator = random.Random(0)
    texts = ["".join(generator.choices('a ,\n"\\\\', k=generator.randint(1, 5))) for _ in range(5000)]
    texts = list(filter(str.strip, texts))
    with (path := tmp_path / "rows.csv").open("w", newline="") as stream:
        csv.writer(stream).writerows([("task", "label", "text"), *(("stars", "1", text) for text in texts)])
    assert [example.text for example in read_examples(path, TEXT_SPEC)] == list(map(str.strip, texts))


@pytest.mark.parametrize("name", ["part.csv", "part.csv.gz"])
def test_rows_follow_a_renamed_partition_behind_a_link(tmp_path, name):
    (partition := tmp_path / "label=1").mkdir()
    content = b"text,task\nreview,stars\n"
    (partition / name).write_bytes(gzip.compress(content) if name.endswith(".gz") else content)
    (link := tmp_path / "current").symlink_to(partition)
    assert_samples(earlier := open_files(link), [Example("review", "stars", "1")])
    link.unlink()
    link.symlink_to(partition.rename(tmp_path / "label=2"))
    with pytest.raises(DatasetChangedError, match="another partition"):
        earlier.read_batch([0])
    assert_samples(open_files(link), [Example("review", "stars", "2")])
    config = Mock(data=FileSource(paths=(link,)), model=TEXT_SPEC, data_directory=tmp_path / "cache")
    config.name = ""
    append_bytes(link / name, gzip.compress(b"later,stars\n") if name.endswith(".gz") else b"later,stars\n")
    assert_samples(find_recorded_dataset(config, 1, earlier.digest), [Example("review", "stars", "1")])


def test_task_is_kept_behind_a_link_or_a_byte_order_mark(tmp_path):
    labels = TEXT_SPEC.tasks[1].labels
    spec = replace(
        TEXT_SPEC, tasks=(replace(TEXT_SPEC.tasks[0], labels=labels, is_default=True), TEXT_SPEC.tasks[1])
    )
    (tmp_path / "task=stars").mkdir()
    (tmp_path / "task=stars/part.csv").write_text("text,label\nreview,1\n")
    (tmp_path / "link.csv").symlink_to("task=stars/part.csv")
    (tmp_path / "converted.jsonl").write_text('{"\\ufefftask": "stars", "text": "review", "label": "1"}\n')
    for name in "link.csv", "converted.jsonl":
        assert read_examples(tmp_path / name, spec) == [Example("review", "stars", "1")]


@pytest.mark.parametrize(("name", "compress"), [("rows.csv", bytes), ("rows.csv.gz", gzip.compress)])
def test_csv_that_is_filled_during_its_scan_is_not_read_as_plain_text(tmp_path, monkeypatch, name, compress):
    (path := tmp_path / name).touch()

    def read_layout_and_fill_file(*arguments):
        layout = formats.read_layout(*arguments)
        if not path.stat().st_size:
            path.write_bytes(compress(b"text,note\nreview,secret\n"))
        return layout

    monkeypatch.setattr("guildhall.data.examples.read_layout", read_layout_and_fill_file)
    other = write_examples(tmp_path / "other.jsonl", EXAMPLES[:1])
    assert open_files(path, other, spec=MASKED_SPEC).sample_count <= 2
    assert open_files(path, other, spec=MASKED_SPEC).sample_count == 2
