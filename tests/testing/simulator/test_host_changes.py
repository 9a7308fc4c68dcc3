"""The step store during changes of the replicas. tests/ledger/etcd/test_reconfiguration.py covers etcd."""

import pytest
from msgspec.structs import replace

from guildhall.config.cluster import ClusterConfiguration
from guildhall.ledger.etcd.supervisor import transitions
from guildhall.ledger.etcd.supervisor.transitions import ReplicaState
from guildhall.ledger.keyspace.configuration import create_configuration_writes
from guildhall.ledger.keyspace.transactions import RevisionCondition
from guildhall.ledger.training import leadership
from guildhall.testing.simulator import host_changes
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.faults import Phase
from guildhall.testing.simulator.host_changes import SimulatedOperator
from guildhall.testing.simulator.loop import Scheduler, ViolationError
from guildhall.testing.simulator.network import Partition

SHAPE = ClusterShape(member_count=2, nodes_per_member=1, client_count=0, has_host_changes=True)


def add_joint_voters_between_store_and_commit():
    """Only ledger-0 of the joint voters runs. Return the final model version."""
    with simulate_cluster(scheduler := Scheduler(seed=0), SHAPE) as cluster:
        initial = ClusterConfiguration.from_topology(cluster.topology)
        joint = replace(initial, version=2, ledger_id=1, joint_voters=("ledger-0", "ledger-2", "ledger-3"))

        def write_before_first_commit(packet):
            if Phase.COMMIT.matches_packet(packet):
                cluster.network.on_packet = None
                cluster.store.execute_transaction([], create_configuration_writes(joint))
                cluster.checker.check_write()

        cluster.processes["ledger-2"].kill_process()
        cluster.network.on_packet = write_before_first_commit
        assert scheduler.run_until(lambda: cluster.network.on_packet is None, 30)
        scheduler.advance_time(3)
    return cluster.checker.model_version


def test_commit_that_names_no_configuration_is_detected(monkeypatch):
    assert add_joint_voters_between_store_and_commit() == 0

    monkeypatch.setattr(leadership, "create_version_condition", lambda _: RevisionCondition("missing", 0))

    with pytest.raises(ViolationError, match="was committed while only"):
        add_joint_voters_between_store_and_commit()


def move_to_replicas_that_cannot_copy():
    """They reach their peers again after 10 s. Return whether the change was complete before and after."""
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version > 2, 30)
        operator, old_names = SimulatedOperator(cluster), frozenset(cluster.disks)
        cluster.add_host("ledger")
        cluster.add_host("ledger")
        cluster.network.add_partition(Partition(frozenset(cluster.disks) - old_names, old_names), 10)
        topology = replace(cluster.topology, replicas=cluster.topology.replicas[2:])
        operator.desired = ClusterConfiguration.from_topology(topology)
        try:
            return operator.wait_for_completion(10), operator.wait_for_completion(60)
        finally:
            operator.process.kill_process()


def test_voters_without_the_data_are_detected(monkeypatch):
    assert move_to_replicas_that_cannot_copy() == (False, True)

    monkeypatch.setattr(transitions, "_check_remaining_voters", lambda *_: None)
    monkeypatch.setattr(transitions, "_check_new_voters", lambda *_: None)
    monkeypatch.setattr(
        host_changes,
        "_create_state",
        lambda status: ReplicaState(status.configuration_version if status else 0, 0, True),
    )

    with pytest.raises(ViolationError, match=r"of the new voters .*, only \['ledger-2'\]"):
        move_to_replicas_that_cannot_copy()
