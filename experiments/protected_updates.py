"""Gives the trainer's updates the noise, scores and columns of protected ones, without splitting them."""

import math
from collections.abc import Iterable, Mapping

import numpy as np

from experiments.scoring import ScoringInputs
from guildhall.accounting.entries import Entries
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import SupplementaryNoise
from guildhall.accounting.steps.noise_floor import (
    compute_deviation,
    compute_weight,
    derive_supplement_weights,
)
from guildhall.formats.entries import DISCOUNT_SCALE, count_used_samples
from guildhall.formats.weights import Vector
from guildhall.learning import curvature
from guildhall.learning.vectors import compute_norm
from guildhall.models.flat import FlatModel
from guildhall.wire.custodian_messages import RANDOM_PRODUCT_COUNT


def create_directions(
    model: FlatModel, weights: Vector, inputs: ScoringInputs, seeds: Iterable[int], label_direction: Vector
) -> Vector:
    samples, baseline = inputs.columns[0]
    arguments = model, weights, samples, inputs.evaluation.losses, baseline.draw_weights
    rows = [curvature.compute_curvature_direction(*arguments, seed) for seed in seeds]
    return curvature.stack_directions(inputs.evaluation, [*rows, label_direction])


def protect_update(
    update: Vector,
    entry: np.void,
    directions: Vector,
    learning_rate: float,
    batch_size: int,
    generator: np.random.Generator,
) -> None:
    """Add the noise to update, and rewrite its applied entry."""
    sample_count, discount = int(count_used_samples(entry)), int(entry["discount"])  # type: ignore[arg-type]
    factor = 1 - discount / DISCOUNT_SCALE
    norm_error = math.sqrt(generator.chisquare(RANDOM_PRODUCT_COUNT) / RANDOM_PRODUCT_COUNT)
    entry["update_norm"], entry["trunk_norm"] = compute_norm(update) * norm_error / factor, 0
    deviation = compute_deviation(learning_rate, batch_size, compute_weight(sample_count, discount))
    update += np.float32(deviation) * generator.standard_normal(len(update), np.float32)
    products = np.asarray(directions @ update, np.float64)
    entry["score"] = curvature.score_products(products[:-1]).score
    entry["label_product"] = round(products[-1] / sample_count / factor)
    entry["is_protected"] = entry["has_noise"] = 1


def add_supplementary_noise(
    total: Vector,
    spec: ModelSpec,
    entries: Entries,
    learning_rate: float,
    batch_size: int,
    generator: np.random.Generator,
    projection_keys: Mapping[int, bytes] | None = None,
) -> list[SupplementaryNoise]:
    if not (weight := derive_supplement_weights(spec, entries, projection_keys or {}).custodian):
        return []
    deviation = compute_deviation(learning_rate, batch_size, weight)
    total += np.float32(deviation) * generator.standard_normal(len(total), np.float32)
    return [SupplementaryNoise("custodian", weight, ())]
