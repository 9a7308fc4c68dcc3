import asyncio
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
import uvloop

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import encode_batch
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.factory import build_model
from guildhall.transport.step_messages import StepKey
from guildhall.worker.actions import LossJob
from guildhall.worker.scorer_pool import ScorerPool


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_every_job_gets_its_own_loss_when_a_scorer_fails(signal_number):
    spec = ModelSpec(tasks=SYNTHETIC_TASKS)
    model, batch = build_model(spec), create_validation_set(spec, 0, 16)
    updates = np.random.default_rng(0).normal(0, 0.01, (12, model.parameter_count)).astype(np.float32)
    jobs = [LossJob(StepKey(1, 0, ""), "validation", model.initial_weights, update) for update in updates]
    other_children = set(psutil.Process().children())

    async def compute_losses(executor):
        pool = ScorerPool(model, 2, executor)
        task = asyncio.create_task(pool.run())
        await asyncio.gather(*(pool.compute_loss(job, encode_batch(batch)) for job in jobs))
        (set(psutil.Process().children()) - other_children).pop().send_signal(signal_number)
        losses = await asyncio.gather(*(pool.compute_loss(job, encode_batch(batch)) for job in jobs))
        task.cancel()
        return losses

    with ThreadPoolExecutor(1) as executor:
        losses = uvloop.run(compute_losses(executor))
    evaluator = LossEvaluator(model, batch)
    expected = [evaluator.compute_loss_float64(model.initial_weights + update) for update in updates]
    assert losses == pytest.approx(expected, abs=2e-7)
