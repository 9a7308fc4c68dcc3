"""A worker's end of its host's scoring queue. See journal/host-arena.md."""

import asyncio
import contextlib
import functools
import os
import pickle
import select
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeVar

import psutil
from prometheus_client import Counter, Gauge

from guildhall.dataplane.arena import Arena, ExpiredHandleError, Shared
from guildhall.dataplane.descriptors import share_descriptor
from guildhall.errors import GuildhallError
from guildhall.scoring.pipes import REPLY_HEADER, Job, Priority, Reply, encode_job_record
from guildhall.scoring.supervisor import list_background_pids

T = TypeVar("T")

CHECK_INTERVAL_SECONDS = 0.1
# A job is repeated after this many consecutive checks at which no scorer runs it or can still receive it.
MAX_MISSED_CHECKS = 3
# A background job is repeated at normal priority if its scorer gets less of a core during this many checks.
STARVATION_CHECKS = 5
MIN_CORE_SHARE = 0.1
# A job that terminates every scorer fails instead of being repeated without end.
MAX_SUBMISSIONS = 8
READ_BYTES = 1 << 16

ACTIVE_JOBS = Gauge("guildhall_worker_active_jobs", "This worker's scorer jobs that are queued or running")
COMPLETED_JOBS = Counter("guildhall_worker_jobs", "Completed scorer jobs", ["kind"])
REPEATED_JOBS = Counter("guildhall_worker_repeated_jobs", "Jobs whose scorer stopped, exited or was starved")


@dataclass(eq=False)
class _PendingJob:
    job: Shared[Job]
    priority: Priority
    result: asyncio.Future[Any]
    submission_count: int = 0
    check_count: int = 0
    missed_check_count: int = 0
    # The CPU time at the latest starvation check, by the pid of the job's scorer (None while it waits).
    scorer_cpu_seconds: dict[int | None, float] = field(default_factory=dict)


