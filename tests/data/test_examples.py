import json

import pyarrow.parquet
import pytest
from msgspec.structs import asdict, replace

from guildhall.accounting.manifest import Task
from guildhall.data.examples import Example, encode_examples, read_examples
from guildhall.errors import InvalidInputError
from tests.support.models import TEXT_SPEC

EXAMPLES = [Example('Café, "great"\nreally', "sentiment", "positive"), Example("fine", "stars", "2")]
JSON_LINES = "".join(json.dumps(asdict(example), ensure_ascii=False) + "\n" for example in EXAMPLES)
CSV_TEMPLATE = 'text{0}task{0}label\n"Café, ""great""\nreally"{0}sentiment{0}positive\nfine{0}stars{0}2\n'
CSV = CSV_TEMPLATE.format(",")
VALID_FILES = {
    "plain.jsonl": JSON_LINES,
    "windows.JSONL": "\ufeff" + JSON_LINES.replace("\n", "\r\n \r\n"),
    "numeric_label.ndjson": JSON_LINES.replace('"2"', '2.0, "id": [1]').rstrip(),
    "letter_case.jsonl": JSON_LINES.replace("label", " Label").replace("positive", "POSITIVE "),
    "plain.csv": CSV,
    "windows.csv": "\ufeff" + CSV.replace("\n", "\r\n"),
    "semicolons.csv": "sep=;\n" + CSV_TEMPLATE.format(";"),
    "tabs.tsv": CSV_TEMPLATE.format("\t"),
    "spaces.csv": CSV_TEMPLATE.format(", "),
    "title_and_empty_rows.csv": f"Reviews, March\n\n{CSV},,\n\n",
    "repeated_header.csv": CSV.replace("fine", "text,task,label\nfine"),
    "trailing_delimiters.csv": CSV.replace("label\n", "LABEL,\n").replace("2\n", "2,,\n"),
}
INVALID_FILES = {
    "truncated.jsonl": (JSON_LINES + '{"text": "secret', "line 3: expected one JSON object per line"),
    "array.json": ('[{"text": "secret"}]', "line 1: expected one JSON object per line"),
    "nested.jsonl": ('{"secret": ' + "[" * 100_000, "line 1: expected one JSON object per line"),
    "long_line.jsonl": ("secret" * 200_000, "line 1: exceeds 1048576 characters"),
    "no_label.jsonl": ('{"text": "secret"}', "line 1: has no 'label' column"),
    "no_task.jsonl": ('{"text": "secret", "label": 1}', "line 1: task is missing; expected one of 'sent"),
    "list_text.jsonl": ('{"text": ["secret"], "label": 1}', "line 1: text has type list"),
    "empty.jsonl": ("\n", "has no examples"),
    "shifted.csv": (CSV + "1,stars,secret\n", "line 5: label of task='stars' is unknown"),
    "empty_text.csv": (CSV + " ,stars,1\n", "line 5: text is empty"),
    "short_row.csv": (CSV + "secret,stars\n", "line 5: label of task='stars' is missing"),
    "unquoted.csv": ("label,task,text,\n1,stars,secret, secret\n", "line 2: has 4 fields"),
    "unbalanced.csv": (CSV + '"secret,stars,1\nsecret,stars,1\n', "line 5: has unbalanced double quotes"),
    "no_header.csv": ("secret,stars,1\n", "none of the first 20 lines is a header"),
    "duplicate_column.csv": ("text,Text,label\n", "line 1: has more than one 'text' column"),
    "text.parquet": ("secret" * 5, "is not a valid Parquet file"),
    "workbook.xlsx": ("secret", "expected a file whose extension is one of"),
}


@pytest.mark.parametrize("name", VALID_FILES)
def test_ordinary_variant_gives_the_clean_examples(tmp_path, name):
    (tmp_path / name).write_bytes(VALID_FILES[name].encode())
    assert read_examples(tmp_path / name, TEXT_SPEC) == EXAMPLES


