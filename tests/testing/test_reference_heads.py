"""The independent losses of every kind equal the product's."""

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.backends.selection import bind_losses
from guildhall.data.synthetic import create_probe
from guildhall.errors import InvalidInputError
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from guildhall.testing.checks.reference_model import ReferenceModel
from tests.support.centralized import compute_relative_error
from tests.support.task_kinds import CAUSAL_SPEC, MIXED_SPEC

TASKS = [*((MIXED_SPEC, index) for index in range(len(MIXED_SPEC.tasks))), (CAUSAL_SPEC, 1)]


@pytest.mark.parametrize(
    ("spec", "task_index"), TASKS, ids=[spec.tasks[index].kind_name for spec, index in TASKS]
)
def test_losses_gradients_and_curvature_match(spec, task_index):
    model, reference = build_model(spec), ReferenceModel(spec)
    # A visit has two groups of pairs, and the first has a repeated one.
    batch = create_probe(spec, 0, task_index, 66, min_length=1)[np.r_[0, 0:66]]
    generator = np.random.default_rng(0)
    weights = np.float32(model.initial_weights + generator.normal(0, 0.05, model.parameter_count))
    precise_weights, factors = np.float64(weights), generator.random(len(batch))
    passes = bind_losses(model, batch, factors)

    losses, gradient = passes.compute_gradient(precise_weights)

    np.testing.assert_allclose(losses, reference.compute_losses(precise_weights, batch), atol=1e-12)
    assert (
        compute_relative_error(gradient, reference.compute_gradient(precise_weights, batch, factors)) < 1e-10
    )
    visit_gradient = reference.compute_visit_gradient(precise_weights, batch, 7)
    assert compute_relative_error(run_visit(model, weights, batch, 7), visit_gradient) < 1e-5
    direction = reference.draw_head_direction(precise_weights, batch, factors, 3)
    assert compute_relative_error(passes.draw_curvature_direction(weights, 3), direction) < 1e-5


def test_visit_with_dropout_is_refused():
    spec = replace(MIXED_SPEC, options=MIXED_SPEC.options | {"dropout": 0.1})
    weights = np.float64(build_model(spec).initial_weights)

    with pytest.raises(InvalidInputError, match="cannot repeat the dropout"):
        ReferenceModel(spec).compute_visit_gradient(weights, create_probe(spec, 0, 1, 2), 7)
