"""Each skill's loss and gradient at a step's parent model, computed once per host during the visits."""

import asyncio
import functools
import logging
from collections.abc import Iterable
from weakref import WeakKeyDictionary

import numpy as np

from guildhall.accounting.profiles import Rule, get_skill_names
from guildhall.computation_runner import ComputationRunner
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.skill_baseline import SkillBaseline, create_probe_result, evaluate_probe
from guildhall.models.flat import FlatModel
from guildhall.worker.actions import StepContext
from guildhall.worker.assets import MAX_CACHED_ASSETS, AssetLoader
from guildhall.worker.host_cache import Evaluation, HostCache

# Bounds the size of the host cache. Skills that share a file are merely computed more often.
PROBE_FILE_COUNT = 64
# A file is overwritten after this many steps, which covers every traversal that can be in progress.
STEP_FILE_COUNT = 3

logger = logging.getLogger(__name__)
_Tasks = dict[str, asyncio.Task[SkillBaseline | None]]


class SkillBaselines:
    def __init__(
        self, model: FlatModel, load_asset: AssetLoader, runner: ComputationRunner, cache: HostCache
    ) -> None:
        self._load_asset = load_asset
        self._runner = runner
        self._cache = cache
        self._get_evaluator = functools.lru_cache(MAX_CACHED_ASSETS)(functools.partial(LossEvaluator, model))
        self._tasks: WeakKeyDictionary[StepContext, _Tasks] = WeakKeyDictionary()
        self._claim_lock = asyncio.Lock()

    def prepare_baselines(self, step: StepContext, skills: Iterable[str]) -> None:
        self._tasks[step] = {skill: asyncio.create_task(self._load_baseline(step, skill)) for skill in skills}

    async def load_baselines(self, step: StepContext, rules: Iterable[Rule]) -> dict[str, SkillBaseline]:
        """Return the prepared baselines that rules need, without those that could not be computed."""
        tasks = {skill: self._tasks[step][skill] for skill in get_skill_names(rules)}
        return {skill: baseline for skill, task in tasks.items() if (baseline := await asyncio.shield(task))}

    async def _load_baseline(self, step: StepContext, skill: str) -> SkillBaseline | None:
        probe_sha256 = step.control.skills[skill].probe
        file_index = list(step.control.skills).index(skill) % PROBE_FILE_COUNT

        async def compute_gradient() -> Evaluation:
            kind = "probe gradient", len(probe)
            result = await self._runner.run_computation(kind, lambda: evaluate_probe(evaluator, step.weights))
            # The cache holds one scalar and the bytes of one vector.
            return result.logit_error, np.append(result.sample_losses, result.gradient).view(np.float32)

        try:
            probe = await self._load_asset(probe_sha256)
            evaluator = self._get_evaluator(probe)
            logit_error, values = await self._cache.load_or_compute(
                f"probe-{file_index}-{step.key.step % STEP_FILE_COUNT}",
                f"{step.weights_sha256}:{probe_sha256}",
                compute_gradient,
                self._claim_lock,
            )
        except Exception as error:
            # The model is user code that may raise anything. Only members that name the skill are skipped.
            logger.warning("step=%d cannot evaluate skill=%s: %r", step.key.step, skill, error)
            return None
        losses, gradient = np.split(values.view(np.float64), [len(probe)])
        return SkillBaseline(evaluator, step.weights, create_probe_result(losses, gradient, logit_error))
