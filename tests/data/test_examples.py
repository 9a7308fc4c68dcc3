import gzip
import json
import shutil

import pyarrow.parquet
import pytest
from hypothesis import given, strategies
from msgspec.structs import asdict, replace

from guildhall.accounting.manifest import Task
from guildhall.data import formats
from guildhall.data.examples import Example, encode_examples, read_examples
from guildhall.data.tokenizer import HashingTokenizer
from guildhall.errors import InvalidInputError
from tests.support.masked_tokens import MASKED_SPEC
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
    "unused_columns.jsonl": JSON_LINES.replace(
        "{", '{"a": NaN, "a": "\\ud83d\udce9", "b": ' + "9" * 5000 + ", "
    ),
    "concatenated.jsonl": JSON_LINES.replace("{", "\ufeff{"),
    "plain.csv": CSV,
    "classic_mac.csv": CSV.replace("\n", "\r"),
    "spark.csv": CSV.replace('""', '\\"'),
    "quoted_header.csv": '\ufeff"text","task","label"' + CSV.removeprefix("text,task,label"),
    "unused_columns.csv": CSV.replace("label\n", "label,a,a\n").replace(
        "2\n", f"2,\0\udce9,{'x' * 2_000_000}\n"
    ),
    "windows.csv": "\ufeff" + CSV.replace("\n", "\r\n"),
    "semicolons.csv": "sep=;\n" + CSV_TEMPLATE.format(";"),
    "tabs.tsv": CSV_TEMPLATE.format("\t"),
    "spaces.csv": CSV_TEMPLATE.format(", "),
    "title_and_empty_rows.csv": f"Reviews, March\n\n{CSV},,\n \t\n\n",
    "repeated_header.csv": CSV.replace("fine", "text,task,label\nfine"),
    "trailing_tabs.tsv": 'task\tlabel\ttext\t\nsentiment\tpositive\t"Café, ""great""\nreally"\t\n'
    "stars\t2\tfine\t\n",
    "trailing_delimiters.csv": CSV.replace("label\n", "LABEL,\n").replace("2\n", "2,,\n"),
}
INVALID_FILES = {
    "truncated.jsonl": (JSON_LINES + '{"text": "secret', "line 3: expected one JSON object per line"),
    "array.jsonl": ('[{"text": "secret"}]', "line 1: expected one JSON object per line"),
    "nested.jsonl": ('{"secret": ' + "[" * 100_000, "line 1: expected one JSON object per line"),
    "long_line.jsonl": ("secret" * 400_000, "the line at byte offset 0 exceeds 2097152 bytes"),
    "no_label.jsonl": (
        '{"text": "secret"}',
        "line 1: has no label, and the model has no task for unlabelled",
    ),
    "unlabelled.txt": ("\nsecret\n", "line 2: has no label"),
    "repeated_key.jsonl": ('{"text": "secret", "label": 1, "label": 2}', "line 1: has more than one 'label'"),
    "joined_objects.jsonl": (JSON_LINES.replace("}\n", "}"), "line 1: expected one JSON object per line"),
    "columns.json": ('{"text": {"0": "secret"}, "label": {"0": 1}}', "line 1: label has type object"),
    "uncompressed.csv.gz": ("secret" * 5, "cannot be read"),
    "no_task.jsonl": ('{"text": "secret", "label": 1}', "line 1: task is missing; expected one of 'sent"),
    "list_text.jsonl": ('{"text": ["secret"], "task": "stars", "label": 1}', "line 1: text has type list"),
    "empty.jsonl": ("\n", "has no examples"),
    "shifted.csv": (CSV + "1,stars,secret\n", "line 5: label of task='stars' is unknown"),
    "empty_text.csv": (CSV + " ,stars,1\n", "line 5: text is empty"),
    "short_row.csv": (CSV + "secret,stars\n", "line 5: has fewer fields than the 3 of the header"),
    "unquoted.csv": ("label,task,text,\n1,stars,secret, secret\n", "line 2: has more fields than the 3"),
    "unbalanced.csv": (CSV + '"secret,stars,1\nsecret,stars,1\n', "from line 5 on: a double quote is never"),
    "stray_quote.csv": ('text,task,label\n"secret" word,stars,1\n', "line 2: has unbalanced double quotes"),
    "no_header.csv": ("secret,stars,1\n", "none of the first 20 lines is a header"),
    "duplicate_column.csv": ("text,Text,label\n", "line 1: has more than one 'text' column"),
    "hadoop.csv.lz4": ("\0\0\0\6\0\0\0\7`secret", "cannot be read: it lacks the LZ4 frame format"),
    "long.csv.zst": ("(\udcb5/\udcfd\0\udca81\0\0secret", "cannot be read: `zstd --long` wrote it"),
    "rows.tar.gz": ("secret", "has the format tar, which cannot be read"),
    "text.parquet": ("secret" * 5, "is not a valid Parquet file"),
    "workbook.xlsx": ("secret", "expected a file whose extension is one of"),
}


