"""With a masked-token task, a line of a quoted cell looks like a row of unlabelled text."""

import csv
import functools
import gzip
import random
from types import SimpleNamespace

import pytest

from guildhall.config import FileSource
from guildhall.data.examples import Document, ExampleParser, read_examples, stream_documents
from guildhall.data.index import blocks, file_scan, writer
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.report import list_problems
from guildhall.errors import InvalidInputError
from guildhall.member.node_data import find_recorded_dataset
from tests.data.test_file_dataset import append_bytes, open_files
from tests.support.masked_tokens import MASKED_SPEC


def write_rows(path, rows):
    with path.open("w", newline="") as stream:
        csv.writer(stream, "excel-tab" if path.suffix == ".tsv" else "excel").writerows(rows)
    return path


@pytest.mark.parametrize("is_quoted", [True, False])
@pytest.mark.parametrize(
    "header", [("text", "note"), ("note", "text"), ("note", "text", "label", "note")], ids="-".join
)
def test_ignored_tsv_column_never_becomes_text(tmp_path, header, is_quoted):
    generator = random.Random(0)

    def create_cell(name):
        if name == "label":
            return ""
        # A row of column names would be another header.
        name += "s"
        if is_quoted:
            return name + "".join(generator.choices([name, "\t", "\n", '"'], k=generator.randint(0, 6)))
        return generator.choice([name] * 5 + [f'"{name}', f'{name}"', f'"{name}"'])

    rows = [header, *([create_cell(name) for name in header] for _ in range(2000))]
    path = write_rows(tmp_path / "rows.tsv", rows)
    if not is_quoted:
        path.write_text("".join("\t".join(row) + "\n" for row in rows))
    texts = [each.text for each in stream_documents(path, MASKED_SPEC) if isinstance(each, Document)]
    assert len(texts) == 2000
    assert [text for text in texts if "note" in text] == []


@pytest.mark.parametrize(
    ("name", "rows"),
    [
        ("a.csv", [["text"], ["one\ntwo\nthree"]]),
        ("a.csv", [["text", "note"], ["Dear all,\nyes, please,\nand thanks", "a,\nb,c"]]),
        ("a.tsv", [["text", "note"], ["one\ntwo", "first\nsecond\nthird\tline"]]),
    ],
)
def test_valid_multiline_record_is_one_row(tmp_path, name, rows):
    [example] = read_examples(write_rows(tmp_path / name, rows), MASKED_SPEC)
    assert example.text == rows[1][0]


