"""A row trains or is uploaded only if it has one interpretation. Every other row has a message."""

import numpy as np
import pyarrow
import pytest

from guildhall.config import FileSource
from guildhall.data.examples import Document, Example, ExampleParser, create_batch, stream_documents
from guildhall.data.file_dataset import FileDataset
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.indexer import Indexer
from guildhall.data.paths import list_data_files
from guildhall.data.probes import read_probe
from guildhall.data.sources import DatasetChangedError, open_dataset
from guildhall.errors import InvalidInputError
from tests.data.ambiguous_files import (
    ARCHIVE,
    CASES,
    LATER_CASES,
    RISK,
    RISK_NAMES,
    RISK_ROWS,
    TITLES,
    Case,
    encode_arrow,
    encode_state,
)


def list_results(directory, spec):
    listing, readers = list_data_files([directory]), ExampleParser(spec).readers
    documents = (each for path in listing.files for each in stream_documents(path, spec))
    return listing.problems + [
        readers[each.task_index].create_example(each) if isinstance(each, Document) else str(each)
        for each in documents
    ]


def index_directory(directory, spec):
    catalog = Catalog([directory], spec, directory.with_name("index"))
    Indexer(catalog).update_index()
    return FileDataset(catalog, catalog.sample_count)


def list_samples(batch):
    columns = batch.tokens, batch.tasks, batch.labels, batch.targets
    return {str([column[row : row + 1].tolist() for column in columns]) for row in range(len(batch))}


def encode_samples(spec, examples):
    parser = ExampleParser(spec)
    documents = map(parser.resolve_example, examples)
    samples = [
        sample for each in documents for sample in parser.readers[each.task_index].encode_passage(each)
    ]
    return list_samples(create_batch(spec, samples))


@pytest.mark.parametrize("case", (CASES | LATER_CASES).values(), ids=CASES | LATER_CASES)
def test_row_gives_its_example_or_a_message(tmp_path, case):
    directory = case.write_files(tmp_path / "data")
    results = list_results(directory, case.spec)
    assert "secret" not in str(results)
    assert len(results) == len(case.results), results
    for result, expected in zip(results, case.results, strict=True):
        assert result == expected if isinstance(expected, Example) else expected in str(result), result
    examples = [each for each in case.results if isinstance(each, Example)]
    dataset = index_directory(directory, case.spec)
    samples = list_samples(dataset.read_batch(np.arange(dataset.sample_count)))
    assert samples == encode_samples(case.spec, examples)
    if examples == case.results:
        assert read_probe(directory, case.spec)[0] == list(dict.fromkeys(examples))
    else:
        with pytest.raises(InvalidInputError):
            read_probe(directory, case.spec)


@pytest.mark.parametrize("name", ["tabs below a title", "score beside languages"])
def test_exclusion_omits_every_row_that_names_no_task(tmp_path, name):
    dataset = index_directory(CASES[name].write_files(tmp_path / "data"), CASES[name].spec)
    excluded_tasks = [
        [task.name for task in CASES[name].tasks].index("quality" if "score" in name else "risk")
    ]
    assert dataset.sample_count > 0
    assert len(dataset.read_batch(np.arange(dataset.sample_count), excluded_tasks)) == 0


def test_repeated_lines_count_once(tmp_path):
    lines = np.random.default_rng(0).choice(TITLES, 500)
    case = Case((ARCHIVE,), {"a.txt": "".join(f"{line}\n" for line in lines)}, [])
    assert index_directory(case.write_files(tmp_path / "data"), case.spec).sample_count == len(TITLES)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("text,label\na,low\nb,lower\nsecret,low", "no line break ends"),
        ("text,label\na,low\nsecret,hi", "no line break ends"),
        ("label,text\nlow,a\nlow,secret", "no line break ends"),
        ("text,label\n/data/upload/1/secret.txt,low\n", "path or URL"),
        ("text,label\nNULL,low\n", "text is NULL"),
    ],
)
def test_probe_with_its_own_labels_has_the_same_policy(tmp_path, content, message):
    case = Case((RISK,), {"a.csv": content, "b.csv": "text,label\na,low\nb,low"}, [])
    case.write_files(tmp_path)
    assert len(read_probe(tmp_path / "b.csv", case.spec, has_own_labels=True)[0]) == 2
    with pytest.raises(InvalidInputError, match=message):
        read_probe(tmp_path / "a.csv", case.spec, has_own_labels=True)