@pytest.mark.parametrize("name", VALID_FILES)
def test_ordinary_variant_gives_the_clean_examples(tmp_path, name):
    (tmp_path / name).write_bytes(VALID_FILES[name].encode(errors="surrogateescape"))
    assert read_examples(tmp_path / name, TEXT_SPEC) == EXAMPLES


@pytest.mark.parametrize("name", INVALID_FILES)
def test_error_names_the_file_and_line_but_not_the_text(tmp_path, monkeypatch, name):
    monkeypatch.setattr(formats, "MAX_ROW_BYTES", 2 << 20)
    content, message = INVALID_FILES[name]
    (tmp_path / name).write_bytes(content.encode(errors="surrogateescape"))
    with pytest.raises(InvalidInputError) as error:
        read_examples(tmp_path / name, TEXT_SPEC)
    assert str(error.value).startswith(f"{tmp_path / name}: {message}")
    assert "secret" not in str(error.value)


@pytest.mark.parametrize(
    ("encoding", "message"),
    [
        ("cp1252", "line 2: is not valid UTF-8.*Windows-1252"),
        ("utf-16", "has the UTF-16 encoding"),
        ("utf-16-be", "UTF-16"),
        ("utf-32", "has the UTF-32 encoding"),
    ],
)
def test_other_encoding_is_named(tmp_path, encoding, message):
    (tmp_path / "data.csv").write_text(CSV, encoding)
    with pytest.raises(InvalidInputError, match=message):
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


def test_text_is_normalized_padded_and_split():
    texts = ["Café's open", "CAFE\u0301\u2019s\u00a0open\n", "word " * 20, "很好吃"]
    batch = encode_examples(TEXT_SPEC, [Example(text, "stars", "3") for text in texts])
    assert batch.lengths.tolist() == (batch.tokens > 0).sum(1).tolist() == [4, 4, 6, 7, 7, 3]
    assert batch.tokens[0].tolist() == batch.tokens[1].tolist()
    assert (batch.tasks.tolist(), batch.labels.tolist()) == ([1] * 6, [2] * 6)


def test_samples_of_a_long_document_have_all_of_its_tokens():
    text = " ".join(f"word{index}," for index in range(2000))
    batch = encode_examples(TEXT_SPEC, [Example(text, "stars", "3")])
    expected = HashingTokenizer(TEXT_SPEC.vocabulary_size, 4000).encode_text(text)
    assert batch.tokens[batch.create_mask()].tolist() == expected
    with pytest.raises(InvalidInputError, match="exceed max_sample_count=100"):
        encode_examples(TEXT_SPEC, [Example(text, "stars", "3")], max_sample_count=100)


@given(strategies.text(strategies.characters(max_codepoint=127)) | strategies.text())
def test_sample_count_equals_the_number_of_samples(text):
    tokenizer = HashingTokenizer(100, 1)
    assert tokenizer.count_samples(text) == len(tokenizer.split_text(text))


