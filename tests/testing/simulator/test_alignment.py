"""Protected members with expensive profiles are visited in the same steps, whoever leads."""

from msgspec.structs import replace

from guildhall.accounting.entries import Status, decode_entries
from guildhall.accounting.events import PolicyChanged, ProfileEdited
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.testing.simulator import model
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler

SHAPE = ClusterShape(member_count=3, protected_member_count=2, nodes_per_member=1, client_count=0)
PROFILE_INTERVAL = 4


def list_changes(control):
    yield PolicyChanged(replace(control.policy, probe_sample_budget=64))
    for member_id in "member-1", "member-2":
        yield ProfileEdited(member_id, 1, tuple(MaxSkillGain(skill, 1000) for skill in model.PROBES))


def test_alignment_is_recorded_and_outlasts_failovers():
    with simulate_cluster(scheduler := Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures, records = False, cluster.checker.records
        cluster.append_changes(list_changes)
        assert scheduler.run_until(lambda: records and records[-1].is_aligned, 30)
        first_step = len(records)
        for _ in range(8):
            epoch = records[-1].epoch
            cluster.processes[leader := cluster.get_leader().name].kill_process()
            assert scheduler.run_until(lambda epoch=epoch: records[-1].epoch > epoch, 30)
            cluster.start_process(leader)
            scheduler.advance_time(scheduler.random.uniform(1, 2))

    first_steps = {record.epoch: record.step for record in reversed(records)}
    assert any(step % PROFILE_INTERVAL for step in first_steps.values())
    for record in records[first_step:]:
        is_applied = decode_entries(record.entries)["status"][1:] == Status.APPLIED
        assert (record.is_aligned, *is_applied) == (True, *2 * [record.step % PROFILE_INTERVAL == 0])
