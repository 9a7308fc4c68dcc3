"""No period is long enough for a link that carries less than a delta per step. See journal/slow-links.md."""

import pytest

from guildhall.testing.checks.progress import MIN_QUOTA_FRACTION
from guildhall.testing.simulator.network import SlowLink
from tests.testing.simulator.test_slow_links import LOSSY_LINK, record_steps, run_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its visits may take only 15% of the time")
def test_member_on_a_lossy_link_supplies_its_quota():
    with run_cluster(slow_link=LOSSY_LINK) as cluster:
        cluster.has_random_failures = True
        _, entries = record_steps(cluster, 60)

    sample_counts = entries["sample_count"].sum(axis=0)
    assert sample_counts[-1] >= MIN_QUOTA_FRACTION * sample_counts[0]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a small protected cooperative has short periods"
)
def test_visits_of_less_than_two_seconds_leave_the_others_most_of_their_rate():
    with run_cluster(slow_link=SlowLink(4e5), min_step_interval_seconds=0.25) as cluster:
        cluster.scheduler.advance_time(45)
        intervals, _ = record_steps(cluster, 15)

    assert 0.25 / intervals.mean() > 0.8
