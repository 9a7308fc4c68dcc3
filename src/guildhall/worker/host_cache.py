"""Shares results that every worker needs, such as a probe's gradient, among the workers of one host.

A file holds one result, with its key's digest and a checksum. The file lock only prevents duplicate work: a
reader that finds a stale, torn or missing result, or waits too long for a paused worker, computes it itself.
"""

import asyncio
import contextlib
import fcntl
import hashlib
import io
import os
import struct
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import google_crc32c
import numpy as np

from guildhall.formats.weights import Vector

FORMAT_VERSION = 1
POLL_INTERVAL_SECONDS = 0.002
MAX_WAIT_SECONDS = 0.75
# The key's digest, and the size and checksum of the body. The body is the loss and the gradient.
_HEADER = struct.Struct("<32sQI")
_LOSS = struct.Struct("<d")

# A loss and its gradient, which is empty if it is not needed.
Evaluation = tuple[float, Vector]


class HostCache:
    def __init__(self, directory: Path, model_digest: str) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        self._key_prefix = f"{FORMAT_VERSION}:{model_digest}"

    async def load_or_compute(
        self, file_name: str, key: str, compute: Callable[[], Awaitable[Evaluation]], claim_lock: asyncio.Lock
    ) -> Evaluation:
        """Return the result for key, which must determine it. It replaces the previous result in file_name.

        The computation is claimed only while claim_lock is held, so a busy worker leaves it to an idle one.
        """
        start_time = time.monotonic()
        key_digest = hashlib.sha256(f"{self._key_prefix}:{key}".encode()).digest()
        with contextlib.suppress(OSError), _open_file(self._directory / file_name) as file:
            while (elapsed_seconds := time.monotonic() - start_time) < MAX_WAIT_SECONDS:
                async with claim_lock:
                    if _try_lock(file, fcntl.LOCK_SH) and (result := _read_result(file, key_digest)):
                        return result
                    if _try_lock(file, fcntl.LOCK_EX):
                        result = await compute()
                        with contextlib.suppress(OSError):
                            _write_result(file, key_digest, result)
                        return result
                await asyncio.sleep(max(POLL_INTERVAL_SECONDS, elapsed_seconds / 10))
            # The holder may be paused. Later steps use a new file, so that they do not wait for its lock.
            (self._directory / file_name).unlink()
        return await compute()


def _open_file(path: Path) -> io.FileIO:
    return io.FileIO(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+")


def _try_lock(file: io.FileIO, mode: int) -> bool:
    """A failed attempt also releases the lock that file held before."""
    try:
        fcntl.flock(file, mode | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _read_result(file: io.FileIO, key_digest: bytes) -> Evaluation | None:
    header = os.pread(file.fileno(), _HEADER.size, 0)
    stored_digest, body_size, checksum = _HEADER.unpack(header.ljust(_HEADER.size))
    if stored_digest != key_digest or body_size > os.fstat(file.fileno()).st_size:
        return None
    body = os.pread(file.fileno(), body_size, _HEADER.size)
    if google_crc32c.value(body) != checksum:
        return None
    return _LOSS.unpack_from(body)[0], np.frombuffer(body, np.float32, offset=_LOSS.size)


def _write_result(file: io.FileIO, key_digest: bytes, result: Evaluation) -> None:
    body = _LOSS.pack(result[0]) + result[1].data
    os.pwritev(file.fileno(), [_HEADER.pack(key_digest, len(body), google_crc32c.value(body)), body], 0)
