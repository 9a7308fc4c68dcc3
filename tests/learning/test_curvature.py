import numpy as np
import pytest

from guildhall.data.hashing import derive_seed
from guildhall.data.synthetic import create_validation_set
from guildhall.learning.curvature import (
    CURVATURE_DIRECTION_COUNT,
    compute_curvature_direction,
    score_products,
    stack_directions,
)
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.step_scoring import evaluate_part
from guildhall.learning.traversal import run_visit
from guildhall.learning.validation_pool import combine_parts, split_draw
from guildhall.models.factory import build_model
from guildhall.testing.checks.reference_curvature import ProtectedScoring
from guildhall.testing.checks.reference_rounding import Alternatives
from tests.support.centralized import CentralizedModel
from tests.support.models import create_small_spec


def test_mean_squared_product_is_the_weighted_gauss_newton_term():
    model, generator = build_model(create_small_spec()), np.random.default_rng(0)
    samples = create_validation_set(model.spec, 0, 24)
    weights = model.initial_weights + generator.normal(0, 0.3, model.parameter_count).astype(np.float32)
    update = run_visit(model, weights, samples).astype(np.float64)
    draw_weights, evaluator = generator.uniform(0.2, 3, len(samples)), LossEvaluator(model, samples)
    losses = evaluator.compute_sample_losses(weights)
    # Each task has four labels.
    logits, moved_logits = (
        evaluator.passes.compute_logits(weights + size * update).reshape(24, -1, 4)[
            np.arange(24), samples.tasks
        ]
        for size in (0, 1e-8)
    )
    changes, probabilities = (
        (moved_logits - logits) / 1e-8,
        np.exp(logits) / np.exp(logits).sum(1, keepdims=True),
    )
    variances = (probabilities * changes**2).sum(1) - (probabilities * changes).sum(1) ** 2

    directions = [
        compute_curvature_direction(model, weights, samples, losses, draw_weights, seed)
        for seed in range(600)
    ]

    assert np.square(directions @ update).mean() == pytest.approx((draw_weights * variances).mean(), rel=0.15)


@pytest.mark.parametrize("step", range(3))
def test_recomputation_accepts_a_protected_score_and_refuses_a_lower_or_higher_one(step):
    model = build_model(create_small_spec())
    samples, weights = create_validation_set(model.spec, step, 64), model.initial_weights
    draw_weights, reference = np.linspace(0.2, 2, 64), CentralizedModel(model)
    parts = [evaluate_part(model, samples[rows], weights, draw_weights[rows]) for rows in split_draw(64)]
    evaluation = combine_parts(parts)
    seeds = [derive_seed("curvature", step, index) for index in range(CURVATURE_DIRECTION_COUNT)]
    rows = [
        compute_curvature_direction(model, weights, samples, evaluation.losses, draw_weights, x)
        for x in seeds
    ]
    update = -0.01 * run_visit(model, weights, samples).astype(np.float64)
    score = score_products(stack_directions(evaluation, rows) @ update).score * 1e-9
    inputs = np.float64(weights), samples, draw_weights / 64
    scoring = ProtectedScoring(reference, step, *inputs, reference.compute_gradient(*inputs))

    results = [
        scoring.find_other_score(update, score + error, 2e-7, Alternatives()) for error in (-1e-6, 0, 1e-6)
    ]

    assert results == [pytest.approx(score, abs=2e-8), None, pytest.approx(score, abs=2e-8)]
    assert -evaluation.gradient @ update - score > 1e-5
