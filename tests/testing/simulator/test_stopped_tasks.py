"""The leader's status names a learned task whose only member no longer supplies it."""

from dataclasses import replace

from guildhall.accounting.control.events import ProfileEdited
from guildhall.accounting.profiles import ExcludeTask
from guildhall.testing.simulator import model
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler


def test_task_is_reported_once_its_only_member_and_every_protected_one_exclude_it(monkeypatch):
    get_samples = model.get_samples

    def get_samples_of_node(node_index):
        """Only the first member has the task "rare"."""
        samples = get_samples(node_index)
        return replace(samples, tasks=samples.tasks * (node_index == 0))

    def train_with_exclusion(member_id, step_count):
        cluster.append_changes(lambda _: [ProfileEdited(member_id, 1, (ExcludeTask("rare"),))])
        version = cluster.checker.model_version + step_count
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= version, 120)
        return cluster.checker.records[-1].unsupplied_tasks, cluster.get_leader().status.stopped_tasks

    monkeypatch.setattr(model, "get_samples", get_samples_of_node)
    shape = ClusterShape(client_count=0, nodes_per_member=1, protected_member_count=1, worker_count=1)
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.scheduler.advance_time(2)
        assert train_with_exclusion("member-0", 8) == ((), ())
        assert train_with_exclusion("member-2", 110) == ((1,), ("rare",))
