"""A custom model's loss can be undefined at one member's finite update."""

import contextlib
import math

import pytest

from guildhall.learning.scoring import compute_score
from guildhall.scoring import jobs
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler, ViolationError
from guildhall.worker.updates import ShardUpdates

KNOWN_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a failed score aborts the step without naming the member"
)


@pytest.mark.parametrize("member_index", [None, pytest.param(0, marks=KNOWN_FAILURE)])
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
    with (
        simulate_cluster(Scheduler(seed=0), ClusterShape(client_count=0)) as cluster,
        contextlib.suppress(ViolationError),
    ):
        cluster.scheduler.advance_time(8)
    assert cluster.checker.model_version >= 10