class ScoringQueue:
    """Jobs must be pure functions, because one may run twice. Cancelling a result withdraws its job.

    The number of jobs is bounded by the orchestrator's max_steps_in_flight times the shard size.
    """

    def __init__(self, arena: Arena, job_pipes: Mapping[Priority, int]) -> None:
        self._arena = arena
        self._job_pipes = job_pipes
        self._reply_reader, reply_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._reply_pipe = share_descriptor(reply_writer)
        self._reply_buffer = bytearray()
        # By the token of the job's handle.
        self._pending: dict[int, _PendingJob] = {}
        # Records that did not fit in their pipe.
        self._unwritten: dict[Priority, deque[bytes]] = {priority: deque() for priority in Priority}

    def run_job(
        self, priority: Priority, function: Callable[..., T], *arguments: object
    ) -> asyncio.Future[T]:
        """Return the result of function(model, *arguments), which must be small."""
        return self._create_job(priority, Job(function, arguments, self._reply_pipe, shares_result=False))

    def run_shared_job(
        self, priority: Priority, function: Callable[..., T], *arguments: object
    ) -> asyncio.Future[Shared[T]]:
        """Like run_job, for a result with arrays.

        The result is in the scorer's segment. This process has mapped it, but no other process can once the
        scorer has exited, so pass them only a copy.
        """
        return self._create_job(priority, Job(function, arguments, self._reply_pipe, shares_result=True))

    async def run(self) -> None:
        """Receive results and repeat lost jobs, until cancelled."""
        loop = asyncio.get_running_loop()
        loop.add_reader(self._reply_reader, self._read_replies)
        try:
            while True:
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)
                ACTIVE_JOBS.set(len(self._pending))
                for priority in Priority:
                    self._write_records(priority)
                # Reading /proc fails while the process has no unused descriptor.
                with contextlib.suppress(OSError):
                    self._check_jobs()
        finally:
            loop.remove_reader(self._reply_reader)

    def _create_job(self, priority: Priority, job: Job) -> asyncio.Future[Any]:
        shared = self._arena.share_value(job)
        token = shared.handle.token
        pending = _PendingJob(shared, priority, asyncio.get_running_loop().create_future())
        self._submit_job(pending)
        self._pending[token] = pending
        pending.result.add_done_callback(lambda _: self._pending.pop(token))
        return pending.result

    def _submit_job(self, pending: _PendingJob) -> None:
        pending.submission_count += 1
        pending.missed_check_count = 0
        self._unwritten[pending.priority].append(encode_job_record(pending.job.handle))
        self._write_records(pending.priority)

    def _write_records(self, priority: Priority) -> None:
        records = self._unwritten[priority]
        with contextlib.suppress(BlockingIOError):
            while records:
                os.write(self._job_pipes[priority], records[0])
                records.popleft()

    def _read_replies(self) -> None:
        buffer = self._reply_buffer
        buffer += os.read(self._reply_reader, READ_BYTES)
        while len(buffer) >= REPLY_HEADER.size:
            end = REPLY_HEADER.size + REPLY_HEADER.unpack_from(buffer)[0]
            if len(buffer) < end:
                return
            reply = pickle.loads(buffer[REPLY_HEADER.size : end])
            del buffer[:end]
            self._complete_job(reply)

    def _complete_job(self, reply: Reply) -> None:
        pending = self._pending.get(reply.token)
        if pending is None or pending.result.done():
            return
        COMPLETED_JOBS.labels(pending.job.value.function.__name__).inc()
        if reply.error:
            pending.result.set_exception(reply.error)
        elif pending.job.value.shares_result:
            # If the scorer exited before this process mapped its segment, _check_jobs repeats the job.
            with contextlib.suppress(ExpiredHandleError):
                result: Shared[Any] = Shared(reply.result.handle, lease=pending.job)
                # The cached value keeps the segment mapped.
                _ = result.value
                pending.result.set_result(result)
        else:
            pending.result.set_result(reply.result)

    def _check_jobs(self) -> None:
        """Repeat jobs by the state of their scorers. A timeout would also repeat a large model's jobs."""
        poller = select.poll()
        for pipe in self._job_pipes.values():
            poller.register(pipe, select.POLLIN)
        nonempty_pipes = dict(poller.poll(0))
        read_own_cpu_seconds = functools.cache(_read_background_cpu_seconds)
        is_starved = False
        for pending in self._pending.values():
            pending.check_count += 1
            if pending.check_count == 1 or pending.result.done():
                continue
            cpu_seconds = _read_cpu_seconds(pending.job.get_reader_pid())
            if cpu_seconds is not None:
                pending.missed_check_count = 0
                is_starved |= _check_starvation(pending, cpu_seconds)
            elif self._job_pipes[pending.priority] not in nonempty_pipes:
                self._record_missed_check(pending)
            elif _is_starvation_check_due(pending):
                # The job waits for the host's background scorers, of which this worker's are a sample.
                is_starved |= _check_starvation(pending, read_own_cpu_seconds())
        if is_starved:
            self._promote_background_jobs()

    def _record_missed_check(self, pending: _PendingJob) -> None:
        pending.missed_check_count += 1
        if pending.missed_check_count < MAX_MISSED_CHECKS * pending.submission_count:
            return
        if pending.submission_count < MAX_SUBMISSIONS:
            REPEATED_JOBS.inc()
            self._submit_job(pending)
        else:
            name = pending.job.value.function.__name__
            pending.result.set_exception(
                GuildhallError(f"{MAX_SUBMISSIONS} scorers failed to run job={name}")
            )

    def _promote_background_jobs(self) -> None:
        for pending in self._pending.values():
            if pending.priority == Priority.BACKGROUND:
                REPEATED_JOBS.inc()
                pending.priority = Priority.NORMAL
                self._submit_job(pending)


def _is_starvation_check_due(pending: _PendingJob) -> bool:
    return pending.priority == Priority.BACKGROUND and pending.check_count % STARVATION_CHECKS == 2


def _check_starvation(pending: _PendingJob, cpu_seconds: float) -> bool:
    if not _is_starvation_check_due(pending):
        return False
    reader_pid = pending.job.get_reader_pid()
    previous_seconds = pending.scorer_cpu_seconds.get(reader_pid)
    pending.scorer_cpu_seconds = {reader_pid: cpu_seconds}
    min_cpu_seconds = MIN_CORE_SHARE * STARVATION_CHECKS * CHECK_INTERVAL_SECONDS
    return previous_seconds is not None and cpu_seconds - previous_seconds < min_cpu_seconds


def _read_background_cpu_seconds() -> float:
    return sum(_read_cpu_seconds(pid) or 0.0 for pid in list_background_pids())


def _read_cpu_seconds(pid: int | None) -> float | None:
    """Return the CPU time of pid, or None unless it is computing."""
    if pid is not None:
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(pid)
            with process.oneshot():
                if process.status() in (psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP):
                    return sum(process.cpu_times()[:2])
    return None
