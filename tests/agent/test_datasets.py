import asyncio
import contextlib
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from guildhall.agent import datasets, indexing
from guildhall.agent.datasets import is_report_due
from guildhall.agent.indexing import GrowthSchedule
from guildhall.config import FileSource
from guildhall.data.index import file_scan
from guildhall.data.index.changes import ChangeDetector
from guildhall.data.index.indexer import Indexer
from guildhall.formats.indexes import Progress
from tests.data.test_file_dataset import EXAMPLES, open_catalog, write_examples
from tests.support.coroutines import run_async
from tests.support.models import TEXT_SPEC

SECONDS_PER_DAY = 86_400


def list_indexing_times(append_times):
    schedule = GrowthSchedule()
    indexing_times = []
    for now in append_times:
        if schedule.is_due(now):
            schedule.record_growth(now)
            indexing_times.append(now)
    return indexing_times


@pytest.mark.parametrize("interval_seconds", [5, 600])
def test_steady_growth_is_reported_about_once_an_hour(interval_seconds):
    assert 24 <= len(list_indexing_times(range(0, SECONDS_PER_DAY, interval_seconds))) <= 36


def test_daily_append_is_never_delayed():
    append_times = [day * SECONDS_PER_DAY + seconds for day in range(30) for seconds in (0, 10)]
    assert list_indexing_times(append_times) == append_times


def poll_files(monkeypatch, catalog, changes):
    """Run the indexing loop in simulated time, and advance the generator changes after each poll."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)

    def advance_time(seconds):
        clock.now += seconds
        next(changes)

    clock.sleep = advance_time
    monkeypatch.setattr(indexing, "time", clock)
    with pytest.raises(StopIteration):
        indexing._poll_files(catalog)


def test_remainder_of_a_rewrite_is_not_delayed_by_earlier_appends(tmp_path, monkeypatch):
    path = write_examples(tmp_path / "rows.jsonl", EXAMPLES[:1])
    catalog = open_catalog(path)

    def change_file():
        for row_count in range(2, 21):
            yield write_examples(path, EXAMPLES[:row_count])
        assert catalog.sample_count < 20
        yield write_examples(path, EXAMPLES[100:120])
        assert catalog.sample_count == 20
        yield write_examples(path, EXAMPLES[100:160])

    poll_files(monkeypatch, catalog, change_file())
    assert catalog.sample_count == 60


def test_metadata_changes_delay_an_append_by_at_most_their_duration(tmp_path, monkeypatch):
    path = write_examples(tmp_path / "rows.jsonl", EXAMPLES[:20])
    catalog = open_catalog(path)

    def change_file():
        for timestamp in range(10):
            yield os.utime(path, (timestamp, timestamp))
        write_examples(path, EXAMPLES[:60])
        yield from range(10)

    poll_files(monkeypatch, catalog, change_file())
    assert catalog.sample_count == 60


@pytest.mark.parametrize(
    ("sample_count", "is_complete", "elapsed_seconds", "expected"),
    [
        (399, False, 60, False),
        (400, False, 60, True),
        (101, True, 0, True),
        (101, False, 3600, True),
        (100, True, 3600, False),
    ],
)
def test_progress_of_indexing_is_reported_sparingly(sample_count, is_complete, elapsed_seconds, expected):
    catalog = SimpleNamespace(
        generation=b"",
        source_digest="",
        sample_count=sample_count,
        progress=Progress(is_complete=is_complete),
    )
    dataset = SimpleNamespace(generation=b"", source_digest="", sample_count=100)
    assert is_report_due(catalog, dataset, elapsed_seconds) == expected


@run_async
async def test_node_serves_its_earlier_rows_while_it_compares_the_files_of_a_new_size(tmp_path, monkeypatch):
    """The comparison lists every file, which takes 17 s or more with 150,000 files."""
    monkeypatch.setattr(file_scan, "NEW_FILE_IDLE_SECONDS", 0)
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

    assert set(counts_during_comparisons[1:]) == {1}
