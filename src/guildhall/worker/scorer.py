"""The scorer process: evaluates the validation loss of weight vectors in shared memory, at low priority."""

import functools
import gc
import math
import os
import signal
import socket
import struct
import time

import msgspec
import numpy as np

from guildhall.data.batch import Batch, decode_batch
from guildhall.formats.weights import Vector
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.flat import FlatModel
from guildhall.runtime import exit_with_parent
from guildhall.worker.scorer_priority import lower_priority

# The size of the ScorerRequest that follows.
REQUEST_HEADER = struct.Struct("<I")


class ScorerRequest(msgspec.Struct, array_like=True):
    """Answered with float64 values: each sample's loss, or else the weighted loss of gradient_weights."""

    slot_index: int
    # None keeps the previous request's validation set.
    validation_set: bytes | None
    # The rows to evaluate; None for all.
    rows: tuple[int, ...] | None
    # A float64 weight per row. When set, the gradient of the weighted loss replaces the weights in the slot.
    gradient_weights: bytes | None


def run_scorer(
    model: FlatModel, slots: Vector, connection: socket.socket, parent_pid: int, low_priority_time: float
) -> None:
    """Answer each request on connection, in order, for the weights in that row of slots.

    The priority is lowered at the first request after low_priority_time, on the monotonic clock.
    """
    exit_with_parent(parent_pid)
    _detach_from_worker(connection.fileno())

    @functools.lru_cache(maxsize=4)
    def get_evaluator(batch: Batch, rows: tuple[int, ...] | None) -> LossEvaluator:
        if rows is None:
            return LossEvaluator(model, batch)
        return LossEvaluator(model, batch[np.array(rows)])

    with connection.makefile("rb") as requests:
        while header := requests.read(REQUEST_HEADER.size):
            if time.monotonic() > low_priority_time:
                lower_priority()
                low_priority_time = math.inf
            request = msgspec.msgpack.decode(
                requests.read(*REQUEST_HEADER.unpack(header)), type=ScorerRequest
            )
            weights = slots[request.slot_index]
            if request.validation_set:
                batch = decode_batch(request.validation_set)
            if request.gradient_weights:
                sample_weights = np.frombuffer(request.gradient_weights)
                evaluator = LossEvaluator(model, batch, sample_weights)
                loss, weights[:] = evaluator.compute_gradient(weights)
                connection.sendall(np.float64(loss).tobytes())
            else:
                connection.sendall(
                    get_evaluator(batch, request.rows).compute_sample_losses(weights).tobytes()
                )


def _detach_from_worker(retained_descriptor: int) -> None:
    """Drop the signal handlers and sockets inherited by fork, which would keep closed connections open."""
    gc.freeze()
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.closerange(3, retained_descriptor)
    os.closerange(retained_descriptor + 1, os.sysconf("SC_OPEN_MAX"))
