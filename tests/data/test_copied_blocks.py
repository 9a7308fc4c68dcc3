"""The index's copy of a file's text is used only while the file still has that text."""

import gzip
import os

import pytest

from guildhall.agent import indexing
from guildhall.data import formats
from guildhall.data.examples import Example
from guildhall.data.index import blocks, changes, file_scan, indexer, writer
from guildhall.data.sources import DatasetChangedError
from guildhall.errors import InvalidInputError
from tests.agent.test_datasets import poll_files
from tests.data.test_file_dataset import (
    EXAMPLES,
    FIRST_INDEX,
    append_bytes,
    assert_samples,
    encode_lines,
    open_catalog,
    open_files,
    write_examples,
)


@pytest.mark.parametrize("name", ["a.jsonl.gz", "a.csv.zst", "a.jsonl.lz4", "a.parquet"])
def test_larger_rewrite_is_detected_without_the_indexer(tmp_path, name):
    dataset = open_files(write_examples(tmp_path / name, EXAMPLES[:50]))
    write_examples(tmp_path / name, EXAMPLES[1:])
    with pytest.raises(DatasetChangedError, match=name):
        dataset.read_batch(FIRST_INDEX)


def test_very_long_row_is_read_after_an_append_but_not_after_an_edit(tmp_path, monkeypatch):
    monkeypatch.setattr(blocks, "MAX_REFERENCED_CHUNK_BYTES", 10_000)
    examples = [Example(" ".join(map(str, range(8000))), "stars", "2")]
    dataset = open_files(path := write_examples(tmp_path / "book.jsonl", examples))
    append_bytes(path, encode_lines(EXAMPLES))
    assert_samples(dataset, examples)
    path.write_bytes(path.read_bytes().replace(b"7777", b"XXXX") + b"\n")
    with pytest.raises(DatasetChangedError):
        dataset.read_batch(FIRST_INDEX)


def test_rows_that_are_appended_during_a_scan_and_then_truncated_are_removed(tmp_path, monkeypatch):
    path = write_examples(tmp_path / "a.jsonl.gz", EXAMPLES[:50])
    size = path.stat().st_size

    def append_and_read_chunks(*arguments):
        append_bytes(path, gzip.compress(encode_lines(EXAMPLES[50:])))
        return formats.read_chunks(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(file_scan, "read_chunks", append_and_read_chunks)
        open_files(path)
    os.truncate(path, size)
    assert_samples(open_files(path), EXAMPLES[:50])


def test_outdated_index_is_erased_on_a_full_disk(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(28, "No space left on device")

    open_files(path := write_examples(tmp_path / "a.jsonl.gz", EXAMPLES))
    monkeypatch.setattr(writer, "write_file_atomically", fail_write)
    with pytest.raises(InvalidInputError, match="No space"):
        open_files(write_examples(path, EXAMPLES[1:]))
    assert sum(each.stat().st_size for each in open_catalog(path).directory.iterdir()) == 0


@pytest.mark.parametrize("is_append", [False, True])
def test_long_pass_restarts_after_a_rewrite_but_not_after_an_append(tmp_path, monkeypatch, is_append):
    monkeypatch.setattr(formats, "CHUNK_BYTES", 200)
    monkeypatch.setattr(indexer, "COMMIT_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(changes, "CHECK_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(changes, "CHECK_INTERVAL_FACTOR", 0)
    path = write_examples(tmp_path / "a.jsonl.gz", EXAMPLES[:300])
    sample_counts, generations = [], set()

    def change_file_once(catalog):
        if not sample_counts:
            content = path.read_bytes() if is_append else b""
            path.with_name("new").write_bytes(content + gzip.compress(encode_lines(EXAMPLES[300:])))
            path.with_name("new").replace(path)
        sample_counts.append(catalog.sample_count)
        generations.add(catalog.generation)

    monkeypatch.setattr(indexing, "create_progress_reporter", lambda _: change_file_once)
    poll_files(monkeypatch, catalog := open_catalog(path), iter(range(3)))
    assert max(sample_counts) == catalog.sample_count == (400 if is_append else 100)
    assert len(generations) == (1 if is_append else 2)


def test_redaction_of_a_very_long_row_is_not_concealed_by_an_append(tmp_path, monkeypatch):
    monkeypatch.setattr(formats, "CHUNK_BYTES", 2000)
    monkeypatch.setattr(blocks, "MAX_REFERENCED_CHUNK_BYTES", 4000)
    secret, redacted = (
        Example(word.join(map(str, range(600))), "stars", "2") for word in (" secret ", " XXXXXX ")
    )
    open_files(path := write_examples(tmp_path / "a.jsonl", [*EXAMPLES[:100], secret, *EXAMPLES[100:399]]))
    expected = [*EXAMPLES[:100], redacted, *EXAMPLES[100:]]
    assert_samples(open_files(write_examples(path, expected)), expected)
