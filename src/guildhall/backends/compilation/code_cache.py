"""Machine code on disk, so that a process that restarts neither generates nor compiles it again.

Every failure is a cache miss. See journal/cold-start.md.
"""

import contextlib
import dataclasses
import functools
import hashlib
import logging
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import llvmlite
import numpy as np

from guildhall.system.cache_directory import get_cache_directory
from guildhall.system.durable_files import write_file_atomically

# Replaces the default directory. An empty value turns the cache off.
CODE_CACHE_VARIABLE = "GUILDHALL_CODE_CACHE"
MAX_UNUSED_SECONDS = 30 * 86400
_SUFFIX = ".code"
_DIGEST_SIZE = hashlib.sha256().digest_size

logger = logging.getLogger(__name__)


def load_code(inputs: object, compile_code: Callable[[], bytes]) -> bytes:
    """Return the result of compile_code, which must depend only on inputs and on this package's source."""
    if (directory := _open_directory()) is None:
        return compile_code()
    key = _compute_key(inputs)
    path = directory / f"{key.hex()}{_SUFFIX}"
    with contextlib.suppress(OSError):
        data = path.read_bytes()
        if hashlib.sha256(key + (code := data[_DIGEST_SIZE:])).digest() == data[:_DIGEST_SIZE]:
            with contextlib.suppress(OSError):
                os.utime(path)
            return code
    code = compile_code()
    with contextlib.suppress(OSError):
        for other_path in directory.glob(f"*{_SUFFIX}"):
            if time.time() - other_path.stat().st_mtime > MAX_UNUSED_SECONDS:
                other_path.unlink()
        write_file_atomically(path, hashlib.sha256(key + code).digest() + code)
    return code


def _open_directory() -> Path | None:
    """Return None unless only this user can write to the directory, because its files are executed."""
    if (name := os.environ.get(CODE_CACHE_VARIABLE)) == "":
        return None
    try:
        directory = Path(name) if name else get_cache_directory() / "code"
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        status = directory.stat()
    except (OSError, RuntimeError) as error:
        _report_unusable_directory(str(error))
        return None
    if status.st_uid != os.geteuid() or status.st_mode & 0o022:
        _report_unusable_directory(f"another user can write to directory={directory}")
        return None
    return directory


@functools.cache
def _report_unusable_directory(reason: str) -> None:
    logger.warning("every start compiles the model: %s; set %s", reason, CODE_CACHE_VARIABLE)


def _compute_key(inputs: object) -> bytes:
    """Nodes that are compared by identity are numbered, which distinguishes two axes of one size."""
    node_indexes: dict[object, int] = {}

    def describe_value(value: Any) -> str:
        if isinstance(value, tuple | list):
            return f"[{','.join(map(describe_value, value))}]"
        if isinstance(value, dict):
            return describe_value(list(value.items()))
        if isinstance(value, np.ndarray):
            # The code receives the address of each constant buffer, and never embeds its elements.
            return f"{value.dtype}{value.shape}"
        if not dataclasses.is_dataclass(value):
            return repr(value)
        if type(value).__eq__ is object.__eq__:
            if value in node_indexes:
                return f"#{node_indexes[value]}"
            node_indexes[value] = len(node_indexes)
        fields = [getattr(value, field.name) for field in dataclasses.fields(value)]
        return type(value).__name__ + describe_value(fields)

    return hashlib.sha256(_compute_compiler_digest() + describe_value(inputs).encode()).digest()


@functools.cache
def _compute_compiler_digest() -> bytes:
    sources = [path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py"))]
    return hashlib.sha256(b"\0".join([llvmlite.__version__.encode(), *sources])).digest()