def test_no_zeroed_tail_of_an_arrow_stream_gives_another_label(tmp_path):
    data = encode_arrow(RISK_ROWS, RISK_ROWS, class_names=RISK_NAMES)
    spec = Case((RISK,), {}, []).spec
    for length in range(len(data) - 4):
        (tmp_path / "data-00000-of-00001.arrow").write_bytes(data[:length].ljust(len(data), b"\0"))
        *examples, message = list_results(tmp_path, spec)
        assert isinstance(message, str) or length > len(data) - 8
        assert {each.label for each in examples} <= {"high"}


@pytest.mark.parametrize("pattern", ["train", "train/*.arrow", "*/data-*"])
def test_visit_notices_that_a_dataset_was_saved_without_a_shard(tmp_path, pattern):
    names = [f"data-0000{index}-of-00002.arrow" for index in range(2)]
    files = {
        f"train/{name}": encode_arrow([row], class_names=RISK_NAMES)
        for name, row in zip([*names, "cache-0f.arrow"], RISK_ROWS, strict=True)
    }
    case = Case((RISK,), {**files, "train/state.json": encode_state(*names)}, [])
    source = FileSource(paths=(case.write_files(tmp_path / "data") / pattern,))
    dataset = open_dataset(source, case.spec, tmp_path / "index")
    assert dataset.sample_count == 2
    (tmp_path / "data/train/state.json").write_text(encode_state(names[0]))
    with pytest.raises(DatasetChangedError, match="saved again"):
        dataset.read_batch(np.array([1]))
    assert open_dataset(source, case.spec, tmp_path / "index").sample_count == 1


@pytest.mark.parametrize("first_table", ["", "label,text\nlow,first\n"], ids=["first", "later"])
def test_visit_notices_a_changed_header(tmp_path, first_table):
    rows = "".join(f"row {index},low,note\n" for index in range(500))
    case = Case((RISK,), {"a.csv": f"{first_table}text,label,name\n{rows}"}, [])
    dataset = index_directory(case.write_files(tmp_path / "data"), case.spec)
    assert len(dataset.read_batch(np.array([400]))) == 1
    (tmp_path / "data/a.csv").write_text(f"{first_table}name,label,text\n{rows}")
    with pytest.raises(DatasetChangedError):
        dataset.read_batch(np.array([400]))


def test_visit_notices_that_splits_were_saved_again_as_one_dataset(tmp_path):
    name = "data-00000-of-00001.arrow"
    files = {name: encode_arrow(RISK_ROWS, class_names=RISK_NAMES), "state.json": encode_state(name)}
    splits = {f"train/{path}": each for path, each in files.items()}
    case = Case((RISK,), splits | {"dataset_dict.json": '{"splits": ["train"]}'}, [])
    dataset = index_directory(case.write_files(tmp_path / "data"), case.spec)
    assert len(dataset.read_batch(np.array([2]))) == 1
    case._replace(files=files).write_files(tmp_path / "data")
    with pytest.raises(DatasetChangedError, match="saved again"):
        dataset.read_batch(np.array([2]))


@pytest.mark.parametrize(
    ("suffix", "codec"), [("gz", "gzip"), ("zst", "zstd"), ("bz2", "bz2"), ("lz4", "lz4")]
)
def test_only_the_end_of_a_compressed_stream_terminates_its_last_row(tmp_path, suffix, codec):
    path, spec = tmp_path / f"a.txt.{suffix}", Case((ARCHIVE,), {}, []).spec
    with pyarrow.CompressedOutputStream(str(path), codec) as stream:
        stream.write("\n".join(TITLES).encode())
    assert [each.text for each in list_results(tmp_path, spec)] == TITLES
    data = path.read_bytes()
    for length in range(1, len(data)):
        path.write_bytes(data[:length])
        *examples, message = list_results(tmp_path, spec)
        assert isinstance(message, str) and [each.text for each in examples] in ([], TITLES[:1]), length
