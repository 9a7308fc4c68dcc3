"""What a worker needs to have a model evaluated, and the size of the jobs that suits that model."""

import functools
from dataclasses import dataclass, field

import numpy as np

from guildhall.dataplane.arena import Arena
from guildhall.models.flat import FlatModel
from guildhall.models.tensors import estimate_multiplication_count
from guildhall.scoring.assets import AssetLoader
from guildhall.scoring.queue import ScoringQueue
from guildhall.system.slices import split_range

# A forward pass of this size takes a few milliseconds, which is long compared with the cost of a job.
MULTIPLICATIONS_PER_JOB = 6 * 10**8
# Smaller batches use the vector units poorly.
MIN_SAMPLES_PER_JOB = 16


@dataclass(frozen=True)
class ScoringService:
    model: FlatModel
    arena: Arena
    queue: ScoringQueue
    load_asset: AssetLoader
    # Rounds the probe gradients that other hosts receive.
    generator: np.random.Generator = field(default_factory=np.random.default_rng)

    @functools.cached_property
    def sample_multiplication_count(self) -> int:
        return estimate_multiplication_count(self.model.module, self.model.spec)

    @property
    def samples_per_job(self) -> int:
        return max(MIN_SAMPLES_PER_JOB, MULTIPLICATIONS_PER_JOB // self.sample_multiplication_count)

    def split_rows(self, row_count: int, preferred_job_count: int = 1) -> list[range]:
        """Return the rows of each job of a pass over row_count samples."""
        part_count = max(1, round(row_count / self.samples_per_job))
        part_count = max(part_count, min(preferred_job_count, row_count // MIN_SAMPLES_PER_JOB))
        return [range(part.start, part.stop) for part in split_range(0, row_count, part_count)]
