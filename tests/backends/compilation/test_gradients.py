import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import torch
from torch.nn import functional

from guildhall.backends.compilation.capture import capture_graph
from guildhall.backends.compilation.gradients import (
    get_encoder_programs,
    get_gradient_program,
    get_trunk_program,
    get_visit_program,
)
from guildhall.backends.compilation.ir import count_iterations, list_reductions
from guildhall.backends.compilation.rewrites import remove_dead_kernels
from guildhall.backends.compilation.verification import compile_verified_program, perturb_weights
from guildhall.backends.eager import EagerBackend, run_split_visit
from guildhall.backends.passes import backpropagate_gradient
from guildhall.backends.selection import get_backend
from guildhall.data.batch import Batch
from guildhall.data.synthetic import create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from tests.support.architectures import MODELS, BranchingEncoder, SampleCountEncoder, create_model
from tests.support.centralized import CentralizedModel, compute_relative_error
from tests.support.models import PoolingEncoder, create_padded_batch, create_small_spec

EAGER_GRADIENTS = {"trainable_embedding"}
# The pretrained encoder exceeds MAX_ENCODER_PARAMETERS.
EAGER_ENCODERS = EAGER_GRADIENTS | {"pretrained"}


class MaskPresenceEncoder(PoolingEncoder):
    def forward(self, tokens, mask):
        return super().forward(tokens, mask) * (2 if mask is None else 1)


def compute_gradient_errors(model, weights, batch):
    """Return the relative errors of the three kinds of visit in training mode, and of the loss gradient."""
    reference = CentralizedModel(model)
    loss_gradient = LossEvaluator(model, batch).passes.compute_gradient(weights)[1] * len(batch)
    expected = reference.sum_gradients(weights, batch, 7)
    return [
        compute_relative_error(run_visit(model, weights, batch, 7), expected),
        compute_relative_error(
            run_split_visit(get_backend(model), model, weights, batch, 7, None)[1], expected
        ),
        compute_relative_error(
            get_backend(model).run_encoder_visit(weights, batch, 7)[1],
            expected[: model.encoder_parameter_count],
        ),
        compute_relative_error(loss_gradient, reference.sum_gradients(weights, batch, None)),
    ]


@pytest.mark.parametrize("name", MODELS)
def test_gradients_are_compiled_and_match_centralized_backpropagation(name):
    model = MODELS[name]()
    assert get_trunk_program(model) is not None
    assert (get_encoder_programs(model) is None) == (name in EAGER_ENCODERS)
    for gradient_size in model.parameter_count, model.encoder_parameter_count:
        assert (get_visit_program(model, gradient_size) is None) == (name in EAGER_ENCODERS)
    assert (get_gradient_program(model, np.float32) is None) == (name in EAGER_GRADIENTS)
    for batch in create_validation_set(model.spec, 0, 1), create_padded_batch(model.spec, 0, 19):
        assert max(compute_gradient_errors(model, perturb_weights(model), batch)) < 1e-5


@pytest.mark.parametrize("name", ["three_blocks", "transformer_encoder", "convolutional", "recurrent"])
def test_float64_gradient_is_compiled_and_matches_centralized_backpropagation(name):
    model = MODELS[name]()
    batch = create_padded_batch(model.spec, 0, 19)
    gradient = LossEvaluator(model, batch).compute_gradient_float64(perturb_weights(model))[1]
    expected = CentralizedModel(model).sum_gradients(perturb_weights(model), batch) / len(batch)
    assert get_gradient_program(model, np.float64) is not None
    assert compute_relative_error(gradient, expected) < 1e-14


@pytest.mark.parametrize(
    ("encoder_type", "reason"),
    [
        (BranchingEncoder, "is not supported"),
        (SampleCountEncoder, "relative_error"),
    ],
)
def test_unsupported_encoder_runs_eagerly_with_a_logged_reason(encoder_type, reason, caplog):
    model = create_model(encoder_type)
    batch = create_validation_set(model.spec, 0, 9)
    assert max(compute_gradient_errors(model, perturb_weights(model), batch)) < 1e-5
    assert reason in caplog.text


def test_encoder_that_depends_on_the_presence_of_a_mask_runs_eagerly():
    model = create_model(MaskPresenceEncoder)
    assert get_encoder_programs(model) is None
    assert get_gradient_program(model, np.float32) is None


