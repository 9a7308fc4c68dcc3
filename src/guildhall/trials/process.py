"""Runs measure_update in a child process of low priority, so that no visit, rule or score waits for it."""

import asyncio
import contextlib
import logging
import os
import pickle
import select
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import IO, cast

from guildhall.accounting.manifest import ModelSpec
from guildhall.models.factory import build_stored_model
from guildhall.system.runtime import configure_process
from guildhall.trials.measurement import AppliedUpdate, measure_update
from guildhall.wire.trial_messages import TrialMeasurement, TrialQuery

# Beside a busy process on its core, the child gets a quarter of the time until its first result, which
# follows seconds of imports. After that it runs only on idle cores.
START_NICENESS = 5
# The child exits after this time without a measurement, which frees its copy of the model.
IDLE_SECONDS = 120.0
TIMEOUT_SECONDS = 1800.0

logger = logging.getLogger("guildhall.trials.process")


class TrialProcess:
    """Starts with the first measurement. Callers must not overlap; see is_busy."""

    def __init__(self, spec: ModelSpec) -> None:
        self._task: asyncio.Task[TrialMeasurement | None] | None = None
        self._spec = spec
        self._process: subprocess.Popen[bytes] | None = None
        self._thread = ThreadPoolExecutor(1, "trial")

    @property
    def is_busy(self) -> bool:
        return self._task is not None and not self._task.done()

    def start_measurement(
        self, query: TrialQuery, update: AppliedUpdate
    ) -> asyncio.Task[TrialMeasurement | None]:
        """The result is None after a failure. The arrays of update must not change meanwhile."""
        self._task = asyncio.create_task(self._measure_update(query, update))
        return self._task

    async def _measure_update(self, query: TrialQuery, update: AppliedUpdate) -> TrialMeasurement | None:
        try:
            if self._process is None or self._process.poll() is not None:
                # Unlike the event loop's subprocesses, this does not copy the page tables.
                command = sys.executable, "-P", "-m", __name__
                self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                os.setpriority(os.PRIO_PROCESS, self._process.pid, os.nice(0) + START_NICENESS)
            async with asyncio.timeout(TIMEOUT_SECONDS):
                job = self._thread.submit(_call_child, self._process, (self._spec, query, update))
                return await asyncio.wrap_future(job)
        except (OSError, EOFError, pickle.UnpicklingError) as error:
            logger.warning("the process that measures trials has failed: %r", error)
            self.stop_process()
            return None
        except asyncio.CancelledError:
            self.stop_process()
            raise

    def stop_process(self) -> None:
        if self._process:
            self._process.kill()
            self._thread.submit(_close_process, self._process)
            self._process = None


def _call_child(process: subprocess.Popen[bytes], arguments: object) -> TrialMeasurement | None:
    stdin, stdout = cast(IO[bytes], process.stdin), cast(IO[bytes], process.stdout)
    # This protocol writes arrays without a copy, so the thread hardly holds the interpreter's lock.
    pickle.dump(arguments, stdin, protocol=5)
    stdin.flush()
    return cast(TrialMeasurement | None, pickle.load(stdout))


def _close_process(process: subprocess.Popen[bytes]) -> None:
    with contextlib.suppress(OSError), process:
        pass


def _serve_parent() -> None:
    configure_process("trial")
    # A model's own code may print.
    with open(os.dup(sys.stdout.fileno()), "wb", buffering=0) as results:
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
        while select.select([sys.stdin], [], [], IDLE_SECONDS)[0]:
            spec, query, update = pickle.load(sys.stdin.buffer)
            try:
                measurement = measure_update(build_stored_model(spec), query, update)
            except Exception as error:
                # The model is user code, and a node receives its probes from the service.
                logger.warning("cannot measure a trial: %r", error)
                measurement = None
            pickle.dump(measurement, results)
            # Unlike any niceness, this yields the core as soon as a visit needs it. gVisor rejects it.
            with contextlib.suppress(OSError):
                os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


if __name__ == "__main__":
    with contextlib.suppress(EOFError, BrokenPipeError, KeyboardInterrupt):
        _serve_parent()
