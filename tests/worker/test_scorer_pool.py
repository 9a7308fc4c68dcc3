import asyncio
import errno
import itertools
import os
import signal
import time
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
import uvloop
from guildhall.worker.scorer_pool import ScorerPool, ScorerTask

from guildhall.accounting.manifest import ModelSpec
from guildhall.computation_runner import ComputationRunner
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.factory import build_model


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


def run_tasks_on_one_scorer(task_count):
    spec = ModelSpec(tasks=SYNTHETIC_TASKS)
    model = build_model(spec)
    task = ScorerTask(create_validation_set(spec, 0, 1), model.initial_weights)

    async def compute_losses():
        pool = ScorerPool(model, 1, ComputationRunner())
        supervisor = asyncio.create_task(pool.run())
        async with asyncio.timeout(30):
            results = await asyncio.gather(*(pool.run_task(task) for _ in range(task_count)))
        supervisor.cancel()
        return [losses.item() for losses, _ in results]

    return uvloop.run(compute_losses())


def test_slow_scorer_is_not_hedged_on_itself(monkeypatch):
    evaluation_indexes = itertools.count()

    def count_evaluation(evaluator, weights):
        time.sleep(0.05)
        return np.array([next(evaluation_indexes)], np.float64)

    monkeypatch.setattr("guildhall.worker.scorer_pool.MIN_HEDGE_SECONDS", 0.001)
    monkeypatch.setattr(LossEvaluator, "compute_sample_losses", count_evaluation)
    assert run_tasks_on_one_scorer(5) == [0, 1, 2, 3, 4]


def test_scorer_runs_on_a_kernel_without_the_idle_policy(monkeypatch):
    monkeypatch.setattr("os.sched_setscheduler", Mock(side_effect=OSError(errno.EINVAL, "Invalid argument")))
    assert run_tasks_on_one_scorer(1)[0] > 0


def test_starved_scorer_is_replaced_at_normal_priority(monkeypatch):
    worker_niceness = os.nice(0)

    def report_niceness(evaluator, weights):
        while os.nice(0) > worker_niceness:
            pass
        return np.array([os.nice(0)], np.float64)

    monkeypatch.setattr("guildhall.worker.scorer_priority.STARVATION_WINDOW_SECONDS", 0.1)
    monkeypatch.setattr(psutil.Process, "cpu_times", lambda process: (0.0, 0.0))
    monkeypatch.setattr(LossEvaluator, "compute_sample_losses", report_niceness)
    assert run_tasks_on_one_scorer(2) == [worker_niceness] * 2
