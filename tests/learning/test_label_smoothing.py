import numpy as np
from msgspec.structs import replace

from guildhall.accounting.steps.noise_floor import UNMEASURED_MIN_SAMPLE_COUNT, get_min_sample_count
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import EncoderPass, run_trunk, run_visit
from guildhall.models.factory import build_model
from tests.support.centralized import CentralizedModel, compute_relative_error
from tests.support.models import STANDIN_SPEC, create_padded_batch, create_small_spec


def test_smoothing_changes_both_kinds_of_visit_but_no_evaluation():
    plain, model = (build_model(replace(create_small_spec(), label_smoothing=each)) for each in (0, 0.1))
    weights, batch = model.initial_weights, create_padded_batch(model.spec, 0, 16)
    expected = CentralizedModel(model).compute_visit_gradient(np.float64(weights), batch, 0)
    encoder = EncoderPass(model, weights[: model.encoder_parameter_count], batch, 0)
    cut_gradient, split_gradient = run_trunk(
        model, weights, encoder.activations, batch.tasks, batch.labels, 0
    )
    split_gradient[: model.encoder_parameter_count] += encoder.run_backward(cut_gradient)

    assert compute_relative_error(run_visit(model, weights, batch), expected) < 1e-5
    assert compute_relative_error(split_gradient, expected) < 1e-5
    assert (
        compute_relative_error(
            CentralizedModel(plain).compute_visit_gradient(np.float64(weights), batch, 0), expected
        )
        > 0.05
    )
    loss, gradient = LossEvaluator(model, batch).compute_gradient_eagerly(weights)
    expected_loss, expected_gradient = LossEvaluator(plain, batch).compute_gradient_eagerly(weights)
    assert loss == expected_loss
    np.testing.assert_array_equal(gradient, expected_gradient)


def test_smoothing_has_the_noise_floor_of_an_unmeasured_model():
    assert get_min_sample_count(replace(STANDIN_SPEC, label_smoothing=0.02)) == UNMEASURED_MIN_SAMPLE_COUNT