@pytest.mark.parametrize("sample_count", [4, 5, 13])
def test_visit_beyond_the_memory_bound_repeats_its_forward_pass(sample_count, monkeypatch):
    model = build_model(create_small_spec(dropout=0.1))
    program = get_encoder_programs(model)
    monkeypatch.setattr(program, "_chunk_size", 4)
    monkeypatch.setattr(get_visit_program(model, model.parameter_count), "_chunk_size", 4)
    batch, weights = create_padded_batch(model.spec, 0, sample_count), perturb_weights(model)
    encoder_weights = weights[: model.encoder_parameter_count]
    _, state = program.run_first_pass(encoder_weights, (batch.tokens, batch.create_mask()), 7)
    assert state[-1].size == 4 * program._second.saved_size
    assert max(compute_gradient_errors(model, weights, batch)) < 1e-5


@pytest.mark.parametrize("sample_count", [1, 9, 10, 1280])
def test_deferred_trunk_gradient_overwrites_its_vector_and_equals_eager_execution(sample_count):
    model = build_model(create_small_spec(dropout=0.1))
    assert get_trunk_program(model) is not None
    batch = create_validation_set(model.spec, 0, sample_count)
    activations = np.random.default_rng(0).standard_normal((sample_count, *model.cut_shape), np.float32)
    arguments = perturb_weights(model), activations, batch.tasks, batch.labels, 7
    cut_gradient, write_gradient = get_backend(model).start_trunk(*arguments)
    gradient = np.full(model.parameter_count, np.nan, np.float32)
    write_gradient(gradient)
    expected_cut_gradient, expected = EagerBackend(model).run_trunk(*arguments, None)
    assert compute_relative_error(cut_gradient, expected_cut_gradient) < 1e-5
    assert compute_relative_error(gradient, expected) < 1e-5


@pytest.mark.parametrize(("is_modified", "expected_product_count"), [(False, 2), (True, 3)])
def test_linear_layer_after_a_first_norm_needs_no_input_gradient(is_modified, expected_product_count):
    row_count, width, output_width = 32, 8, 24

    def differentiate_layers(weights, rows):
        parameters = gain, offset, matrix = weights.requires_grad_().split(
            [width, width, output_width * width]
        )
        states = functional.layer_norm(rows, [width], gain, offset)
        outputs = functional.linear(states.mul_(2) if is_modified else states, matrix.view(-1, width))
        return [outputs, backpropagate_gradient(outputs, outputs.detach(), parameters)]

    generator = torch.Generator().manual_seed(0)
    weights = torch.randn((2 + output_width) * width, generator=generator)
    rows = torch.randn(3, row_count, width, generator=generator)
    graph = capture_graph(differentiate_layers, weights, [rows[:1]])
    sizes = [
        count_iterations(reduction.body.axes)
        for kernel in remove_dead_kernels(graph.kernels, graph.output_shapes)
        for reduction in list_reductions(kernel.value)
    ]
    assert sizes.count(row_count * width * output_width) == expected_product_count
    assert compile_verified_program("test", differentiate_layers, weights.numpy(), [rows], lane_count=1)


def test_gradient_of_confident_predictions_keeps_its_relative_precision():
    model = create_model(PoolingEncoder)
    samples, weights = create_validation_set(model.spec, 0, 9), model.initial_weights.copy()
    batch = Batch(samples.tokens, samples.lengths, tasks=np.zeros(9, np.int32), labels=np.zeros(9, np.int32))
    # The trunk's bias for label 0, whose probability then rounds to 1 in float32.
    weights[model.encoder_parameter_count] = 20
    assert max(compute_gradient_errors(model, weights, batch)) < 1e-5


def test_gradient_with_signed_sample_weights_matches_float64():
    model = build_model(create_small_spec())
    evaluator = LossEvaluator(model, create_padded_batch(model.spec, 0, 70), np.linspace(-1, 2, 70))
    loss, gradient = evaluator.compute_gradient(model.initial_weights)
    expected_loss, expected_gradient = evaluator.compute_gradient_float64(model.initial_weights)
    assert loss == pytest.approx(expected_loss, rel=1e-6)
    assert compute_relative_error(gradient, expected_gradient) < 2e-6


def test_compilation_of_the_standin_does_not_import_sympy():
    script = """
import sys
from guildhall.backends.selection import get_backend
from guildhall.models.factory import build_model
from tests.support.models import create_small_spec
backend = get_backend(build_model(create_small_spec()))
backend.prepare_evaluation()
sys.exit("compiled" not in backend.description or "sympy" in sys.modules)
"""
    assert subprocess.run([sys.executable, "-c", script], cwd=Path(__file__).parents[3]).returncode == 0
