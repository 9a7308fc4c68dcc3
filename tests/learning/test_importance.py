import msgspec
import numpy as np
import pytest

from guildhall.accounting.steps.validation_draw import DrawnRows, ValidationDraw
from guildhall.learning.importance import create_levels, draw_rows, update_levels
from guildhall.learning.validation_pool import split_pool
from guildhall.testing.simulator.model import get_samples


def create_draws(losses, sample_count, draw_count):
    levels = create_levels(len(losses))
    update_levels(levels, np.arange(len(losses)), losses)
    pool = get_samples(0, len(losses))
    return [draw_rows(pool, levels, ValidationDraw(seed, sample_count)) for seed in range(draw_count)]


@pytest.mark.parametrize(("pool_size", "sample_count"), [(3, 2), (40, 10), (41, 11), (40, 39)])
def test_every_row_has_the_same_expected_weight_and_stays_in_its_half(pool_size, sample_count):
    losses = np.resize([0, np.nan, 1e-3, 0.1, 0, np.inf, 1e-9], pool_size)
    first_half = set(split_pool(pool_size)[0])
    weights = np.zeros((3000, pool_size))
    for index, drawn in enumerate(create_draws(losses, sample_count, len(weights))):
        rows = drawn.decode_rows()
        assert len(set(rows)) == sample_count
        assert set(rows) & first_half == set(rows[: sample_count // 2])
        weights[index, rows] = drawn.decode_weights() / sample_count
    standard_errors = weights.std(axis=0) / np.sqrt(len(weights))
    assert (abs(weights.mean(axis=0) - 1 / pool_size) <= 4 * standard_errors + 1e-12).all()


def test_concentrated_loss_has_a_fraction_of_the_uniform_error():
    losses = np.random.default_rng(0).random(4096) ** 40
    draws = create_draws(losses, 64, 200)
    errors = [np.mean(each.decode_weights() * losses[each.decode_rows()]) - losses.mean() for each in draws]
    assert np.sqrt(np.mean(np.square(errors))) < 0.2 * losses.std() / np.sqrt(64)


def test_encoded_draw_has_less_than_three_bytes_per_row():
    (drawn,) = create_draws(np.random.default_rng(0).random(65536) ** 40, 1024, 1)
    encoded = msgspec.msgpack.encode(drawn)
    assert len(encoded) < 3 * 1024
    assert msgspec.msgpack.decode(encoded, type=DrawnRows) == drawn
