import math

import numpy as np
import pytest

from guildhall.data.synthetic import create_validation_set
from guildhall.errors import IntegrityError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.scoring import compute_score
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from tests.support.centralized import CentralizedModel
from tests.support.models import STANDIN_SPEC


def test_scores_are_within_tolerance_of_float64():
    model, validation_set = build_model(STANDIN_SPEC), create_validation_set(STANDIN_SPEC, 0, 256)
    evaluator, reference = LossEvaluator(model, validation_set), CentralizedModel(model)
    weights = model.initial_weights
    for seed in range(1, 5):
        update = np.float32(-0.01) * run_visit(model, weights, create_validation_set(STANDIN_SPEC, seed, 8))
        score = compute_score(evaluator.compute_loss(weights), evaluator.compute_loss(weights + update))
        expected = reference.compute_loss(weights, validation_set)
        expected -= reference.compute_loss(np.float64(weights) + update, validation_set)
        assert abs(expected) > 1e-5
        assert score * 1e-9 == pytest.approx(expected, abs=2e-7)


@pytest.mark.parametrize(("loss", "expected"), [(0.75, 250_000_000), (1 + 1.6e-9, -2), (1e30, -(10**12))])
def test_score_is_a_bounded_integer(loss, expected):
    assert compute_score(1.0, loss) == expected


@pytest.mark.parametrize("loss", [math.inf, math.nan])
def test_loss_that_is_not_finite_has_no_score(loss):
    with pytest.raises(IntegrityError, match="must be finite"):
        compute_score(1.0, loss)
