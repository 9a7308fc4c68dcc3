"""Probes with their own labels, against the independent reference."""

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.backends.compilation.verification import perturb_weights
from guildhall.backends.post_norm.encoder import Encoder
from guildhall.backends.selection import get_backend
from guildhall.data.batch import FITTED_ROW, Batch
from guildhall.data.own_labels import create_synthetic_probe
from guildhall.errors import InvalidInputError
from guildhall.learning.carry_over import carry_samples
from guildhall.learning.skill_baseline import SkillBaseline, create_probe_evaluator, evaluate_probe
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from guildhall.testing.checks.reference_own_labels import HeadBaseline
from tests.support.centralized import compute_relative_error
from tests.support.models import TEXT_SPEC, create_padded_batch, create_small_spec, create_variant_spec
from tests.support.pretrained import write_random_encoder
from tests.support.task_kinds import CAUSAL_SPEC, MIXED_SPEC


def create_masked_spec():
    spec = create_small_spec()
    return replace(
        spec, tasks=(*spec.tasks, replace(spec.tasks[0], name="text", labels=(), kind="masked-token"))
    )


def write_kernel_encoder(directory):
    return write_random_encoder(directory, "bert", hidden_size=64, intermediate_size=64)


def write_encoder_with_heads(directory):
    spec = write_kernel_encoder(directory)
    return replace(spec, tasks=(replace(spec.tasks[0], kind="multi-label"), spec.tasks[1]))


SPEC_FACTORIES = {
    "standin": lambda _: create_small_spec(dropout=0.1),
    "token states": lambda _: create_small_spec(cut="token"),
    "masked tokens": lambda _: create_masked_spec(),
    "task heads": lambda _: MIXED_SPEC,
    "causal": lambda _: CAUSAL_SPEC,
    "more features than rows": lambda _: create_variant_spec("concatenated_tokens"),
    "tied across the cut": lambda _: create_variant_spec("tied_across_cut"),
    "kernels": write_kernel_encoder,
    "kernels and task heads": write_encoder_with_heads,
}


def create_probe(spec, sample_count=80):
    return create_synthetic_probe(spec, 0, 0, sample_count, min_length=3)[0]


@pytest.mark.parametrize("name", SPEC_FACTORIES)
def test_loss_gradient_and_verdict_are_those_of_the_reference(name, tmp_path):
    spec = SPEC_FACTORIES[name](tmp_path)
    model, probe = build_model(spec), create_probe(spec)
    weights = perturb_weights(model).astype(np.float32)
    update = np.random.default_rng(0).normal(0, 1e-3, len(weights)).astype(np.float32)
    evaluator = create_probe_evaluator(model, probe)

    result = evaluate_probe(evaluator, weights)

    expected = HeadBaseline(spec, weights.astype(np.float64), probe)
    assert result.loss == pytest.approx(expected.loss, abs=1e-11)
    assert compute_relative_error(result.gradient, expected.gradient) < 1e-6
    assert "kernels" not in name or get_backend(model).description.startswith("post-norm")
    baseline, gain = SkillBaseline(evaluator, weights, result), expected.measure_gain(update)
    assert baseline.compute_gain(update) == pytest.approx(gain, abs=1e-12)
    max_gain = max(gain, -expected.gradient @ update)
    assert baseline.find_violation(update, 1, max_gain + 1e-11) is None
    assert baseline.find_violation(update, 1, max_gain - 1e-11) is not None


def test_update_of_the_trunk_has_a_gain_of_exactly_zero():
    model = build_model(create_small_spec())
    evaluator, weights = create_probe_evaluator(model, create_probe(model.spec)), model.initial_weights
    update = (np.arange(len(weights)) >= model.encoder_parameter_count).astype(np.float32)
    baseline = SkillBaseline(evaluator, weights, evaluate_probe(evaluator, weights))
    assert baseline.compute_gain(update) == 0
    assert [baseline.find_violation(update, sign, 0) for sign in (1, -1)] == [None, None]


def test_training_a_related_task_lowers_the_loss_of_a_skill_that_the_model_lacks():
    full_spec = create_small_spec()
    model = build_model(replace(full_spec, tasks=full_spec.tasks[:7]))
    evaluator = create_probe_evaluator(model, create_synthetic_probe(full_spec, 0, 7, 1024)[0])
    weights = model.initial_weights.copy()
    initial_loss = evaluate_probe(evaluator, weights).loss
    for seed in range(60):
        samples = create_synthetic_probe(full_spec, seed, 6, 256)[0]
        triage = replace_tasks(samples, 6)
        weights -= np.float32(0.003) * np.sign(run_visit(model, weights, triage))
    assert evaluate_probe(evaluator, weights).loss < initial_loss - 0.02


def replace_tasks(batch, task_index):
    return Batch(batch.tokens, batch.lengths, np.full_like(batch.tasks, task_index), batch.labels)


def test_probe_without_measured_rows_or_with_invalid_values_is_refused():
    model = build_model(create_small_spec())
    probe = create_probe(model.spec)
    for batch, expected_message in [
        (replace_tasks(probe, FITTED_ROW), "fitted and measured rows"),
        (Batch(probe.tokens, probe.lengths, probe.tasks, probe.labels + 40), "label index"),
        (Batch(probe.tokens + 10**6, probe.lengths, probe.tasks, probe.labels), "token is outside"),
    ]:
        with pytest.raises(InvalidInputError, match=expected_message):
            create_probe_evaluator(model, batch)


def test_wrong_kernels_are_replaced_by_eager_execution(tmp_path, monkeypatch):
    model = build_model(write_kernel_encoder(tmp_path))
    backend, batch = get_backend(model), create_padded_batch(model.spec, 0, 4)
    weights = perturb_weights(model).astype(np.float64)
    assert backend.description.startswith("post-norm")
    run_layers = Encoder.run_adapted_layers
    monkeypatch.setattr(
        Encoder,
        "run_adapted_layers",
        lambda self, values, *rest, **options: run_layers(self, 2 * values, *rest, **options),
    )
    activations, _ = backend.evaluate_encoder(weights, batch, saves=False)
    expected, _ = backend._eager.evaluate_encoder(weights, batch, saves=False)
    assert backend.has_failed and np.array_equal(activations, expected)


def test_probe_outlasts_every_task_of_its_model():
    probe = create_probe(TEXT_SPEC)
    carried = carry_samples(
        probe, TEXT_SPEC, replace(MIXED_SPEC, tasks=MIXED_SPEC.tasks[1:], sequence_length=12)
    )
    assert np.array_equal(carried.tokens, np.pad(probe.tokens, ((0, 0), (0, 4))))
    assert np.array_equal([carried.tasks, carried.labels], [probe.tasks, probe.labels])
    assert carry_samples(probe, TEXT_SPEC, replace(TEXT_SPEC, sequence_length=4)) is None
