"""Turns loss jobs into scorer tasks, and shares the results that do not depend on an update."""

import asyncio

import numpy as np

from guildhall.accounting.records import ScoringSubset
from guildhall.data.batch import Batch
from guildhall.learning.sampling import choose_subset, compute_correction_weights, estimate_loss
from guildhall.worker.actions import LossJob, ModelLossJob
from guildhall.worker.assets import AssetLoader
from guildhall.worker.host_cache import Evaluation, HostCache
from guildhall.worker.scorer_pool import ScorerPool, ScorerTask

# Results are kept for this many steps, in memory and in the host cache.
CACHED_STEP_COUNT = 16


class ValidationLosses:
    def __init__(self, load_asset: AssetLoader, scorers: ScorerPool, cache: HostCache) -> None:
        self._load_asset = load_asset
        self._scorers = scorers
        self._cache = cache
        # By the digests of the weights and of the validation set, and the subset.
        self._corrections: dict[tuple[str, str, ScoringSubset], asyncio.Task[Evaluation]] = {}

    async def evaluate_model(self, job: ModelLossJob) -> tuple[float, ScoringSubset | None]:
        batch, policy = await self._load_asset(job.validation_set), job.control.policy
        losses, _ = await self._scorers.run_task(ScorerTask(batch, job.weights))
        if policy.scoring == "direct":
            return float(losses.mean()), None
        seed, subset_size = job.control.manifest.seed, policy.scoring_subset_size
        return float(losses.mean()), choose_subset(seed, job.key.step, losses, batch.tasks, subset_size)

    async def compute_loss(self, job: LossJob) -> float:
        batch = await self._load_asset(job.validation_set)
        if job.subset:
            return await self._estimate_loss(job, batch, job.subset)
        if job.update is None:
            return (await self._share_evaluation(job, ScorerTask(batch, job.weights)))[0]
        losses, _ = await self._scorers.run_task(ScorerTask(batch, job.weights, job.update))
        return float(losses.mean())

    async def _estimate_loss(self, job: LossJob, batch: Batch, subset: ScoringSubset) -> float:
        correction = self._start_correction(job, batch, subset)
        losses, _ = await self._scorers.run_task(ScorerTask(batch, job.weights, job.update, subset.indexes))
        subset_loss = float(np.dot(losses, subset.sample_weights))
        if job.update is None:
            return subset_loss
        return estimate_loss(subset_loss, (await asyncio.shield(correction))[1], job.update)

    def _start_correction(
        self, job: LossJob, batch: Batch, subset: ScoringSubset
    ) -> asyncio.Task[Evaluation]:
        key = job.weights_sha256, job.validation_set, subset
        if key not in self._corrections:
            sample_weights = compute_correction_weights(subset, len(batch))
            task = ScorerTask(batch, job.weights, gradient_weights=sample_weights.tobytes())
            self._corrections[key] = asyncio.create_task(self._share_evaluation(job, task))
            if len(self._corrections) > CACHED_STEP_COUNT:
                del self._corrections[next(iter(self._corrections))]
        return self._corrections[key]

    async def _share_evaluation(self, job: LossJob, task: ScorerTask) -> Evaluation:
        async def run_task() -> Evaluation:
            # Other workers wait for this result.
            losses, gradient = await self._scorers.run_task(task, is_urgent=True)
            return float(losses.mean()), gradient

        file_name = f"validation-{job.key.step % CACHED_STEP_COUNT}"
        key = f"{job.weights_sha256}:{job.validation_set}:{job.subset}"
        return await self._cache.load_or_compute(file_name, key, run_task, asyncio.Lock())