def test_note_that_is_being_appended_is_not_indexed(tmp_path):
    path = write_rows(tmp_path / "rows.tsv", [["text", "note"], ["first", ""]])
    open_files(path, spec=MASKED_SPEC)
    append_bytes(path, b'second\t"note\nsecret\tnote\nmore\tnote\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count == 1


@pytest.mark.parametrize(
    ("reader_version", "content"),
    [(2, 'text\tnote\nfirst\t"a\nb\tc\nd"\n'), (3, "id\ttext\tnote\n1\tfirst\\\nb\tc\\\nd\\\te\n")],
)
@pytest.mark.parametrize(("name", "compress"), [("rows.tsv", bytes), ("rows.tsv.gz", gzip.compress)])
def test_earlier_index_is_rebuilt_and_its_entries_still_verify(
    tmp_path, monkeypatch, reader_version, content, name, compress
):
    (path := tmp_path / name).write_bytes(compress(content.encode()))
    with monkeypatch.context() as patch:
        patch.setattr(
            blocks, "ExampleParser", functools.partial(ExampleParser, reader_version=reader_version)
        )
        for module in file_scan, writer:
            patch.setattr(module, "READER_VERSION", reader_version)
        earlier = open_files(path, spec=MASKED_SPEC)
    expected = earlier.read_batch(range(3)).tokens.tolist()
    assert open_files(path, spec=MASKED_SPEC).sample_count == 1
    config = SimpleNamespace(
        name="node", data=FileSource(paths=(path,)), model=MASKED_SPEC, data_directory=tmp_path / "cache"
    )
    assert find_recorded_dataset(config, 3, earlier.digest).read_batch(range(3)).tokens.tolist() == expected


def test_plain_tsv_keeps_a_quotation_that_spans_rows(tmp_path):
    (path := tmp_path / "rows.tsv").write_text('id\ttext\n1\t"Hello.\n2\tCome in.\n3\tSit down."\n')
    expected = ['"Hello.', "Come in.", 'Sit down."']
    with pytest.raises(InvalidInputError, match=r"line 2: .*rfc4180.*plain.*--dialect"):
        read_examples(path, MASKED_SPEC)
    assert [each.text for each in read_examples(path, MASKED_SPEC, "plain")] == expected
    append_bytes(path, b'4\ta 5" screen\n')
    assert [each.text for each in read_examples(path, MASKED_SPEC)] == [*expected, 'a 5" screen']


def test_rows_after_a_leading_quote_wait_until_the_file_proves_to_be_plain(tmp_path):
    path = write_rows(tmp_path / "rows.tsv", [["id", "text"], ["1", "first"]])
    open_files(path, spec=MASKED_SPEC)
    append_bytes(path, b'2\t"second\n3\tthird\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count == 1
    append_bytes(path, b'4\tsay "hello"\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count == 4


def test_lines_of_an_unfinished_csv_cell_do_not_train_as_rows(tmp_path):
    path = write_rows(tmp_path / "rows.csv", [["text", "note"], ["first", ""]])
    open_files(path, spec=MASKED_SPEC)
    append_bytes(path, b'second,"private\nname, address\nphone, diagnosis\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count == 1
    append_bytes(path, b'end"\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count == 2


@pytest.mark.parametrize("name", ["rows.csv", "rows.tsv"])
@pytest.mark.parametrize(
    ("header", "start", "remainder"),
    [
        ("text,note", 'first,\nsecond,"secret\nsecret\nsecret', '\nsecret"\n'),
        ("text,note", 'first,\nsecond,"secret\n', 'secret\nsecret"\n'),
        ("text,note", 'first,\nsecond,"secret', '\nsecret\nsecret"\n'),
        ("id,text,note", '1,first,\n2,"second\n', 'end",secret\n'),
        ("note,text", ',first\n"secret,secret\nsecret,secret\nend","second\n', 'end"\n'),
        ("id,text,note", '1,first,\n2,"second\nline\n', 'end",secret\n'),
    ],
)
def test_new_file_that_ends_within_a_quoted_cell_is_indexed_up_to_that_record(
    tmp_path, monkeypatch, name, header, start, remainder
):
    monkeypatch.setattr(file_scan, "NEW_FILE_IDLE_SECONDS", 0)
    delimiter = "," if name.endswith(".csv") else "\t"
    (path := tmp_path / name).write_text(f"{header}\n{start}".replace(",", delimiter))
    assert open_files(path, spec=MASKED_SPEC).sample_count == 1
    [problem] = list_problems(Catalog((path,), MASKED_SPEC, tmp_path / "cache"))
    assert "is never closed" in problem
    append_bytes(path, remainder.replace(",", delimiter).encode())
    assert open_files(path, spec=MASKED_SPEC).sample_count == 2


def test_rows_that_wait_after_a_final_backslash_name_the_quote(tmp_path):
    path = write_rows(tmp_path / "rows.csv", [["text"], ["first"]])
    open_files(path, spec=MASKED_SPEC)
    append_bytes(path, b'"see, C:\\"\nthird\n')
    open_files(path, spec=MASKED_SPEC)
    [problem] = list_problems(Catalog((path,), MASKED_SPEC, tmp_path / "cache"))
    assert "is never closed" in problem
    append_bytes(path, b'"fourth"\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count == 4


def test_tsv_that_ends_after_a_note_with_a_tab_supplies_no_part_of_it(tmp_path):
    (path := tmp_path / "rows.tsv").write_text('note\ttext\n\tfirst\n"secret\tsecret"')
    document, error = stream_documents(path, MASKED_SPEC)
    assert document.text == "first"
    assert "has fewer fields" in str(error)


def test_labelled_line_of_an_unfinished_note_does_not_make_its_other_lines_rows(tmp_path):
    path = write_rows(tmp_path / "rows.csv", [["text", "label", "task", "note"], ["first", "", "", ""]])
    open_files(path, spec=MASKED_SPEC)
    append_bytes(path, b'second,1,stars,"note\npasted,1,stars,\nsecret,,,\n')
    assert open_files(path, spec=MASKED_SPEC).sample_count == 1


@pytest.mark.parametrize(
    ("content", "dialect"),
    [
        ('text,note\nfirst,\nsecond,a 5" screen', "auto"),
        ('id,text\n1,"unclosed\n2,second\n', "plain"),
        ('text,note\nfirst,"C:\\"\nsecond,\n', "rfc4180"),
        ('text,note\nfirst,"C:\\data\\"\nsecond,\n', "auto"),
        ('text,note\nfirst,\nsecond,"secret\\"\n"\n', "spark"),
    ],
)
def test_new_file_keeps_the_rows_after_a_quote_that_hides_no_cell(tmp_path, monkeypatch, content, dialect):
    monkeypatch.setattr(file_scan, "NEW_FILE_IDLE_SECONDS", 0)
    (path := tmp_path / "rows.csv").write_text(content)
    assert open_files(path, spec=MASKED_SPEC, dialect=dialect).sample_count == 2


@pytest.mark.parametrize(
    "content",
    [
        'text,label,task,note\nfirst,1,stars,\nsecond,1,stars,"note\nsecret,1,stars,\n',
        'text,note\nfirst,\nsecond,"a 5\\"\nsecret\n',
        'text,note\nfirst,\nsecond,"a 5\\"\nsecret,secret\n',
    ],
)
def test_file_that_ends_within_an_ignored_cell_supplies_none_of_its_lines(tmp_path, content):
    (path := tmp_path / "rows.csv").write_text(content)
    assert open_files(path, spec=MASKED_SPEC).sample_count == 1


def test_quoted_text_in_a_tsv_file_with_one_column_is_never_split(tmp_path):
    (path := tmp_path / "rows.tsv").write_text('text\n"first line\nsecond line"\n')
    with pytest.raises(InvalidInputError, match="--dialect"):
        read_examples(path, MASKED_SPEC)
    assert [each.text for each in read_examples(path, MASKED_SPEC, "rfc4180")] == ["first line\nsecond line"]


@pytest.mark.parametrize("delimiter", ",;|")
@pytest.mark.parametrize("directory_name", ["data", "task=stars/label=1"])
def test_stray_quotes_do_not_join_ignored_csv_columns_into_a_text(tmp_path, delimiter, directory_name):
    (directory := tmp_path / directory_name).mkdir(parents=True)
    content = 'text,note\n"first,secret\nsecond,secret\nthird\na 12",secret\nlast,secret\n'
    (directory / "a.csv").write_text(content.replace(",", delimiter))
    error, document = stream_documents(directory / "a.csv", MASKED_SPEC)
    assert "meaning differs between the dialects" in str(error)
    assert document.text == "last"


def test_note_that_stalls_after_a_cell_with_a_final_backslash_does_not_train(tmp_path, monkeypatch):
    monkeypatch.setattr(file_scan, "NEW_FILE_IDLE_SECONDS", 0)
    (path := tmp_path / "rows.csv").write_text('text,note\nfirst,\nsecond,"see, C:\\"\nthird,"secret')
    open_files(path, spec=MASKED_SPEC)
    append_bytes(path, b'\nsecret\nsecret"\n')
    monkeypatch.setattr(file_scan, "GROWING_FILE_IDLE_SECONDS", 0)
    assert open_files(path, spec=MASKED_SPEC).sample_count == 3


def test_quotes_in_two_ignored_tsv_columns_do_not_shift_a_note_into_the_text(tmp_path):
    (path := tmp_path / "rows.tsv").write_text('date\tclerk\ttext\tnote\n"\t"\tpublic\tsecret\n')
    assert [each.text for each in read_examples(path, MASKED_SPEC)] == ["public"]


def test_last_line_of_a_quoted_tsv_note_is_no_row_although_the_label_follows_it(tmp_path):
    rows = [["text", "note", "label", "task"], ["a\tb\tc", "secret\nsecret\tsecret", "1", "stars"]]
    results = list(stream_documents(write_rows(tmp_path / "rows.tsv", rows), MASKED_SPEC))
    assert results and all("meaning differs between the dialects" in str(each) for each in results)
