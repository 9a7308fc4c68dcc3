"""A custom model's loss can be undefined at one member's finite update."""

import math
from unittest.mock import patch

import numpy as np
import pytest

from guildhall.accounting.control import events
from guildhall.accounting.entries import Reason, Status, decode_entries
from guildhall.accounting.steps.validation_draw import EARLY_STEP_COUNT
from guildhall.backends.interface import SampleEvaluation
from guildhall.errors import InvalidInputError
from guildhall.learning.scoring import compute_score
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get
from guildhall.scoring import jobs
from guildhall.scoring.evaluations import HostEvaluations
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.worker.updates import ShardUpdates

UNDEFINED_EVALUATION = SampleEvaluation(np.array([math.nan]))


@pytest.mark.parametrize("member_index", [None, 0])
def test_training_continues_beside_a_member_whose_updates_make_the_loss_undefined(monkeypatch, member_index):
    filter_gradient, score_updates = ShardUpdates.filter_gradient, jobs.score_updates
    undefined_updates = set()

    async def record_update(self, job):
        verdict = await filter_gradient(self, job)
        if job.member.index == member_index and member_index in self.applied:
            undefined_updates.add(self.applied[member_index].value.tobytes())
        return verdict

    def score_with_undefined_loss(model, parent, baseline, updates):
        if any(update.value.tobytes() in undefined_updates for update in updates):
            compute_score(1.0, math.nan)
        return score_updates(model, parent, baseline, updates)

    monkeypatch.setattr(ShardUpdates, "filter_gradient", record_update)
    monkeypatch.setattr(jobs, "score_updates", score_with_undefined_loss)
    with simulate_cluster(Scheduler(seed=0), ClusterShape(client_count=0)) as cluster:
        cluster.scheduler.advance_time(8)
    assert cluster.checker.model_version >= 10
    expected_reasons = [Reason.INVALID if index == member_index else Reason.NONE for index in range(3)]
    for record in cluster.checker.records[-8:]:
        assert decode_entries(record.entries)["reason"].tolist() == expected_reasons


def test_training_continues_beside_a_protected_member_whose_updates_make_the_loss_undefined(
    monkeypatch, caplog
):
    filter_gradient, compute_loss = ShardUpdates.filter_gradient, HostEvaluations.compute_held_out_loss
    undefined_keys = set()

    async def record_step(self, job):
        verdict = await filter_gradient(self, job)
        if job.member.index == 4 and verdict.status == Status.APPLIED:
            undefined_keys.add((self._plan.message.key.epoch, self._plan.step))
        return verdict

    async def compute_undefined_loss(self, control, step, model):
        if (cluster.get_leader().epoch, step) in undefined_keys:
            compute_score(1.0, math.nan)
        return await compute_loss(self, control, step, model)

    monkeypatch.setattr(ShardUpdates, "filter_gradient", record_step)
    monkeypatch.setattr(HostEvaluations, "compute_held_out_loss", compute_undefined_loss)
    shape = ClusterShape(member_count=5, protected_member_count=4, worker_count=1, client_count=0)
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.scheduler.advance_time(8)
        assert cluster.checker.model_version >= 10
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= 50, 60)
    assert "skipping member_id=member-4" in caplog.text
    reasons = decode_entries(cluster.checker.records[49].entries)["reason"]
    assert reasons.tolist() == [Reason.NONE] * 4 + [Reason.INVALID]


def test_custom_model_without_a_loss_is_not_committed_between_held_out_measurements(monkeypatch):
    monkeypatch.setattr("guildhall.worker.coordination.BUILT_IN_FACTORIES", {})
    with simulate_cluster(Scheduler(seed=0), ClusterShape(client_count=0)) as cluster:
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version > EARLY_STEP_COUNT, 120)
        version = cluster.checker.model_version
        with (
            patch("guildhall.scoring.jobs.evaluate_samples", return_value=UNDEFINED_EVALUATION),
            patch.object(cluster.checker, "_check_commit"),
        ):
            cluster.scheduler.advance_time(10)
        # Only the steps that were already scored.
        assert (
            keys.get_head(cluster.store.execute_transaction([], [Get(keys.HEAD)])).model_version
            <= version + 3
        )


def test_model_without_a_loss_begins_no_step_until_the_next_change():
    with simulate_cluster(Scheduler(seed=0), ClusterShape(client_count=0)) as cluster:
        cluster.scheduler.advance_time(3)
        with patch("guildhall.scoring.jobs.evaluate_samples", return_value=UNDEFINED_EVALUATION):
            cluster.scheduler.advance_time(20)
            leader = cluster.get_leader()
            cluster.scheduler.advance_time(20)
        assert "even without any member's update" in leader.status.pause_reason
        assert cluster.get_leader().epoch == leader.epoch
        version = cluster.checker.model_version
        cluster.append_changes(lambda _: [events.PauseChanged(False)])
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version > version + 10, 10)


def test_diverged_model_begins_no_step_until_the_next_change():
    with simulate_cluster(Scheduler(seed=0), ClusterShape(client_count=0)) as cluster:
        with patch("guildhall.worker.updates.create_update", side_effect=InvalidInputError("overflow")):
            cluster.scheduler.advance_time(40)
        assert 64 <= cluster.checker.model_version < 75
        assert "diverged" in cluster.get_leader().status.pause_reason
        cluster.append_changes(lambda _: [events.PauseChanged(False)])
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version > 80, 10)
