"""A CSV or TSV file gives the texts that its writer was given, or withholds them with the cause."""

import contextlib
import csv
import io
import itertools
import random

import pytest

from guildhall.data import delimited, formats
from guildhall.data.examples import Document, Example, read_examples, stream_documents
from guildhall.data.index import blocks, file_scan
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.report import list_problems
from guildhall.data.tokenizer import HashingTokenizer
from guildhall.errors import InvalidInputError
from tests.data.test_file_dataset import append_bytes, assert_samples, open_catalog, open_files
from tests.support.masked_tokens import MASKED_SPEC
from tests.support.models import TEXT_SPEC

# The setting that names each writer's dialect.
WRITERS = {
    "rfc4180": "rfc4180",
    "rfc4180-quote-all": "rfc4180",
    "spark": "spark",
    "mysql": "mysql",
    "mysql-enclosed": "mysql",
    "mysql-batch": "mysql",
    "postgresql": "postgresql",
    "plain": "plain",
}
HEADERS = [("text", "note"), ("note", "text"), ("id", "text", "note"), ("id", "note", "text"), ("text",)]


def format_cell(cell, writer, delimiter):
    if writer.startswith("rfc4180"):
        stream = io.StringIO()
        quoting = csv.QUOTE_ALL if writer.endswith("all") else csv.QUOTE_MINIMAL
        csv.writer(stream, delimiter=delimiter, quoting=quoting).writerow([cell])
        return stream.getvalue().removesuffix("\r\n")
    escaped = cell.replace("\\", "\\\\")
    if writer == "spark":
        return '"' + escaped.replace('"', '\\"') + '"' if set(cell) & {delimiter, '"', "\n"} else cell
    if writer == "mysql-enclosed":
        return '"' + escaped.replace('"', '\\"').replace("\n", "\\\n") + '"'
    if writer == "mysql":
        return escaped.replace("\n", "\\\n").replace(delimiter, f"\\{delimiter}")
    if writer in ("mysql-batch", "postgresql"):
        return escaped.replace("\n", "\\n").replace(
            delimiter, "\\t" if delimiter == "\t" else f"\\{delimiter}"
        )
    return cell


def format_rows(rows, writer, delimiter):
    lines = (delimiter.join(format_cell(cell, writer, delimiter) for cell in row) for row in rows)
    return "".join(f"{line}\n" for line in lines).encode()


def create_table(generator, writer):
    """Return the delimiter, the header and the rows. Only texts have the letter w, and only other cells x."""
    is_tab_only = writer in ("mysql", "mysql-batch", "postgresql", "plain")
    delimiter = "\t" if is_tab_only else generator.choice(",;\t|")
    header = generator.choice(HEADERS if delimiter in ",\t" else HEADERS[:-1])
    specials = ['"', "\\", " ", "n", "é", *([] if writer == "plain" else [delimiter, "\n"])]
    pieces = generator.sample(specials, generator.randint(1, len(specials)))

    def create_cell(word):
        cell = [word, *generator.choices([*pieces, word], k=generator.randint(0, 5))]
        generator.shuffle(cell)
        return "".join(cell)

    row_count = generator.choice([1, 2, 3, 5, 30])
    rows = [
        [create_cell(f"w{index}" if name == "text" else "x") for name in header] for index in range(row_count)
    ]
    return delimiter, header, rows


def read_texts(path, dialect="auto"):
    return [each.text for each in stream_documents(path, MASKED_SPEC, dialect) if isinstance(each, Document)]


