"""A healthy member with a slow link or slow nodes trains, and delays the others little. Times are virtual."""

import contextlib
from itertools import pairwise

import numpy as np
import pytest

from guildhall.accounting.entries import Reason, Status, decode_entries
from guildhall.scheduling.durations import MAX_OVERRUN_SHARE
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.network import SlowLink

STEP_SECONDS = 1.0
# Reno's rate with a round trip of 90 ms and a loss of 1%. A visit with the whole model takes over 6 s.
LOSSY_LINK = SlowLink(bytes_per_second=2.6e5, loss_probability=0.05)


@contextlib.contextmanager
def run_cluster(**fields):
    defaults = {
        "member_count": 4,
        "protected_member_count": 4,
        "client_count": 0,
        "orchestrator_count": 1,
        "max_deadline_seconds": 10,
        "max_scoring_seconds": 0.05,
        "min_step_interval_seconds": STEP_SECONDS,
    }
    with simulate_cluster(Scheduler(seed=0), ClusterShape(**defaults | fields)) as cluster:
        cluster.has_random_failures = False
        yield cluster


def record_steps(cluster, seconds):
    """Return the intervals between the steps, and their entries with the axes step and member."""
    first_step = cluster.checker.model_version
    cluster.scheduler.advance_time(seconds)
    records = cluster.checker.records[first_step:]
    intervals = np.array([later.timestamp - earlier.timestamp for earlier, later in pairwise(records)])
    return intervals, np.stack([decode_entries(record.entries) for record in records])


@pytest.mark.parametrize("max_deadline_seconds", [3, 10])
def test_lossy_member_trains_in_rarer_visits_and_costs_the_others_a_bounded_share(max_deadline_seconds):
    with run_cluster(
        nodes_per_member=5, slow_link=LOSSY_LINK, max_deadline_seconds=max_deadline_seconds
    ) as cluster:
        cluster.has_random_failures = True
        cluster.scheduler.advance_time(40)
        intervals, entries = record_steps(cluster, 200)

    assert (entries["status"][:, :-1] == Status.APPLIED).all()
    assert np.count_nonzero(entries["status"][:, -1] == Status.APPLIED) >= 3
    assert set(entries["reason"][:, -1]) <= {Reason.NONE, Reason.NOT_DUE, Reason.SLOW_NODES}
    assert STEP_SECONDS / intervals.mean() > 1 - MAX_OVERRUN_SHARE - 0.05
    assert intervals.max() < 10


@pytest.mark.parametrize("nodes_per_member", [1, 2])
def test_node_that_needs_seconds_for_the_whole_model_trains_in_every_step_after_restarts(nodes_per_member):
    with run_cluster(nodes_per_member=nodes_per_member, slow_link=SlowLink(4e5)) as cluster:
        cluster.scheduler.advance_time(15)
        for _ in range(3):
            for name in cluster.shape.get_node_ids()["member-3"]:
                cluster.processes[name].kill_process()
                cluster.scheduler.schedule_call(1, cluster.start_process, name)
            cluster.scheduler.advance_time(15)
            _, entries = record_steps(cluster, 15)

            assert len(entries) >= 5 and (entries["status"] == Status.APPLIED).all()


@pytest.mark.parametrize("protected_member_count", [0, 4])
def test_node_that_computes_for_many_typical_visits_trains_in_rarer_visits(protected_member_count):
    fields = {"protected_member_count": protected_member_count, "slow_member_seconds": 4}
    with run_cluster(nodes_per_member=1, **fields) as cluster:
        cluster.scheduler.advance_time(60)
        intervals, entries = record_steps(cluster, 120)

    assert np.count_nonzero(entries["status"][:, -1] == Status.APPLIED) >= 2
    assert set(entries["reason"][:, -1]) == {Reason.NONE, Reason.SLOW_NODES}
    assert STEP_SECONDS / intervals.mean() > 1 - MAX_OVERRUN_SHARE - 0.05
