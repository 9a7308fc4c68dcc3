import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.codecs.model_deltas import ModelCopy, apply_delta, compute_digest, encode_delta
from guildhall.errors import InvalidInputError
from guildhall.learning.update import MomentTransition, advance_second_moment, compute_moment_factors

LENGTH = 20_003
UNIT = 2.0**-19
TRANSITION = MomentTransition(TrainingPolicy(), 0.003, 3000, 4096, 2 * 10**9, 3 * 10**9)


def create_copy(weights, second_moment):
    return ModelCopy(compute_digest(weights, second_moment), weights, second_moment)


def create_model(length=LENGTH):
    generator = np.random.default_rng(0)
    return create_copy(
        np.float32(generator.normal(0, 0.05, length)), np.float32(generator.lognormal(-12, 6, length))
    )


def advance_model(base, weights):
    return create_copy(weights, advance_second_moment(base.second_moment, base.weights, weights, TRANSITION))


def assert_exact_delta(base, model):
    """Return the delta's bits per element."""
    delta = encode_delta(base, model, UNIT, compute_moment_factors(TRANSITION))
    copy = apply_delta(base, delta)
    assert copy.weights.tobytes() == model.weights.tobytes()
    assert copy.second_moment.tobytes() == model.second_moment.tobytes()
    return 8 * sum(plane.nbytes for plane in delta.unit_counts + delta.corrections) / len(base.weights)


@pytest.mark.parametrize(("is_on_grid", "max_bits"), [(True, 12.3), (False, 24)])
def test_delta_reproduces_the_bits_of_weights_and_second_moment(is_on_grid, max_bits):
    base, counts = create_model(), np.random.default_rng(1).normal(0, 1000, LENGTH)
    total = np.float32(UNIT * (np.rint(counts) if is_on_grid else counts))

    assert assert_exact_delta(base, advance_model(base, base.weights + total)) < max_bits


def test_delta_is_exact_for_extreme_values():
    values = np.array([0.0, -0.0, 1e-45, -1e-38, UNIT, 1.0, -40000 * UNIT, 1e12, -1e12], np.float32)
    before, after = (grid.ravel() for grid in np.meshgrid(values, values))
    base = create_copy(before, np.resize(np.array([0, 1e-45, 1e-9, 1, 1e24], np.float32), len(before)))

    with np.errstate(over="ignore"):
        assert_exact_delta(base, advance_model(base, after))


def test_digest_changes_with_any_bit_and_with_the_order():
    digest, weights, second_moment = create_model(37)
    assert compute_digest(weights[::-1].copy(), second_moment) != digest
    for vector in weights, second_moment:
        for index, bit in np.ndindex(37, 32):
            vector.view(np.uint32)[index] ^= 1 << bit
            assert compute_digest(weights, second_moment) != digest
            vector.view(np.uint32)[index] ^= 1 << bit


@pytest.mark.parametrize("is_truncated", [False, True])
def test_malformed_delta_is_refused(is_truncated):
    base = create_model(LENGTH if is_truncated else 100)
    model = advance_model(base, base.weights + np.float32(UNIT))
    delta = encode_delta(base, model, UNIT, compute_moment_factors(TRANSITION))
    planes = tuple(plane[: -1 if is_truncated else None] for plane in delta.unit_counts)

    with pytest.raises(InvalidInputError, match="byte plane"):
        apply_delta(create_model(), replace(delta, unit_counts=planes))
