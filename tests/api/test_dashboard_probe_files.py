"""The dashboard uploads no ignored column, and its upload gives the probe that the command line reads."""

import csv
import io
import json
import random
from pathlib import Path

import msgspec
import pytest

import guildhall.api
from guildhall.accounting.manifest import Task
from guildhall.api.routes.probe_files import MAX_LINE_LENGTH, describe_probe_format, read_probe_file
from guildhall.data.documents import Example
from guildhall.data.probes import read_probe
from guildhall.errors import InvalidInputError
from guildhall.schemas.probe_files import ProbeFile
from tests.data.ambiguous_files import encode_lines
from tests.data.test_task_files import format_table
from tests.support.chromium import launch_chromium, requires_chromium
from tests.support.models import TEXT_SPEC
from tests.support.task_kinds import MIXED_SPEC

STATIC_DIRECTORY = Path(guildhall.api.__file__).with_name("static")
READ_SCRIPT = """async ([name, encodedData, fileFormat]) => {
    const { readProbeFile } = await import("./probe_file.js");
    const { InputError } = await import("./errors.js");
    const data = Uint8Array.from(atob(encodedData), (character) => character.charCodeAt(0));
    return readProbeFile(new File([data], name), fileFormat).catch((error) => {
        if (error instanceof InputError) return { error: error.message };
        throw error;
    });
}"""

SPAN = {"start": 0, "end": 3, "label": "drug"}
SPAN_ROWS = [
    {"text": "one", "spans": [SPAN | {"comment": "SECRET", "SECRET": None}]},
    {"text": "SECRET", "spans": [SPAN | {"answer": "reject"}]},
]

pytestmark = requires_chromium


@pytest.fixture(scope="module")
def read_upload():
    """Runs the page's module without a server."""

    def serve_file(route):
        name = route.request.url.rpartition("/")[2]
        route.fulfill(path=STATIC_DIRECTORY / name) if name else route.fulfill(content_type="text/html")

    def read_upload(name, data, spec=TEXT_SPEC, has_own_labels=True):
        arguments = (
            name,
            data if isinstance(data, bytes) else data.encode(),
            describe_probe_format(spec, has_own_labels),
        )
        return page.evaluate(READ_SCRIPT, json.loads(msgspec.json.encode(arguments)))

    with launch_chromium() as browser:
        page = browser.new_page()
        page.route("**/*", serve_file)
        page.goto("http://dashboard.test/")
        yield read_upload


def parse_upload(upload, spec=TEXT_SPEC, has_own_labels=True):
    result = read_probe_file(spec, ProbeFile(upload["format"], upload["content"], has_own_labels))
    return result.examples, result.duplicate_count


@pytest.mark.parametrize(
    ("name", "content", "has_own_labels"),
    [
        (
            "a.csv",
            '\ufeffid,Text,Label\r\nSECRET,"Two\r\nlines, ""quoted""",high\r\n\r\nSECRET,Käse,low\r\n',
            True,
        ),
        ("a.CSV", "text;label;note\none, two;high;SECRET\none, two;high;\n;;\n", True),
        ("a.tsv", 'label\ttext\tlabel name\nlow\tSay "no"\tSECRET', True),
        (
            "a.csv",
            "text,label,answer\none,low,SECRET\ntwo,low,Reject\ntext,label,answer\nthree,high,accept\n",
            True,
        ),
        (
            "a.jsonl",
            '{"text": "one", "label": 2.0, "__proto__": "SECRET", "meta": {"text": "SECRET"}}\n',
            True,
        ),
        (
            "a.json",
            ' [{"text": "one", "label": ["low"], "id": "SECRET"}, {"text": "two", "label": "high"}]',
            True,
        ),
        ("a.csv", "text,label,source,target,task\none,billing,SECRET,SECRET,intent\n", False),
        ("a.csv", "Sentence1,Sentence2,score,user\none,two,3.5,SECRET\n", False),
        ("a.tsv", "source\ttarget\tid\none\teins\tSECRET\ntwo\tzwei\tSECRET\n", False),
        ("a.csv", "text,labels,id\none,\"['a', 'c']\",SECRET\n", False),
        ("a.jsonl", '{"tokens": ["take", "aspirin"], "ner_tags": ["O", "B-drug"], "id": "SECRET"}', False),
        ("a.csv", "text,label\none,low\ntwo,low", True),
        ("a.csv", "text,label,answer\none,low,accept\nSECRET,low,ignore\n", True),
        ("a.csv", "id,text,notes\n1,one,Translation\n2,two,SECRET\n", False),
        ("a.jsonl", encode_lines(*SPAN_ROWS), False),
        (
            "a.csv",
            format_table(
                [("text", "spans"), *((each["text"], json.dumps(each["spans"])) for each in SPAN_ROWS)]
            ),
            False,
        ),
        (
            "a.jsonl",
            encode_lines({"text": "one", "tokens": [{"text": "one", "by": "SECRET"}], "answer": "accept"}),
            False,
        ),
        ("a.conll", "-DOCSTART- O\n\ntake O\naspirin B-drug\n\n", False),
        ("a.txt", "The first text.\n\nThe second text.\n", False),
    ],
    ids=lambda value: repr(str(value)[:24]),
)
def test_upload_has_no_ignored_cell_and_gives_the_commands_examples(
    read_upload, tmp_path, name, content, has_own_labels
):
    (path := tmp_path / name).write_bytes(content.encode())
    upload = read_upload(name, content, MIXED_SPEC, has_own_labels)
    assert "SECRET" not in upload["content"]
    expected = read_probe(path, MIXED_SPEC, has_own_labels=has_own_labels)
    assert parse_upload(upload, MIXED_SPEC, has_own_labels) == expected


