import numpy as np
import pytest

from guildhall.codecs import probe_gradients
from guildhall.codecs.probe_gradients import compute_product_error, decode_gradient, encode_gradient

LENGTH = 40_001
GENERATOR = np.random.default_rng(0)
GRADIENTS = {
    "normal": GENERATOR.normal(size=LENGTH),
    "heavy tails": GENERATOR.normal(size=LENGTH) * GENERATOR.lognormal(-9, 2, LENGTH),
    "constant": np.full(LENGTH, 0.37),
    "one element": np.eye(1, LENGTH, 5)[0],
    "zero": np.zeros(LENGTH),
}


def choose_level_size(gradient, is_precise=False):
    return probe_gradients.choose_level_size(gradient, float(np.linalg.norm(gradient)), is_precise=is_precise)


@pytest.mark.parametrize(("is_precise", "max_bits"), [(False, 9.5), (True, 17.5)])
@pytest.mark.parametrize("name", GRADIENTS)
def test_products_stay_within_the_error_bound(name, is_precise, max_bits):
    gradient = np.float32(GRADIENTS[name])
    level_size = choose_level_size(gradient, is_precise)
    indexes = np.arange(LENGTH)
    directions = np.array([np.ones(LENGTH), (-1.0) ** indexes, indexes % 64 == 3, np.sign(gradient) + 1e-9])
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)

    encoded = [encode_gradient(gradient, level_size, seed) for seed in range(50)]
    errors = np.array([decode_gradient(each, LENGTH) - np.float64(gradient) for each in encoded])

    bound = compute_product_error(level_size, np.linalg.norm(gradient))
    assert np.abs(errors).max() <= bound
    # The bound is 9 standard deviations of independent errors.
    assert np.sqrt(np.mean(np.square(errors @ directions.T), axis=0)).max() < 1.5 * bound / 9
    assert 8 * sum(plane.nbytes for plane in encoded[0].levels) / LENGTH < max_bits


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_gradient_that_is_not_finite_decodes_to_no_finite_value(value):
    gradient = np.array([1, value, 2], np.float32)

    decoded = decode_gradient(encode_gradient(gradient, choose_level_size(gradient), 0), 3)

    assert not np.isfinite(decoded).any()
