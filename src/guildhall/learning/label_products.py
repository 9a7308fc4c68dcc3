"""The dot product that shows wrong labels, and the control visits that calibrate it.

Growing the trunk's weights makes the model more confident, which raises the loss of wrong labels but hardly
that of correct ones. An update's label product measures that derivative. It is linear, so it works on shares.
See journal/label-test.md.
"""

import functools
import itertools
import math
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS
from guildhall.accounting.manifest import ModelSpec, TrainingPolicy
from guildhall.accounting.steps.noise_floor import compute_deviation, compute_weight
from guildhall.accounting.steps.standings import UNIT, LabelControls
from guildhall.backends.vector_kernels import Array, Block, Input, Output, define_kernel
from guildhall.data.batch import Batch, count_labels
from guildhall.data.hashing import derive_seed
from guildhall.data.kinds import get_kind
from guildhall.data.synthetic import create_probe
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector, split_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.label_evidence import CONTROL_SAMPLE_COUNT
from guildhall.learning.sampling import Floats
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import UpdateBuilder, compute_max_norm, compute_scale
from guildhall.learning.vectors import compute_dot_product, compute_norm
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
    model: FlatModel,
    weights: Vector,
    scale: Vector,
    learning_rate: float,
    batch_size: int,
    head_factors: Sequence[float] = (),
) -> Vector:
    """The product of the result with the noise of one sample has a standard deviation of UNIT.

    With task heads, the norm of each head's part is in proportion to its element of head_factors.
    """
    direction, mask = np.empty_like(weights), select_label_parameters(model)
    if model.spec.has_task_heads:
        mask = np.zeros_like(weights)
        for tensors, factor in zip(list_head_tensors(model), head_factors, strict=False):
            # Growing any one of them raises the confidence about equally, so this mix has the least noise.
            squares = np.square([compute_norm(weights[each] / scale[each]) or math.inf for each in tensors])
            for tensor, square in zip(tensors, squares, strict=True):
                mask[tensor] = factor / square / (math.sqrt((1 / squares).sum()) or 1)
    (squared_norm,) = _write_direction(direction, weights, mask, scale)
    deviation = compute_deviation(learning_rate, batch_size, compute_weight(1))
    direction *= np.float32(-UNIT / deviation / (math.sqrt(squared_norm) or 1))
    return direction


@functools.cache
def select_label_parameters(model: FlatModel) -> Vector:
    """Return 1 for each parameter of the trunk that unlabelled text does not train, and 0 for the others.

    Text in a language that the model does not know would have the product of wrong labels.
    """
    mask = np.arange(model.parameter_count) >= model.encoder_parameter_count
    if model.spec.has_text_task:
        mask &= ~_find_trained_tensors(model, model.spec.text_task_index)
    return mask.astype(np.float32)


@functools.cache
def list_head_tensors(model: FlatModel) -> list[list[slice]]:
    """Return, for each task, the label parameters that no other task trains: its matrices, if it has any.

    A bias that holds the labels' frequencies is large, and shows nothing about shuffled labels.
    """
    flags = np.array([_find_trained_tensors(model, index) for index in range(len(model.spec.tasks))])
    flags &= (flags.sum(0) == 1) & (select_label_parameters(model) > 0)
    shapes = model.parameter_shapes.values()
    ranges = itertools.pairwise(itertools.accumulate(map(math.prod, shapes), initial=0))
    ranks = {bounds: len(shape) for bounds, shape in zip(ranges, shapes, strict=True)}
    heads = ([bounds for bounds in ranks if is_own[bounds[0]]] for is_own in flags)
    return [
        [slice(*bounds) for bounds in [each for each in head if ranks[each] > 1] or head] for head in heads
    ]


def _find_trained_tensors(model: FlatModel, task_index: int) -> NDArray[np.bool_]:
    """Return, for each parameter, whether the task's loss depends on its tensor."""
    # An initial weight of zero would hide the layers before it.
    offsets = np.random.RandomState(0).uniform(0, 0.01, model.parameter_count).astype(np.float32)
    evaluator = LossEvaluator(model, create_probe(model.spec, 0, task_index, 2))
    _, gradient = evaluator.compute_gradient_eagerly(model.initial_weights + offsets)
    parts = split_weights(gradient, model.parameter_shapes).values()
    return np.repeat([part.any() for part in parts], [part.size for part in parts])


