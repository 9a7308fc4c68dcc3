"""Members that are skipped because of a long round trip. Times are virtual. See docs/slow-members.md."""

import pytest

from guildhall.accounting.entries import Reason
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from tests.testing.simulator.test_distant_members import list_recent_reasons


@pytest.mark.parametrize(
    "round_trip_seconds",
    [
        0.9,
        pytest.param(
            1.4,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only a completed visit measures the round trip"
            ),
        ),
    ],
)
def test_member_is_visited_after_its_round_trip_has_grown(round_trip_seconds):
    with simulate_cluster(Scheduler(seed=0), ClusterShape(client_count=0, nodes_per_member=1)) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(5)
        cluster.network.access_latencies["member-0-node-0"] = round_trip_seconds / 2
        cluster.scheduler.advance_time(20)
        assert Reason.NONE in list_recent_reasons(cluster, 0)