def test_table_in_any_dialect_is_refused_or_uploaded_as_it_was_written(read_upload):
    generator, accepted_count = random.Random(0), 0
    dialects = [{}, {"quoting": csv.QUOTE_ALL}, {"escapechar": "\\", "doublequote": False}]
    dialects.append({"escapechar": "\\", "quoting": csv.QUOTE_NONE})
    for _ in range(300):
        names, delimiter = generator.sample(["text", "label", "name", "note"], 4), generator.choice(",;\t|")
        pieces = ["a", "b c", "é", "a", "b c", delimiter, delimiter, '"', "\n"]
        texts = ["".join(generator.choices(pieces, k=3)) + str(index) for index in range(4)]
        rows = [
            {"text": text, "label": "low", "name": "SECRET", "note": f"{texts[0]}SECRET"}
            for text in texts[1:]
        ]
        writer = csv.DictWriter(
            file := io.StringIO(), names, delimiter=delimiter, **generator.choice(dialects)
        )
        writer.writeheader()
        writer.writerows(rows)
        if "error" not in (upload := read_upload("a.csv", file.getvalue())):
            assert [json.loads(line)["text"] for line in upload["content"].split("\n") if line] == texts[1:]
            assert "SECRET" not in upload["content"]
            accepted_count += 1
    assert accepted_count > 100


@pytest.mark.parametrize(
    ("name", "content", "expected"),
    [
        ("a.xlsx", "PK", 'save a spreadsheet as "CSV UTF-8"'),
        ("a.csv", "", "first line must name the columns"),
        ("a.csv", "one,low\ntwo,high\n", "first line must name the columns"),
        ("a.csv", "text,label\n", "has no examples"),
        ("a.csv", "text,label\n".encode("utf-16"), "not UTF-8"),
        ("a.csv", "text,label\nKäse,low\n".encode("cp1252"), "Line 2 is not UTF-8"),
        ("a.csv", 'text,label\n"two\nlines",low\none, two,low\n', "Line 4 has 3 instead of 2 cells"),
        ("a.csv", 'text,label\n"never closed,low\n', "Line 2 has an ambiguous quote"),
        (
            "a.tsv",
            'text\tname\tlabel\n"one\tSECRET\tlow\ntwo"\tSECRET\tlow\n',
            "Line 2 has an ambiguous quote",
        ),
        (
            "a.csv",
            "text,label,name\none,low,SECRET\nname,label,text\nSECRET,low,two\n",
            "Line 3 names columns",
        ),
        ("a.csv", 'text,name,label\n"one,SECRET,low\ntwo",SECRET,low\n', "Line 2 begins a quoted cell"),
        (
            "a.csv",
            'text;name;label\n"one;SECRET;low\n\na;b;SECRET;low\n24";SECRET;low',
            "Line 2 begins a quoted",
        ),
        ("a.csv", "text,label\nNULL,low\n", "Line 2 has no text"),
        ("a.csv", "text,label\n" + "one,low\n" * 4097, "more than 4,096 examples"),
        ("a.csv", f"text,label\n{'x' * MAX_LINE_LENGTH},low\n", "Line 2 has more than 32,768 characters"),
        ("a.csv", "text,label\n" + f"{'x' * 3000},low\n" * 700, "exceed 2 MB"),
        ("a.jsonl", '{"text": "one"}\n{"text": ', "Line 2 is not valid JSON"),
        ("a.jsonl", '{"text": "one"}\nnull', "Line 2 is not a JSON object"),
        ("a.json", '[{"data": {"text": "one"}}]', 'Line 1 has no column named "text"'),
        ("a.csv", "Text\nbody;name\none;SECRET\n", "Line 2 may be a row of a table"),
        ("a.csv", "type,text\nauthor,SECRET\ntext,label\none,low\n", "Line 3 names columns"),
        ("a.csv", "id,text\n1,one\nid,email\n2,SECRET\n", "Line 3 names columns"),
        ("a.csv", "label,text\nlow,one\nlow,cut wo", "No line break ends line 3"),
        ("a.csv", "text,label\none,10\ntwo,1\nthree,1", "No line break ends line 4"),
        ("a.txt", "one\ncut wo", "No line break ends line 2"),
        ("a.csv", "text,label\n/data/upload/1/SECRET.txt,low\n", "Line 2 has the path of a file"),
        (
            "a.csv",
            "text,spans\none,\"[{'start': 0, 'note': 'SECRET'}]\"\n",
            "Line 2 has an object that is not JSON",
        ),
        ("a.csv", 'text,spans\r\n"a\r\nb c","[[3, 4, ""drug""]]"\r\n', "spans may count twice"),
        ("a.jsonl", '{"translation": {"en": "a", "de": "b", "note": "SECRET"}}', "more than two languages"),
        ("a.conll", "# SECRET\ntake O\n\n", "Line 1 seems to have further columns"),
        ("a.txt", "one\tSECRET\n", "Line 1 seems to have further columns"),
        ("a.conll", "take O\naspirin SECRET B-drug\n", "Line 2 seems to have further columns"),
    ],
    ids=lambda value: repr(value[:24]),
)
def test_malformed_or_oversized_file_is_refused_before_an_upload(read_upload, name, content, expected):
    assert expected in read_upload(name, content, MIXED_SPEC, has_own_labels=False)["error"]


