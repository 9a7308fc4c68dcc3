"""With one node per member, frequent stragglers cost little time and skip nobody else. Times are virtual."""

from guildhall.accounting.entries import Status, decode_entries
from guildhall.orchestrator import stragglers
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.liveness import check_liveness
from guildhall.testing.simulator.loop import Scheduler

STRAGGLER_COUNT = 6
SHAPE = ClusterShape(
    member_count=16,
    nodes_per_member=1,
    client_count=0,
    target_batch_size=48,
    min_step_interval_seconds=0.1,
    max_scoring_seconds=0.02,
)


def count_steps():
    """The first members are paused in turn. Return the number of steps in the second half."""
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures, records = False, cluster.checker.records
        cluster.scheduler.advance_time(5)
        step_counts = []
        for index in range(12):
            step_counts.append(len(records))
            process = cluster.processes[f"member-{index % STRAGGLER_COUNT}-node-0"]
            process.pause_process()
            cluster.scheduler.advance_time(2.5)
            process.resume_process()
        steps, step_count = records[step_counts[0] :], len(records) - step_counts[6]
        check_liveness(cluster)
    for record in steps:
        assert (decode_entries(record.entries)["status"][STRAGGLER_COUNT:] != Status.SKIPPED).all()
    return step_count


def test_steps_close_early_and_every_member_returns(monkeypatch):
    step_count = count_steps()
    monkeypatch.setattr(stragglers, "MIN_STRAGGLER_COUNT", SHAPE.member_count)
    assert step_count > 2 * count_steps()
