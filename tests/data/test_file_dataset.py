import csv
import functools
import gzip
import io
import os
import random
import shutil

import msgspec
import numpy as np
import pyarrow.parquet
import pytest
from msgspec.structs import asdict, astuple, replace

from guildhall.accounting.control.quotas import DIGEST_SEPARATOR, count_distinct_samples
from guildhall.config import FileSource
from guildhall.data import delimited, formats
from guildhall.data.batch import encode_batch
from guildhall.data.examples import Document, Example, ExampleParser, encode_examples, stream_documents
from guildhall.data.file_dataset import FileDataset
from guildhall.data.index import blocks, file_scan, hash_set, indexer, writer
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.report import describe_usage, list_problems
from guildhall.data.paths import list_data_files
from guildhall.data.sources import DatasetChangedError, open_dataset
from guildhall.errors import InvalidInputError
from tests.accounting.test_quotas import create_member
from tests.support.models import TEXT_SPEC
from tests.support.waiting import wait_until

EXAMPLES = [Example(f"review {index}", "stars", str(index % 3 + 1)) for index in range(400)]
LONG_EXAMPLES = [
    Example(f'"{index}",\nsays é ' + " ".join(f"w{index}x{word}" for word in range(index * 9)), "stars", "1")
    for index in range(1, 40)
]
FIRST_INDEX = np.array([0])


@pytest.fixture(autouse=True)
def use_small_chunks(monkeypatch):
    monkeypatch.setattr(formats, "CHUNK_BYTES", 5000)
    monkeypatch.setattr(delimited, "LOOKAHEAD_BYTES", 500)
    monkeypatch.setattr(file_scan, "NEW_FILE_IDLE_SECONDS", 0)


@pytest.fixture
def path(tmp_path):
    return write_examples(tmp_path / "first.jsonl", EXAMPLES[:300])


def encode_lines(examples):
    return msgspec.json.Encoder().encode_lines(examples)


def write_examples(path, examples):
    path.parent.mkdir(parents=True, exist_ok=True)
    data = encode_lines(examples)
    if ".csv" in path.suffixes:
        text = io.StringIO()
        csv.writer(text).writerows([Example.__struct_fields__, *map(astuple, examples)])
        data = text.getvalue().encode()
    if path.suffix == ".parquet":
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(list(map(asdict, examples))), path)
    elif codec := formats.CODECS.get(path.suffix):
        path.write_bytes(pyarrow.compress(data, codec))
    else:
        path.write_bytes(data)
    return path


def append_bytes(path, data):
    with path.open("ab") as stream:
        stream.write(data)


def open_files(*paths, spec=TEXT_SPEC, dialect="auto"):
    return open_dataset(FileSource(paths=paths, dialect=dialect), spec, paths[0].parent / "cache")


def open_catalog(*paths):
    return Catalog(paths, TEXT_SPEC, paths[0].parent / "cache")


def assert_samples(dataset, examples):
    batch = dataset.read_batch(np.arange(dataset.sample_count))
    assert encode_batch(batch) == encode_batch(encode_examples(TEXT_SPEC, examples))


def test_random_access_spans_files(path):
    dataset = open_files(path, write_examples(path.with_stem("second"), EXAMPLES[300:]))
    indexes = [399, 0, 300, 299, 128, 0]
    expected = encode_examples(TEXT_SPEC, [EXAMPLES[index] for index in indexes])
    assert dataset.sample_count == 400
    assert encode_batch(dataset.read_batch(np.array(indexes))) == encode_batch(expected)
    with pytest.raises(InvalidInputError, match="index=400 is outside"):
        dataset.read_batch(np.array([400]))


@pytest.mark.parametrize("name", ["a.jsonl", "a.csv", "a.csv.gz", "a.jsonl.zst", "a.parquet"])
def test_each_format_gives_the_same_samples_and_digest(tmp_path, name):
    examples = LONG_EXAMPLES + EXAMPLES
    dataset = open_files(write_examples(tmp_path / name, examples))
    assert_samples(dataset, examples)
    assert dataset.digest == open_files(write_examples(tmp_path / "reference.jsonl", examples)).digest


