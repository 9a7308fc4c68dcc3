"""Turns loss jobs into scorer tasks, and shares the results that do not depend on an update."""

import asyncio
import functools

import numpy as np

from guildhall.accounting.records import ScoringSubset
from guildhall.accounting.validation_draw import ValidationDraw
from guildhall.data.batch import Batch
from guildhall.learning.sampling import Floats, choose_subset, compute_correction_weights, estimate_loss
from guildhall.learning.validation_pool import compute_half_difference, select_samples
from guildhall.worker.actions import HalfDifferenceJob, LossJob, ModelLossJob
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
        self._select_samples = functools.lru_cache(CACHED_STEP_COUNT)(select_samples)
        self._gradients: dict[str, asyncio.Task[Evaluation]] = {}

    async def evaluate_model(self, job: ModelLossJob) -> tuple[float, ScoringSubset | None]:
        batch = await self._load_samples(job.validation_set, job.draw)
        losses, _ = await self._scorers.run_task(ScorerTask(batch, job.weights))
        if job.next_subset_request is None:
            return float(losses.mean()), None
        pool_sha256, draw, subset_size = job.next_subset_request
        batch = await self._load_samples(pool_sha256, draw)
        draw_losses, _ = await self._scorers.run_task(ScorerTask(batch, job.weights))
        return float(losses.mean()), choose_subset(
            job.seed, job.key.step, draw_losses, batch.tasks, subset_size
        )

    async def compute_loss(self, job: LossJob) -> float:
        batch = await self._load_samples(job.validation_set, job.draw)
        if isinstance(job, HalfDifferenceJob):
            return await self._compute_half_difference(job, batch)
        if job.subset:
            return await self._estimate_loss(job, batch, job.subset)
        if job.update is None:
            return (await self._share_evaluation(job, ScorerTask(batch, job.weights)))[0]
        losses, _ = await self._scorers.run_task(ScorerTask(batch, job.weights, job.update))
        return float(losses.mean())

    async def _load_samples(self, sha256: str, draw: ValidationDraw | None) -> Batch:
        return self._select_samples(await self._load_asset(sha256), draw)

    async def _compute_half_difference(self, job: LossJob, batch: Batch) -> float:
        half_sizes = np.array([len(batch) // 2, len(batch) - len(batch) // 2])
        if job.update is None or not half_sizes.all():
            return 0.0
        gradient = self._start_gradient(job, batch, np.repeat([1, -1] / half_sizes, half_sizes))
        return compute_half_difference((await asyncio.shield(gradient))[1], job.update)

    async def _estimate_loss(self, job: LossJob, batch: Batch, subset: ScoringSubset) -> float:
        correction = self._start_gradient(job, batch, compute_correction_weights(subset, len(batch)))
        losses, _ = await self._scorers.run_task(ScorerTask(batch, job.weights, job.update, subset.indexes))
        subset_loss = float(np.dot(losses, subset.sample_weights))
        if job.update is None:
            return subset_loss
        return estimate_loss(subset_loss, (await asyncio.shield(correction))[1], job.update)

    def _start_gradient(self, job: LossJob, batch: Batch, sample_weights: Floats) -> asyncio.Task[Evaluation]:
        key = _get_cache_key(job)
        if key not in self._gradients:
            task = ScorerTask(batch, job.weights, gradient_weights=sample_weights.tobytes())
            self._gradients[key] = asyncio.create_task(self._share_evaluation(job, task))
            if len(self._gradients) > CACHED_STEP_COUNT:
                del self._gradients[next(iter(self._gradients))]
        return self._gradients[key]

    async def _share_evaluation(self, job: LossJob, task: ScorerTask) -> Evaluation:
        async def run_task() -> Evaluation:
            # Other workers wait for this result.
            losses, gradient = await self._scorers.run_task(task, is_urgent=True)
            return float(losses.mean()), gradient

        file_name = f"{type(job).__name__}-{job.key.step % CACHED_STEP_COUNT}"
        return await self._cache.load_or_compute(file_name, _get_cache_key(job), run_task, asyncio.Lock())


def _get_cache_key(job: LossJob) -> str:
    return f"{type(job).__name__}:{job.weights_sha256}:{job.validation_set}:{job.draw}:{job.subset}"
