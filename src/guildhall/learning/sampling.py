"""Sampled scoring: an unbiased estimate of an update's loss reduction from a few validation samples.

The first-order term comes from the gradient of the step's whole draw. Only the remainder is estimated,
on one weighted subset per step. See journal/sampled-scoring.md.
"""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.records import ScoringSubset
from guildhall.data.batch import Batch, IntArray
from guildhall.data.hashing import derive_seed

Floats = NDArray[np.float64]

# With p the probability of a sample's label, the curvature of the softmax makes its remainder grow with
# p * (1 - p), and the curvature of the logits with 1 - p. This is the relative weight of the second term.
LOGIT_CURVATURE_WEIGHT = 0.25
# Added to every importance, relative to their mean. It bounds the weight of a confidently predicted sample.
IMPORTANCE_OFFSET = 0.1
# Keeps importances positive when every loss rounds to 0.
MIN_ERROR_PROBABILITY = 1e-12


def list_strata(samples: Batch) -> IntArray:
    """Number the pairs of task and label, so that the labels of one task are adjacent."""
    return np.asarray(samples.tasks * (samples.labels.max() + 1) + samples.labels, np.int32)


def choose_subset(
    seed: int,
    step: int,
    losses: Floats,
    strata: IntArray,
    subset_size: int,
    draw_weights: Floats | None = None,
) -> ScoringSubset:
    """Return the subset on which all updates of step are scored.

    losses and strata describe each drawn sample at the step's parent model. Other losses, non-finite
    ones included, increase the variance of the estimate but do not bias it. See DrawnRows for draw_weights.
    """
    if draw_weights is None:
        draw_weights = np.ones(len(losses))
    error_probabilities = np.nan_to_num(-np.expm1(-losses), nan=1.0).clip(MIN_ERROR_PROBABILITY)
    importances = draw_weights * error_probabilities * (1 - error_probabilities + LOGIT_CURVATURE_WEIGHT)
    generator = np.random.default_rng(derive_seed("scoring", seed, step))
    subset = draw_subset(importances + IMPORTANCE_OFFSET * importances.mean(), strata, subset_size, generator)
    sample_weights = draw_weights[list(subset.indexes)] * subset.sample_weights
    return ScoringSubset(subset.indexes, tuple(sample_weights.tolist()))


def draw_subset(
    importances: Floats, strata: IntArray, subset_size: int, generator: np.random.Generator
) -> ScoringSubset:
    """Sample systematically, without replacement and in proportion to importances, which must be positive.

    Each stratum receives its expected number of samples, rounded up or down, spread over its importances.
    """
    probabilities = compute_inclusion_probabilities(importances, subset_size)
    order = np.lexsort((generator.random(len(strata)), importances, strata))
    selected_counts = np.floor(np.cumsum(probabilities[order]) + generator.random())
    indexes = np.sort(order[np.diff(selected_counts, prepend=0) > 0])
    sample_weights = 1 / (len(probabilities) * probabilities[indexes])
    return ScoringSubset(tuple(indexes.tolist()), tuple(sample_weights.tolist()))


def compute_inclusion_probabilities(importances: Floats, subset_size: int) -> Floats:
    """Return min(1, rate * importances) with the rate at which their sum is subset_size."""
    if subset_size >= len(importances):
        return np.ones(len(importances))
    # Candidate k assumes that exactly the k largest reach 1. A wrong k underestimates the rate.
    uncapped_totals = np.cumsum(np.sort(importances), dtype=np.float64)[::-1][:subset_size]
    rate = ((subset_size - np.arange(subset_size)) / uncapped_totals).max()
    return np.asarray(np.minimum(1.0, rate * importances))
