"""Members that are skipped because of a long round trip. Times are virtual. See docs/slow-members.md."""

import pytest

from guildhall.accounting import events
from guildhall.accounting.entries import Reason, decode_entries
from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler


def list_recent_reasons(cluster, member_index):
    return [decode_entries(each.entries)["reason"][member_index] for each in cluster.checker.records[-16:]]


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the choice of periods expects no veto")
def test_period_leaves_the_others_their_minimum_group_despite_constant_vetoes():
    """Two protected members form a group here. The first is distant, and the second vetoes every update."""
    shape = ClusterShape(
        client_count=0,
        protected_member_count=3,
        member_round_trips=(0.3,),
        small_member_count=1,
        target_batch_size=48,
    )
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        cluster.append_changes(lambda _: [events.ProfileEdited("member-1", 1, (MaxUpdateNorm(1e-9),))])
        cluster.scheduler.advance_time(20)
        assert Reason.SMALL_GROUP not in list_recent_reasons(cluster, 2)
