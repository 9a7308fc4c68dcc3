"""The stored form of a validation set or probe: safetensors with one tensor per column and format_version."""

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from guildhall.formats.versions import BATCH_FORMAT

Columns = dict[str, NDArray[np.int32]]


def encode_batch_columns(columns: Columns) -> bytes:
    return safetensors.numpy.save(columns | {"format_version": np.array([BATCH_FORMAT.version], np.int32)})


def decode_batch_columns(data: bytes) -> Columns:
    """Raises ValueError for malformed data. The caller checks the names, types and shapes of the columns."""
    try:
        columns = safetensors.numpy.load(data)
        version = columns.pop("format_version").item()
    except (safetensors.SafetensorError, KeyError) as error:
        raise ValueError(str(error)) from error
    BATCH_FORMAT.check_version(version)
    return columns
