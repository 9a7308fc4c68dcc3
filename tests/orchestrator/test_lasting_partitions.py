"""Training continues while a machine that the leader reaches stays cut off from others. Times are virtual."""

import pytest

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
