import dataclasses

import numpy as np
import pytest
import safetensors.numpy

from guildhall.data.batch import count_shared_samples, decode_batch, encode_batch
from guildhall.data.kinds import validate_batch
from guildhall.errors import InvalidInputError
from tests.support.models import TEXT_SPEC, create_padded_batch

BATCH = create_padded_batch(TEXT_SPEC, 0, 6)


def encode_columns(**columns):
    return safetensors.numpy.save(safetensors.numpy.load(encode_batch(BATCH)) | columns)


def test_encoding_round_trips_a_strided_batch():
    decoded = decode_batch(encode_batch(BATCH[::2]))
    assert all(np.array_equal(vars(decoded)[name], column[::2]) for name, column in vars(BATCH).items())


@pytest.mark.parametrize(
    "columns",
    [
        {"extra": np.int32([1])},
        {"labels": BATCH.labels[:5]},
        {"tokens": BATCH.labels},
        {"tasks": np.float32(BATCH.tasks)},
    ],
)
def test_malformed_batch_is_refused(columns):
    with pytest.raises(InvalidInputError, match=next(iter(columns))):
        decode_batch(encode_columns(**columns))


def test_truncated_batch_is_refused():
    with pytest.raises(InvalidInputError, match="cannot be decoded"):
        decode_batch(encode_batch(BATCH)[:-1])


@pytest.mark.parametrize("column", ["tokens", "lengths", "tasks", "labels"])
@pytest.mark.parametrize("value", [-1, 500])
def test_value_out_of_range_is_refused(column, value):
    batch = dataclasses.replace(BATCH, **{column: np.full_like(vars(BATCH)[column], value)})
    with pytest.raises(InvalidInputError, match=f"a {column[:-1]} .*outside"):
        validate_batch(TEXT_SPEC, batch)


def test_shared_samples_are_counted_whatever_their_labels():
    relabelled = dataclasses.replace(BATCH, labels=BATCH.labels + 1)
    assert count_shared_samples(BATCH[:4], relabelled[2:]) == 2
