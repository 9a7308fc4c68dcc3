import os
from types import SimpleNamespace

import pytest

from guildhall.agent import indexing
from guildhall.agent.datasets import is_report_due
from guildhall.agent.indexing import GrowthSchedule
from guildhall.formats.indexes import Progress
from tests.data.test_file_dataset import EXAMPLES, open_catalog, write_examples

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