@pytest.fixture
def sample_texts(monkeypatch):
    """The texts of the samples that datasets have read."""
    texts = []
    monkeypatch.setattr(HashingTokenizer, "count_samples", lambda self, text: 1)
    monkeypatch.setattr(HashingTokenizer, "split_text", lambda self, text: texts.append(text) or [[1, 2]])
    return texts


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("is_named", [False, True], ids=["auto", "named"])
def test_truncated_and_appended_table_gives_no_wrong_text(
    tmp_path, monkeypatch, sample_texts, writer, is_named
):
    monkeypatch.setattr(formats, "CHUNK_BYTES", 100)
    monkeypatch.setattr(delimited, "LOOKAHEAD_BYTES", 50)
    monkeypatch.setattr(blocks, "BLOCK_BYTES", 1)
    # A last line without a line break waits, as it does for an hour while its file grows.
    monkeypatch.setattr(file_scan.FileScan, "_wait_for_last_row", lambda *arguments: False)
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    dialect = WRITERS[writer] if is_named else "auto"
    (first_path := tmp_path / "first.txt").write_text("first\n")
    row_count = used_count = 0
    for seed in range(40):
        generator = random.Random(seed)
        delimiter, header, rows = create_table(generator, writer)
        content = format_rows([header, *rows], writer, delimiter)
        expected = [row[header.index("text")].strip() for row in rows]
        # The same bytes are a quoted cell, which is the documented reading.
        unquoted = [text[1:-1].replace('""', '"').strip() for text in expected if text[0] == text[-1] == '"']
        allowed = {*expected, *(unquoted if not is_named and delimiter == "\t" else ())}
        path = tmp_path / f"{seed}.{'tsv' if delimiter == chr(9) else 'csv'}"
        offsets = [0, *sorted(generator.choices(range(len(content)), k=3)), len(content)]
        for start, end in itertools.pairwise(offsets):
            append_bytes(path, content[start:end])
            dataset = open_files(first_path, path, spec=MASKED_SPEC, dialect=dialect)
            sample_texts.clear()
            dataset.read_batch(range(1, dataset.sample_count))
            assert set(sample_texts) <= allowed, f"{seed=}"
        if sample_texts != expected and not set(sample_texts) & set(unquoted):
            assert not is_named, f"{seed=}"
            problems = list_problems(Catalog((first_path,), MASKED_SPEC, tmp_path / "cache"))
            assert any("`dialect`" in problem for problem in problems), f"{seed=}"
        row_count += len(rows)
        used_count += len(sample_texts)
    assert used_count > row_count / 2


@pytest.mark.parametrize("writer", [name for name in WRITERS if name != "plain"])
def test_rows_appended_after_a_crash_expose_no_ignored_cell(tmp_path, writer):
    path, used_count = tmp_path / "rows.csv", 0
    for seed in range(300):
        generator = random.Random(seed)
        delimiter, header, rows = create_table(generator, writer)
        if header != ("id", "text", "note"):
            continue
        content = format_rows(rows, writer, delimiter)
        damaged = content[: generator.randrange(len(content))] + content
        path.write_bytes(format_rows([header], writer, delimiter) + damaged)
        texts = read_texts(path, WRITERS[writer])
        assert [text for text in texts if "x" in text] == [], f"{seed=}"
        used_count += len(texts)
    assert used_count > 300


@pytest.mark.parametrize("dialect", ["auto", *sorted(set(WRITERS.values()))])
def test_each_block_of_random_bytes_has_the_rows_of_its_chunk(tmp_path, dialect):
    """The index counts the rows of a chunk, and a visit parses one block."""
    path = tmp_path / "rows.csv"
    for seed in range(300):
        generator = random.Random(seed)
        delimiter = generator.choice(",\t|")
        specials = ['"', '""', "\\", '\\"', "\\n", "\\\n", "\r", "\n", ",", " ", "\0" * 4, "\ufeff"]
        pieces = [*generator.sample(specials, 4), *["w"] * generator.choice([4, 30])]
        header = generator.choice([*HEADERS, ("text", "label", "note")])
        rows = [header, *(["".join(generator.choices(pieces, k=2)) for _ in header] for _ in range(12))]
        lines = (",".join(row[: generator.choice([2, *[3] * 5]) + (row is header)]) for row in rows)
        content = generator.choice(["\n", "\r", "\r\n"]).join(lines)
        path.write_bytes(content.replace(",", delimiter).encode())
        layout = formats.read_layout(path, dialect)
        with contextlib.suppress(InvalidInputError):
            for chunk in formats.read_chunks(path, layout, layout.start, dialect):
                chunk_rows = list(formats.parse_rows(chunk.content, chunk.layout))
                ends = sorted({0, *(end for end, _, _ in chunk_rows)})
                block_rows = [
                    row
                    for start, end in itertools.pairwise(ends)
                    for row in formats.parse_rows(chunk.content[start:end], chunk.layout)
                ]
                expected = [values for _, _, values in chunk_rows if isinstance(values, dict)]
                assert [values for _, _, values in block_rows if isinstance(values, dict)] == expected, seed


