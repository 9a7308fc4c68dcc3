"""No rule on a skill without a task covers a related task's head. See journal/skills-without-a-task.md."""

import numpy as np
import pytest

from guildhall.data.own_labels import create_synthetic_probe
from guildhall.data.synthetic import create_probe
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.linear_heads import OwnLabelProbe
from guildhall.learning.projection import DirectionBuilder, Projection
from guildhall.learning.skill_baseline import evaluate_probe
from guildhall.member.related_tasks import MIN_RELATED_AUC, measure_task_aucs
from guildhall.models.factory import build_model
from tests.support.models import STANDIN_SPEC

RELATED_INDEX, SKILL_INDEX = 6, 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the holder still trains the task's head")
def test_projected_updates_do_not_make_a_related_task_score_the_skill():
    model = build_model(STANDIN_SPEC)
    weights, second_moment = model.initial_weights.copy(), 0.0
    probe, _ = create_synthetic_probe(STANDIN_SPEC, 1000, SKILL_INDEX, 256)
    for step in range(40):
        samples = create_probe(STANDIN_SPEC, step, RELATED_INDEX, 128)
        _, gradient = LossEvaluator(model, samples).compute_gradient_eagerly(weights)
        second_moment += (gradient**2 - second_moment) / (step + 1)
        scale = 1 / (np.sqrt(second_moment) + np.float32(1e-8))
        probe_gradient = evaluate_probe(OwnLabelProbe(model, probe), weights).gradient
        projection = Projection(
            [DirectionBuilder(model, weights, scale).create_direction(probe_gradient, True)]
        )
        gradient[: projection.omitted_length] = 0
        update = np.float32(-0.003) * scale * gradient
        projection.remove_changes(update, np.inf)
        weights += update
    assert measure_task_aucs(model, weights, probe)[STANDIN_SPEC.tasks[RELATED_INDEX].name] < MIN_RELATED_AUC
