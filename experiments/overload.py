"""Floods a running benchmark deployment, and measures training and the other members' requests.

Each flood runs in separate processes, ignores Retry-After, and lies between two intervals that have only the
workload's own traffic. The floods add edits, tokens and skills, so use a disposable deployment.
"""

import asyncio
import multiprocessing
import tempfile
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import typer
import uvloop
from rich.console import Console
from rich.table import Table

from experiments.floods import Flood, FloodName, run_flood
from guildhall.cluster.admin import ADMIN_DIRECTORY, AdminDirectory
from guildhall.cluster.host import Host
from guildhall.config import load_config
from guildhall.testing.recording.driver import Driver
from guildhall.testing.recording.history import Operation, list_outcomes, read_clock, read_json_lines
from guildhall.testing.recording.resources import ResourceMeter, ResourceUsage
from guildhall.testing.recording.session import RecordingSession
from guildhall.testing.workload.spec import WORKLOAD_FILE, Workload

# The time after a flood that belongs to no interval.
RECOVERY_SECONDS = 5.0
SERVICE_ROLES = ("api", "ledger", "etcd", "client")


@dataclass(frozen=True)
class Interval:
    name: str
    start_time: float
    end_time: float
    step_count: int
    # The flood's responses by HTTP status; 0 stands for no response.
    status_counts: Counter[int]
    usage: ResourceUsage


def measure_floods(
    directory: Path,
    flood_names: list[FloodName],
    duration_seconds: float = 20.0,
    connection_count: int = 64,
    process_count: int = 1,
    host_directory: Path | None = None,
) -> None:
    """DIRECTORY is from `guildhall bench init`. --host-directory adds that host's CPU time and memory."""
    workload = load_config(directory / WORKLOAD_FILE, Workload)
    admin = AdminDirectory(directory / ADMIN_DIRECTORY)
    host = Host(host_directory) if host_directory else None
    intervals = []

    async def run_floods(driver: Driver) -> None:
        intervals.append(await _run_interval(driver, host, [], duration_seconds))
        for name in flood_names:
            flood = Flood(name, admin, member_id, connection_count, duration_seconds)
            intervals.append(await _run_interval(driver, host, [flood] * process_count, duration_seconds))
            await asyncio.sleep(RECOVERY_SECONDS)
            intervals.append(await _run_interval(driver, host, [], duration_seconds))

    async def record_history(history_file: Path) -> None:
        async with RecordingSession(admin, history_file) as session:
            driver = Driver(workload, session, None)
            driver.traffic.exclude_member(member_id)
            await driver.run_scenario(run_floods)

    member_id = admin.member_ids[0]
    with tempfile.NamedTemporaryFile() as history_file:
        uvloop.run(record_history(Path(history_file.name)))
        _print_intervals(intervals, read_json_lines(Path(history_file.name), Operation))


async def _run_interval(
    driver: Driver, host: Host | None, floods: Sequence[Flood], duration_seconds: float
) -> Interval:
    meter = await asyncio.to_thread(ResourceMeter, host) if host else None
    executor = ProcessPoolExecutor(max(1, len(floods)), multiprocessing.get_context("spawn"))
    start_version = (await driver.get_status()).model_version
    start_time = read_clock()
    runs = [asyncio.wrap_future(executor.submit(run_flood, flood)) for flood in floods]
    await asyncio.sleep(duration_seconds)
    status_counts = sum(await asyncio.gather(*runs), Counter[int]())
    step_count = (await driver.get_status()).model_version - start_version
    end_time = read_clock()
    usage = await asyncio.to_thread(meter.read_usage) if meter else ResourceUsage()
    await asyncio.to_thread(executor.shutdown)
    return Interval(floods[0].name if floods else "", start_time, end_time, step_count, status_counts, usage)


def _print_intervals(intervals: Sequence[Interval], operations: Sequence[Operation]) -> None:
    table = Table(
        *("Flood", "Steps/s", "Read p50, p99 ms", "Edit p50, p99 ms", "Failed", "Flood responses/s"),
        *(f"Cores: {' '.join(SERVICE_ROLES)}", "MiB: api ledger"),
        box=None,
    )
    outcomes = list_outcomes(operations)
    for interval in intervals:
        seconds = interval.end_time - interval.start_time
        selected = [
            outcome
            for outcome in outcomes
            if interval.start_time <= (outcome.scheduled_time or 0) <= interval.end_time
        ]
        footprints = interval.usage.final_footprints
        table.add_row(
            interval.name,
            f"{interval.step_count / seconds:.2f}",
            _format_latencies([outcome for outcome in selected if outcome.request.kind != "edit"]),
            _format_latencies([outcome for outcome in selected if outcome.request.kind == "edit"]),
            str(sum(not outcome.is_final for outcome in selected)),
            " ".join(
                f"{code}:{count / seconds:.1f}" for code, count in sorted(interval.status_counts.items())
            ),
            " ".join(f"{interval.usage.cpu_seconds.get(role, 0) / seconds:.2f}" for role in SERVICE_ROLES),
            " ".join(
                f"{footprints[role].uss_bytes / 2**20:.0f}"
                for role in ("api", "ledger")
                if role in footprints
            ),
        )
    Console(width=160).print(table)


def _format_latencies(outcomes: Sequence[Operation]) -> str:
    latencies = [outcome.response_time - (outcome.scheduled_time or 0) for outcome in outcomes] or [0.0]
    quantiles = np.quantile(latencies, [0.5, 0.99], method="inverted_cdf")
    return ", ".join(f"{1000 * seconds:.0f}" for seconds in quantiles)


if __name__ == "__main__":
    typer.run(measure_floods)
