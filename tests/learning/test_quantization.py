"""The error of dot products with a quantized vector."""

import numpy as np
import pytest

from guildhall.learning.quantization import quantize_vector


def test_dot_products_are_within_product_error():
    generator = np.random.default_rng(0)
    vector = generator.standard_t(3, 50_000).astype(np.float32)
    quantized = quantize_vector(vector, float(np.linalg.norm(vector)), generator)
    errors = quantized.decode_vector().astype(np.float64) - vector
    assert 0 < len(quantized.outlier_indexes) <= 0.04 * len(vector)
    for direction in [
        vector,
        np.sign(vector),
        np.ones(len(vector)),
        *generator.normal(size=(50, len(vector))),
    ]:
        assert abs(errors @ direction) <= quantized.product_error * np.linalg.norm(direction)


@pytest.mark.parametrize("values", [[0, 0], [1, np.nan], [np.inf, 1]])
def test_degenerate_vector_keeps_its_finiteness(values):
    vector = np.array(values, np.float32)
    quantized = quantize_vector(vector, float(np.linalg.norm(vector)), np.random.default_rng(0))
    with np.errstate(invalid="ignore"):
        assert np.isfinite(quantized.decode_vector()).all() == np.isfinite(vector).all()