@pytest.mark.parametrize(("spec", "has_own_labels"), [(MIXED_SPEC, True), (TEXT_SPEC, False)])
@pytest.mark.parametrize("name", ["a.txt", "a.conll"])
def test_format_that_cannot_be_a_probe_is_not_uploaded(read_upload, name, spec, has_own_labels):
    assert "needs a table" in read_upload(name, "one,SECRET,low\n", spec, has_own_labels)["error"]


def test_table_without_quoting_never_uploads_an_ignored_cell(read_upload):
    generator = random.Random(0)
    for _ in range(200):
        names, delimiter = generator.sample(["text", "label", "name"], 3), generator.choice(",;\t|")
        texts = generator.choices(['"one', 'two"', "three", '"four"'], k=4)
        rows = [{"text": text, "label": "low", "name": "SECRET"} for text in texts]
        lines = [names, *([row[name] for name in names] for row in rows)]
        assert "SECRET" not in str(read_upload("a.csv", "\n".join(map(delimiter.join, lines))))


def test_unknown_key_of_a_span_is_refused_without_its_name_or_value(read_upload):
    content = encode_lines({"text": "one", "spans": [SPAN | {"SECRET": "SECRET"}]})
    upload = read_upload("a.jsonl", content, MIXED_SPEC, has_own_labels=False)
    assert "SECRET" not in upload["content"]
    with pytest.raises(InvalidInputError, match="span 1 has an unknown key"):
        parse_upload(upload, MIXED_SPEC, has_own_labels=False)


def test_only_the_languages_of_the_task_are_uploaded(read_upload):
    spec = msgspec.structs.replace(
        MIXED_SPEC, tasks=(Task("memory", kind="pair-embedding", languages=("en", "de")),)
    )
    content = encode_lines({"translation": {"EN_gb": "one", "enm": "SECRET", "de": "eins", "note": "SECRET"}})
    upload = read_upload("a.jsonl", content, spec, has_own_labels=False)
    assert "SECRET" not in upload["content"]
    assert parse_upload(upload, spec, has_own_labels=False) == (
        [Example("one", "memory", text_pair="eins")],
        0,
    )


def test_servers_error_names_the_line_of_the_users_file(read_upload):
    upload = read_upload("a.csv", 'text,label\n"two\nlines",low\n\nthree,\n')
    with pytest.raises(InvalidInputError, match=r"^line 5: label is missing$"):
        parse_upload(upload)


@pytest.mark.parametrize(
    ("file", "expected"),
    [
        (ProbeFile("jsonl", "\n" + "[" * (MAX_LINE_LENGTH + 1)), "^line 2: has more than 32768 characters"),
        (ProbeFile("txt", 'text\tlabels\none\t"[1,\n2]"'), "^line 1: has a tab"),
        (ProbeFile("jsonl", "[" * MAX_LINE_LENGTH), "^line 1: expected one JSON object"),
        (ProbeFile("conll", "\x1f\x8b"), "^has no column of tags"),
        (ProbeFile("txt", "one\n" * 4097), "^has more than 4096 examples"),
    ],
    ids=["long line", "table", "nesting", "binary", "many rows"],
)
def test_server_bounds_a_file_that_no_page_has_checked(file, expected):
    with pytest.raises(InvalidInputError, match=expected):
        read_probe_file(MIXED_SPEC, file)
