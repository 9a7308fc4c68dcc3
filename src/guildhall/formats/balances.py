"""The stored form of balances: a header with the format version, then the credits, then the penalties."""

import re

import numpy as np
from numpy.typing import NDArray

from guildhall.errors import IntegrityError
from guildhall.formats.versions import BALANCES_FORMAT

_HEADER = b"GHBAL%03d" % BALANCES_FORMAT.version
_TOTAL_DTYPE = np.dtype("<i8")


def encode_totals(credit: NDArray[np.int64], penalty: NDArray[np.int64]) -> bytes:
    return _HEADER + np.array([credit, penalty], _TOTAL_DTYPE).tobytes()


def decode_totals(data: bytes) -> list[NDArray[np.int64]]:
    """Return [credit, penalty]."""
    if header := re.match(rb"GHBAL([0-9]{3})", data):
        BALANCES_FORMAT.check_version(int(header[1]))
    if not header or (len(data) - len(_HEADER)) % (2 * _TOTAL_DTYPE.itemsize):
        raise IntegrityError(f"balances of {len(data)} bytes are not in format {_HEADER.decode()}")
    return np.split(np.frombuffer(data, _TOTAL_DTYPE, offset=len(_HEADER)), 2)
