import asyncio

import numpy as np
import pytest
from guildhall.worker.host_cache import HostCache
from guildhall.worker.validation import ValidationLosses

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import ScoringSubset
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.formats.wire.step_messages import StepKey
from guildhall.worker.actions import LossJob

UPDATE = np.array([1, 2, 4, 8], np.float32)


class LinearScorers:
    """The loss of sample i is weight i, so the corrected estimate equals the validation loss."""

    def __init__(self):
        self.may_return_gradient = asyncio.Event()
        self.has_gradient_task = asyncio.Event()

    async def run_task(self, task, *, is_urgent=False):
        if task.gradient_weights:
            self.has_gradient_task.set()
            await self.may_return_gradient.wait()
            return np.zeros(1), np.frombuffer(task.gradient_weights).astype(np.float32)
        return (task.weights + task.update)[list(task.rows)], np.empty(0, np.float32)


async def load_validation_set(sha256):
    return create_validation_set(ModelSpec(tasks=SYNTHETIC_TASKS), 0, len(UPDATE))


def create_job(row):
    subset = ScoringSubset((row,), (1.0,))
    return LossJob(StepKey(1, 0, "weights"), "validation", np.zeros_like(UPDATE), UPDATE, subset, "weights")


def test_step_key_reused_after_a_restore_gets_the_correction_of_its_own_subset(tmp_path):
    async def compute_losses():
        scorers = LinearScorers()
        scorers.may_return_gradient.set()
        losses = ValidationLosses(load_validation_set, scorers, HostCache(tmp_path, "model"))
        return [await losses.compute_loss(create_job(row)) for row in (0, 1)]

    assert asyncio.run(compute_losses()) == pytest.approx([UPDATE.mean()] * 2)


def test_cancelled_job_does_not_cancel_the_shared_correction(tmp_path):
    async def compute_loss():
        scorers = LinearScorers()
        losses = ValidationLosses(load_validation_set, scorers, HostCache(tmp_path, "model"))
        first, second = (asyncio.create_task(losses.compute_loss(create_job(0))) for _ in range(2))
        await scorers.has_gradient_task.wait()
        first.cancel()
        scorers.may_return_gradient.set()
        return await second

    assert asyncio.run(compute_loss()) == pytest.approx(UPDATE.mean())