@pytest.mark.parametrize("delimiter", "\t,")
@pytest.mark.parametrize("line_break", ["\n", "\r\n"])
def test_mysql_line_break_stays_in_its_text(tmp_path, delimiter, line_break):
    texts = [f"Order {index} has not arrived.{line_break}Please, call me." for index in range(100)]
    rows = [
        ("id", "text", "email"),
        *((str(index), text, "a@example.org") for index, text in enumerate(texts)),
    ]
    (path := tmp_path / "tickets.tsv").write_bytes(format_rows(rows, "mysql", delimiter))
    assert read_texts(path) == [text.replace("\r", "") for text in texts]


def test_spark_doubles_backslashes_only_in_quoted_cells(tmp_path):
    texts = [
        'open "C:\\data"',
        "open C:\\data, please",
        "share \\\\files\nis down",
        "open C:\\data \\\\files",
    ]
    (path := tmp_path / "part.csv").write_bytes(
        format_rows([["text"], *([text] for text in texts)], "spark", ",")
    )
    assert read_texts(path) == texts


@pytest.mark.parametrize("content", ['text,note\n"a\\\\b, c",\nlast,"\\', "text\tnote\na\\\\b\t\nlast\t\\"])
def test_truncated_escape_is_no_evidence_against_its_dialect(tmp_path, content):
    (path := tmp_path / "rows.csv").write_text(content)
    assert read_texts(path) == []


def test_null_of_a_database_is_a_blank_cell(tmp_path):
    (path := tmp_path / "rows.tsv").write_text("text\tlabel\none\\ttwo\t\\N\n\\N\t\\N\n")
    for dialect in "mysql", "postgresql":
        assert read_examples(path, MASKED_SPEC, dialect) == [Example("one\ttwo", "text")]


def test_setting_resolves_ambiguous_rows_of_an_existing_index(tmp_path):
    (path := tmp_path / "rows.csv").write_text('text,task,label\nfine,stars,1\n"a, \\\\b",stars,2\n')
    (refused_path := tmp_path / "rows.tsv").write_text("text\ttask\tlabel\none\\ntwo\tstars\t3\n")
    assert_samples(open_files(path, refused_path), [Example("fine", "stars", "1")])
    assert ["set `dialect`" in problem for problem in list_problems(open_catalog(path))] == [True, True]
    for dialect, texts in [
        ({"*.tsv": "postgresql"}, ["fine", "", "one\ntwo"]),
        ({"*.tsv": "plain", "*": "spark"}, ["fine", "a, \\b", "one\\ntwo"]),
        ("rfc4180", ["fine", "a, \\\\b", "one\\ntwo"]),
    ]:
        expected = [Example(text, "stars", str(label)) for label, text in enumerate(texts, 1) if text]
        assert_samples(open_files(path, refused_path, dialect=dialect), expected)


@pytest.mark.parametrize(
    "later_rows",
    [
        "id,note,text,label,task\n2,secret,second,2,stars\n",
        '\ufeff"Task","Label","Text"\r\nstars,2,second\r\n',
        "Export of March\n\nid;email;note;text;task;label\n2;secret;a, b, c, d, e;second;stars;2\n",
    ],
)
@pytest.mark.parametrize("is_appended_later", [False, True])
def test_later_header_names_the_columns_of_its_rows(tmp_path, later_rows, is_appended_later):
    (path := tmp_path / "rows.csv").write_text("id,text,note,label,task\n1,first,secret,1,stars\n")
    for line in later_rows.splitlines(keepends=True):
        if is_appended_later:
            open_files(path)
        append_bytes(path, line.encode())
    append_bytes(path, b"id,text,note,label,task\n3,third,secret,3,stars\n")
    texts = "first", "second", "third"
    assert_samples(
        open_files(path), [Example(text, "stars", str(label)) for label, text in enumerate(texts, 1)]
    )


