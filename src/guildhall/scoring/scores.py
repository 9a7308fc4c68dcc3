"""Scores a shard's applied updates on the host's scorers."""

import asyncio
from collections.abc import Sequence

from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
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
    parent.verify()
    shared.samples.verify()
    shared.baseline.verify()
    return [score for scores in results for score in scores]
