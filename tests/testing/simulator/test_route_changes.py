"""The leader's distance is the least of several visits, but no timer waits for it. Times are virtual."""

import pytest

from guildhall.accounting.entries import Reason, decode_entries
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.run import run_protected_seed, run_seed


@pytest.mark.parametrize("protected_member_count", [0, 5])
@pytest.mark.parametrize("nodes_per_member", [1, 2])
def test_member_whose_round_trip_grows_in_steps_misses_no_visit(protected_member_count, nodes_per_member):
    """Each increase is within the grace period, and their sum is far beyond it."""
    shape = ClusterShape(
        member_count=5,
        protected_member_count=protected_member_count,
        nodes_per_member=nodes_per_member,
        worker_count=1,
        client_count=0,
        visit_codec="int8",
        max_latency_seconds=0.04,
    )
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        for round_trip_seconds in [0] * 12 + [0.1, 0.2, 0.3, 0.4, 0.5] + [0.6] * 8:
            latencies = dict.fromkeys(shape.get_node_ids()["member-0"], round_trip_seconds / 2)
            cluster.network.access_latencies |= latencies
            version = cluster.checker.model_version
            cluster.scheduler.run_until(lambda version=version: cluster.checker.model_version > version, 10)

    reasons = {decode_entries(record.entries)["reason"][0] for record in cluster.checker.records[12:]}
    assert len(cluster.checker.records) >= 25 and reasons <= {Reason.NONE, Reason.NOT_DUE}


def test_seeds_that_skipped_a_member_after_a_route_change_pass():
    assert run_seed(7000507).violation is None
    assert run_protected_seed(7200981, has_projections=True).violation is None
