from unittest.mock import Mock

import numpy as np
import pytest
import torch

from guildhall.backends import compiled
from guildhall.backends.compilation import verification
from guildhall.backends.periodic_check import PeriodicCheck
from guildhall.backends.selection import BACKEND_VARIABLE, get_backend
from guildhall.data.synthetic import create_validation_set
from guildhall.errors import InvalidInputError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from tests.support.architectures import create_model
from tests.support.centralized import CentralizedModel, compute_relative_error
from tests.support.models import TEXT_SPEC, PoolingEncoder

BATCH = create_validation_set(TEXT_SPEC, 1, 40)


class WeightThresholdEncoder(PoolingEncoder):
    """Its compiled form is wrong, but only for larger weights than those of the check at compilation."""

    def forward(self, tokens, mask):
        activations = super().forward(tokens, mask)
        if torch.compiler.is_compiling() or self.has_small_weights():
            return activations
        return self.change_activations(activations)

    def has_small_weights(self):
        return self.layers[0].weight.max() < 1

    def change_activations(self, activations):
        # Less than float32 resolves.
        return activations * (1 + 1e-8)


class HiddenThresholdEncoder(WeightThresholdEncoder):
    def has_small_weights(self):
        """tolist bypasses the dispatcher."""
        return max(self.layers[0].weight.flatten().tolist()) < 1


class GradientThresholdEncoder(HiddenThresholdEncoder):
    def change_activations(self, activations):
        return activations + 1e-6 * (activations - activations.detach())


def test_check_is_due_at_first_use_and_after_each_interval():
    check = PeriodicCheck(2)
    run_check = Mock(side_effect=[True, False, True])
    assert [check.approve_run(run_check) for _ in range(5)] == [True, True, False, False, True]


def test_model_that_branches_on_its_weights_is_never_compiled():
    assert get_backend(create_model(WeightThresholdEncoder)).description.startswith("eager")


def test_loss_runs_eagerly_once_training_reveals_a_mismatch(monkeypatch, caplog):
    monkeypatch.setattr(compiled, "PASSES_PER_CHECK", 1)
    model = create_model(HiddenThresholdEncoder)
    evaluator = LossEvaluator(model, BATCH)
    evaluator.compute_loss(model.initial_weights)
    assert get_backend(model).description.startswith("compiled")

    weights = model.initial_weights * 5
    expected = CentralizedModel(model).compute_loss(weights, BATCH)
    assert evaluator.compute_loss_float64(weights) == pytest.approx(expected, abs=1e-14)
    assert "runs eagerly from now on" in caplog.text
    assert get_backend(model).description.startswith("eager")


@pytest.mark.parametrize("encoder_type", [HiddenThresholdEncoder, GradientThresholdEncoder])
def test_gradient_runs_eagerly_after_a_mismatch_on_real_weights(encoder_type):
    model = create_model(encoder_type)
    weights = model.initial_weights * 5
    assert get_backend(model).description.startswith("compiled")
    gradient = LossEvaluator(model, BATCH).compute_gradient_float64(weights)[1] * len(BATCH)
    assert compute_relative_error(gradient, CentralizedModel(model).sum_gradients(weights, BATCH)) < 1e-14


@pytest.mark.parametrize("weight_factor", [50, np.nan])
def test_diverged_weights_do_not_disable_compilation(weight_factor):
    model = create_model(PoolingEncoder)
    assert not LossEvaluator(model, BATCH).compute_gradient(model.initial_weights * weight_factor)[0] < 10
    assert get_backend(model).description.startswith("compiled")


def test_subsets_share_one_check(monkeypatch):
    model = create_model(PoolingEncoder)
    get_backend(model).prepare_evaluation()
    monkeypatch.setattr(model, "compute_logits", Mock(wraps=model.compute_logits))
    for start in range(5):
        LossEvaluator(model, BATCH[start:30]).compute_loss(model.initial_weights)
    assert model.compute_logits.call_count == 1


def test_eager_backend_compiles_nothing_and_matches_the_reference(monkeypatch):
    monkeypatch.setenv(BACKEND_VARIABLE, "eager")
    monkeypatch.setattr(verification, "compile_function", Mock())
    model = create_model(PoolingEncoder)
    weights = model.initial_weights
    reference = CentralizedModel(model)
    evaluator = LossEvaluator(model, BATCH)
    assert evaluator.compute_loss(weights) == pytest.approx(reference.compute_loss(weights, BATCH), abs=1e-7)
    for gradient in run_visit(model, weights, BATCH), evaluator.compute_gradient(weights)[1] * len(BATCH):
        assert compute_relative_error(gradient, reference.sum_gradients(weights, BATCH)) < 1e-6
    assert get_backend(model).description == f"eager torch-{torch.__version__}"
    verification.compile_function.assert_not_called()


def test_unknown_backend_is_refused(monkeypatch):
    monkeypatch.setenv(BACKEND_VARIABLE, "gpu")
    with pytest.raises(InvalidInputError, match="GUILDHALL_BACKEND='gpu' is not in"):
        get_backend(create_model(PoolingEncoder))


def test_failed_check_disables_compilation_in_the_backends_that_share_its_flag(tmp_path):
    model = create_model(HiddenThresholdEncoder)
    first, second, restarted = (compiled.CompiledBackend(model) for _ in range(3))
    for backend in first, second:
        backend.share_failure_flag(tmp_path / "failed")

    first.bind_batch(BATCH, np.ones(len(BATCH))).compute_logits(np.float64(model.initial_weights) * 5)

    assert second.description.startswith("eager")
    restarted.share_failure_flag(tmp_path / "failed")
    assert (second.has_failed, restarted.has_failed) == (True, False)
