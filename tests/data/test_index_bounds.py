"""The indexer's memory follows bytes and not rows, and it needs little more space than its result."""

import errno
import os
from types import SimpleNamespace
from unittest.mock import Mock

import pyarrow.feather
import pyarrow.parquet
import pytest
from msgspec.structs import asdict

from guildhall.data import arrow, formats
from guildhall.data.examples import Example
from guildhall.data.index import file_scan, hash_set, writer
from guildhall.data.index.indexer import Indexer
from guildhall.errors import InvalidInputError
from tests.data.test_file_dataset import EXAMPLES, assert_samples, open_catalog, open_files, write_examples

CHUNK_BYTES = 5000


@pytest.fixture(autouse=True)
def use_small_chunks(monkeypatch):
    monkeypatch.setattr(formats, "CHUNK_BYTES", CHUNK_BYTES)
    monkeypatch.setattr(file_scan, "NEW_FILE_IDLE_SECONDS", 0)


def create_long_example(index, word_count):
    return Example(" ".join(f"w{index}x{word:06}" for word in range(word_count)), "stars", "1")


def measure_files(catalog, pattern):
    return sum(path.stat().st_size for path in catalog.directory.glob(pattern))


def list_chunks(monkeypatch, path, table):
    (pyarrow.parquet.write_table if path.suffix == ".parquet" else pyarrow.feather.write_feather)(table, path)
    index_chunk = Mock(wraps=file_scan.index_chunk)
    monkeypatch.setattr(file_scan, "index_chunk", index_chunk)
    open_files(path)
    chunks = [[row["text"] for row in call.args[1].content] for call in index_chunk.call_args_list]
    assert [text for texts in chunks for text in texts] == table["text"].to_pylist()
    return chunks


@pytest.mark.parametrize("name", ["books.parquet", "books.arrow"])
def test_chunks_of_long_rows_are_bounded_by_bytes(tmp_path, monkeypatch, name):
    examples = [*EXAMPLES[:200], *(create_long_example(index, 200) for index in range(40))]
    chunks = list_chunks(monkeypatch, tmp_path / name, pyarrow.Table.from_pylist(list(map(asdict, examples))))
    assert max(len("".join(texts)) for texts in chunks) <= 2 * CHUNK_BYTES


def test_parquet_batches_of_long_rows_are_bounded_by_bytes(tmp_path, monkeypatch):
    divide_batch = Mock(wraps=arrow._divide_batch)
    monkeypatch.setattr(arrow, "_divide_batch", divide_batch)
    open_files(write_examples(tmp_path / "books.parquet", [create_long_example(i, 200) for i in range(100)]))
    max_bytes = max(call.args[0].nbytes for call in divide_batch.call_args_list)
    assert max_bytes <= 1.5 * arrow.MAX_CHUNKS_PER_BATCH * CHUNK_BYTES


def test_large_dictionary_does_not_make_each_row_a_chunk(tmp_path, monkeypatch):
    table = pyarrow.Table.from_pylist(list(map(asdict, EXAMPLES)))
    table = table.set_column(0, "text", table["text"].dictionary_encode())
    assert len(list_chunks(monkeypatch, tmp_path / "rows.arrow", table)) <= 8


@pytest.mark.parametrize("failing_module", [hash_set, writer])
def test_commit_that_fails_on_a_full_disk_frees_its_space(tmp_path, monkeypatch, failing_module):
    catalog = open_catalog(path := write_examples(tmp_path / "rows.jsonl", EXAMPLES[:200]))
    Indexer(catalog).update_index()
    expected_size = measure_files(catalog, "*")
    write_examples(path, EXAMPLES)
    fail_sync = Mock(side_effect=OSError(errno.ENOSPC, os.strerror(errno.ENOSPC)))

    with monkeypatch.context() as patch, pytest.raises(InvalidInputError, match="No space left"):
        patch.setattr(failing_module, "os", SimpleNamespace(fsync=fail_sync, truncate=os.truncate))
        Indexer(catalog).update_index()

    assert measure_files(catalog, "*") == expected_size
    assert_samples(open_files(path), EXAMPLES)


def test_merge_that_does_not_fit_is_skipped(tmp_path, monkeypatch):
    catalog = open_catalog(path := write_examples(tmp_path / "rows.jsonl", EXAMPLES[:240]))
    Indexer(catalog).update_index()
    capacity, sizes = int(1.2 * 8 * len(EXAMPLES)), []

    def get_usage(_):
        return SimpleNamespace(free=capacity - measure_files(catalog, "hashes-*"))

    monkeypatch.setattr("shutil.disk_usage", get_usage)
    monkeypatch.setattr(
        hash_set, "os", SimpleNamespace(fsync=lambda _: sizes.append(measure_files(catalog, "hashes-*")))
    )

    # The repeated rows are looked up in both files.
    assert_samples(open_files(write_examples(path, EXAMPLES)), EXAMPLES)
    assert_samples(open_files(write_examples(path, 2 * EXAMPLES)), EXAMPLES)
    assert max(sizes) <= capacity
