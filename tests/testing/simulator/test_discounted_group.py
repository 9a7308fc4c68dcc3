"""A discount that takes the protected members below their minimum group does not exclude them for good."""

import pytest

from guildhall.accounting import standings
from guildhall.accounting.entries import Reason, Status, decode_entries
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.run import run_protected_seed

SHAPE = ClusterShape(
    member_count=5,
    protected_member_count=2,
    nodes_per_member=1,
    worker_count=1,
    client_count=0,
    has_pay_rules=True,
)


def test_seed_that_once_had_this_failure_passes():
    assert run_protected_seed(1200071).violation is None


@pytest.mark.parametrize("idle_decay", [standings.IDLE_DECAY, 1])
def test_group_trains_again_only_if_standings_decay(monkeypatch, idle_decay):
    add_entries = standings._add_entries

    def add_random_labels_once(rows, applied, *arguments):
        add_entries(rows, applied, *arguments)
        if ((applied["member_index"] == 4) & (applied["sample_start"] == 20)).any():
            rows[["compared_count", "agreement_count", "expected_agreement"]][4] = 150, 75, 2000

    def is_last_entry(column, value):
        records = cluster.checker.records
        return bool(records) and decode_entries(records[-1].entries)[column][3] == value

    monkeypatch.setattr(standings, "_add_entries", add_random_labels_once)
    monkeypatch.setattr(standings, "IDLE_DECAY", idle_decay)
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        assert cluster.scheduler.run_until(lambda: is_last_entry("status", Status.APPLIED), 20)
        assert cluster.scheduler.run_until(lambda: is_last_entry("reason", Reason.SMALL_GROUP), 20)
        has_recovered = cluster.scheduler.run_until(lambda: is_last_entry("status", Status.APPLIED), 50)
    assert has_recovered == (idle_decay < 1)