@pytest.mark.parametrize("template", ["{},stars,1", "stars,1,{}"])
def test_literal_quotes_are_kept_in_tsv_and_refused_where_they_join_csv_rows(tmp_path, template):
    texts = ['"Big', "ok", '27"', '"Fine" she said', '"']
    header = template.format("text").replace("stars,1", "task,label")
    content = "\n".join([header, *map(template.format, texts), ""])
    (tmp_path / "rows.csv").write_text(content)
    (tmp_path / "rows.tsv").write_text(content.replace(",", "\t"))

    assert read_examples(tmp_path / "rows.tsv", TEXT_SPEC) == [Example(text, "stars", "1") for text in texts]
    with pytest.raises(InvalidInputError, match=r"line 2: has quotes or backslashes .* --dialect"):
        read_examples(tmp_path / "rows.csv", TEXT_SPEC)


def test_file_that_ends_within_an_ignored_cell_is_refused(tmp_path):
    (tmp_path / "rows.tsv").write_text('text\tnote\nfirst\tnone\nsecond\t"private\nsecret text\tmore\n')
    with pytest.raises(InvalidInputError, match="from line 3 on: a double quote is never closed"):
        read_examples(tmp_path / "rows.tsv", MASKED_SPEC)


def test_partitioned_parquet_takes_columns_from_directory_names(tmp_path):
    table = pyarrow.Table.from_pylist([asdict(example) for example in EXAMPLES])
    pyarrow.parquet.write_to_dataset(table, tmp_path, partition_cols=["task", "label"])
    (tmp_path / "_SUCCESS").touch()
    assert read_examples(tmp_path, TEXT_SPEC) == EXAMPLES


@pytest.mark.parametrize(("suffix", "codec"), formats.CODECS.items())
def test_truncated_compressed_file_is_refused(tmp_path, suffix, codec):
    path = tmp_path / f"rows.jsonl{suffix}"
    with pyarrow.CompressedOutputStream(path, codec) as stream:
        stream.write(JSON_LINES.encode())
    data = path.read_bytes()
    path.write_bytes(data * 2)
    assert read_examples(path, TEXT_SPEC) == EXAMPLES * 2
    path.write_bytes(data + data[:-2])
    with pytest.raises(InvalidInputError, match="cannot be read"):
        read_examples(path, TEXT_SPEC)


@pytest.mark.parametrize("padding_bytes", [1, 512, 10240])
def test_zero_padding_after_each_gzip_member_is_ignored(tmp_path, padding_bytes):
    path = tmp_path / "rows.csv.gz"
    path.write_bytes((gzip.compress(CSV.encode()) + bytes(padding_bytes)) * 2)
    assert read_examples(path, TEXT_SPEC) == EXAMPLES * 2


def test_plain_rows_after_a_gzip_member_are_refused_without_being_quoted(tmp_path):
    path = tmp_path / "rows.csv.gz"
    path.write_bytes(gzip.compress(CSV.encode()) + b"secret,stars,1\n")
    with pytest.raises(InvalidInputError, match=r"all or part of it is not gzip data$"):
        read_examples(path, TEXT_SPEC)


@pytest.mark.parametrize(
    ("archive_format", "name", "expected"),
    [("gztar", "a.csv.gz", "tar"), ("gztar", "a.jsonl", "gzip"), ("zip", "a.txt", "zip")],
)
def test_archive_or_codec_that_the_extension_omits_is_named(tmp_path, archive_format, name, expected):
    (tmp_path / "rows.csv").write_bytes(CSV.encode())
    shutil.move(
        shutil.make_archive(tmp_path / "archive", archive_format, tmp_path, "rows.csv"), tmp_path / name
    )
    with pytest.raises(InvalidInputError, match=f"contains {expected} data"):
        read_examples(tmp_path / name, TEXT_SPEC)


def test_parquet_page_with_a_wrong_checksum_is_refused(tmp_path):
    path = tmp_path / "rows.parquet"
    table = pyarrow.Table.from_pylist([asdict(example) for example in EXAMPLES])
    pyarrow.parquet.write_table(table, path, compression="none", write_page_checksum=True)
    path.write_bytes(path.read_bytes().replace(b"fine", b"poor"))

    with pytest.raises(InvalidInputError, match="checksum"):
        read_examples(path, TEXT_SPEC)