def test_passages_of_a_very_long_row_are_read_from_a_copy(tmp_path, monkeypatch):
    monkeypatch.setattr(blocks, "MAX_REFERENCED_CHUNK_BYTES", 10_000)
    examples = [Example(" ".join(map(str, range(8000))), "stars", "2"), *EXAMPLES]
    path = write_examples(tmp_path / "book.jsonl", examples)
    assert_samples(open_files(path), examples)
    assert {segment.is_copied for segment in open_catalog(path).segments} == {True, False}
    assert "rows split at sequence_length=8: 1" in describe_usage(open_catalog(path))


@pytest.mark.parametrize("delimiter", ",\t")
@pytest.mark.parametrize("dialect", ["auto", "rfc4180", "spark", "mysql", "plain"])
def test_blocks_of_malformed_csv_are_read_like_the_whole_file(tmp_path, monkeypatch, delimiter, dialect):
    generator = random.Random(0)
    pieces = ['"', '""', "\n", "\r\n", "\r", ",", '\\"', *["word "] * 12]
    texts = ["".join(generator.choices(pieces, k=2)) for _ in range(2000)]
    rows = [f"{texts.pop()}{index}{texts.pop()},stars,1\n{index},stars,2\n" for index in range(1000)]
    path = tmp_path / "rows.csv"
    path.write_bytes("".join(["text,task,label\n", *rows]).replace(",", delimiter).encode())
    monkeypatch.setattr(delimited, "LOOKAHEAD_BYTES", 1000)
    # The evidence for a dialect grows with each chunk, so only a named one is independent of their size.
    monkeypatch.setattr(formats, "CHUNK_BYTES", 200 if dialect in ("auto", "mysql") else 1 << 20)
    documents = [each for each in stream_documents(path, TEXT_SPEC, dialect) if isinstance(each, Document)]
    monkeypatch.setattr(formats, "CHUNK_BYTES", 200)
    monkeypatch.setattr(blocks, "BLOCK_BYTES", 1)
    _, first_indexes = np.unique(blocks.hash_passages(ExampleParser(TEXT_SPEC), documents), return_index=True)
    distinct = [documents[index] for index in sorted(first_indexes)]

    assert len(distinct) > 1000
    assert_samples(
        open_files(path, dialect=dialect),
        [Example(each.text, "stars", str(each.label_index + 1)) for each in distinct],
    )


