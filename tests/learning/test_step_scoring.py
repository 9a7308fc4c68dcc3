import functools
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.records import ScoringSubset
from guildhall.data.synthetic import create_validation_set
from guildhall.learning import step_scoring
from guildhall.learning.traversal import run_visit
from guildhall.learning.validation_pool import combine_parts, split_draw
from guildhall.models.factory import build_model
from guildhall.testing.checks.reference_training import compute_score
from tests.support.centralized import CentralizedBaseline, CentralizedModel
from tests.support.models import STANDIN_SPEC, create_small_spec

SPEC = create_small_spec()
SAMPLES = create_validation_set(SPEC, 0, 48)
DRAW_WEIGHTS = np.linspace(0.1, 2, 48)


def create_scorer(model, policy):
    weights = model.initial_weights
    control = SimpleNamespace(policy=policy, manifest=SimpleNamespace(seed=0))
    parts = [
        step_scoring.evaluate_part(model, SAMPLES[part], weights, DRAW_WEIGHTS[part])
        for part in split_draw(48, 2)
    ]
    evaluation = combine_parts(parts)
    subset = step_scoring.choose_scoring_subset(control, 0, SAMPLES, evaluation.losses, DRAW_WEIGHTS)
    baseline = step_scoring.create_scoring_baseline(model, SAMPLES, weights, evaluation, subset, DRAW_WEIGHTS)
    return subset, step_scoring.UpdateScorer(model, SAMPLES, weights, baseline)


@pytest.mark.parametrize(
    ("scoring", "subset_size", "has_subset"),
    [("direct", 16, False), ("sampled", 48, False), ("sampled", 16, True)],
)
def test_score_and_half_difference_match_float64(scoring, subset_size, has_subset):
    model = build_model(SPEC)
    reference = CentralizedModel(model)
    weights = model.initial_weights.astype(np.float64)
    update = -0.01 * run_visit(model, model.initial_weights, create_validation_set(SPEC, 1, 8))
    subset, scorer = create_scorer(model, TrainingPolicy(scoring=scoring, scoring_subset_size=subset_size))

    rows = [SAMPLES[index : index + 1] for index in range(48)]
    linear_gains = np.array([-reference.sum_gradients(weights, row) @ update for row in rows])
    gains = [
        reference.compute_loss(weights, row) - reference.compute_loss(weights + update, row) for row in rows
    ]
    remainders = gains - linear_gains
    remainder = (
        remainders[list(subset.indexes)] @ subset.sample_weights if subset else remainders @ DRAW_WEIGHTS / 48
    )
    linear_gains *= DRAW_WEIGHTS
    expected = np.array(
        [linear_gains.mean() + remainder, linear_gains[:24].mean() - linear_gains[24:].mean()]
    )

    assert bool(subset) == has_subset
    assert np.abs(expected).min() > 1e-5
    (score,) = scorer.score_updates([update])
    assert np.array([score.score, score.half_difference]) == pytest.approx(expected * 1e9, abs=200)
    assert scorer.score_updates([np.zeros_like(update), update] * 3) == [(0, 0, 0), score] * 3


@pytest.mark.parametrize(
    ("full_size", "expected"), [(64, [64, 48, 32, 16]), (40, [40, 32, 16, 16]), (6, [6] * 4)]
)
def test_subset_size_follows_the_learning_rate(full_size, expected):
    policy = TrainingPolicy(scoring_subset_size=full_size)
    assert [step_scoring.compute_subset_size(policy, step) for step in (120, 170, 400, 10**6)] == expected


def test_subset_of_a_weighted_draw_is_unbiased():
    control = SimpleNamespace(policy=TrainingPolicy(scoring_subset_size=16), manifest=SimpleNamespace(seed=0))
    losses = np.random.default_rng(0).exponential(0.3, 48)
    totals = np.zeros(48)
    for step in range(5000):
        subset = step_scoring.choose_scoring_subset(control, step, SAMPLES, losses, DRAW_WEIGHTS)
        totals[list(subset.indexes)] += subset.sample_weights
    assert totals / 5000 == pytest.approx(DRAW_WEIGHTS / 48, rel=0.15)
    assert totals.sum() / 5000 == pytest.approx(DRAW_WEIGHTS.mean(), rel=0.01)


def test_held_out_interval_follows_the_cost_of_the_model():
    specs = STANDIN_SPEC, replace(STANDIN_SPEC, options={"feed_forward_width": 8192}, sequence_length=128)
    assert [step_scoring.choose_held_out_interval(build_model(spec)) for spec in specs] == [1, 4]


@pytest.mark.parametrize("scoring", ["direct", "sampled"])
@pytest.mark.parametrize("task_weights", [(12, 1, 1, 1), (100, 1, 1, 1), (100, 100, 100, 100)])
def test_scores_with_large_task_weights_match_float64(scoring, task_weights):
    model, samples = build_model(STANDIN_SPEC), create_validation_set(STANDIN_SPEC, 1, 256)
    weights, draw_weights = model.initial_weights, np.array(task_weights, float)[samples.tasks % 4]
    control = SimpleNamespace(policy=TrainingPolicy(scoring=scoring), manifest=SimpleNamespace(seed=0))
    # Earlier steps without task weights have approved float32.
    for factors in np.ones(256), draw_weights:
        parts = [step_scoring.evaluate_part(model, samples[x], weights, factors[x]) for x in split_draw(256)]
        evaluation = combine_parts(parts)
        subset = step_scoring.choose_scoring_subset(control, 0, samples, evaluation.losses, factors)
        baseline = step_scoring.create_scoring_baseline(model, samples, weights, evaluation, subset, factors)
    scorer = step_scoring.UpdateScorer(model, samples, weights, baseline)
    create_baseline = functools.partial(CentralizedBaseline, CentralizedModel(model), np.float64(weights))
    validation = create_baseline(samples, tuple(draw_weights / 256))
    rows = subset and create_baseline(samples[np.array(subset.indexes)], subset.sample_weights)

    for seed in range(4):
        update = -1e-3 * np.sign(run_visit(model, weights, create_validation_set(STANDIN_SPEC, 2 + seed, 32)))
        expected = compute_score(np.float64(update), validation, rows)
        assert scorer.score_updates([update])[0].score * 1e-9 == pytest.approx(expected, abs=2e-7)


def test_gradient_of_a_small_subset_is_rounded_only_once():
    model, samples = build_model(STANDIN_SPEC), create_validation_set(STANDIN_SPEC, 1, 4)
    weights, subset = model.initial_weights, ScoringSubset((0, 1, 2, 3), (0.25,) * 4)
    evaluation = SimpleNamespace(gradient=np.zeros_like(weights), half_difference_gradient=None)

    baseline = step_scoring.create_scoring_baseline(model, samples, weights, evaluation, subset, None)

    expected = -CentralizedBaseline(CentralizedModel(model), np.float64(weights), samples).gradient
    assert np.linalg.norm(baseline.correction_gradient - expected) <= 2**-24 * np.linalg.norm(expected)
