"""A host's importance levels of the validation pool, and the draws that use them."""

import asyncio
from collections import deque
from typing import NamedTuple

from guildhall.accounting.steps.validation_draw import DrawnRows, ValidationDraw
from guildhall.data.batch import Batch, Indexes
from guildhall.dataplane.arena import Shared
from guildhall.learning.importance import LEVEL_LAG, create_levels, update_levels
from guildhall.learning.sampling import Floats
from guildhall.learning.validation_pool import select_samples
from guildhall.scoring import jobs
from guildhall.scoring.pipes import Priority
from guildhall.scoring.service import ScoringService

PendingLosses = asyncio.Future[tuple[Indexes, Floats]]


class DrawnSamples(NamedTuple):
    samples: Shared[Batch]
    losses: PendingLosses
    # Both are None if the whole pool is drawn.
    rows: DrawnRows | None = None
    weights: Shared[Floats] | None = None

    def report_losses(self, losses: Floats) -> None:
        """Call this once with the samples' unweighted losses, for which a later draw waits."""
        if self.rows:
            self.losses.set_result((self.rows.decode_rows(), losses))


class PoolSampler:
    """Each host has one instance per epoch. All receive the same losses, so they draw the same rows."""

    def __init__(self, scoring: ScoringService) -> None:
        self._scoring = scoring
        self._pool_sha256 = ""
        self._levels = create_levels(0)
        self._pending_losses: deque[PendingLosses] = deque()
        # Its waiters resume in order, so the levels of a draw do not depend on a host's timing.
        self._lock = asyncio.Lock()

    async def draw_samples(self, pool_sha256: str, draw: ValidationDraw | None) -> DrawnSamples:
        """Calls may overlap, but must start in the order of their steps."""
        arena = self._scoring.arena
        losses: PendingLosses = asyncio.get_running_loop().create_future()
        async with self._lock:
            pool = await self._scoring.load_asset(pool_sha256)
            if draw is None:
                return DrawnSamples(pool, losses)
            if len(pool.value) <= draw.sample_count:
                return DrawnSamples(arena.share_value(select_samples(pool.value, draw)), losses)
            await self._advance_levels(pool_sha256, len(pool.value))
            self._pending_losses.append(losses)
            levels = arena.share_value(self._levels.copy())
        job = self._scoring.queue.run_shared_job(Priority.NORMAL, jobs.draw_pool_rows, pool, levels, draw)
        rows = (await job).value
        samples = arena.share_value(select_samples(pool.value, rows))
        return DrawnSamples(samples, losses, rows, arena.share_value(rows.decode_weights()))

    async def _advance_levels(self, pool_sha256: str, pool_size: int) -> None:
        if pool_sha256 != self._pool_sha256:
            self._pool_sha256 = pool_sha256
            self._levels = create_levels(pool_size)
            self._pending_losses.clear()
        if len(self._pending_losses) == LEVEL_LAG:
            rows, losses = await self._pending_losses.popleft()
            update_levels(self._levels, rows, losses)
