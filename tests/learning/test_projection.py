"""The projection of an update off the gradients of probes."""

import numpy as np
import pytest

from guildhall.accounting.manifest import ModelSpec, TrainingPolicy
from guildhall.data.batch import FITTED_ROW, MEASURED_ROW, Batch
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_probe, create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.label_products import compute_label_direction
from guildhall.learning.projection import DirectionBuilder, Projection, split_probe
from guildhall.learning.update import UpdateBuilder, compute_scale, create_second_moment
from guildhall.models.factory import build_model
from guildhall.protection.updates import UpdateNoise, create_update
from guildhall.testing.checks.reference_projection import ProjectedProbe, ReferenceProjection
from guildhall.wire.step_messages import StepKey

SPEC, POLICY = ModelSpec(tasks=SYNTHETIC_TASKS), TrainingPolicy()
SAMPLE_COUNT, BATCH_SIZE = 10, 4096
NOISE = UpdateNoise(bytes(32), StepKey(1, 1), 0, 1024)


class Step:
    def __init__(self):
        self.model = build_model(SPEC)
        self.weights = self.model.initial_weights
        moment = create_second_moment(self.compute_gradient(create_validation_set(SPEC, 0, 32)))
        self.scale = compute_scale(POLICY, moment)
        self.probe_gradients = [self.compute_gradient(create_probe(SPEC, 1, task, 8)) for task in range(4)]
        self.gradient = SAMPLE_COUNT * self.compute_gradient(create_validation_set(SPEC, 2, SAMPLE_COUNT))

    def compute_gradient(self, batch):
        return LossEvaluator(self.model, batch).compute_gradient_eagerly(self.weights)[1]

    def create_update(self, probe_gradients=(), noise=None, has_own_labels=False, margin_exponent=0):
        builder = DirectionBuilder(self.model, self.weights, self.scale)
        directions = [builder.create_direction(each, has_own_labels) for each in probe_gradients]
        projection, update = (
            Projection(directions, margin_exponent) if directions else None,
            self.gradient.copy(),
        )
        update_builder = UpdateBuilder(self.scale, POLICY, POLICY.learning_rate, BATCH_SIZE)
        create_update(update_builder, update, SAMPLE_COUNT, 0, noise, projection=projection)
        return update.astype(np.float64)


@pytest.fixture(scope="module")
def step():
    return Step()


def compute_cosine(first, second):
    return first @ second / np.linalg.norm(first) / np.linalg.norm(second)


@pytest.mark.parametrize("noise", [None, NOISE])
def test_an_update_gains_on_none_of_several_probes_and_keeps_the_rest(step, noise):
    plain, projected = step.create_update(noise=noise), step.create_update(step.probe_gradients, noise)
    assert max(abs(compute_cosine(plain, each)) for each in step.probe_gradients) > 0.002
    assert all(0 < compute_cosine(projected, each) < 0.001 for each in step.probe_gradients)
    assert compute_cosine(plain, projected) > 0.9


def test_the_checkers_reference_finds_the_same_update(step):
    probes = [ProjectedProbe(each.astype(np.float64), False) for each in step.probe_gradients]
    vectors = step.weights.astype(np.float64), 1 / step.scale.astype(np.float64)
    plain, projected = step.create_update(), step.create_update(step.probe_gradients)
    expected = ReferenceProjection(probes, *vectors, step.model.parameter_shapes).project_update(
        plain, 0 * plain
    )
    assert np.linalg.norm(projected - expected) < 1e-6 * np.linalg.norm(plain)


def test_a_raised_margin_quadruples_the_harm_but_cannot_enlarge_an_update(step):
    gradient, other = step.probe_gradients[:2]
    first, second = (step.create_update([gradient], margin_exponent=each) @ gradient for each in (0, 1))
    assert second == pytest.approx(4 * first, rel=0.01)
    # Only a long correction raises the losses of two nearly opposite gradients.
    update = step.create_update([gradient, 0.02 * other - gradient], margin_exponent=3)
    assert np.linalg.norm(update) < 1.07 * np.linalg.norm(step.create_update())


def test_equal_vanishing_and_undefined_gradients_remove_only_one_direction(step):
    gradient = step.probe_gradients[0]
    update = step.create_update([gradient, gradient, 0 * gradient, np.nan * gradient])
    assert compute_cosine(update, step.create_update([gradient])) == pytest.approx(1, abs=1e-6)


def test_a_projection_keeps_the_label_product_and_the_norm_limit(step):
    arguments = step.model, step.weights, step.scale, POLICY.learning_rate, BATCH_SIZE
    direction, plain = compute_label_direction(*arguments), step.create_update()
    projected = step.create_update(step.probe_gradients)
    # A longer update is scaled down, like a clipped one.
    assert 0.97 < (direction @ projected) / (direction @ plain) < 1.0001
    # The correction of this probe is long, because it may not follow most of the gradient.
    gradient = direction / np.linalg.norm(direction) + 0.05 * step.probe_gradients[0]
    assert np.linalg.norm(step.create_update([gradient])) < 1.001 * np.linalg.norm(plain)


def test_a_probe_with_its_own_labels_leaves_the_encoder_unchanged(step):
    size = step.model.encoder_parameter_count
    gradient = np.where(np.arange(len(step.weights)) < size, step.probe_gradients[0], np.float32(0))
    update = step.create_update([gradient], has_own_labels=True)
    assert np.linalg.norm(update[:size]) < 1e-4 * np.linalg.norm(update)
    assert compute_cosine(update[size:], step.create_update()[size:]) == pytest.approx(1)


def test_the_held_out_rows_have_every_label_and_fit_no_head():
    labels = np.arange(32, dtype=np.int32) % 2
    roles = np.where(np.arange(32) % 4 < 2, FITTED_ROW, MEASURED_ROW).astype(np.int32)
    parts = split_probe(Batch(np.arange(32, dtype=np.int32)[:, None], np.ones_like(labels), roles, labels))
    projection_rows, held_out_rows = (set(part.tokens[part.tasks == MEASURED_ROW, 0]) for part in parts)
    assert (len(projection_rows), len(held_out_rows), len(projection_rows | held_out_rows)) == (12, 4, 16)
    assert sorted(labels[list(held_out_rows)]) == [0, 0, 1, 1]
    assert [(part.tasks == FITTED_ROW).sum() for part in parts] == [16, 16]