@pytest.mark.parametrize(
    "content",
    [
        "id,text,note\n1,first,\nid,note,body\n2,secret,second\n",
        "id,text,note\n1,first,\n2id,note,text\n3,secret,second\n",
        'id,text,note\n1,first,\n2,"cut off\nid,note,text\n3,secret,"second"\n4,secret,third\n',
        "id,text\n1,first\ntext,email\nsecond,secret\n",
        # The second file has no text column.
        "id,text\n1,first\nid,email\n2,secret\n",
        "user_id,text,note\n1,first,\nuser_id,E-mail address (private),2nd phone\n2,secret,5\n",
        "text,task\nfirst,\nemail,task\nsecret,\n",
        # The first file has no final line break.
        "text,email\nfirst,\nlast,a@example.orgemail,text\nsecret,second\n",
        "email,text\n,first\n,The end.text,email\nsecond,secret\n",
        # Two appended files have the same header.
        "text,note\nfirst,\nemail,text\nsecret,second\nemail,text\nsecret,third\n",
    ],
)
def test_rows_after_a_header_that_cannot_be_applied_are_withheld(tmp_path, content):
    (path := tmp_path / "rows.csv").write_text(content)
    assert read_texts(path) == ["first"]
    with pytest.raises(InvalidInputError, match="from line 3 on: has a line that may be another header"):
        read_examples(path, MASKED_SPEC)


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("type,text\ntext,hello\ntext,bye\n", ["hello", "bye"]),
        ("id,type,text\n1,text,hello\n", ["hello"]),
        ("label\ttext\n\tFix the box, text, label, and task\n", ["Fix the box, text, label, and task"]),
        ("text\tlabel\nI sent id,text,label,task\t\n", ["I sent id,text,label,task"]),
        ("text,spam\nWin now,spam\n", ["Win now"]),
        ("id\ttext\n1\tCall, text, or write\n", ["Call, text, or write"]),
        (
            'id,text,note\n1,"a, b\nid,note,text\nc",secret\n2,last,secret\n',
            ["a, b\nid,note,text\nc", "last"],
        ),
    ],
)
def test_column_names_within_rows_are_no_header(tmp_path, content, expected):
    (path := tmp_path / "rows.csv").write_text(content)
    assert [each.text for each in read_examples(path, MASKED_SPEC)] == expected


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("id,text,note\n1,first,\n2,joined,secretid,text,note\n3,last,secret\n", ["first", "last"]),
        ("id,text\n1,first\nid,text,label\n2,last,\n", ["first", "last"]),
        ("text,note\nfirst,\nid,text,note\n2,last,secret\n", ["first", "last"]),
        ("note,text\n,first\n,Send a box, label, or 2 bags\n,last\n", ["first", "last"]),
        ("text\nCall, text, or write\nlast\n", ["Call, text, or write", "last"]),
    ],
)
def test_rows_after_a_line_with_extra_cells_are_used(tmp_path, content, expected):
    (path := tmp_path / "rows.tsv").write_text(content)
    assert read_texts(path) == expected


@pytest.mark.parametrize(
    "content",
    [
        "text\tnote\nfirst\t\nDear all,\n\nfragment\tsecret\nlast\t\n",
        "note\ttext\n\tfirst\nsecret\tfragment\nits second line\n\tlast\n",
        "note,text,other\n,first,\nsecret,secret,shifted,\n,last,\n",
        "id\ttext\tnote\n1\tfirst\t\n2\tfragment\nits second line\tsecret\n3\tlast\t\n",
        'text,note\nfirst,\ncut,"secret\nsecret,secret\nsecnext,"a\nsecret,secret\n"\nlast,"a,b,c"\n',
        'text,note\nfirst,\ncut,\0\0\0\0\nsecret,secret\nsecret"\nlast,\n',
        'text,note\nfirst,\n"Fine" she said,secret\nlast,"a, b"\n',
    ],
)
def test_damaged_record_supplies_no_fragment(tmp_path, monkeypatch, sample_texts, content):
    monkeypatch.setattr(blocks, "BLOCK_BYTES", 1)
    (path := tmp_path / "rows.csv").write_text(content)
    dataset = open_files(path, spec=MASKED_SPEC)
    dataset.read_batch(range(dataset.sample_count))
    assert sample_texts == read_texts(path) == ["first", "last"]


def test_unclosed_quote_beyond_the_row_limit_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(formats, "MAX_ROW_BYTES", 2 << 20)
    (path := tmp_path / "rows.csv").write_text('text,task,label\n"' + f"{'secret' * 99},stars,1\n" * 5000)
    with pytest.raises(InvalidInputError, match=r"exceeds 2097152 bytes; .* --dialect"):
        read_examples(path, TEXT_SPEC)


def test_marker_of_a_missing_text_does_not_train(tmp_path):
    (path := tmp_path / "rows.csv").write_text("text,note\nNULL,x\nNA,y\nNA is short,z\n")
    assert read_texts(path) == ["NA is short"]