def test_duplicates_count_once_within_and_across_files(path, monkeypatch):
    monkeypatch.setattr(indexer, "COMMIT_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(hash_set, "MERGE_HASH_COUNT", 50)
    respelled = [replace(example, text=example.text.upper().replace(" ", "  ")) for example in EXAMPLES]
    second = write_examples(path.with_name("second.csv.gz"), respelled * 2)
    assert_samples(open_files(path, second, path), EXAMPLES)
    assert describe_usage(open_catalog(path)) == (
        "400 samples from 1,100 rows in 2 files; duplicate samples left out: 700"
    )


def test_invalid_rows_and_files_are_left_out_and_reported(path):
    write_examples(path, [*EXAMPLES, Example("secret", "stars", "4"), Example("", "stars", "1")])
    wrong = write_examples(
        path.with_stem("wrong"), [LONG_EXAMPLES[0], *[Example("secret", "stars", "0")] * 2]
    )
    notes = path.with_name("notes.txt")
    notes.write_text("secret\n\nsecret\n")
    assert_samples(open_files(path, wrong, notes, path.with_stem("absent")), EXAMPLES)
    unknown_label = "label of task='stars' is unknown; expected one of '1', '2', '3'"
    assert list_problems(open_catalog(path)) == [
        f"{path.with_stem('absent')}: does not exist and matches no file",
        f"{wrong}: refused: 2 of 3 rows are invalid, such as line 2: {unknown_label}",
        f"{notes}: 2 rows have no label, and the model has no task for unlabelled text",
        f"{path}: line 401: {unknown_label}",
        f"{path}: line 402: text is empty",
    ]
    write_examples(wrong, LONG_EXAMPLES[:1])
    assert_samples(open_files(path, wrong, notes), EXAMPLES + LONG_EXAMPLES[:1])


def test_file_that_only_begins_with_invalid_rows_is_used(path):
    write_examples(path, [Example("review", "stars", "0")] * 300 + EXAMPLES)
    assert_samples(open_files(path), EXAMPLES)


def test_directories_and_patterns_omit_hidden_and_other_files(tmp_path):
    directory = tmp_path / "export"
    write_examples(directory / "a" / "part.jsonl", EXAMPLES[:1])
    write_examples(directory / "b.csv", EXAMPLES[1:2])
    for name in "a/.part.jsonl", "_temporary/part.jsonl", "_SUCCESS", "notes.pdf":
        write_examples(directory / name, EXAMPLES[2:])
    (directory / "empty.csv").touch()
    assert_samples(open_files(tmp_path / "absent", directory / "**" / "*.jsonl"), EXAMPLES[:1])
    (directory / "cycle").symlink_to(directory)
    assert_samples(open_files(directory), EXAMPLES[:2])
    assert describe_usage(open_catalog(directory)).endswith("2 files; files of other types ignored: 1")


def test_recursive_pattern_ends_at_a_cycle_of_links(tmp_path):
    expected = [write_examples(tmp_path / name, EXAMPLES[:1]) for name in ("a.jsonl", "b/c/d.jsonl")]
    (tmp_path / "b" / "all").symlink_to("..")
    assert list_data_files([tmp_path / "**" / "*.jsonl"]).files == expected


@pytest.mark.parametrize(
    ("pattern", "expected_count"), [("0[1-2]/*.jsonl", 2), ("0[2026]/*.jsonl", 0), ("0[1-2]/a.jsonl", 0)]
)
def test_range_is_a_pattern_in_any_name_of_a_path_with_a_wildcard(tmp_path, pattern, expected_count):
    files = [write_examples(tmp_path / name / "a.jsonl", EXAMPLES[:1]) for name in ("01", "02", "03")]
    assert list_data_files([tmp_path / pattern]).files == files[:expected_count]


def test_existing_directory_above_a_pattern_is_literal(tmp_path):
    write_examples(tmp_path / "why?" / "rows.jsonl", EXAMPLES[:1])
    write_examples(tmp_path / "whys" / "rows.jsonl", EXAMPLES[1:2])
    assert_samples(open_files(tmp_path / "why?" / "*.jsonl"), EXAMPLES[:1])


@pytest.mark.parametrize(
    ("listed", "removed", "other"),
    [
        ("customers [1-3]/*.jsonl", "customers [1-3]/a.jsonl", "customers 1/a.jsonl"),
        ("why?/a.jsonl", "why?/a.jsonl", "whys/a.jsonl"),
        ("data/why?.jsonl", "data/why?.jsonl", "data/whys.jsonl"),
        ("a*", "a*/a.jsonl", "ab/a.jsonl"),
    ],
)
@pytest.mark.parametrize("deleted_state", ["literal-paths", "index-*"])
def test_removed_name_does_not_become_a_pattern(tmp_path, listed, removed, other, deleted_state):
    paths = write_examples(tmp_path / "first.jsonl", EXAMPLES[:1]), tmp_path / listed
    removed_path = write_examples(tmp_path / removed, EXAMPLES[1:2])
    write_examples(tmp_path / other, EXAMPLES[2:3])
    assert_samples(open_files(*paths), EXAMPLES[:2])
    # An index of an earlier release has no literal-paths beside it.
    shutil.rmtree(next((tmp_path / "cache").glob(deleted_state)))
    removed_path.unlink()
    if not any(removed_path.parent.iterdir()):
        removed_path.parent.rmdir()
    for _ in range(2):
        assert_samples(open_files(*paths), EXAMPLES[:1])
    [problem] = list_problems(open_catalog(*paths))
    assert "no longer exists, and is no pattern" in problem


@pytest.mark.parametrize("pattern", ["", "**/*.jsonl", "*/*.jsonl"])
@pytest.mark.parametrize(
    "name",
    [
        *("#recycle", "@Recycle", "$RECYCLE.BIN", "RecycleBin", "Network Recycle Bin 1"),
        *("#snapshot", "~snapshot", "@GMT-2026.01.05-10.00.00"),
    ],
)
def test_file_that_a_file_server_moves_to_its_trash_is_removed(tmp_path, name, pattern):
    paths = write_examples(tmp_path / "first.jsonl", EXAMPLES[:1]), tmp_path / "share" / pattern
    withdrawn = write_examples(tmp_path / "share/rows/withdrawn.jsonl", EXAMPLES[1:2])
    assert_samples(open_files(*paths), EXAMPLES[:2])
    withdrawn.parent.rename(tmp_path / "share" / name)
    assert_samples(open_files(*paths), EXAMPLES[:1])
    assert_samples(open_files(*paths, tmp_path / "share" / name), EXAMPLES[:2])


def test_square_brackets_are_a_pattern_only_in_a_name_with_a_wildcard(tmp_path):
    write_examples(tmp_path / "[a]" / "1.jsonl", EXAMPLES[:1])
    write_examples(tmp_path / "[a]" / "2.jsonl", EXAMPLES[1:2])
    write_examples(tmp_path / "a" / "1.jsonl", EXAMPLES[2:3])
    paths = tmp_path / "[a].jsonl", tmp_path / "[a]" / "[01]*.jsonl"
    write_examples(tmp_path / "a.jsonl", EXAMPLES[3:4])
    assert_samples(open_files(*paths), EXAMPLES[:1])
    [problem] = list_problems(open_catalog(*paths))
    assert "square brackets are a pattern only" in problem


@pytest.mark.parametrize(("name", "compress"), [("a.jsonl", bytes), ("a.jsonl.gz", gzip.compress)])
def test_append_indexes_only_new_rows_and_keeps_the_earlier_dataset(tmp_path, monkeypatch, name, compress):
    path = write_examples(tmp_path / name, EXAMPLES[:200])
    second = write_examples(tmp_path / "b.csv", EXAMPLES[200:390])
    earlier = open_files(path, second)
    append_bytes(path, compress(encode_lines(EXAMPLES[390:])))
    assert_samples(earlier, EXAMPLES[:390])
    contents = []

    def record_chunk(spec, chunk):
        contents.append(chunk.content)
        return blocks.index_chunk(spec, chunk)

    monkeypatch.setattr(file_scan, "index_chunk", record_chunk)
    assert_samples(open_files(path, second), EXAMPLES)
    assert contents == [encode_lines(EXAMPLES[390:])]
    assert FileDataset(open_catalog(path), 390).digest == earlier.digest


def test_partly_appended_gzip_member_keeps_the_generation(tmp_path):
    path = write_examples(tmp_path / "a.jsonl.gz", EXAMPLES[:200])
    generation = open_files(path).generation
    member = gzip.compress(encode_lines(EXAMPLES[200:]))
    append_bytes(path, member[:20])
    assert_samples(open_files(path), EXAMPLES[:200])
    append_bytes(path, member[20:])
    assert_samples(open_files(path), EXAMPLES)
    assert open_catalog(path).generation == generation


@pytest.mark.parametrize("name", ["a.jsonl", "a.jsonl.gz", "a.parquet"])
@pytest.mark.parametrize(("module", "function_name"), [(indexer, "FileScan"), (file_scan, "read_chunks")])
def test_rewrite_after_the_check_for_changes_leaves_no_outdated_row(
    tmp_path, monkeypatch, name, module, function_name
):
    path = write_examples(tmp_path / name, EXAMPLES[:100])
    open_files(path)
    os.utime(path, ns=(1, 1))
    function = getattr(module, function_name)

    def rewrite_file(*arguments):
        write_examples(path, EXAMPLES[100:])
        return function(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(module, function_name, rewrite_file)
        open_files(path)
    assert_samples(open_files(path), EXAMPLES[100:])


def test_index_of_reader_version_1_is_archived_and_rebuilt(path, monkeypatch):
    respelled = [replace(example, label=f"{example.label}.00") for example in EXAMPLES]
    write_examples(path, [*EXAMPLES[:5], respelled[5], *EXAMPLES[6:10]])
    refused = write_examples(path.with_name("refused.csv"), respelled[20:])
    with monkeypatch.context() as patch:
        patch.setattr(blocks, "ExampleParser", functools.partial(ExampleParser, reader_version=1))
        for module in file_scan, writer:
            patch.setattr(module, "READER_VERSION", 1)
        earlier = open_files(path, refused)
    append_bytes(path, encode_lines(respelled[10:20]))
    assert_samples(open_files(path, refused), EXAMPLES)
    [archive] = path.parent.glob("cache/*-before-*")
    dataset = FileDataset(Catalog((path,), TEXT_SPEC, archive.parent, name=archive.name), 9)
    assert dataset.digest == earlier.digest
    assert_samples(dataset, EXAMPLES[:5] + EXAMPLES[6:10])


def count_member_samples(*datasets):
    members = [
        create_member(index, each.sample_count, digests=[each.digest]) for index, each in enumerate(datasets)
    ]
    return count_distinct_samples(members)


def test_shuffled_copy_counts_only_for_the_first_node(path, tmp_path):
    shuffled = random.Random(0).sample(EXAMPLES[:300], 300) + EXAMPLES[:5]
    original = open_files(path)
    copy = open_files(write_examples(tmp_path / "copy.csv", shuffled))
    other = open_files(write_examples(tmp_path / "other.jsonl", EXAMPLES[100:]))
    assert count_member_samples(original, copy, other) == [300, 1, 300]
    assert copy.digest.partition(DIGEST_SEPARATOR)[0] != original.digest.partition(DIGEST_SEPARATOR)[0]


def test_index_without_a_set_hash_keeps_its_digest_and_matches_an_exact_copy(path, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(writer, "extend_set_hash", lambda *arguments: None)
        open_files(path)
    append_bytes(path, encode_lines(EXAMPLES[300:]))
    original = open_files(path)
    copy = open_files(write_examples(tmp_path / "copy.jsonl", EXAMPLES))
    assert original.digest == copy.digest.partition(DIGEST_SEPARATOR)[0]
    assert count_member_samples(original, copy) == [400, 1]


def test_earlier_dataset_is_found_in_an_index_that_was_rebuilt_after_an_append(path):
    earlier = open_files(path)
    append_bytes(path, encode_lines(EXAMPLES[300:]))
    shutil.rmtree(path.parent / "cache")
    assert open_files(path).digest != earlier.digest
    assert FileDataset(open_catalog(path), 300).digest == earlier.digest


@pytest.mark.parametrize(("start", "end"), [(b"stars,2,rev", b"iew 1\n"), (b'stars,2,"review\n', b'1"\n')])
def test_row_that_is_being_appended_is_used_only_when_complete(tmp_path, start, end):
    path = tmp_path / "log.csv"
    path.write_bytes(b"task,label,text\nstars,1,review 0\n")
    open_files(path)
    append_bytes(path, start)
    assert_samples(open_files(path), EXAMPLES[:1])
    generation = open_catalog(path).generation
    append_bytes(path, end)
    assert_samples(open_files(path), EXAMPLES[:2])
    assert open_catalog(path).generation == generation


def test_continuation_of_an_indexed_last_line_replaces_its_row(tmp_path):
    path = tmp_path / "log.csv"
    path.write_bytes(b"task,label,text,note\nstars,1,review 0,no")
    assert open_files(path).sample_count == 1
    append_bytes(path, b"te,shifted\nstars,2,review 1,\n")
    assert_samples(open_files(path), EXAMPLES[1:2])


@pytest.mark.parametrize("suffix", [".gz", ".zst", ".lz4"])
@pytest.mark.parametrize("is_within_row", [False, True])
def test_compressed_stream_that_continues_an_indexed_row_replaces_it(tmp_path, suffix, is_within_row):
    content = b"task,label,text,note\nstars,1,review 0,a note\nstars,2,review 1,\n"
    offset = content.index(b" note" if is_within_row else b"\nstars,2")
    first, second = (
        pyarrow.compress(part, formats.CODECS[suffix], asbytes=True)
        for part in (content[:offset], content[offset:])
    )
    (path := tmp_path / f"log.csv{suffix}").write_bytes(first)
    generation = open_files(path).generation
    append_bytes(path, second)
    assert_samples(dataset := open_files(path), EXAMPLES[:2])
    assert (dataset.generation != generation) == is_within_row


def test_interrupted_indexing_is_usable_and_resumes(path, monkeypatch):
    monkeypatch.setattr(indexer, "COMMIT_INTERVAL_SECONDS", 0)

    def interrupt_indexing(catalog):
        raise KeyboardInterrupt

    catalog = open_catalog(path)
    with pytest.raises(KeyboardInterrupt):
        indexer.Indexer(catalog, report_progress=interrupt_indexing).update_index()
    assert 0 < catalog.progress.indexed_bytes < catalog.progress.total_bytes
    assert_samples(FileDataset(catalog, catalog.sample_count), EXAMPLES[: catalog.sample_count])
    append_bytes(catalog.directory / "catalog", b"torn commit")
    append_bytes(catalog.directory / "blocks", b"torn table")
    assert_samples(open_files(path), EXAMPLES[:300])
    assert open_catalog(path).generation == catalog.generation


def test_several_processes_give_the_same_samples(path, monkeypatch):
    monkeypatch.setattr(indexer, "MIN_PARALLEL_BYTES", 0)
    catalog = open_catalog(path)
    indexer.Indexer(catalog, process_count=2).update_index()
    assert_samples(FileDataset(catalog, catalog.sample_count), EXAMPLES[:300])


@pytest.mark.parametrize("file_count", [1, 400])
def test_index_of_short_rows_takes_at_most_15_percent(tmp_path, monkeypatch, file_count):
    monkeypatch.setattr(formats, "CHUNK_BYTES", 1 << 20)
    examples = [Example(f"what is the balance of account {index}", "stars", "1") for index in range(20_000)]
    for index in range(file_count):
        write_examples(tmp_path / "data" / f"{index}.jsonl", examples[index::file_count])
    assert open_files(tmp_path / "data").sample_count == 20_000
    index_bytes, data_bytes = (
        sum(path.stat().st_size for path in tmp_path.glob(pattern)) for pattern in ("cache/*/*", "data/*")
    )
    assert index_bytes <= 0.15 * data_bytes


def test_index_is_private_and_specific_to_the_tokenization(path):
    digest = open_files(path).digest
    assert open_catalog(path).directory.stat().st_mode & 0o077 == 0
    dataset = open_files(path, spec=replace(TEXT_SPEC, vocabulary_size=1 << 30))
    assert dataset.digest != digest
    assert dataset.read_batch(FIRST_INDEX).tokens.max() > 1 << 16


@pytest.mark.parametrize("name", ["a.jsonl", "a.parquet"])
def test_edit_that_preserves_the_modification_time_is_detected(tmp_path, name):
    path = write_examples(tmp_path / name, EXAMPLES)
    dataset = open_files(path)
    status = path.stat()

    def edit_file():
        write_examples(path, EXAMPLES[::-1])
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        return path.stat().st_ctime_ns != status.st_ctime_ns

    wait_until(edit_file, timeout_seconds=10)
    with pytest.raises(DatasetChangedError, match=f"{name}: the file changed"):
        dataset.read_batch(FIRST_INDEX)
    assert_samples(open_files(path), EXAMPLES[::-1])


def test_edit_that_an_append_conceals_is_detected_when_it_is_read(path):
    open_files(path)
    examples = [*EXAMPLES[:150], replace(EXAMPLES[150], label="3"), *EXAMPLES[151:]]
    dataset = open_files(write_examples(path, examples))
    with pytest.raises(DatasetChangedError):
        dataset.read_batch(np.array([150]))
    assert_samples(open_files(path), examples)


@pytest.mark.parametrize("name", ["a.jsonl", "a.parquet"])
def test_index_is_reused_when_only_metadata_changes(tmp_path, name):
    path = write_examples(tmp_path / name, EXAMPLES)
    open_files(path)
    catalog = open_catalog(path)
    generation = catalog.generation
    os.utime(path, ns=(1, 1))
    indexer.Indexer(catalog).update_index(include_growth=False)
    assert_samples(FileDataset(catalog, catalog.sample_count), EXAMPLES)
    assert catalog.generation == generation


def test_index_survives_the_temporary_absence_of_all_files(path):
    dataset = open_files(path)
    generation = open_catalog(path).generation
    moved_path = path.rename(path.with_stem("moved"))
    with pytest.raises(DatasetChangedError, match=r"first\.jsonl: No such file"):
        dataset.read_batch(FIRST_INDEX)
    with pytest.raises(InvalidInputError, match=r"first\.jsonl: does not exist"):
        open_files(path)
    moved_path.rename(path)
    assert (open_files(path).digest, open_catalog(path).generation) == (dataset.digest, generation)


def test_removing_a_file_restores_its_duplicates_in_other_files(path):
    second = write_examples(path.with_stem("second"), EXAMPLES[200:])
    open_files(path, second)
    path.unlink()
    assert_samples(open_files(path, second), EXAMPLES[200:])


@pytest.mark.parametrize("pattern", ["catalog", "hashes-*", "blocks"])
def test_truncated_index_is_rebuilt(path, pattern):
    dataset = open_files(path)
    [index_path] = open_catalog(path).directory.glob(pattern)
    os.truncate(index_path, index_path.stat().st_size // 2)
    if pattern == "blocks":
        with pytest.raises(DatasetChangedError):
            dataset.read_batch(np.array([299]))
    assert_samples(open_files(path, write_examples(path.with_stem("second"), EXAMPLES)), EXAMPLES)
