import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.noise_floor import compute_deviation, compute_weight
from guildhall.accounting.steps.standings import UNIT
from guildhall.data.examples import Example, encode_examples
from guildhall.data.synthetic import create_validation_set
from guildhall.formats.weights import split_weights
from guildhall.learning import label_products as labels
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import build_update, compute_scale
from guildhall.models.factory import build_model
from tests.support.architectures import create_convolutional_model
from tests.support.masked_tokens import MASKED_SPEC
from tests.support.models import create_small_spec
from tests.support.task_kinds import MIXED_SPEC

RATES = labels.StepRates(TrainingPolicy(clip_factor=1e9), 0.003, 256)


def create_direction(model, scale):
    return labels.compute_label_direction(model, model.initial_weights, scale, *RATES[1:])


@pytest.mark.parametrize(
    "create_model", [lambda: build_model(create_small_spec()), create_convolutional_model]
)
def test_product_is_the_derivative_of_the_loss_as_the_trunk_grows(create_model):
    model = create_model()
    weights, batch = model.initial_weights, create_validation_set(model.spec, 0, 16)
    scale = np.random.default_rng(0).uniform(1, 100, len(weights)).astype(np.float32)
    evaluator = LossEvaluator(model, batch)
    update = build_update(evaluator.compute_gradient(weights)[1], scale, *RATES[:2], 1, RATES.batch_size)
    trunk = np.float64(weights) * (np.arange(len(weights)) >= model.encoder_parameter_count)
    losses = [evaluator.compute_loss_float64(weights + each * trunk) for each in (1e-5, -1e-5)]
    deviation = compute_deviation(*RATES[1:], compute_weight(1))

    direction = create_direction(model, scale)

    assert deviation * np.linalg.norm(direction) == pytest.approx(UNIT, rel=1e-4)
    factor = (
        RATES.learning_rate / RATES.batch_size * np.linalg.norm(direction) / np.linalg.norm(trunk / scale)
    )
    assert direction @ update == pytest.approx(factor * (losses[0] - losses[1]) / 2e-5, rel=1e-3)


def test_unlabelled_text_has_a_product_of_zero():
    model = build_model(MASKED_SPEC)
    direction = create_direction(model, np.ones(model.parameter_count, np.float32))
    texts = encode_examples(MASKED_SPEC, [Example("the river floods in spring")])
    assert direction.any()
    assert direction @ run_visit(model, model.initial_weights, texts) == 0


def test_model_without_labels_has_no_direction_and_no_controls():
    model = build_model(replace(MASKED_SPEC, tasks=MASKED_SPEC.tasks[1:2]))
    pool = encode_examples(model.spec, [Example("the river floods in spring")])
    assert not create_direction(model, np.ones(model.parameter_count, np.float32)).any()
    assert not len(labels.choose_control_rows(model, pool, pool, np.zeros(1), None, seed=0))


def test_control_rows_come_from_the_tasks_that_the_model_has_learned():
    model = build_model(create_small_spec())
    pool = create_validation_set(model.spec, 0, 256)
    losses = np.where(pool.tasks == 3, 0.1, 2.0)
    batch = labels.choose_control_rows(model, pool, pool, losses, None, seed=0)
    assert batch.tasks.tolist() == [3] * labels.CONTROL_SAMPLE_COUNT


@pytest.mark.parametrize("dropout", [0.0, 0.3])
def test_control_with_true_labels_has_the_product_of_a_visit(dropout):
    model = build_model(create_small_spec(dropout=dropout))
    weights, batch = model.initial_weights, create_validation_set(model.spec, 0, labels.CONTROL_SAMPLE_COUNT)
    moment = np.ones(model.parameter_count, np.float32)
    scale = compute_scale(RATES.policy, moment)
    update = build_update(
        run_visit(model, weights, batch, 7), scale, *RATES[:2], len(batch), RATES.batch_size
    )
    controls = labels.run_control_visits(model, weights, moment, RATES, batch, moment, 7)
    assert controls.true_product == pytest.approx(
        create_direction(model, scale) @ update / len(batch), rel=1e-3
    )


def test_diverged_model_has_no_controls():
    model = build_model(create_small_spec())
    batch, ones = create_validation_set(model.spec, 0, 8), np.ones(model.parameter_count, np.float32)
    assert labels.run_control_visits(model, model.initial_weights, ones, RATES, batch, ones, 0)
    assert labels.run_control_visits(model, np.nan * ones, ones, RATES, batch, ones, 0) is None


def test_controls_of_a_model_with_task_heads_cover_each_task_that_has_targets():
    model, pool = build_model(MIXED_SPEC), create_validation_set(MIXED_SPEC, 0, 256)
    ones, results = np.ones(model.parameter_count, np.float32), {}
    for seed in range(24):
        batch = labels.choose_control_rows(model, pool, pool, np.zeros(len(pool)), None, seed)
        controls = labels.run_control_visits(model, model.initial_weights, ones, RATES, batch, ones, seed)
        results[controls.task_index] = controls
        assert set(batch.tasks) == {controls.task_index}
    assert results.keys() == set(range(len(MIXED_SPEC.tasks))) - {MIXED_SPEC.text_task_index}
    assert all(each.true_product != each.random_product for each in results.values())


def test_direction_has_each_head_in_proportion_to_its_factor():
    model = build_model(MIXED_SPEC)
    scale = np.ones(model.parameter_count, np.float32)
    direction = labels.compute_label_direction(
        model, model.initial_weights, scale, *RATES[1:], (0, 3, 0, 0, 0, 4)
    )
    norms = [np.linalg.norm(direction[np.r_[(0, *head)]]) for head in labels.list_head_tensors(model)]
    assert norms / np.linalg.norm(direction) == pytest.approx([0, 0.6, 0, 0, 0, 0.8, 0], abs=1e-6)
    parts = split_weights(direction, model.parameter_shapes)
    assert not any(part.any() for name, part in parts.items() if name.endswith("bias"))
