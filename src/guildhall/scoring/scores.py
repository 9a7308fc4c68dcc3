"""Scores a shard's applied updates on the host's scorers."""

import asyncio
import contextlib
import math
from collections.abc import Mapping, Sequence

from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.errors import UndefinedLossError
from guildhall.formats.weights import Vector
from guildhall.learning.step_scoring import UpdateScore
from guildhall.scoring import jobs
from guildhall.scoring.pipes import Priority
from guildhall.scoring.service import ScoringService

# No step waits for one score, so a job may be this many times as long as one on the critical path.
JOB_SIZE_FACTOR = 4
# Keeps a reply within one atomic write.
MAX_UPDATES_PER_JOB = 32


async def score_updates(
    scoring: ScoringService,
    parent: Shared[ModelState],
    shared: jobs.SharedBaseline,
    updates: Sequence[Shared[Vector]],
    has_other_hosts: bool = False,
) -> list[UpdateScore]:
    """Raises ExpiredHandleError if a score may have been computed from a reused slot."""
    subset = shared.baseline.value.subset
    sample_count = len(subset.indexes if subset else shared.samples.value)
    job_size = min(MAX_UPDATES_PER_JOB, max(1, JOB_SIZE_FACTOR * scoring.samples_per_job // sample_count))
    # Direct scoring would occupy every core. Sampled scoring in the background makes commits irregular,
    # unless the host is idle in every step while it waits for the others.
    priority = Priority.NORMAL if subset and not has_other_hosts else Priority.BACKGROUND
    results = await asyncio.gather(
        *(
            scoring.queue.run_job(
                priority, jobs.score_updates, parent, shared, updates[start : start + job_size]
            )
            for start in range(0, len(updates), job_size)
        )
    )
    _verify_inputs(parent, shared)
    return [score for scores in results for score in scores]


async def score_valid_updates(
    scoring: ScoringService,
    parent: Shared[ModelState],
    shared: jobs.SharedBaseline,
    updates: Mapping[int, Shared[Vector]],
) -> dict[int, UpdateScore]:
    """Omit each update whose loss is undefined. Raises UndefinedLossError if that of parent is."""
    if not math.isfinite(baseline_loss := shared.baseline.value.loss):
        raise UndefinedLossError(f"{baseline_loss=} is not finite")
    scores = {}

    async def score_update(index: int) -> None:
        with contextlib.suppress(UndefinedLossError):
            (scores[index],) = await score_updates(scoring, parent, shared, [updates[index]])

    await asyncio.gather(*map(score_update, updates))
    _verify_inputs(parent, shared)
    return scores


def _verify_inputs(parent: Shared[ModelState], shared: jobs.SharedBaseline) -> None:
    parent.verify()
    shared.samples.verify()
    shared.baseline.verify()
