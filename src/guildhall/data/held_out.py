"""Keeps the held-out set, which reports progress, disjoint from the validation pool, which decides pay."""

import numpy as np

from guildhall.data.batch import Batch, find_shared_samples
from guildhall.data.hashing import hash_counter

MAX_HELD_OUT_SAMPLES = 1024
# The pool keeps most of a small validation file, because pay needs samples more than a progress report does.
HELD_OUT_FRACTION = 1 / 8


def split_held_out_set(samples: Batch) -> tuple[Batch, Batch | None]:
    """Return the pool and the held-out set, which is None if there are too few distinct samples for both."""
    sample_count = min(MAX_HELD_OUT_SAMPLES, int(len(samples) * HELD_OUT_FRACTION))
    hashes = hash_counter(np.zeros(1, np.uint64), np.arange(len(samples), dtype=np.uint64))
    held_out_set = samples[np.sort(np.argsort(hashes)[:sample_count])]
    pool = remove_held_out_samples(samples, held_out_set)
    return (pool, held_out_set) if len(pool) >= len(held_out_set) > 0 else (samples, None)


def remove_held_out_samples(samples: Batch, held_out_set: Batch) -> Batch:
    return samples[np.flatnonzero(~find_shared_samples(samples, held_out_set))]
