"""The child processes that run checks, because threads would wait for the GIL. See journal/custodian.md."""

import asyncio
import contextlib
import logging
import multiprocessing
import os
from multiprocessing.connection import Connection

from guildhall.custodian.jobs import Checker, CheckJob, CheckResult
from guildhall.dataplane.arena import ExpiredHandleError
from guildhall.protection.sealing import SeedOpener
from guildhall.system.child_processes import detach_from_parent, wait_unless_stopped
from guildhall.system.runtime import exit_with_parent

logger = logging.getLogger(__name__)


class _CheckerProcess:
    """A job and its result are far smaller than a pipe's buffer, so neither blocks the event loop."""

    def __init__(self, opener: SeedOpener) -> None:
        job_reader, self._job_writer = multiprocessing.Pipe(duplex=False)
        self._result_reader, result_writer = multiprocessing.Pipe(duplex=False)
        arguments = opener, job_reader, result_writer, os.getpid()
        self.process = multiprocessing.get_context("fork").Process(
            target=_serve_jobs, args=arguments, daemon=True
        )
        with job_reader, result_writer:
            self.process.start()

    async def run_job(self, job: CheckJob) -> CheckResult:
        """Raises OSError, EOFError or ExpiredHandleError if the process has exited or is stopped."""
        self._job_writer.send(job)
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._result_reader.fileno(), is_readable.set)
        try:
            await wait_unless_stopped(self.process.pid, is_readable)
        finally:
            loop.remove_reader(self._result_reader.fileno())
        if not is_readable.is_set():
            raise TimeoutError("the process is stopped")
        result: CheckResult = self._result_reader.recv()
        # The cached value keeps the total mapped after the process has exited.
        _ = result.total.value
        return result


class CheckerProcesses:
    """A process starts with its first job, so a standby or a small cooperative has few."""

    def __init__(self, opener: SeedOpener) -> None:
        self._opener = opener
        # By checker index.
        self.checkers: dict[int, _CheckerProcess] = {}

    async def run_check(self, job: CheckJob) -> CheckResult | None:
        """Return None if the checker has failed. Its next job then runs in a new process."""
        try:
            if job.checker_index not in self.checkers:
                self.checkers[job.checker_index] = _CheckerProcess(self._opener)
            return await self.checkers[job.checker_index].run_job(job)
        except (OSError, EOFError, ExpiredHandleError) as error:
            logger.warning("replacing checker_index=%d: %r", job.checker_index, error)
            if checker := self.checkers.pop(job.checker_index, None):
                checker.process.kill()
            return None


def _serve_jobs(
    opener: SeedOpener, job_reader: Connection, result_writer: Connection, parent_pid: int
) -> None:
    exit_with_parent(parent_pid)
    detach_from_parent()
    # A new job then does not preempt the parent. gVisor rejects this policy.
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    checker = Checker(opener)
    while True:
        result_writer.send(checker.run_job(job_reader.recv()))
