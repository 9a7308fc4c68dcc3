import numpy as np
import pytest

from guildhall.codecs.int8 import Int8Codec
from guildhall.codecs.visits import create_parameter_codecs, derive_weights_seed
from guildhall.errors import InvalidInputError
from guildhall.testing.checks.reference_rounding import round_weights

LENGTHS = [3, 64, 130, 1]
CODEC = Int8Codec(LENGTHS)


def create_vector(seed=0):
    """The tensors' magnitudes differ so much that a block across two of them would lose the smaller one."""
    magnitudes = np.repeat([1e-12, 1e6, 1e-3, 1], LENGTHS)
    return np.float32(magnitudes * np.random.default_rng(seed).normal(size=len(magnitudes))), magnitudes


def round_vector(vector, seed):
    return CODEC.decode_vector("vector", CODEC.encode_vector(vector, seed))


def test_rounding_is_unbiased_and_within_a_unit_of_its_own_tensor():
    vector, magnitudes = create_vector()
    seeds = [derive_weights_seed(1, step) for step in range(4000)]
    errors = np.array([round_vector(vector, seed) - vector for seed in seeds]) / magnitudes

    assert CODEC.encode_vector(vector, 0).nbytes == sum(LENGTHS) + 4 * 6
    assert np.abs(errors).max() < np.abs(vector / magnitudes).max() / 126
    assert np.abs(errors.mean(axis=0) / errors.std(axis=0)).max() < 5 / np.sqrt(len(seeds))
    assert np.abs(np.corrcoef(errors.T) - np.eye(len(vector))).max() < 0.15


def test_rounding_equals_the_reference_bit_for_bit():
    for step in range(20):
        vector, _ = create_vector(step)
        actual = round_vector(vector, derive_weights_seed(7, step))
        assert actual.tolist() == round_weights(vector, LENGTHS, 7, step).tolist()


def test_encoder_is_rounded_alike_alone_and_within_the_model():
    vector, _ = create_vector()
    encoder, model = create_parameter_codecs([(3,), (8, 8), (130,), ()], encoder_size=67)["int8"]
    rounded = encoder.decode_vector("weights", encoder.encode_vector(vector[:67], 5))
    assert rounded.tolist() == model.decode_vector("weights", model.encode_vector(vector, 5))[:67].tolist()


@pytest.mark.parametrize("value", [0, 1e-44, 1e38])
def test_extreme_values_stay_finite(value):
    vector = np.full(sum(LENGTHS), value, np.float32)
    assert round_vector(vector, 1) == pytest.approx(vector, rel=0.01, abs=1e-32 if value else 0)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_value_that_is_not_finite_stays_so(value):
    vector, _ = create_vector()
    vector[70] = value
    assert np.flatnonzero(~np.isfinite(round_vector(vector, 1))).tolist() == list(range(67, 131))


def test_data_of_another_size_is_refused():
    with pytest.raises(InvalidInputError, match="gradient has 221 bytes; expected 222"):
        CODEC.decode_vector("gradient", memoryview(bytes(221)))
