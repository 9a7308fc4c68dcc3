"""Counts the CPU time of a local cluster by role, and that of its scorers by job.

As the main module of the cluster's services, it makes each scorer log the CPU time of its jobs.
"""

import collections
import contextlib
import json
import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any
from unittest import mock

import psutil

from guildhall.system.runtime import limit_thread_counts

if TYPE_CHECKING:
    from guildhall.cluster.local import LocalCluster

LOG_DIRECTORY_VARIABLE = "GUILDHALL_CPU_LOG_DIRECTORY"


class CpuCounter:
    """Create it before the cluster starts, and pass main_module=CpuCounter.__module__ to start."""

    def __init__(self, cluster: "LocalCluster", log_directory: Path) -> None:
        log_directory.mkdir()
        os.environ[LOG_DIRECTORY_VARIABLE] = str(log_directory)
        self._cluster = cluster
        self._log_directory = log_directory
        self._initial_child_seconds = _get_child_seconds()

    def count_role_seconds(self) -> dict[str, float]:
        """Includes etcd, the indexing processes and the launcher, which loads the model for the agents."""
        seconds = collections.defaultdict(float, launcher=_get_child_seconds() - self._initial_child_seconds)
        for status in self._cluster.list_processes():
            parent = psutil.Process(status.pid)
            for process in parent, *parent.children(recursive=True):
                role = "scorer" if status.role == "worker" and process is not parent else status.role
                with contextlib.suppress(psutil.NoSuchProcess):
                    seconds[role] += sum(process.cpu_times()[:4])
        return dict(seconds)

    def count_job_seconds(self) -> dict[str, float]:
        seconds: collections.Counter[str] = collections.Counter()
        for path in self._log_directory.iterdir():
            # The last line may be incomplete.
            for line in path.read_text().split("\n")[:-1]:
                seconds.update(json.loads(line))
        return dict(seconds)


def _get_child_seconds() -> float:
    times = os.times()
    return times.children_user + times.children_system


def _log_scorer_jobs() -> None:
    from guildhall.backends.periodic_check import PeriodicCheck
    from guildhall.scoring.scorer import _Scorer

    run_job, approve_run = _Scorer.run_job, PeriodicCheck.approve_run
    # For each open measurement, the CPU time of those nested in it.
    nested_seconds = [0.0]

    @contextlib.contextmanager
    def measure_activity(name: str) -> Iterator[None]:
        start_time = time.process_time()
        nested_seconds.append(0.0)
        try:
            yield
        finally:
            seconds = time.process_time() - start_time
            own_seconds = seconds - nested_seconds.pop()
            nested_seconds[-1] += seconds
            with (Path(os.environ[LOG_DIRECTORY_VARIABLE]) / f"{os.getpid()}.jsonl").open("a") as log:
                print(json.dumps({name: own_seconds}), file=log)

    def run_measured_job(scorer: _Scorer, job: Any) -> None:
        with measure_activity(job.value.function.__name__):
            run_job(scorer, job)

    def approve_measured_run(check: PeriodicCheck, run_check: Any) -> bool:
        return approve_run(check, measure_activity("periodic checks")(run_check))

    mock.patch.object(_Scorer, "run_job", run_measured_job).start()
    mock.patch.object(PeriodicCheck, "approve_run", approve_measured_run).start()


if __name__ == "__main__":
    from guildhall.cli.main import main

    limit_thread_counts()
    if sys.argv[1] == "worker":
        _log_scorer_jobs()
    main()
