"""The checker and a member repeat an 8-bit visit, each with its own code."""

import math

import numpy as np
import pytest

from guildhall.codecs.visits import derive_weights_seed
from guildhall.formats.entries import Codec
from guildhall.member.rounded_visits import repeat_visit
from guildhall.models.factory import build_model
from guildhall.testing.checks.reference_rounding import (
    Alternatives,
    find_changed_elements,
    round_gradient,
    round_weights,
    subtract_alternatives,
)
from guildhall.testing.checks.reference_training import compute_score
from tests.support.centralized import CentralizedBaseline, CentralizedModel, compute_relative_error
from tests.support.masked_tokens import MASKED_SPEC
from tests.support.models import create_padded_batch, create_small_spec, create_variant_spec

SPECS = {
    "dropout": create_small_spec(dropout=0.2),
    "masked_tokens": MASKED_SPEC,
    **{name: create_variant_spec(name) for name in ("tied_across_cut", "frozen_encoder", "in_place_trunk")},
}


@pytest.mark.parametrize("name", SPECS)
def test_member_and_checker_compute_the_same_rounded_gradient(name):
    model = build_model(SPECS[name])
    reference, batch = CentralizedModel(model), create_padded_batch(model.spec, 1, 9)
    weights = model.initial_weights * np.float32(1.1)
    lengths = list(map(math.prod, model.parameter_shapes.values()))
    exact = reference.compute_visit_gradient(weights, batch, 7)
    for codec in [Codec.INT8_LOCAL] + [Codec.INT8_SPLIT] * (not model.spec.has_masked_task):
        node_weights = round_weights(weights, lengths, 3, 4)
        parts = reference.compute_gradient_parts(weights, node_weights, batch, 7, codec == Codec.INT8_LOCAL)
        node_part, alternatives = round_gradient(parts[0], lengths, 7)

        (actual,) = repeat_visit(model, weights, batch, codec, derive_weights_seed(3, 4), 7)

        residual = subtract_alternatives(actual - node_part - parts[1], [alternatives])
        assert np.linalg.norm(residual) < 1e-5 * np.linalg.norm(exact)
        assert compute_relative_error(actual, exact) < 0.05
        assert compute_relative_error(actual, exact) > 1e-3 or name == "frozen_encoder"


def test_only_elements_on_a_boundary_may_have_the_other_level():
    gradient = np.random.default_rng(0).normal(size=1 << 17)
    expected, alternatives = round_gradient(gradient, [len(gradient)], 1)
    errors = np.random.default_rng(1).uniform(-1e-6, 1e-6, len(gradient))
    close, distant = (round_gradient(gradient + x * errors, [len(gradient)], 1)[0] for x in (1, 100))

    assert 0 < len(alternatives.indexes) < len(gradient) / 500
    assert np.abs(close - expected).max() > 0.01
    assert np.abs(subtract_alternatives(close - expected, [alternatives])).max() < 2e-6
    assert np.abs(subtract_alternatives(distant - expected, [alternatives])).max() > 0.01


def test_alternatives_explain_only_what_their_levels_can():
    alternatives = Alternatives(np.array([0, 2]), np.array([0.5, -0.25]))
    other = Alternatives(np.array([0]), np.array([0.75]))

    assert [alternatives.reduce_error(x, np.array([2, 9, 1])) for x in (0.5, 1.5, -1)] == [0, 0.5, -0.75]
    for residual, expected in ([1.25, 1, 0.25], [0, 1, 0.25]), ([0.5, 0, -1], [0, 0, -0.75]):
        assert subtract_alternatives(np.array(residual), [other, alternatives]).tolist() == expected


@pytest.mark.parametrize("has_subset", [False, True])
def test_other_level_explains_the_score_of_a_large_update(has_subset):
    model = build_model(SPECS["tied_across_cut"])
    reference, weights = CentralizedModel(model), np.float64(model.initial_weights)
    loss, subset = (
        CentralizedBaseline(reference, weights, create_padded_batch(model.spec, x, 4)) for x in (1, 2)
    )
    subset = subset if has_subset else None
    update = np.random.default_rng(0).normal(0, 0.3, len(weights))
    index = np.argmax(np.abs(loss.compute_gradient_after(update) - loss.gradient))
    other_update = update + 1e-5 * (np.arange(len(update)) == index)
    error = compute_score(other_update, loss, subset) - compute_score(update, loss, subset)
    alternatives = Alternatives(np.array([index]), np.array([1e-5]))

    assert abs(alternatives.reduce_gain_error(error, update, loss, subset)) < 1e-3 * abs(error)
    assert abs(alternatives.reduce_gain_error(2 * error, update, loss, subset)) > 0.5 * abs(error)


def test_only_levels_that_the_model_shows_or_that_cancel_may_explain_a_score():
    first = Alternatives(np.array([0, 1, 2, 3]), np.array([1.0, 1.0, 1.0, 1.0]))
    second = Alternatives(np.array([2, 3]), np.array([-1.0, 1.0]))
    residual = np.array([1.0, 0.01, 0.0, 0.0, 1.0])
    assert find_changed_elements(residual, [first, second]).tolist() == [True, False, True, False, False]
