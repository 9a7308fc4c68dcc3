"""Measures the replicas and API servers of a workload without its training, which needs only four cores.

The workload's traffic and its faults of those two roles are real. trainer.py supplies the steps.
"""

import asyncio
import contextlib
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import typer
import uvloop
from msgspec.structs import replace

from guildhall.cluster.local import LocalCluster
from guildhall.config import load_config, write_config
from guildhall.schemas import ClusterStatus
from guildhall.testing.faults.injector import FaultInjector
from guildhall.testing.faults.network import ProxyNetwork, move_listeners
from guildhall.testing.recording.driver import Driver, run_schedule
from guildhall.testing.recording.history import Operation, list_outcomes, read_clock, read_json_lines
from guildhall.testing.recording.resources import ResourceMeter, list_processes_by_role
from guildhall.testing.recording.session import RecordingSession
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.spec import WORKLOAD_FILE, Workload

MEASURED_ROLES = ("etcd", "ledger", "api")
# The length of each phase around a flood, and of the interval that follows each fault.
PHASE_SECONDS = 5


@contextlib.contextmanager
def run_process(*command):
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def run_module(name, *arguments):
    return run_process(sys.executable, "-m", f"{__package__}.{name}", *arguments)


def delay_fsync_calls(cluster, delay_seconds):
    processes = list_processes_by_role(cluster)
    targets = [f"--attach={process.pid}" for process in processes["etcd"] + processes["ledger"]]
    injection = f"--inject=fsync,fdatasync:delay_enter={round(1e6 * delay_seconds)}"
    return run_process("strace", "-fqq", "--output=/dev/null", "--trace=fsync,fdatasync", injection, *targets)


def create_cluster(directory, workload, round_trip_seconds):
    spec = create_cluster_spec(workload)
    cluster = LocalCluster.create(directory, move_listeners(spec) if round_trip_seconds else spec)
    write_config(directory / WORKLOAD_FILE, workload)
    for path in [*directory.glob("config/*.toml"), directory / "admin/operator.toml"]:
        text = path.read_text()
        path.write_text(text.replace("round_trip_seconds = 0.0", f"{round_trip_seconds = }"))
    return cluster


async def record_intervals(cluster, workload, flood_reads_per_second, fsync_delay_seconds):
    """Return the start and end times of the intervals to report, by name, and print the resource usage."""
    async with RecordingSession(cluster.admin, cluster.directory / "history") as session:
        injector = FaultInjector(cluster, ProxyNetwork(cluster), session, workload.create_generator("faults"))
        driver, stop = Driver(workload, session, injector), asyncio.Event()
        await injector.start_processes(cluster.list_names("ledger") + cluster.list_names("api"))
        await driver.wait_for_new_steps(workload.warmup_step_count)
        await driver.traffic.load_profiles()
        with (
            delay_fsync_calls(cluster, fsync_delay_seconds)
            if fsync_delay_seconds
            else contextlib.nullcontext()
        ):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(driver.traffic.poll_status(stop))
                tasks.create_task(driver.traffic.generate_load(stop))
                await asyncio.sleep(PHASE_SECONDS)
                meter, start_time = await asyncio.to_thread(ResourceMeter, cluster), read_clock()
                if flood_reads_per_second:
                    intervals = await run_flood(cluster, flood_reads_per_second, workload.duration_seconds)
                else:
                    await run_schedule(driver)
                    await asyncio.sleep(PHASE_SECONDS if workload.faults else 0)
                    intervals = {"whole run": (start_time, read_clock())}
                duration_seconds = read_clock() - start_time
                stop.set()
                print_usage(cluster, await asyncio.to_thread(meter.read_usage), duration_seconds)
    for index, fault in enumerate(injector.records):
        intervals[f"{index}: {fault.kind}"] = fault.start_time, fault.end_time + PHASE_SECONDS
    return intervals


