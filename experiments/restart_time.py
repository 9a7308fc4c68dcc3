"""Kills every process of a local cluster, starts them again, and prints the time to the first commit."""

import json
import re
import tempfile
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import psutil
import typer

from guildhall.cluster.local import LocalCluster
from guildhall.cluster.processes import kill_process_groups
from guildhall.config import load_config
from guildhall.errors import UnavailableError
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.spec import Workload

POLL_INTERVAL_SECONDS = 0.1


def measure_restarts(
    workload_file: Path, restart_count: int = 3, keeps_agents: bool = False, shows_timeline: bool = False
) -> None:
    """All times count from the start of the processes. The first line is for the cluster's first start."""
    spec = create_cluster_spec(load_config(workload_file, Workload))
    with tempfile.TemporaryDirectory() as directory, LocalCluster.create(Path(directory), spec) as cluster:
        names = [
            name for name in cluster.list_names() if not (keeps_agents and cluster.get_role(name) == "agent")
        ]
        for _ in range(1 + restart_count):
            start_time = time.time()
            cluster.start_processes()
            cluster.wait_for_workers(names, timeout_seconds=600)
            listening_seconds = time.time() - start_time
            _wait_for_step(cluster, start_time)
            commit_seconds = time.time() - start_time
            pids = {pid for name in names if (pid := cluster.get_pid(name))}
            cpu_seconds = sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)
            typer.echo(f"{listening_seconds=:.1f} {commit_seconds=:.1f} {cpu_seconds=:.1f}")
            if shows_timeline:
                _print_timeline(cluster, start_time)
            time.sleep(5)
            kill_process_groups(pids)


def _print_timeline(cluster: LocalCluster, start_time: float) -> None:
    """Print the first and the last time of each kind of log message."""
    times: defaultdict[tuple[str, str], list[float]] = defaultdict(list)
    for name in cluster.list_names():
        for line in cluster.get_log_path(name).read_text().splitlines():
            if line.startswith("{"):
                record = json.loads(line)
                if (seconds := datetime.fromisoformat(record["time"]).timestamp() - start_time) > 0:
                    times[cluster.get_role(name), re.sub(r"\d+", "", record["message"])[:24]].append(seconds)
    for (role, message), offsets in sorted(times.items(), key=lambda item: min(item[1])):
        typer.echo(f"{min(offsets):5.1f} {max(offsets):5.1f} {role[:6]} {message}")


def _wait_for_step(cluster: LocalCluster, start_time: float) -> None:
    """Return once a step that began after start_time is committed."""
    with cluster.create_client("auditor") as client:
        while True:
            try:
                version = client.get_status().model_version
                if version and client.get_step(version - 1).timestamp > start_time:
                    return
            except UnavailableError:
                pass
            time.sleep(POLL_INTERVAL_SECONDS)


if __name__ == "__main__":
    typer.run(measure_restarts)
