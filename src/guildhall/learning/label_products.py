"""The dot product that shows wrong labels, and the control visits that calibrate it.

Growing the trunk's weights makes the model more confident, which raises the loss of wrong labels but hardly
that of correct ones. An update's label product measures that derivative. It is linear, so it works on shares.
See journal/label-test.md.
"""

import functools
import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.noise_floor import compute_deviation, compute_weight
from guildhall.accounting.standings import UNIT, LabelControls
from guildhall.backends.vector_kernels import Array, Block, Input, Output, define_kernel
from guildhall.data.batch import Batch, count_labels
from guildhall.data.hashing import derive_seed
from guildhall.data.synthetic import create_validation_set
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector, split_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.label_evidence import CONTROL_SAMPLE_COUNT
from guildhall.learning.sampling import Floats
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import UpdateBuilder, compute_max_norm, compute_scale
from guildhall.learning.vectors import compute_dot_product
from guildhall.models.flat import FlatModel

# A control visit chooses among this many rows, so that its time does not grow with the pool.
CANDIDATE_COUNT = 1024
# A new epoch may have a new model or a leader without controls, so its first steps run more pairs.
EARLY_STEP_COUNT = 48
EARLY_PAIR_COUNT = 4


class StepRates(NamedTuple):
    policy: TrainingPolicy
    learning_rate: float
    batch_size: int


@define_kernel(Output(np.float32), *[Input(np.float32)] * 3)
def _write_direction(block: Block, direction: Array, weights: Array, mask: Array, scale: Array) -> None:
    direction.store(values := weights.load() * mask.load() / scale.load())
    block.add_to_sum(values * values)


def compute_label_direction(
    model: FlatModel, weights: Vector, scale: Vector, learning_rate: float, batch_size: int
) -> Vector:
    """The product of the result with the noise of one sample has a standard deviation of UNIT."""
    direction = np.empty_like(weights)
    (squared_norm,) = _write_direction(direction, weights, select_label_parameters(model), scale)
    deviation = compute_deviation(learning_rate, batch_size, compute_weight(1))
    direction *= np.float32(-UNIT / deviation / (math.sqrt(squared_norm) or 1))
    return direction


@functools.cache
def select_label_parameters(model: FlatModel) -> Vector:
    """Return 1 for each parameter of the trunk that unlabelled text does not train, and 0 for the others.

    Text in a language that the model does not know would have the product of wrong labels.
    """
    mask = (np.arange(model.parameter_count) >= model.encoder_parameter_count).astype(np.float32)
    if model.spec.has_text_task:
        texts = create_validation_set(model.spec, 0, 2)
        texts.tasks[:], texts.labels[:] = model.spec.text_task_index, 0
        # An initial weight of zero would hide the layers before it.
        weights = model.initial_weights + np.random.RandomState(0).uniform(0, 0.01, len(mask)).astype(
            np.float32
        )
        gradients = split_weights(
            LossEvaluator(model, texts).compute_gradient_eagerly(weights)[1], model.parameter_shapes
        )
        for name, part in split_weights(mask, model.parameter_shapes).items():
            part *= not gradients[name].any()
    return mask


def list_control_seeds(step: int, epoch_step_count: int) -> list[int]:
    """Return one seed for each pair of control visits in step."""
    pair_count = EARLY_PAIR_COUNT if epoch_step_count < EARLY_STEP_COUNT else 1
    return [derive_seed("label controls", step, index) for index in range(pair_count)]


def choose_control_rows(
    model: FlatModel, pool: Batch, draw: Batch, losses: Floats, draw_weights: Floats | None, seed: int
) -> Batch:
    """Weight each labelled task by how far the draw's mean probability of the true label exceeds chance.

    In a task that no member supplies, true and random labels look alike, which would dilute the controls.
    """
    weights = np.ones(len(draw)) if draw_weights is None else draw_weights
    excesses = weights * (np.exp(-losses) - 1 / count_labels(model.spec)[draw.tasks])
    sums, totals = (np.bincount(draw.tasks, each, len(model.spec.tasks)) for each in (excesses, weights))
    has_labels = [not task.is_masked for task in model.spec.tasks]
    task_weights = np.nan_to_num(sums / np.where(totals, totals, 1)).clip(0) * has_labels
    generator = np.random.default_rng([seed, 0])
    candidates = generator.integers(len(pool), size=CANDIDATE_COUNT)
    if not (row_weights := task_weights[pool.tasks[candidates]]).any():
        return pool[:0]
    return pool[generator.choice(candidates, CONTROL_SAMPLE_COUNT, p=row_weights / row_weights.sum())]


def run_control_visits(
    model: FlatModel,
    weights: Vector,
    second_moment: Vector,
    rates: StepRates,
    batch: Batch,
    draw_gradient: Vector,
    seed: int,
) -> LabelControls | None:
    """Build, but do not apply, the updates of batch with its own and with random labels."""
    if not len(batch) or model.spec.has_task_heads:
        return None
    generator, scale = np.random.default_rng([seed, 1]), compute_scale(rates.policy, second_moment)
    random_batch = replace(
        batch, labels=generator.integers(count_labels(model.spec)[batch.tasks], dtype=np.int32)
    )
    updates = [_compute_gradient(model, weights, each, seed) for each in (batch, random_batch)]
    builder = UpdateBuilder(scale, *rates)
    try:
        norms = [builder.scale_gradient(update, CONTROL_SAMPLE_COUNT).total for update in updates]
    except InvalidInputError:
        return None
    direction = compute_label_direction(model, weights, scale, rates.learning_rate, rates.batch_size)
    score = -SCORE_UNITS_PER_LOSS * compute_dot_product(draw_gradient, updates[1])
    values = np.array([*(compute_dot_product(direction, update) for update in updates), score])
    max_norm = compute_max_norm(rates.policy, len(weights), rates.batch_size, CONTROL_SAMPLE_COUNT)
    values = np.append(values / CONTROL_SAMPLE_COUNT, np.divide(norms, max_norm))
    return LabelControls(*values.tolist()) if np.isfinite(values).all() else None


def needs_visit_pass(model: FlatModel) -> bool:
    """Otherwise the evaluation's pass gives the gradient of a visit, so a worker compiles no other."""
    return bool(model.dropped_value_count or model.spec.label_smoothing)


def _compute_gradient(model: FlatModel, weights: Vector, batch: Batch, seed: int) -> Vector:
    if needs_visit_pass(model):
        return run_visit(model, weights, batch, seed)
    return len(batch) * LossEvaluator(model, batch).compute_gradient(weights)[1]
