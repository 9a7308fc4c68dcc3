import multiprocessing
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np
import pytest

from guildhall.backends.compilation import native
from guildhall.backends.compilation.forward import get_forward_program, get_small_batch_program
from guildhall.backends.compilation.verification import perturb_weights
from guildhall.data.synthetic import create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.factory import build_model
from tests.support.architectures import MODELS, BranchingEncoder, SampleCountEncoder, create_model
from tests.support.centralized import CentralizedModel
from tests.support.models import (
    STANDIN_SPEC,
    TEXT_SPEC,
    PoolingEncoder,
    create_padded_batch,
    create_small_spec,
)


def compute_loss_error(model, batch):
    weights = perturb_weights(model)
    expected = CentralizedModel(model).compute_loss(weights, batch)
    return abs(LossEvaluator(model, batch).compute_sample_losses_float32(weights).mean() - expected)


@pytest.mark.parametrize("name", MODELS)
def test_model_is_compiled_and_matches_float64(name):
    model = MODELS[name]()
    for is_padded, create_batch in (False, create_validation_set), (True, create_padded_batch):
        assert get_forward_program(model, is_padded, np.float32) is not None
        assert compute_loss_error(model, create_batch(model.spec, 0, 70)) < 1e-7


@pytest.mark.parametrize(
    ("encoder_type", "reason"),
    [(BranchingEncoder, "is not supported"), (SampleCountEncoder, "relative_error")],
)
def test_unsupported_model_runs_eagerly_with_a_logged_reason(encoder_type, reason, caplog):
    assert compute_loss_error(create_model(encoder_type), create_padded_batch(TEXT_SPEC, 0, 70)) < 1e-7
    assert "runs eagerly" in caplog.text
    assert reason in caplog.text


def test_model_above_the_workspace_limit_runs_eagerly(monkeypatch, caplog):
    monkeypatch.setattr(native, "MAX_WORKSPACE_BYTES", 100)
    assert get_forward_program(create_model(PoolingEncoder), False, np.float32) is None
    assert "workspace_bytes" in caplog.text


def test_model_runs_eagerly_after_an_internal_compiler_error(monkeypatch, caplog):
    monkeypatch.setenv("GUILDHALL_CODE_CACHE", "")
    monkeypatch.setattr(native, "generate_kernel", Mock(side_effect=RecursionError))
    assert compute_loss_error(create_model(PoolingEncoder), create_padded_batch(TEXT_SPEC, 0, 70)) < 1e-7
    assert "RecursionError" in caplog.text


def test_scores_of_a_trained_model_on_64_samples_are_within_tolerance():
    model = build_model(STANDIN_SPEC)
    weights = model.initial_weights
    for step in range(150):
        batch = create_validation_set(STANDIN_SPEC, step + 1, 64)
        weights = weights - np.float32(2e-3) * np.sign(
            LossEvaluator(model, batch).compute_gradient(weights)[1]
        )
    evaluator = LossEvaluator(model, create_validation_set(STANDIN_SPEC, 0, 64))
    candidates = weights + np.random.default_rng(0).normal(0, 1e-4, (10, len(weights))).astype(np.float32)
    errors = [
        evaluator.compute_sample_losses_float32(row).mean() - evaluator.compute_loss_float64(row)
        for row in candidates
    ]
    assert evaluator.compute_loss(weights) < 1
    assert np.ptp(errors) < 2e-7


def test_sample_loss_does_not_depend_on_the_batch():
    model = build_model(create_small_spec())
    batch, weights = create_padded_batch(model.spec, 0, 70), perturb_weights(model)
    expected = LossEvaluator(model, batch).compute_sample_losses_float32(weights)[5:30]
    sample_weights = np.linspace(-1, 2, len(expected))
    evaluator = LossEvaluator(model, batch[5:30], sample_weights)
    assert evaluator.compute_sample_losses_float32(weights) == pytest.approx(expected, abs=1e-14)
    assert evaluator.compute_loss(weights) == sample_weights @ evaluator.compute_sample_losses(weights)


def test_evaluator_is_shared_by_threads_and_forked_processes():
    model = build_model(create_small_spec())
    evaluator = LossEvaluator(model, create_validation_set(model.spec, 0, 256))
    candidates = [model.initial_weights * scale for scale in np.linspace(1, 2, 16, dtype=np.float32)]
    expected = [evaluator.compute_loss(weights) for weights in candidates]
    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(evaluator.compute_loss, candidates)) == expected

    context = multiprocessing.get_context("fork")
    losses = context.Queue()
    process = context.Process(target=lambda: losses.put(evaluator.compute_loss(candidates[0])))
    process.start()
    assert losses.get(timeout=60) == expected[0]
    process.join()


@pytest.mark.parametrize("name", ["standin", "trainable_embedding", "convolutional"])
def test_small_batch_runs_at_the_unrounded_sum_of_weights_and_update(name):
    model = build_model(STANDIN_SPEC) if name == "standin" else MODELS[name]()
    weights, batch = perturb_weights(model), create_padded_batch(model.spec, 0, 5)
    # Rounding the sum to float32 would change the loss by about 1e-8.
    update = np.random.default_rng(0).normal(0, 1e-6, len(weights)).astype(np.float32)
    expected = CentralizedModel(model).compute_loss(np.add(weights, update, dtype=np.float64), batch)
    assert get_small_batch_program(model).weight_terms
    losses = LossEvaluator(model, batch).compute_updated_losses(weights, [update, 0 * update])
    assert losses[0] == pytest.approx(expected, abs=1e-13)
    assert losses[1] == pytest.approx(LossEvaluator(model, batch).compute_loss(weights), abs=1e-14)
