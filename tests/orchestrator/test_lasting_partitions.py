"""Training continues while a machine that the leader reaches stays cut off from others. Times are virtual."""

import pytest

from guildhall.accounting.entries import decode_entries
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.network import Partition

SHAPE = ClusterShape(worker_count=8, workers_per_machine=4, nodes_per_member=1, client_count=0)
FIRST_MACHINE = frozenset(f"worker-{index}" for index in range(4))
SECOND_MACHINE = frozenset(f"worker-{index}" for index in range(4, 8))
REPLICAS = frozenset(f"ledger-{index}" for index in range(3))


@pytest.mark.parametrize(
    ("names", "other_names", "timeout_seconds"),
    [(FIRST_MACHINE, SECOND_MACHINE, 10), (FIRST_MACHINE, REPLICAS, 6), (SECOND_MACHINE, REPLICAS, 6)],
)
def test_machine_is_avoided_without_trying_each_of_its_workers(names, other_names, timeout_seconds):
    with simulate_cluster(Scheduler(seed=1), SHAPE) as cluster:
        cluster.scheduler.advance_time(3)
        version = cluster.checker.model_version + 10

        cluster.network.add_partition(Partition(names, other_names), 1000)
        cluster.network.add_partition(Partition(other_names, names), 1000)

        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= version, timeout_seconds)


@pytest.mark.parametrize("direction", ["inbound", "outbound", "both"])
@pytest.mark.parametrize(
    "roles", [("ledger",), ("ledger", "worker"), ("agent", "worker"), ("custodian",)], ids="+".join
)
@pytest.mark.parametrize("name", ["worker-0", "worker-1"])
def test_worker_with_cut_links_gives_way_to_the_healthy_one(name, roles, direction):
    def has_complete_steps():
        records = cluster.checker.records[version:][-10:]
        return len(records) == 10 and not any(
            decode_entries(each.entries)["reason"].any() for each in records
        )

    shape = ClusterShape(
        worker_count=2,
        member_count=3,
        nodes_per_member=1,
        protected_member_count=3 * ("custodian" in roles),
        client_count=0,
        min_step_interval_seconds=0.5,
    )
    with simulate_cluster(Scheduler(seed=1), shape) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(5)
        names = frozenset({name})
        other_names = frozenset(each for role in roles for each in cluster.list_hosts(role)) - names
        if direction != "inbound":
            cluster.network.add_partition(Partition(names, other_names), 1000)
        if direction != "outbound":
            cluster.network.add_partition(Partition(other_names, names), 1000)
        version = cluster.checker.model_version + 2

        assert cluster.scheduler.run_until(has_complete_steps, 90)


@pytest.mark.parametrize(
    ("remaining_agent_count", "standby_reaches_both_workers"),
    [(0, True), (1, True), (2, True), (0, False), (1, False)],
)
def test_leader_that_reaches_only_a_worker_without_some_agents_is_replaced(
    remaining_agent_count, standby_reaches_both_workers
):
    def cut_links(names, other_names):
        cluster.network.add_partition(Partition(frozenset(names), frozenset(other_names)), 1000)
        cluster.network.add_partition(Partition(frozenset(other_names), frozenset(names)), 1000)

    def has_complete_steps():
        records = cluster.checker.records[version:][-10:]
        return len(records) == 10 and not any(
            decode_entries(each.entries)["reason"].any() for each in records
        )

    shape = ClusterShape(
        worker_count=2, member_count=3, nodes_per_member=1, client_count=0, min_step_interval_seconds=0.5
    )
    with simulate_cluster(Scheduler(seed=1), shape) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(5)
        leader = cluster.get_leader().name
        cut_links([leader], ["worker-0"])
        cut_links(cluster.list_hosts("agent")[remaining_agent_count:], ["worker-1"])
        if not standby_reaches_both_workers:
            cut_links(set(cluster.list_hosts("orchestrator")) - {leader}, ["worker-1"])
        version = cluster.checker.model_version + 2

        assert cluster.scheduler.run_until(has_complete_steps, 90)
        successor = cluster.get_leader().name
        cluster.scheduler.advance_time(30)
        assert cluster.get_leader().name == successor != leader
