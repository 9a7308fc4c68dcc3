"""Starts a host's processes under the workload that is stored in its directory."""

import os
from collections.abc import Iterable
from pathlib import Path

from guildhall.cluster.host import Host
from guildhall.config import load_config
from guildhall.testing.workload.spec import WORKLOAD_FILE, Workload

HOST_DIRECTORY_VARIABLE = "GUILDHALL_BENCH_HOST_DIRECTORY"


def start_workload_processes(host: Host, names: Iterable[str] | None = None) -> list[str]:
    """Start each of names (default: all) that is not running. Only a workload with faults adds hooks."""
    workload = load_config(host.directory / WORKLOAD_FILE, Workload)
    os.environ[HOST_DIRECTORY_VARIABLE] = str(host.directory)
    return host.start_processes(
        names,
        run_agent="guildhall.testing.workload.agent:run_workload_agent",
        main_module="guildhall.testing.faults.instrumented" if workload.faults else "guildhall",
    )


def get_host_directory() -> Path:
    """Return the host directory, in a process that start_workload_processes started."""
    return Path(os.environ[HOST_DIRECTORY_VARIABLE])
