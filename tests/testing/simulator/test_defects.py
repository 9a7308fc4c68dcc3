"""Each test breaks one mechanism of the production code and expects the simulator to report the damage."""

import re

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.formats.weights import Checkpoint
from guildhall.ledger import keys
from guildhall.ledger.leadership import Leadership
from guildhall.ledger.replica import payloads
from guildhall.orchestrator import storage
from guildhall.orchestrator.pipeline import Pipeline
from guildhall.orchestrator.step import PendingStep, TrainingState
from guildhall.testing.simulator import worker
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.faults import Phase
from guildhall.testing.simulator.loop import Scheduler, ViolationError
from guildhall.testing.simulator.run import run_seed

MAX_SEED_COUNT = 300


def remove_commit_fence(monkeypatch):
    commit_steps = Leadership.commit_steps

    async def commit_in_any_epoch(self, epoch, *arguments):
        unfenced = Leadership(UnfencedStore(self._store), self._name)
        await commit_steps(unfenced, epoch, *arguments)

    monkeypatch.setattr(Leadership, "commit_steps", commit_in_any_epoch)


class UnfencedStore:
    def __init__(self, store):
        self._store = store

    async def run_transaction(self, conditions, *branches):
        return await self._store.run_transaction(
            [each for each in conditions if each.key != keys.EPOCH], *branches
        )


def remove_incarnation_fence(monkeypatch):
    commit_steps = Leadership.commit_steps
    monkeypatch.setattr(Leadership, "commit_steps", lambda *arguments: commit_steps(*arguments[:-1], {}))


def pin_stale_profiles(monkeypatch):
    record_begin = Pipeline.record_begin
    monkeypatch.setattr(
        Pipeline, "record_begin", lambda self, revision, _, *times: record_begin(self, revision, (), *times)
    )
    # The replicas would refuse these steps.
    monkeypatch.setattr(payloads, "verify_successor", lambda *_: None)


def change_recovered_checkpoint(monkeypatch, change_checkpoint):
    load_training_state = storage.load_training_state

    async def load_changed_state(*arguments):
        weights, checkpoint = await load_training_state(*arguments)
        return weights, change_checkpoint(checkpoint)

    monkeypatch.setattr(storage, "load_training_state", load_changed_state)


def reset_optimizer_on_failover(monkeypatch):
    change_recovered_checkpoint(
        monkeypatch, lambda old: Checkpoint(np.ones_like(old.second_moment), old.cursors)
    )


def reset_cursors_on_failover(monkeypatch):
    change_recovered_checkpoint(
        monkeypatch, lambda old: Checkpoint(old.second_moment, np.zeros_like(old.cursors))
    )


def reset_skill_totals_on_failover(monkeypatch):
    monkeypatch.setattr(storage, "TrainingState", lambda *arguments: TrainingState(*arguments[:-1], {}))
    # The replicas would refuse some of these steps.
    monkeypatch.setattr(payloads, "verify_skill_gains", lambda *_: None)


def trust_nodes_to_exclude_tasks(monkeypatch):
    monkeypatch.setattr(worker, "count_tasks", lambda *_: {})


def apply_updates_twice(monkeypatch):
    record_sum_chunk = PendingStep.record_sum_chunk

    def record_doubled_chunk(self, name, message):
        record_sum_chunk(
            self, name, replace(message, data=(2 * np.frombuffer(message.data, np.float32)).data)
        )

    monkeypatch.setattr(PendingStep, "record_sum_chunk", record_doubled_chunk)
    # The replicas would refuse these steps.
    monkeypatch.setattr(payloads, "verify_fingerprints", lambda *_: None)


def swap_scores(monkeypatch):
    record_scores = PendingStep.record_scores

    def record_swapped_scores(self, name, message):
        scores = dict(zip(message.scores, reversed(message.scores.values()), strict=True))
        record_scores(self, name, replace(message, scores=scores))

    monkeypatch.setattr(PendingStep, "record_scores", record_swapped_scores)


def ignore_lost_workers(monkeypatch):
    monkeypatch.setattr(Pipeline, "fail_worker", lambda *_: None)


DEFECTS = [
    (remove_commit_fence, "was committed while only|does not pin the acknowledged|skips no member"),
    (pin_stale_profiles, "its begin transaction requires|does not pin the acknowledged"),
    (reset_optimizer_on_failover, "the (score|status|model|optimizer state) "),
    (reset_cursors_on_failover, "the sample cursor"),
    (reset_skill_totals_on_failover, "the status .*MaxTotalSkillGain"),
    (trust_nodes_to_exclude_tasks, "is APPLIED .*ExcludeTask"),
    (apply_updates_twice, "the model after"),
    (swap_scores, "the score of"),
    (ignore_lost_workers, "skips no member"),
]


@pytest.mark.parametrize(
    ("introduce_defect", "expected_pattern"), DEFECTS, ids=[each.__name__ for each, _ in DEFECTS]
)
def test_defect_is_detected(monkeypatch, introduce_defect, expected_pattern):
    introduce_defect(monkeypatch)

    violations = filter(None, (run_seed(seed).violation for seed in range(MAX_SEED_COUNT)))

    assert re.search(expected_pattern, next(violations, "no violation"))


def test_overlapping_steps_that_share_samples_are_detected(monkeypatch):
    monkeypatch.setattr(PendingStep, "compute_end_cursors", lambda self: self._cursors)

    violations = filter(None, (run_seed(seed, max_staleness=1).violation for seed in range(MAX_SEED_COUNT)))

    assert "the sample cursor" in next(violations, "no violation")


def erase_disk_between_acknowledgement_and_commit():
    """Return the final model version. Random seeds rarely combine the three faults that this needs."""
    with simulate_cluster(scheduler := Scheduler(seed=0), ClusterShape()) as cluster:

        def replace_disk():
            cluster.processes["ledger-0"].kill_process()
            cluster.disks["ledger-0"].erase_files()
            cluster.checker.record_damage("ledger-0")
            cluster.start_process("ledger-0")

        def delay_first_commit(packet):
            if Phase.COMMIT.matches_packet(packet):
                cluster.network.on_packet = None
                packet.delay_seconds = 0.2
                scheduler.schedule_call(0, replace_disk)

        cluster.processes["ledger-2"].kill_process()
        cluster.network.on_packet = delay_first_commit
        scheduler.advance_time(3)
    return cluster.checker.model_version


def test_missing_incarnation_fence_is_detected(monkeypatch):
    assert erase_disk_between_acknowledgement_and_commit() > 0

    remove_incarnation_fence(monkeypatch)

    with pytest.raises(ViolationError, match=re.escape("while only ['ledger-1'] had stored it")):
        erase_disk_between_acknowledgement_and_commit()
