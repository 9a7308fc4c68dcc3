"""Large rows, files and models. The tests count bytes, and time nothing."""

import asyncio
import contextlib
import errno
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from guildhall.agent import datasets
from guildhall.config import FileSource
from guildhall.data import file_dataset, formats
from guildhall.data.examples import Example
from guildhall.data.index import file_scan, hash_set
from guildhall.data.index.changes import ChangeDetector
from guildhall.data.index.indexer import Indexer
from guildhall.errors import InvalidInputError
from guildhall.ledger.replication.replica_transfer import FRAGMENT_BYTES
from guildhall.wire.step_messages import StepKey
from guildhall.worker.release import SumRelease
from guildhall.worker.shares import ShareCollector, ShareServices
from tests.data.test_file_dataset import EXAMPLES, FIRST_INDEX, open_catalog, open_files, write_examples
from tests.support.coroutines import run_async
from tests.support.models import TEXT_SPEC

# The custodian receives this many float32 vectors of the model's size in each step.
DIRECTION_COUNT = 7


@pytest.fixture(autouse=True)
def index_new_files_at_once(monkeypatch):
    monkeypatch.setattr(file_scan, "NEW_FILE_IDLE_SECONDS", 0)


def create_long_example(index, word_count):
    return Example(" ".join(f"w{index}x{word:06}" for word in range(word_count)), "stars", "1")


def measure_hash_bytes(catalog):
    return sum(path.stat().st_size for path in catalog.directory.glob("hashes-*"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each sample parses its whole row again")
def test_sample_of_a_long_row_parses_a_bounded_number_of_bytes(tmp_path, monkeypatch):
    dataset = open_files(write_examples(tmp_path / "books.csv", [create_long_example(0, 30_000)]))
    parse_block = Mock(wraps=file_dataset.parse_block)
    monkeypatch.setattr(file_dataset, "parse_block", parse_block)

    dataset.read_batch(FIRST_INDEX)

    assert sum(len(call.args[2]) for call in parse_block.call_args_list) <= 64 << 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a chunk has at least 256 rows of any size")
def test_chunks_of_a_parquet_file_with_long_rows_are_bounded_by_bytes(tmp_path, monkeypatch):
    monkeypatch.setattr(formats, "CHUNK_BYTES", chunk_bytes := 5000)
    index_chunk = Mock(wraps=file_scan.index_chunk)
    monkeypatch.setattr(file_scan, "index_chunk", index_chunk)

    open_files(write_examples(tmp_path / "books.parquet", [create_long_example(i, 200) for i in range(40)]))

    chunks = [call.args[1].content for call in index_chunk.call_args_list]
    assert max(sum(len(row["text"]) for row in rows) for rows in chunks) <= 2 * chunk_bytes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a successful commit removes files")
def test_merge_that_fails_on_a_full_disk_frees_its_space(tmp_path, monkeypatch):
    catalog = open_catalog(path := write_examples(tmp_path / "rows.jsonl", EXAMPLES[:200]))
    Indexer(catalog).update_index()
    write_examples(path, EXAMPLES)
    fail_sync = Mock(side_effect=OSError(errno.ENOSPC, os.strerror(errno.ENOSPC)))
    monkeypatch.setattr(hash_set, "os", SimpleNamespace(fsync=fail_sync))

    with pytest.raises(InvalidInputError, match="No space left"):
        Indexer(catalog).update_index()

    assert measure_hash_bytes(catalog) == 8 * 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the merged file is written beside its inputs")
def test_merge_needs_little_more_space_than_its_result(tmp_path, monkeypatch):
    catalog = open_catalog(path := write_examples(tmp_path / "rows.jsonl", EXAMPLES[:240]))
    Indexer(catalog).update_index()
    write_examples(path, EXAMPLES)
    sizes = []
    monkeypatch.setattr(
        hash_set, "os", SimpleNamespace(fsync=lambda _: sizes.append(measure_hash_bytes(catalog)))
    )

    Indexer(catalog).update_index()

    assert max(sizes) <= 1.2 * measure_hash_bytes(catalog)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the service ends before the comparison")
@run_async
async def test_node_serves_its_earlier_rows_while_it_compares_the_files_of_a_new_size(tmp_path, monkeypatch):
    """The comparison lists every file, which takes 17 s or more with 150,000 files."""
    catalog = open_catalog(path := write_examples(tmp_path / "rows.jsonl", EXAMPLES[:100]))
    Indexer(catalog).update_index()
    served_counts, counts_during_comparisons = [], []
    has_new_size = asyncio.Event()

    async def serve_dataset(dataset):
        if dataset.sample_count == len(EXAMPLES):
            has_new_size.set()
        else:
            write_examples(path, EXAMPLES)
            Indexer(open_catalog(path)).update_index()
        served_counts.append(dataset.sample_count)
        try:
            await asyncio.Future()
        finally:
            served_counts.pop()

    def record_comparison(*_):
        counts_during_comparisons.append(len(served_counts))

    monkeypatch.setattr(ChangeDetector, "require_current_files", record_comparison)
    monkeypatch.setattr(datasets, "claim_index", lambda *_: catalog)
    monkeypatch.setattr(datasets, "supervise_indexer", AsyncMock())
    config = SimpleNamespace(data=FileSource(paths=(path,)), model=TEXT_SPEC, data_directory=None, name="")
    task = asyncio.create_task(datasets.serve_datasets(config, serve_dataset))
    await asyncio.wait_for(has_new_size.wait(), 60)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task

    assert all(counts_during_comparisons[1:])


def create_plan():
    message = SimpleNamespace(
        key=StepKey(1, 0), session_key=None, learning_rate=0.01, typical_visit_seconds=0.1
    )
    control = SimpleNamespace(manifest=SimpleNamespace(seed=0))
    return SimpleNamespace(message=message, control=control, batch_size=100, step=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all directions are sent as one frame")
@run_async
async def test_custodian_receives_the_basis_of_a_large_model_in_bounded_frames():
    """A frame blocks the event loop, and the custodian closes a connection that is silent for 1 s."""
    parameter_count, custodians = 500_000, Mock(call_custodian=AsyncMock())
    directions = asyncio.Future()
    directions.set_result(Mock(value=np.zeros((DIRECTION_COUNT, parameter_count), np.float32)))
    services = ShareServices(parameter_count, custodians, Mock(), "worker-0")

    await ShareCollector(create_plan(), services, directions).send_basis(has_other_hosts=False)

    calls = custodians.send_message.call_args_list + custodians.call_custodian.call_args_list
    assert max(len(msgspec.msgpack.encode(call.args[1])) for call in calls) <= 2 * FRAGMENT_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the wait does not depend on the model's size")
@run_async
async def test_custodian_waits_for_the_basis_of_a_large_model_as_long_as_1_gigabit_per_second_needs():
    parameter_count, custodians = 15_000_000, AsyncMock()
    custodians.call_custodian.side_effect = InvalidInputError("the test needs only the request")

    await SumRelease(create_plan(), parameter_count, custodians).request_sum([], b"")

    request = custodians.call_custodian.call_args.args[1]
    assert request.max_wait_seconds >= DIRECTION_COUNT * 32 * parameter_count / 1e9