@pytest.mark.parametrize("name", INVALID_FILES)
def test_error_names_the_file_and_line_but_not_the_text(tmp_path, name):
    content, message = INVALID_FILES[name]
    (tmp_path / name).write_bytes(content.encode())
    with pytest.raises(InvalidInputError) as error:
        read_examples(tmp_path / name, TEXT_SPEC)
    assert str(error.value).startswith(f"{tmp_path / name}: {message}")
    assert "secret" not in str(error.value)


@pytest.mark.parametrize(("encoding", "line_number"), [("cp1252", 2), ("utf-16", 1)])
def test_other_encoding_is_refused(tmp_path, encoding, line_number):
    (tmp_path / "data.csv").write_text(CSV, encoding)
    with pytest.raises(InvalidInputError, match=f"line {line_number}: is not valid UTF-8"):
        read_examples(tmp_path / "data.csv", TEXT_SPEC)


def test_parquet_is_read_across_row_groups_and_errors_name_the_row(tmp_path):
    path = tmp_path / "data.parquet"
    columns = {"id": [1, 2, 3], "Text": ["good", None, "bad"], "label": [3, None, 1]}
    pyarrow.parquet.write_table(pyarrow.table(columns), path, row_group_size=2)
    examples = read_examples(path, replace(TEXT_SPEC, tasks=TEXT_SPEC.tasks[1:]))
    assert examples == [Example("good", "stars", "3"), Example("bad", "stars", "1")]
    with pytest.raises(InvalidInputError, match="row 3: label of task='stars' is unknown"):
        read_examples(path, replace(TEXT_SPEC, tasks=(Task("stars", ("2", "3")),)))


def test_labels_that_differ_only_in_case_require_the_exact_spelling():
    spec = replace(TEXT_SPEC, tasks=(Task("unit", ("mW", "MW")),))
    assert encode_examples(spec, [Example("a", "unit", "MW")]).labels.tolist() == [1]
    with pytest.raises(InvalidInputError, match=r"examples\[0\]: label of task='unit' is unknown"):
        encode_examples(spec, [Example("a", "unit", "mw")])


def test_text_is_normalized_padded_and_truncated():
    texts = ["Café's open", "CAFE\u0301\u2019s\u00a0open\n", "word " * 20, "很好吃"]
    batch = encode_examples(TEXT_SPEC, [Example(text, "stars", "3") for text in texts])
    assert batch.lengths.tolist() == (batch.tokens > 0).sum(1).tolist() == [4, 4, 8, 3]
    assert batch.tokens[0].tolist() == batch.tokens[1].tolist()
    assert (batch.tasks.tolist(), batch.labels.tolist()) == ([1] * 4, [2] * 4)


@pytest.mark.parametrize("delimiter", "\t,")
@pytest.mark.parametrize("template", ["{text}|{task}|{label}", "{task}|{label}|{text}"])
def test_literal_quotes_that_join_rows_are_refused(tmp_path, template, delimiter):
    rows = [("text", "task", "label"), ('"Big', "stars", "1"), ("ok", "stars", "2"), ('27"', "stars", "2")]
    lines = [template.format(text=text, task=task, label=label) for text, task, label in rows]
    (tmp_path / "rows.tsv").write_text("\n".join(lines).replace("|", delimiter))

    with pytest.raises(InvalidInputError, match="line 2: a double quote joins 3 lines"):
        read_examples(tmp_path / "rows.tsv", TEXT_SPEC)


def test_parquet_page_with_a_wrong_checksum_is_refused(tmp_path):
    path = tmp_path / "rows.parquet"
    table = pyarrow.Table.from_pylist([asdict(example) for example in EXAMPLES])
    pyarrow.parquet.write_table(table, path, compression="none", write_page_checksum=True)
    path.write_bytes(path.read_bytes().replace(b"fine", b"poor"))

    with pytest.raises(InvalidInputError, match="checksum"):
        read_examples(path, TEXT_SPEC)
