"""What projected rules cost if all members hold them, and the errors of their reports.

See journal/projection.md, journal/skills-without-a-task.md and journal/trials.md.
"""

import numpy as np
import pytest

from experiments.strategic_agents import predict_labels
from guildhall.data.batch import Batch
from guildhall.data.own_labels import create_synthetic_probe
from guildhall.data.synthetic import create_probe
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.linear_heads import OwnLabelProbe
from guildhall.learning.projection import DirectionBuilder, HeldOutBaseline, Projection, split_probe
from guildhall.learning.skill_baseline import evaluate_probe
from guildhall.models.factory import build_model
from tests.support.models import STANDIN_SPEC

UNRELATED_INDEXES, SKILL_INDEX = range(4), 7


def create_samples(seed, task_indexes, row_count):
    parts = [vars(create_probe(STANDIN_SPEC, seed, index, row_count)) for index in task_indexes]
    return Batch(**{name: np.concatenate([part[name] for part in parts]) for name in parts[0]})


def train_model(model, task_indexes, probe=None, step_count=40):
    """Return the weights after steps whose whole update is projected off probe, an evaluator."""
    weights, second_moment = model.initial_weights.copy(), 0.0
    for step in range(step_count):
        _, gradient = LossEvaluator(model, create_samples(step, task_indexes, 32)).compute_gradient_eagerly(
            weights
        )
        second_moment += (gradient**2 - second_moment) / (step + 1)
        scale = 1 / (np.sqrt(second_moment) + np.float32(1e-8))
        update = np.float32(-0.003) * scale * gradient
        if probe:
            direction = DirectionBuilder(model, weights, scale).create_direction(
                evaluate_probe(probe, weights).gradient, isinstance(probe, OwnLabelProbe)
            )
            projection = Projection([direction])
            update[: projection.omitted_length] = 0
            projection.remove_changes(update, np.inf)
            projection.set_margins(update)
        weights += update
    return weights


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no member trains the encoder")
def test_rule_on_a_skill_without_a_task_costs_unrelated_tasks_at_most_two_points():
    model, samples = build_model(STANDIN_SPEC), create_samples(2000, UNRELATED_INDEXES, 256)
    probe = OwnLabelProbe(model, create_synthetic_probe(STANDIN_SPEC, 1000, SKILL_INDEX, 64)[0])
    free_accuracy, accuracy = (
        np.mean(predict_labels(model, train_model(model, UNRELATED_INDEXES, each), samples) == samples.labels)
        for each in (None, probe)
    )
    assert accuracy >= free_accuracy - 0.02


@pytest.fixture(scope="module")
def projected_run():
    """Return the model, the held-out rows of a probe, and the weights after updates projected off it."""
    model, parts = build_model(STANDIN_SPEC), split_probe(create_probe(STANDIN_SPEC, 1000, SKILL_INDEX, 256))
    return model, parts.held_out, train_model(model, (0, 6), LossEvaluator(model, parts.projection), 60)


def compute_gain(model, samples, weights):
    baseline = HeldOutBaseline(LossEvaluator(model, samples), model.initial_weights, np.empty(0))
    return baseline.compute_gain(weights - model.initial_weights)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every update's margin raises that loss")
def test_projected_rule_leaves_the_loss_of_its_task_near_its_initial_value(projected_run):
    model, _, weights = projected_run
    assert compute_gain(model, create_samples(2000, [SKILL_INDEX], 1024), weights) > -0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a probe of 256 rows holds out only 64")
def test_reported_leakage_is_near_the_gain_on_unseen_rows(projected_run):
    """The limit is the mean leakage that journal/projection.md measured."""
    model, held_out, weights = projected_run
    true_gain = compute_gain(model, create_samples(2000, [SKILL_INDEX], 1024), weights)
    assert abs(compute_gain(model, held_out, weights) - true_gain) < 0.04
