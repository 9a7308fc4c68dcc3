"""The losses, gradients and curvature of every kind of task."""

import numpy as np
import pytest
import torch

from guildhall.backends.selection import bind_losses
from guildhall.config import SyntheticSource
from guildhall.data.batch import NO_TARGET, decode_batch, encode_batch
from guildhall.data.kinds import get_kind
from guildhall.data.synthetic import SyntheticDataset, create_probe, create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.skill_baseline import evaluate_probe
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from tests.support.task_kinds import CAUSAL_SPEC, MIXED_SPEC

TASKS = [*((MIXED_SPEC, index) for index in range(len(MIXED_SPEC.tasks))), (CAUSAL_SPEC, 1)]
each_task = pytest.mark.parametrize(
    ("spec", "task_index"), TASKS, ids=[spec.tasks[index].kind_name for spec, index in TASKS]
)


def create_direction(model, seed=0):
    return np.random.default_rng(seed).normal(size=model.parameter_count)


@each_task
def test_gradient_is_the_derivative_of_the_loss(spec, task_index):
    model = build_model(spec)
    evaluator = LossEvaluator(model, create_probe(spec, 0, task_index, 6, min_length=3))
    weights, step = np.float64(model.initial_weights), 1e-6 * create_direction(model)

    _, gradient = evaluator.compute_gradient_float64(weights)

    change = evaluator.compute_loss_float64(weights + step) - evaluator.compute_loss_float64(weights - step)
    assert change != 0
    assert 2 * gradient @ step == pytest.approx(change, rel=1e-5)


@pytest.mark.parametrize("spec", [MIXED_SPEC, CAUSAL_SPEC])
def test_loss_of_a_stored_sample_does_not_depend_on_its_batch(spec):
    model = build_model(spec)
    batch = decode_batch(encode_batch(create_validation_set(spec, 0, 24, min_length=1)))

    losses = LossEvaluator(model, batch).compute_sample_losses_float64(model.initial_weights)

    single_losses = [
        LossEvaluator(model, batch[row : row + 1]).compute_loss_float64(model.initial_weights)
        for row in range(24)
    ]
    np.testing.assert_allclose(losses, single_losses, rtol=1e-12)


@each_task
def test_visits_lower_the_loss_of_other_samples(spec, task_index):
    model = build_model(spec)
    task_weights = tuple(np.eye(len(spec.tasks))[task_index].tolist())
    dataset = SyntheticDataset(SyntheticSource(seed=1, sample_count=1280, task_weights=task_weights), spec)
    evaluator = LossEvaluator(model, create_probe(spec, 0, task_index, 64))
    weights = torch.tensor(model.initial_weights)
    optimizer = torch.optim.Adam([weights], 0.01)

    for step, rows in enumerate(np.arange(1280).reshape(-1, 32)):
        weights.grad = torch.from_numpy(run_visit(model, weights.numpy(), dataset.read_batch(rows), step))
        optimizer.step()

    assert evaluator.compute_loss(weights.numpy()) < 0.97 * evaluator.compute_loss(model.initial_weights)


@each_task
def test_curvature_directions_estimate_the_gauss_newton_matrix(spec, task_index):
    """That matrix is the Hessian of the divergence from the predictions at the same weights."""
    model = build_model(spec)
    batch = create_probe(spec, 0, task_index, 4, min_length=3)
    passes = bind_losses(model, batch, np.full(4, 0.25))
    names = [name for name in model.parameter_shapes if name.startswith(f"trunk.heads.{task_index}.")]
    sizes = [np.prod(shape) for shape in model.parameter_shapes.values()]
    direction = create_direction(model) * np.repeat(
        [name == names[-1] for name in model.parameter_shapes], sizes
    )
    weights = np.float64(model.initial_weights)

    products = [
        passes.draw_curvature_direction(model.initial_weights, seed) @ direction for seed in range(150)
    ]

    kind, curvature = get_kind(spec, task_index), 0
    for (_, readout, outputs), (_, _, next_outputs) in zip(
        passes.compute_outputs(weights), passes.compute_outputs(weights + 1e-4 * direction), strict=True
    ):
        first, second = (
            kind.compute_logits(torch.tensor(x), readout).log_softmax(1) for x in (outputs, next_outputs)
        )
        curvature += 0.25 * readout.weight * 2 * float((first.exp() * (first - second)).sum()) / 1e-8
    assert np.square(products).mean() == pytest.approx(curvature, rel=0.35)


def test_vetoes_are_decided_in_float64():
    model = build_model(MIXED_SPEC)
    evaluator = LossEvaluator(model, create_probe(MIXED_SPEC, 0, 1, 32))

    assert evaluate_probe(evaluator, model.initial_weights).logit_error == np.inf


@each_task
def test_single_sample_of_one_token_has_a_finite_loss_gradient_and_curvature(spec, task_index):
    """Such a sample may have no target, and such a visit no negative."""
    model, batch = build_model(spec), create_probe(spec, 0, task_index, 1)
    batch.lengths[:], batch.tokens[:, 1:] = 1, 0
    if spec.tasks[task_index].kind == "token-tagging":
        batch.targets[:] = NO_TARGET
    passes, weights = bind_losses(model, batch, np.ones(1)), model.initial_weights

    results = *passes.compute_gradient(weights), passes.draw_curvature_direction(weights, 0)

    assert all(np.isfinite(each).all() for each in (*results, run_visit(model, weights, batch)))
