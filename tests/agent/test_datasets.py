from types import SimpleNamespace

import pytest

from guildhall.agent.datasets import is_report_due
from guildhall.agent.indexing import GrowthSchedule
from guildhall.formats.indexes import Progress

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
        generation=b"", sample_count=sample_count, progress=Progress(is_complete=is_complete)
    )
    dataset = SimpleNamespace(generation=b"", sample_count=100)
    assert is_report_due(catalog, dataset, elapsed_seconds) == expected
