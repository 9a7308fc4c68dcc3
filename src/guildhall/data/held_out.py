"""Keeps the held-out set, which reports progress, disjoint from the validation pool, which decides pay."""

import numpy as np

from guildhall.data.batch import Batch, Indexes, find_shared_samples
from guildhall.data.hashing import hash_counter

MAX_HELD_OUT_SAMPLES = 1024
# The pool keeps most of a small validation file, because pay needs samples more than a progress report does.
HELD_OUT_FRACTION = 1 / 8


def split_held_out_set(samples: Batch, document_indexes: Indexes) -> tuple[Batch, Batch | None]:
    """Return the pool and the held-out set, which is None if there are too few distinct samples for both.

    document_indexes numbers each sample's document from 0. No document has samples in both sets.
    """
    sample_count = min(MAX_HELD_OUT_SAMPLES, int(len(samples) * HELD_OUT_FRACTION))
    document_sizes = np.bincount(document_indexes)
    order = np.argsort(hash_counter(np.zeros(1, np.uint64), np.arange(len(document_sizes), dtype=np.uint64)))
    candidates = order[document_sizes[order] <= sample_count]
    documents = candidates[np.cumsum(document_sizes[candidates]) <= sample_count]
    held_out_set = samples[np.flatnonzero(np.isin(document_indexes, documents))]
    pool = remove_held_out_samples(samples, held_out_set)
    return (pool, held_out_set) if len(pool) >= len(held_out_set) > 0 else (samples, None)


def remove_held_out_samples(samples: Batch, held_out_set: Batch) -> Batch:
    return samples[np.flatnonzero(~find_shared_samples(samples, held_out_set))]
