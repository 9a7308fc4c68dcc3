"""The stored form of balances: a versioned header, then the credits, penalties and sample counts."""

import re

import numpy as np
from numpy.typing import NDArray

from guildhall.errors import IntegrityError
from guildhall.formats.versions import BALANCES_FORMAT

_HEADER = b"GHBAL%03d" % BALANCES_FORMAT.version
_TOTAL_DTYPE = np.dtype("<i8")


def encode_totals(*totals: NDArray[np.int64]) -> bytes:
    return _HEADER + np.array(totals, _TOTAL_DTYPE).tobytes()


def decode_totals(data: bytes) -> list[NDArray[np.int64]]:
    """Return the credits, penalties, and applied and vetoed sample counts. Version 1 has no counts."""
    if header := re.match(rb"GHBAL([0-9]{3})", data):
        BALANCES_FORMAT.check_version(int(header[1]))
    total_count = 2 if header and int(header[1]) == 1 else 4
    if not header or (len(data) - len(_HEADER)) % (total_count * _TOTAL_DTYPE.itemsize):
        raise IntegrityError(f"balances of {len(data)} bytes are not in format {_HEADER.decode()}")
    totals = np.split(np.frombuffer(data, _TOTAL_DTYPE, offset=len(_HEADER)), total_count)
    return [*totals, *np.zeros((4 - total_count, len(totals[0])), _TOTAL_DTYPE)]