def list_control_seeds(step: int, epoch_step_count: int) -> list[int]:
    """Return one seed for each pair of control visits in step."""
    pair_count = EARLY_PAIR_COUNT if epoch_step_count < EARLY_STEP_COUNT else 1
    return [derive_seed("label controls", step, index) for index in range(pair_count)]


def choose_control_rows(
    model: FlatModel, pool: Batch, draw: Batch, losses: Floats, draw_weights: Floats | None, seed: int
) -> Batch:
    """Weight each labelled task by how far the draw's mean probability of the true label exceeds chance.

    In a task that no member supplies, true and random labels look alike, which would dilute the controls.
    With task heads, each task has controls of its own instead, and so the rows have one task.
    """
    if model.spec.has_task_heads:
        return _choose_task_rows(model, pool, np.random.default_rng([seed, 0]))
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


def _choose_task_rows(model: FlatModel, pool: Batch, generator: np.random.Generator) -> Batch:
    """Return the rows of two visits."""
    candidates = generator.permutation(np.unique(generator.integers(len(pool), size=CANDIDATE_COUNT)))
    tasks = pool.tasks[candidates]
    counts = np.bincount(tasks, minlength=len(model.spec.tasks))
    has_head = np.array(list(map(bool, list_head_tensors(model))))
    if not len(task_indexes := np.flatnonzero(has_head & (counts >= CONTROL_SAMPLE_COUNT))):
        return pool[:0]
    return pool[np.resize(candidates[tasks == generator.choice(task_indexes)], 2 * CONTROL_SAMPLE_COUNT)]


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
    generator, scale = np.random.default_rng([seed, 1]), compute_scale(rates.policy, second_moment)
    if not (len(batch) and (random_batches := _randomize_targets(model.spec, batch, generator))):
        return None
    visits = batch[:CONTROL_SAMPLE_COUNT], *random_batches
    updates = [_compute_gradient(model, weights, each, seed) for each in visits]
    builder = UpdateBuilder(scale, *rates)
    try:
        norms = [builder.scale_gradient(update, CONTROL_SAMPLE_COUNT).total for update in updates]
    except InvalidInputError:
        return None
    task_index = int(batch.tasks[0])
    head_factors = [float(index == task_index) for index in range(len(model.spec.tasks))]
    direction = compute_label_direction(
        model, weights, scale, rates.learning_rate, rates.batch_size, head_factors
    )
    score = -SCORE_UNITS_PER_LOSS * compute_dot_product(draw_gradient, updates[1])
    values = np.array([*(compute_dot_product(direction, update) for update in updates[:2]), score])
    max_norm = compute_max_norm(rates.policy, len(weights), rates.batch_size, CONTROL_SAMPLE_COUNT)
    values = np.append(values / CONTROL_SAMPLE_COUNT, np.divide(norms[:2], max_norm))
    if not np.isfinite(values).all():
        return None
    controls = LabelControls(*values.tolist())
    if not model.spec.has_task_heads:
        return controls
    cosine = compute_dot_product(updates[1], updates[2]) / (norms[1] * norms[2] or 1)
    return controls._replace(random_cosine=cosine, task_index=task_index)


def _randomize_targets(spec: ModelSpec, batch: Batch, generator: np.random.Generator) -> list[Batch]:
    """Return one visit for every CONTROL_SAMPLE_COUNT rows, or none if their kind has no wrong targets."""
    if not spec.has_task_heads:
        return [replace(batch, labels=generator.integers(count_labels(spec)[batch.tasks], dtype=np.int32))]
    kind = get_kind(spec, int(batch.tasks[0]))
    halves = batch[:CONTROL_SAMPLE_COUNT], batch[CONTROL_SAMPLE_COUNT:]
    return [visit for half in halves if (visit := kind.randomize_targets(half, generator))]


def needs_visit_pass(model: FlatModel) -> bool:
    """Otherwise the evaluation's pass gives the gradient of a visit, so a worker compiles no other."""
    return bool(model.dropped_value_count or model.spec.label_smoothing or model.spec.has_task_heads)


def _compute_gradient(model: FlatModel, weights: Vector, batch: Batch, seed: int) -> Vector:
    if needs_visit_pass(model):
        return run_visit(model, weights, batch, seed)
    return len(batch) * LossEvaluator(model, batch).compute_gradient(weights)[1]
