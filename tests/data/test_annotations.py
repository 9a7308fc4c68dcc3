"""What a file says about its rows is honored, and a column that changes their meaning is reported."""

import csv
import json

import pyarrow.parquet
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from guildhall.data.examples import Example, read_examples
from guildhall.data.index.report import describe_usage
from guildhall.errors import InvalidInputError
from tests.data.test_file_dataset import EXAMPLES, assert_samples, open_catalog, open_files
from tests.support.masked_tokens import MASKED_SPEC, MASKED_TASK
from tests.support.models import TEXT_SPEC

LABELS = tuple(map(str, range(12)))
CODE_SPEC = replace(MASKED_SPEC, tasks=(Task("code", LABELS), MASKED_TASK))
# class_encode_column sorts names as strings.
CLASS_LABEL = {"_type": "ClassLabel", "names": sorted(LABELS)}
SUFFIXES = [".jsonl", ".csv", ".parquet"]


def write_rows(path, rows, metadata=None):
    if path.suffix == ".parquet":
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows, metadata=metadata), path)
    elif path.suffix == ".csv":
        with path.open("w", newline="") as stream:
            csv.writer(stream).writerows([rows[0], *(row.values() for row in rows)])
    else:
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def describe_features(feature):
    return {"huggingface": json.dumps({"info": {"features": {"label": feature}}})}


@pytest.mark.parametrize(
    ("metadata", "convert_index"),
    [
        (describe_features(CLASS_LABEL), int),
        (describe_features({"_type": "List", "feature": CLASS_LABEL}), lambda index: [index]),
        (describe_features([CLASS_LABEL]), lambda index: [index]),
        (
            {
                "org.apache.spark.sql.parquet.row.metadata": json.dumps(
                    {"fields": [{"name": "label", "metadata": {"ml_attr": {"vals": sorted(LABELS)}}}]}
                )
            },
            float,
        ),
    ],
)
def test_class_index_means_the_name_in_the_metadata(tmp_path, metadata, convert_index):
    indexes = [*map(sorted(LABELS).index, LABELS), -1]
    rows = [{"text": "review", "label": convert_index(index)} for index in indexes]
    path = write_rows(tmp_path / "rows.parquet", rows, metadata)
    assert [example.label for example in read_examples(path, CODE_SPEC)] == [*LABELS, ""]


def test_class_index_in_a_directory_name_means_the_name_in_the_metadata(tmp_path):
    rows = [{"text": "review", "label": index} for index in (-1, 2)]
    table = pyarrow.Table.from_pylist(rows, metadata=describe_features(CLASS_LABEL))
    pyarrow.parquet.write_to_dataset(table, tmp_path, partition_cols=["label"])
    assert [example.label for example in read_examples(tmp_path, CODE_SPEC)] == ["", "10"]


def test_index_stores_class_names(tmp_path):
    rows = [{"text": f"review {index}", "task": "stars", "label": 2 - index} for index in range(3)]
    metadata = describe_features({"_type": "ClassLabel", "names": ["3", "2", "1"]})
    assert_samples(open_files(write_rows(tmp_path / "rows.parquet", rows, metadata)), EXAMPLES[:3])


@pytest.mark.parametrize(
    ("metadata", "message"),
    [
        (describe_features(CLASS_LABEL), "no index into the 12 names"),
        ({"huggingface": "["}, "malformed metadata"),
    ],
)
def test_label_that_the_metadata_cannot_name_is_refused(tmp_path, metadata, message):
    with pytest.raises(InvalidInputError, match=message):
        read_examples(write_rows(tmp_path / "a.parquet", [{"text": "a", "label": 12}], metadata), CODE_SPEC)


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_rejected_and_ignored_annotations_are_left_out_and_counted(tmp_path, suffix):
    answers = ["accept", "reject", "Reject", "ignore"] * 25
    rows = [
        {"text": example.text, "task": "stars", "label": example.label, "answer": answer}
        for example, answer in zip(EXAMPLES, answers, strict=False)
    ]
    path = write_rows(tmp_path / f"rows{suffix}", rows)
    assert read_examples(path, TEXT_SPEC) == EXAMPLES[:100:4]
    assert_samples(open_files(path), EXAMPLES[:100:4])
    assert describe_usage(open_catalog(path)).endswith("as rejected, not annotated or in other languages: 75")


@pytest.mark.parametrize("suffix", [".jsonl", ".parquet"])
def test_list_with_one_label_is_that_label(tmp_path, suffix):
    rows = [{"text": "one", "label": ["2"], "Comments": []}, {"text": "none", "label": [], "Comments": []}]
    path = write_rows(tmp_path / f"all{suffix}", rows)
    assert read_examples(path, CODE_SPEC) == [Example("one", "code", "2"), Example("none", "text")]
    with pytest.raises(InvalidInputError, match="label is a list of 2 items"):
        read_examples(write_rows(path, [{"text": "two", "label": ["1", "2"]}]), CODE_SPEC)


@pytest.mark.parametrize("suffix", SUFFIXES)
@pytest.mark.parametrize(
    ("columns", "name"),
    [
        ({"label": "1", "Text_Pair": "secret"}, "text_pair"),
        ({"label": "1", "premise": "secret"}, "premise"),
        ({"labels": 0}, "labels"),
        ({"label_name": "1"}, "label_name"),
        ({"accept": ["1"]}, "accept"),
    ],
)
def test_column_that_changes_the_meaning_makes_its_row_invalid(tmp_path, suffix, columns, name):
    path = write_rows(tmp_path / f"rows{suffix}", [{"text": "secret", **columns}])
    with pytest.raises(InvalidInputError, match=f"has a value in the column '{name}'") as error:
        read_examples(path, CODE_SPEC)
    assert "secret" not in str(error.value)


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_label_that_contradicts_its_name_is_invalid(tmp_path, suffix):
    rows = [{"text": "review", "label": 2, "label_text": name} for name in ("2", "two stars", "")]
    path = write_rows(tmp_path / f"rows{suffix}", rows)
    assert read_examples(path, CODE_SPEC) == [Example("review", "code", "2")] * 3
    with pytest.raises(InvalidInputError, match="label and label_text name different labels"):
        read_examples(write_rows(path, [{"text": "review", "label": 2, "label_text": "3"}]), CODE_SPEC)


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_empty_list_of_labels_is_unlabelled_text(tmp_path, suffix):
    path = write_rows(tmp_path / f"rows{suffix}", [{"text": "review", "labels": []}])
    assert read_examples(path, CODE_SPEC) == [Example("review", "text")]


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_columns_that_leave_the_meaning_unchanged_are_ignored(tmp_path, suffix):
    row = {"text": "question", "label": "1", "labels": "other", "text_pair": None, "answer": "Paris"}
    assert read_examples(write_rows(tmp_path / f"a{suffix}", [row]), CODE_SPEC) == [
        Example("question", "code", "1")
    ]
