"""The scorer process: evaluates the validation loss of weight vectors in shared memory, at low priority."""

import gc
import os
import signal
import socket
import struct

from guildhall.accounting.weights import Vector
from guildhall.data.batch import decode_batch
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.flat import FlatModel
from guildhall.runtime import exit_with_parent

SCORER_NICENESS = 19
# A slot index, and the size of the validation set that follows; size 0 keeps the previous set.
REQUEST_HEADER = struct.Struct("<II")
REPLY = struct.Struct("<d")


def run_scorer(model: FlatModel, slots: Vector, connection: socket.socket, parent_pid: int) -> None:
    """Answer each request on connection, in order, with the loss at the weights in that row of slots."""
    exit_with_parent(parent_pid)
    _detach_from_worker(connection.fileno())
    os.nice(SCORER_NICENESS)
    with connection.makefile("rb") as requests:
        while header := requests.read(REQUEST_HEADER.size):
            slot_index, validation_size = REQUEST_HEADER.unpack(header)
            if validation_size:
                evaluator = LossEvaluator(model, decode_batch(requests.read(validation_size)))
            connection.sendall(REPLY.pack(evaluator.compute_loss(slots[slot_index])))


def _detach_from_worker(retained_descriptor: int) -> None:
    """Drop the signal handlers and sockets inherited by fork, which would keep closed connections open."""
    gc.freeze()
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.closerange(3, retained_descriptor)
    os.closerange(retained_descriptor + 1, os.sysconf("SC_OPEN_MAX"))
