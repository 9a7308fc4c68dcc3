"""The scorer process: runs the jobs of any worker on its host."""

import contextlib
import logging
import os
import pickle
import select
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from guildhall.backends.periodic_check import defer_checks
from guildhall.dataplane.arena import Arena, ExpiredHandleError, Shared
from guildhall.dataplane.descriptors import open_descriptor
from guildhall.errors import GuildhallError, InvalidInputError, UndefinedLossError
from guildhall.models.flat import FlatModel
from guildhall.scoring.pipes import JOB_RECORD, REPLY_HEADER, Job, Reply, decode_job_record
from guildhall.scoring.speeds import SpeedMonitor, open_speed_table
from guildhall.system.child_processes import detach_from_parent
from guildhall.system.limits import is_limit_error
from guildhall.system.runtime import exit_with_parent
from guildhall.wire.peer_messages import SharedDescriptor

BACKGROUND_NICENESS = 19
# The select module lacks this flag if Python was built against an old glibc.
EPOLLEXCLUSIVE = 1 << 28
# A reply must not exceed PIPE_BUF, or it could interleave with another scorer's.
MAX_ERROR_CHARACTERS = 500
# The types that submitters distinguish. Any other exception arrives as a GuildhallError.
RELAYED_ERRORS = (InvalidInputError, ExpiredHandleError, UndefinedLossError)

# Runs once in each scorer of urgent jobs, before its first one.
WarmUp = Callable[[FlatModel], None]

logger = logging.getLogger(__name__)


def create_relayed_error(error: Exception) -> Exception:
    error_type = next((each for each in RELAYED_ERRORS if isinstance(error, each)), GuildhallError)
    return error_type(repr(error)[:MAX_ERROR_CHARACTERS])


def run_scorer(
    model: FlatModel,
    job_pipes: Sequence[int],
    path_prefix: Path,
    is_background: bool,
    parent_pid: int,
    warm_up: WarmUp,
) -> None:
    """Serve job_pipes, the first of which has the highest priority, until the parent exits."""
    exit_with_parent(parent_pid)
    detach_from_parent()
    if is_background:
        os.nice(BACKGROUND_NICENESS)
    # Neither policy preempts the worker that submitted a job, and SCHED_IDLE yields the core as soon as a
    # traversal needs it. gVisor rejects both.
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_IDLE if is_background else os.SCHED_BATCH, os.sched_param(0))
    if not is_background:
        warm_up(model)
    scorer = _Scorer(model)
    monitor = SpeedMonitor(open_speed_table(path_prefix.with_suffix(f".speeds-{int(is_background)}")))
    for record in _read_records(job_pipes):
        # A check of the compiled programs takes as long as a probe, so it follows the reply.
        # An expired job was cancelled, or another scorer has answered it.
        with monitor.measure_job(), defer_checks(), contextlib.suppress(ExpiredHandleError):
            scorer.run_job(Shared(decode_job_record(record)))
        monitor.pause_while_slow()


class _Scorer:
    def __init__(self, model: FlatModel) -> None:
        self._model = model
        self._arena = Arena()
        self._shared_results: list[tuple[Shared[Job], Shared[Any]]] = []
        self._reply_pipes: dict[SharedDescriptor, int] = {}

    def run_job(self, shared_job: Shared[Job]) -> None:
        job = shared_job.value
        shared_job.mark_reader()
        token = shared_job.handle.token
        try:
            result = job.function(self._model, *job.arguments)
            reply = Reply(
                token, self._share_result(shared_job, result) if job.shares_result else result, None
            )
        except Exception as error:
            if is_limit_error(error):
                # The scorer exits, so the job is repeated as if the kernel had killed it.
                raise
            # The model is user code that may raise anything. So may a job whose inputs were released.
            shared_job.verify()
            if not isinstance(error, GuildhallError):
                logger.exception("job=%s failed", job.function.__name__)
            reply = Reply(token, None, create_relayed_error(error))
        # The submitter has exited, or is paused with a full pipe and will repeat the job.
        with contextlib.suppress(OSError):
            self._send_reply(job.reply_pipe, reply)

    def _share_result(self, job: Shared[Job], result: object) -> Shared[Any]:
        self._shared_results = [pair for pair in self._shared_results if pair[0].is_valid()]
        shared = self._arena.share_value(result)
        self._shared_results.append((job, shared))
        return shared

    def _send_reply(self, pipe: SharedDescriptor, reply: Reply) -> None:
        if pipe not in self._reply_pipes:
            self._reply_pipes[pipe] = open_descriptor(pipe, os.O_WRONLY | os.O_NONBLOCK)
        body = pickle.dumps(reply)
        if REPLY_HEADER.size + len(body) > select.PIPE_BUF:
            error = GuildhallError(f"a result of {len(body)} bytes must be returned in shared memory")
            body = pickle.dumps(Reply(reply.token, None, error))
        os.write(self._reply_pipes[pipe], REPLY_HEADER.pack(len(body)) + body)


def _read_records(job_pipes: Sequence[int]) -> Iterator[bytes]:
    poller = select.epoll()
    for pipe in job_pipes:
        # Each record then wakes one idle scorer instead of all.
        poller.register(pipe, select.EPOLLIN | EPOLLEXCLUSIVE)
    while True:
        for pipe in job_pipes:
            try:
                record = os.read(pipe, JOB_RECORD.size)
            except BlockingIOError:
                continue
            yield record
            break
        else:
            poller.poll()
