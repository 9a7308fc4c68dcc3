import numpy as np
import pytest

from guildhall.data.batch import count_shared_samples, find_shared_samples
from guildhall.data.held_out import split_held_out_set
from guildhall.data.synthetic import create_validation_set
from tests.support.models import STANDIN_SPEC

SAMPLES = create_validation_set(STANDIN_SPEC, 0, 10_000)


@pytest.mark.parametrize(
    ("sample_count", "expected"), [(8, (7, 1)), (1000, (875, 125)), (10_000, (8976, 1024))]
)
def test_held_out_set_is_a_bounded_share(sample_count, expected):
    assert tuple(map(len, split_held_out_set(SAMPLES[:sample_count], np.arange(sample_count)))) == expected


def test_document_is_never_on_both_sides():
    samples = SAMPLES[:1000]
    pool, held_out_set = split_held_out_set(samples, np.arange(1000) // 10)
    assert (len(pool), len(held_out_set)) == (880, 120)
    assert set(find_shared_samples(samples, held_out_set).reshape(100, 10).sum(1)) == {0, 10}


def test_repeated_row_is_never_on_both_sides():
    pool, held_out_set = split_held_out_set(SAMPLES[np.arange(300) % 100], np.arange(300))
    assert count_shared_samples(pool, held_out_set) == 0


@pytest.mark.parametrize("rows", [np.arange(7), np.zeros(100, np.int64)], ids=["small", "identical"])
def test_too_few_distinct_samples_all_stay_in_the_pool(rows):
    pool, held_out_set = split_held_out_set(SAMPLES[rows], np.arange(len(rows)))
    assert (len(pool), held_out_set) == (len(rows), None)
