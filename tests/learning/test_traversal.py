from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from guildhall.errors import InvalidInputError
from guildhall.learning.traversal import EncoderPass, run_local_visit, run_trunk, run_visit
from guildhall.models.factory import build_model
from tests.support.centralized import CentralizedModel, compute_relative_error
from tests.support.models import STANDIN_SPEC, create_padded_batch, create_small_spec, create_variant_spec

VARIANTS = [
    "dropout",
    "tied_in_encoder",
    "tied_across_cut",
    "shared_layer",
    "frozen_layers",
    "frozen_encoder",
    "frozen_trunk",
    "in_place_trunk",
    "recurrent",
    "trainable_embedding",
]
SPECS = {
    "standin": STANDIN_SPEC,
    "token_cut": create_small_spec(cut="token"),
    "two_blocks_with_dropout": create_small_spec(block_count=2, dropout=0.2),
} | {variant: create_variant_spec(variant) for variant in VARIANTS}


@pytest.mark.parametrize("spec", SPECS.values(), ids=SPECS)
def test_visit_with_padding_equals_centralized_backpropagation(spec):
    model, batch = build_model(spec), create_padded_batch(spec, 1, 9)
    weights = model.initial_weights * np.float32(1.1)
    expected = CentralizedModel(model).sum_gradients(weights, batch, dropout_seed=7)
    local_gradient, split_gradient = np.full((2, len(weights)), np.nan, np.float32)
    activations, _ = run_local_visit(model, weights, batch, 7, out=local_gradient)
    encoder_pass = EncoderPass(model, weights[: model.encoder_parameter_count], batch, 7)
    cut_gradient, _ = run_trunk(
        model, weights, encoder_pass.activations, batch.tasks, batch.labels, 7, out=split_gradient
    )
    split_gradient[: model.encoder_parameter_count] += encoder_pass.run_backward(cut_gradient)
    assert compute_relative_error(activations, encoder_pass.activations) < 1e-6
    assert compute_relative_error(local_gradient, expected) < 1e-5
    assert compute_relative_error(split_gradient, expected) < 1e-5


@pytest.mark.parametrize("change_buffer", [np.float16, lambda x: x[1:], lambda x: x[::-1]])
def test_output_buffer_with_another_layout_is_refused(change_buffer):
    model = build_model(create_variant_spec("dropout"))
    out = change_buffer(np.zeros_like(model.initial_weights))
    with pytest.raises(InvalidInputError, match="expected"):
        run_visit(model, model.initial_weights, create_padded_batch(model.spec, 1, 2), out=out)


def test_dropout_depends_only_on_the_seed_also_across_threads():
    model = build_model(create_variant_spec("dropout"))
    batch = create_padded_batch(model.spec, 1, 9)
    with ThreadPoolExecutor(4) as pool:
        gradients = list(
            pool.map(lambda seed: run_visit(model, model.initial_weights, batch, seed), [1, 2] * 20)
        )
    assert not np.array_equal(gradients[0], gradients[1])
    assert all(np.array_equal(gradient, gradients[index % 2]) for index, gradient in enumerate(gradients))


def test_backward_pass_is_unaffected_by_a_later_pass_and_by_reuse_of_the_weights_buffer():
    model = build_model(create_small_spec())
    batch = create_padded_batch(model.spec, 1, 4)
    weights = model.initial_weights[: model.encoder_parameter_count].copy()
    cut_gradient = np.random.default_rng(0).random((4, *model.cut_shape), np.float32)
    expected = EncoderPass(model, weights, batch, 0).run_backward(cut_gradient)

    first_pass = EncoderPass(model, weights, batch, 0)
    weights *= 2
    second_pass = EncoderPass(model, weights, batch, 0)

    assert np.array_equal(first_pass.run_backward(cut_gradient), expected)
    assert not np.array_equal(second_pass.run_backward(cut_gradient), expected)


@pytest.mark.parametrize(
    ("activations", "task", "label", "message"),
    [
        (np.zeros((1, 5)), 0, 0, "activations has shape"),
        (np.zeros((2, 12)), 0, 0, "activations has shape"),
        (np.full((1, 12), np.nan), 0, 0, "not finite"),
        (np.zeros((1, 12)), -1, 0, "task index"),
        (np.zeros((1, 12)), 2, 0, "task index"),
        (np.zeros((1, 12)), 0, 2, "label index"),
    ],
)
def test_trunk_refuses_invalid_input(activations, task, label, message):
    model = build_model(create_variant_spec("dropout"))
    with pytest.raises(InvalidInputError, match=message):
        run_trunk(
            model, model.initial_weights, np.float32(activations), np.int32([task]), np.int32([label]), 0
        )
