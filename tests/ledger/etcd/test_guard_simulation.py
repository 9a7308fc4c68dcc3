from collections import Counter

import pytest

from guildhall.config.cluster import get_majority_size
from guildhall.ledger.etcd.supervisor import recovery
from guildhall.ledger.etcd.supervisor.membership import AddMember, RemoveMember
from tests.support import etcd_simulation
from tests.support.etcd_simulation import FAULTS, GuardSimulation, IsolatingSimulation

FAULT_TICK_COUNT = 1500


def run_seeds(seeds, replica_count, simulation_type=GuardSimulation):
    event_counts = Counter()
    for seed in seeds:
        print(f"seed={seed}")
        simulation = simulation_type(seed, replica_count)
        simulation.run_faults(FAULT_TICK_COUNT)
        assert simulation.run_until_recovered(), "the cluster did not recover"
        event_counts += simulation.event_counts
    return event_counts


@pytest.mark.parametrize("replica_count", [3, 5])
def test_random_faults_lose_no_entry_and_end_in_recovery(replica_count):
    event_counts = run_seeds(range(30), replica_count)
    assert all(event_counts[name] > 30 for name in (*FAULTS, "generation", "registration")), event_counts


def test_simulation_detects_recovery_from_a_bare_majority(monkeypatch):
    monkeypatch.setattr(recovery, "get_required_report_count", get_majority_size)
    with pytest.raises(AssertionError, match=r"an entry was lost|a member was started twice"):
        run_seeds(range(500), replica_count=3)


def test_simulation_detects_concurrent_removals(monkeypatch):
    def plan_without_claim(name, membership):
        return RemoveMember(membership.member_ids[name]) if name in membership.member_ids else AddMember(name)

    monkeypatch.setattr(etcd_simulation, "plan_membership_step", plan_without_claim)
    with pytest.raises(AssertionError, match="a minority of the replicas committed"):
        run_seeds(range(500), replica_count=5)


def test_isolation_that_moves_between_replicas_loses_no_entry():
    event_counts = run_seeds(range(50), 3, IsolatingSimulation)
    assert event_counts["registration"] > 50 and event_counts["generation"] > 50, event_counts
