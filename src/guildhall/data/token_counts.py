"""The mean length of a dataset's samples, which a node reports and `guildhall node data` prints."""

import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.kinds import group_rows
from guildhall.data.sources import Dataset


def measure_mean_token_count(dataset: Dataset, spec: ModelSpec, max_sample_count: int) -> float:
    """Count the tokens that the encoder reads in a fixed random selection. Return 0 without samples."""
    if not (size := min(dataset.sample_count, max_sample_count)):
        return 0.0
    indexes = np.random.default_rng(0).choice(dataset.sample_count, size, replace=False)
    batch = dataset.read_batch(np.sort(indexes))
    if not spec.has_task_heads:
        return float(batch.lengths.mean())
    readouts = (kind.create_readout(batch[rows], 0) for kind, rows in group_rows(spec, batch))
    return sum(int(each.sequences.lengths.sum()) for each in readouts) / size
