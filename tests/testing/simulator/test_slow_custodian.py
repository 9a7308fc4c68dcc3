from guildhall.accounting.entries import decode_entries
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler

SHAPE = ClusterShape(
    protected_member_count=3,
    nodes_per_member=1,
    client_count=0,
    max_scoring_seconds=0.02,
    min_step_interval_seconds=0.3,
)


def test_steps_use_the_other_custodian_while_the_first_is_slow():
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(3)
        cluster.processes["custodian-0"].throttle_process(20, period_seconds=0.8, running_fraction=0.1)
        cluster.scheduler.advance_time(8)
        version = cluster.checker.model_version
        cluster.scheduler.advance_time(6)

        records = cluster.checker.records[version:]
        assert len(records) >= 15
        assert not any(decode_entries(record.entries)["reason"].any() for record in records)
