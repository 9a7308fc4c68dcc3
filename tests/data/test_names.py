import pyarrow.parquet
import pytest

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.data.examples import read_examples
from guildhall.errors import InvalidInputError

LABELS = ("0", "1", "-1", "0.1", "2.0", "07", "10", "3000", "9007199254740993")


def read_labels(path, labels=LABELS):
    return [example.label for example in read_examples(path, ModelSpec(tasks=(Task("code", labels),)))]


def write_csv(directory, label):
    path = directory / "rows.csv"
    path.write_text(f"text;label\nword;{label}\n", "utf-8")
    return path


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("1.0", "1"),
        ("1,00", "1"),
        ("+1", "1"),
        ("0E-18", "0"),
        ("-0.0", "0"),
        ("\N{MINUS SIGN}1", "-1"),
        (".1", "0.1"),
        ("1.000000000000000056e-01", "0.1"),
        ("2", "2.0"),
        ("7", "07"),
        ("3,000", "3000"),
        ("3\N{NO-BREAK SPACE}000,00", "3000"),
        ("9007199254740993.0", "9007199254740993"),
    ],
)
def test_numeric_label_matches_by_value(tmp_path, value, expected):
    assert read_labels(write_csv(tmp_path, value)) == [expected]


@pytest.mark.parametrize(
    "value", ["1.5", "1_0", "1 0", ".", "-", "e1", "nan", "1e99999999", "9007199254740992"]
)
def test_other_value_matches_no_numeric_label(tmp_path, value):
    with pytest.raises(InvalidInputError, match="line 2: label of task='code' is unknown"):
        read_labels(write_csv(tmp_path, value))


@pytest.mark.parametrize(("value", "labels"), [("1.000", ("1", "1000")), ("1.100", ("1.1", "1.10"))])
def test_ambiguous_number_requires_the_exact_spelling(tmp_path, value, labels):
    assert read_labels(write_csv(tmp_path, labels[1]), labels) == [labels[1]]
    with pytest.raises(InvalidInputError, match="it could mean 2 of them"):
        read_labels(write_csv(tmp_path, value), labels)


def test_json_number_that_equals_two_labels_is_refused(tmp_path):
    path = tmp_path / "rows.jsonl"
    path.write_text('{"text": "word", "label": 1.10}\n')
    with pytest.raises(InvalidInputError, match=r"equals '1\.1' and '1\.10'; store the column as strings"):
        read_labels(path, ("1.1", "1.10"))


@pytest.mark.parametrize(
    "column_type",
    [pyarrow.decimal128(3, 1), pyarrow.decimal256(76, 38), pyarrow.float32(), pyarrow.float64()],
    ids=str,
)
def test_parquet_numeric_types_give_the_same_labels(tmp_path, column_type):
    expected = ["0", "1", "-1", "0.1", "2.0", "10"]
    table = pyarrow.table({"text": ["word"] * 6, "label": pyarrow.array(expected).cast(column_type)})
    pyarrow.parquet.write_table(table, tmp_path / "rows.parquet")
    assert read_labels(tmp_path / "rows.parquet") == expected
