"""The named pipes that form a host's scoring queue, and the records that pass through them.

The kernel gives each record to exactly one reader, so the queue needs no process of its own that could fail.
"""

import contextlib
import enum
import hashlib
import os
import struct
from collections.abc import Callable
from importlib.metadata import version
from pathlib import Path
from typing import Any, NamedTuple

from guildhall.backends.selection import get_backend
from guildhall.dataplane.descriptors import get_sharing_domain
from guildhall.models.flat import FlatModel
from guildhall.wire.peer_messages import Handle, SharedDescriptor
from guildhall.wire.protocols import PEER_PROTOCOL

# The fields of the Handle of a Job. Records have one size, so that a read never returns part of one.
JOB_RECORD = struct.Struct("=IIQQQI")
# The size of the pickled Reply that follows.
REPLY_HEADER = struct.Struct("=H")


class Priority(enum.Enum):
    # The next model waits for the result.
    URGENT = "urgent"
    NORMAL = "normal"
    # Runs only on cores that would otherwise be idle.
    BACKGROUND = "background"


class Job(NamedTuple):
    """A scorer calls function(model, *arguments). An array among arguments must be within a Shared."""

    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    reply_pipe: SharedDescriptor
    # The scorer then leaves the result in its own segment, until the job is released.
    shares_result: bool


class Reply(NamedTuple):
    # Of the job's handle.
    token: int
    result: Any
    error: Exception | None


def describe_scorer_identity(model: FlatModel) -> str:
    """Return a value that is equal only for processes that compute the same results as this one.

    Scorers are forks of their worker, so a worker that the ledger refuses shares no pipe with one that it
    admits. The outputs are compared exactly: pipes never span machines, and a difference only ends sharing.
    """
    backend = get_backend(model).description
    return f"{version('guildhall')}/{model.digest}/{model.reference_output}/{model.precise_output}/{backend}"


def get_path_prefix(directory: Path, model_identity: str) -> Path:
    """Return the path, without a suffix, of the files of processes that can run each other's jobs."""
    identity = f"{PEER_PROTOCOL.version}/{get_sharing_domain()}/{model_identity}"
    return directory / hashlib.sha256(identity.encode()).hexdigest()[:16]


def open_job_pipes(directory: Path, model_identity: str) -> dict[Priority, int]:
    """Return nonblocking descriptors. Only processes that can run each other's jobs get the same pipes."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    prefix = get_path_prefix(directory, model_identity)
    descriptors = {}
    for priority in Priority:
        path = prefix.with_suffix(f".{priority.value}")
        with contextlib.suppress(FileExistsError):
            os.mkfifo(path, 0o600)
        descriptors[priority] = os.open(path, os.O_RDWR | os.O_NONBLOCK)
    return descriptors


def encode_job_record(handle: Handle) -> bytes:
    if handle.array_sizes:
        raise ValueError(f"a job contains arrays of sizes={handle.array_sizes} outside of shared memory")
    return JOB_RECORD.pack(*handle.segment, handle.offset, handle.token, handle.pickle_size)


def decode_job_record(record: bytes) -> Handle:
    *segment, offset, token, pickle_size = JOB_RECORD.unpack(record)
    return Handle(SharedDescriptor(*segment), offset, token, pickle_size, ())
