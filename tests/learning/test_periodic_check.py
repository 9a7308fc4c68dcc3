from unittest.mock import Mock

import numpy as np
import pytest
import torch

from guildhall.backends.compilation.forward import get_forward_program
from guildhall.backends.compilation.gradients import get_gradient_program
from guildhall.data.synthetic import create_validation_set
from guildhall.learning import evaluation
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.periodic_check import PeriodicCheck
from tests.support.architectures import create_model
from tests.support.centralized import compute_relative_error
from tests.support.models import TEXT_SPEC, PoolingEncoder

BATCH = create_validation_set(TEXT_SPEC, 1, 40)


class WeightThresholdEncoder(PoolingEncoder):
    """Its compiled form is wrong, but only for larger weights than those of the check at compilation."""

    def forward(self, tokens, mask):
        activations = super().forward(tokens, mask)
        if torch.compiler.is_compiling() or self.layers[0].weight.max() < 1:
            return activations
        return self.change_activations(activations)

    def change_activations(self, activations):
        return activations * 1.001


class GradientThresholdEncoder(WeightThresholdEncoder):
    def change_activations(self, activations):
        return activations.detach()


def test_check_is_due_at_first_use_and_after_each_interval_until_it_fails():
    check, verify_program = PeriodicCheck("loss", 10), Mock(side_effect=[True, False])
    assert [check.approve_run(4, verify_program) for _ in range(9)] == [True] * 3 + [False] * 6


@pytest.mark.parametrize("is_subset", [False, True])
def test_loss_runs_eagerly_once_training_reveals_a_mismatch(is_subset, monkeypatch, caplog):
    monkeypatch.setattr(evaluation, "PASSES_PER_LOSS_CHECK", 1)
    model = create_model(WeightThresholdEncoder)
    parent, weights = LossEvaluator(model, BATCH), model.initial_weights * 5
    evaluator = LossEvaluator(model, BATCH[:20], parent=parent) if is_subset else parent
    parent.compute_loss(model.initial_weights)
    assert get_forward_program(model, False) is not None
    assert not caplog.text
    assert evaluator.compute_loss(weights) == pytest.approx(evaluator.compute_loss_float64(weights), abs=1e-6)
    assert "runs eagerly for the loss: results differ" in caplog.text


@pytest.mark.parametrize("encoder_type", [WeightThresholdEncoder, GradientThresholdEncoder])
def test_gradient_runs_eagerly_after_a_mismatch_on_real_weights(encoder_type):
    model = create_model(encoder_type)
    evaluator, weights = LossEvaluator(model, BATCH), model.initial_weights * 5
    assert get_gradient_program(model) is not None
    expected = evaluator.compute_gradient_float64(weights)[1]
    assert compute_relative_error(evaluator.compute_gradient(weights)[1], expected) < 1e-5


def test_large_rounding_errors_that_eager_execution_shares_are_accepted(caplog):
    model = create_model(PoolingEncoder)
    assert LossEvaluator(model, BATCH).compute_gradient(model.initial_weights * 50)[0] > 10
    assert not caplog.text


def test_subsets_share_one_check(monkeypatch):
    model = create_model(PoolingEncoder)
    parent = LossEvaluator(model, BATCH)
    monkeypatch.setattr(model, "run_encoder", Mock(wraps=model.run_encoder))
    for start in range(5):
        LossEvaluator(model, BATCH[np.arange(start, 30)], parent=parent).compute_loss(model.initial_weights)
    assert model.run_encoder.call_count == 1
