import asyncio
import signal

import numpy as np
import psutil
import pytest
import uvloop

from guildhall.accounting.manifest import ModelSpec
from guildhall.computation_runner import ComputationRunner
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.factory import build_model
from guildhall.worker.scorer_pool import ScorerPool, ScorerTask


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_every_job_gets_its_own_loss_when_a_scorer_fails(signal_number):
    spec = ModelSpec(tasks=SYNTHETIC_TASKS)
    model, batch = build_model(spec), create_validation_set(spec, 0, 16)
    updates = np.random.default_rng(0).normal(0, 0.01, (12, model.parameter_count)).astype(np.float32)
    jobs = [ScorerTask(batch, model.initial_weights, update) for update in updates]
    other_children = set(psutil.Process().children())

    async def compute_losses():
        pool = ScorerPool(model, 2, ComputationRunner())
        task = asyncio.create_task(pool.run())
        await asyncio.gather(*(pool.run_task(job) for job in jobs))
        (set(psutil.Process().children()) - other_children).pop().send_signal(signal_number)
        results = await asyncio.gather(*(pool.run_task(job) for job in jobs))
        task.cancel()
        return [sample_losses.mean() for sample_losses, _ in results]

    losses = uvloop.run(compute_losses())
    evaluator = LossEvaluator(model, batch)
    expected = [evaluator.compute_loss_float64(model.initial_weights + update) for update in updates]
    assert losses == pytest.approx(expected, abs=2e-7)