async def run_flood(cluster, reads_per_second, duration_seconds):
    before_time = read_clock()
    await asyncio.sleep(PHASE_SECONDS)
    connect_time = read_clock()
    with run_module("flood", cluster.directory / "admin", reads_per_second, duration_seconds) as flood:
        await asyncio.to_thread(flood.stdout.readline)
        start_time = read_clock()
        print(
            "flood's reads per second, by outcome:", (await asyncio.to_thread(flood.stdout.readline)).strip()
        )
        end_time = read_clock()
    await asyncio.sleep(2 * PHASE_SECONDS)
    return {
        "before": (before_time, connect_time),
        "flood": (start_time, end_time),
        f"{PHASE_SECONDS} s later": (end_time + PHASE_SECONDS, read_clock()),
    }


def read_peak_mebibytes(process):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


def print_usage(cluster, usage, duration_seconds):
    """A restarted process counts only from its last start."""
    for role in MEASURED_ROLES:
        sizes = [each[role].pss_bytes / 2**20 for each in (usage.initial_footprints, usage.final_footprints)]
        cores = usage.cpu_seconds[role] / duration_seconds
        peak = max(map(read_peak_mebibytes, list_processes_by_role(cluster)[role]))
        print(f"{role}: {cores:.2f} cores; {sizes[0]:.0f} to {sizes[1]:.0f} MiB each; peak RSS {peak} MiB")
    print(f"total: {sum(map(usage.cpu_seconds.get, MEASURED_ROLES)) / duration_seconds:.2f} cores")


def print_interval(name, start_time, end_time, operations):
    first_times = {}
    for operation in operations:
        if operation.request.kind == "status" and operation.is_success:
            version = operation.decode_response(ClusterStatus).model_version
            first_times.setdefault(version, operation.response_time)
    versions, times = np.array(sorted(first_times.items())).T
    step_count = np.ptp(np.interp([start_time, end_time], times, versions))
    gaps = np.diff(times)[(times[1:] > start_time) & (times[:-1] < end_time)]
    parts = [f"{step_count / (end_time - start_time):.1f} steps/s, longest gap {gaps.max(initial=0):.2f} s"]
    outcomes = [each for each in list_outcomes(operations) if start_time <= each.scheduled_time <= end_time]
    for kind in "read", "edit":
        selected = [each for each in outcomes if (each.request.kind == "edit") == (kind == "edit")]
        latencies = [1000 * (each.response_time - each.scheduled_time) for each in selected] or [np.nan]
        p50, p99 = np.quantile(latencies, [0.5, 0.99], method="inverted_cdf")
        failed_count = sum(not each.is_final for each in selected)
        parts.append(f"{len(selected)} {kind}s: p50 {p50:.0f}, p99 {p99:.0f} ms, {failed_count} unanswered")
    print(f"{name}: {'; '.join(parts)}")


def main(
    workload_file: Path | None = None,
    duration_seconds: float | None = None,
    steps_per_second: float = 11.0,
    round_trip_seconds: float = 0.0,
    fsync_delay_seconds: float = 0.0,
    flood_reads_per_second: float = 0.0,
):
    """--round-trip-seconds separates three regions. --fsync-delay-seconds needs strace."""
    workload = load_config(workload_file, Workload) if workload_file else Workload()
    workload = replace(
        workload,
        duration_seconds=duration_seconds or workload.duration_seconds,
        faults=tuple(fault for fault in workload.faults if fault.role in MEASURED_ROLES),
    )
    with (
        tempfile.TemporaryDirectory(prefix="guildhall-load-") as directory,
        create_cluster(Path(directory), workload, round_trip_seconds) as cluster,
        run_module("regions", directory) if round_trip_seconds else contextlib.nullcontext(),
        run_module("trainer", cluster.directory / "admin/operator.toml", steps_per_second),
    ):
        intervals = uvloop.run(
            record_intervals(cluster, workload, flood_reads_per_second, fsync_delay_seconds)
        )
        operations = read_json_lines(cluster.directory / "history", Operation)
    for name, times in intervals.items():
        print_interval(name, *times, operations)


if __name__ == "__main__":
    typer.run(main)
