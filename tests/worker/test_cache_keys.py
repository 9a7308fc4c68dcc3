"""A repeated step has the same number and weights, but may use other samples."""

import asyncio
from types import SimpleNamespace

import numpy as np
from guildhall.worker.host_cache import HostCache
from guildhall.worker.skills import SkillBaselines
from guildhall.worker.validation import ValidationLosses

from guildhall.accounting.profiles import MaxSkillGain
from guildhall.data.synthetic import create_validation_set
from guildhall.formats.wire.step_messages import StepKey
from guildhall.models.factory import build_model
from guildhall.worker.actions import LossJob
from tests.support.models import create_small_spec

STEP_KEY = StepKey(1, 0, "weights")
DIGESTS = ("1", "1", "2")


class CountingRunner:
    """Stands in for the computation runner and for the scorers."""

    computation_count = 0

    async def run_computation(self, kind, compute):
        self.computation_count += 1
        return compute()

    async def run_task(self, task, *, is_urgent=False):
        self.computation_count += 1
        return np.zeros(4), np.empty(0, np.float32)


class Step(SimpleNamespace):
    __hash__ = object.__hash__


async def load_asset(sha256):
    return create_validation_set(create_small_spec(), int(sha256), 4)


def test_probe_result_is_reused_only_for_the_same_probe(tmp_path):
    model = build_model(create_small_spec())
    runner = CountingRunner()

    async def count_computations(sha256):
        baselines = SkillBaselines(model, load_asset, runner, HostCache(tmp_path, "model"))
        control = SimpleNamespace(skills={"skill": SimpleNamespace(probe=sha256)})
        step = Step(key=STEP_KEY, control=control, weights=model.initial_weights, weights_sha256="weights")
        baselines.prepare_baselines(step, ["skill"])
        assert "skill" in await baselines.load_baselines(step, [MaxSkillGain("skill")])
        return runner.computation_count

    assert [asyncio.run(count_computations(sha256)) for sha256 in DIGESTS] == [1, 1, 2]


def test_validation_loss_is_reused_only_for_the_same_validation_set(tmp_path):
    scorers = CountingRunner()

    async def count_computations(sha256):
        losses = ValidationLosses(load_asset, scorers, HostCache(tmp_path, "model"))
        await losses.compute_loss(LossJob(STEP_KEY, sha256, np.zeros(4, np.float32), None, None, "weights"))
        return scorers.computation_count

    assert [asyncio.run(count_computations(sha256)) for sha256 in DIGESTS] == [1, 1, 2]
