"""Records a workload's history while the operator's commands change and restart its cluster, and verifies it.

Without --fault-rounds, it runs each procedure once and prints its gaps. With it, it changes the replicas at
random, and injects a fault after a random version of each change.
"""

import asyncio
import contextlib
import os
import random
import shutil
import signal
import sys
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
import typer
from msgspec.structs import replace

from guildhall.cluster.local import LocalCluster
from guildhall.cluster.processes import kill_process_groups
from guildhall.cluster.readiness import fetch_readiness, wait_for_replicas
from guildhall.config import LedgerConfig, load_config, write_config
from guildhall.system.runtime import limit_thread_counts
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.progress import Participation
from guildhall.testing.recording.driver import Driver
from guildhall.testing.recording.history import FaultRecord, read_clock
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.recording.runner import record_deployment_run
from guildhall.testing.results.measurements import measure_run
from guildhall.testing.results.report import print_report
from guildhall.testing.results.verification import verify_run
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.launch import start_workload_processes
from guildhall.testing.workload.spec import WORKLOAD_FILE, Workload

# The recording's clients know only the first API servers, so those stay.
PROCEDURES = (
    "change --add worker",
    "change --add worker --remove worker-0",
    "change --remove worker-1",
    "change --add orchestrator --add api",
    "change --remove orchestrator-0 --remove api-2",
    "change --add ledger --remove ledger-0",
    "change --add ledger --add ledger",
    "restart",
    "change --remove ledger-1 --remove ledger-2",
    "kill ledger-3",
    "change --add ledger --remove ledger-3",
    "restart",
)
FAULTS = ("kill", "pause", "empty_disk", "old_disk", "kill_all", "interrupt", "undo")
# So that the measurement window of one procedure excludes the next.
SETTLE_SECONDS = 6.0


class Operator:
    def __init__(self, directory: Path, generator: random.Random) -> None:
        self.records: list[FaultRecord] = []
        self._directory = directory
        self._generator = generator

    @property
    def cluster(self) -> LocalCluster:
        return LocalCluster(self._directory)

    async def run_procedures(self, driver: Driver) -> None:
        for procedure in PROCEDURES:
            command, *options = procedure.split()
            async with self._record(procedure):
                if command == "kill":
                    await asyncio.to_thread(self.cluster.kill_process, *options)
                else:
                    await self._run_command(command, *options)
            await asyncio.sleep(SETTLE_SECONDS)
        await driver.traffic.close_month(100_000)

    async def run_faulty_changes(self, driver: Driver, round_count: int) -> None:
        for index in range(round_count):
            await self._run_faulty_change(FAULTS[index % len(FAULTS)])
            await driver.wait_for_new_steps(5)
        await driver.traffic.close_month(100_000)

    async def _run_faulty_change(self, fault: str) -> None:
        names = self.cluster.list_names("ledger")
        added_count, removed_count = self._generator.choice(((1, 1), (2, 0) if len(names) == 3 else (0, 2)))
        removed_names = self._generator.sample(names, removed_count)
        await self._copy_disks(names)
        removals = [f"--remove={name}" for name in removed_names]
        process = await self._start_command("change", *["--add=ledger"] * added_count, *removals)
        assert process.stdout
        for _ in range(self._generator.randint(1, 2 + bool(added_count))):
            while not (line := await process.stdout.readline()).startswith(b"Version"):
                assert line, "the command ended early"
        await asyncio.sleep(self._generator.uniform(0, 0.5))
        all_names = self.cluster.list_names("ledger")
        typer.echo(f"Injecting {fault} after {line.decode().strip()}")
        if fault in ("interrupt", "undo"):
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        else:
            await self._inject_fault(fault, all_names, names)
        await process.communicate()
        if fault == "undo" and self.cluster.list_names("ledger") == all_names:
            removed_names = [name for name in all_names if name not in names]
        remaining_names = set(removed_names).intersection(self.cluster.list_names())
        if process.returncode:
            await self._run_command("change", *(f"--remove={name}" for name in remaining_names))
        config = self.cluster.admin_config
        assert not await wait_for_replicas(config, self.cluster.list_names("ledger"), 120)
        for name in removed_names:
            await self._check_removed_replica(name)

    async def _inject_fault(self, fault: str, names: list[str], copied_names: list[str]) -> None:
        cluster = self.cluster
        candidates = copied_names if fault == "old_disk" else names
        targets = names if fault == "kill_all" else [self._generator.choice(candidates)]
        pids = {pid for name in targets if (pid := cluster.get_pid(name))}
        async with self._record(f"{fault} ledger", *targets):
            if fault == "pause":
                async with _pause_groups(pids):
                    await asyncio.sleep(4)
                return
            await asyncio.to_thread(kill_process_groups, pids)
            if fault in ("empty_disk", "old_disk"):
                shutil.rmtree(cluster.get_data_directory(targets[0]))
            if fault == "old_disk":
                self._restore_disk(targets[0])
            await asyncio.sleep(1)
            targets = [name for name in targets if name in self.cluster.list_names()]
            await asyncio.to_thread(cluster.start_processes, targets)
            # A ledger that has lost its majority pauses until its recovery is complete.
            await wait_for_replicas(cluster.admin_config, self._list_common_names(targets), 60)

    def _list_common_names(self, names: list[str]) -> list[str]:
        return [
            replica.name for replica in self.cluster.admin_config.topology.replicas if replica.name in names
        ]

    async def _check_removed_replica(self, name: str) -> None:
        """Start it on the disk that it had as a voter, with the file that lists it."""
        cluster = self.cluster
        await asyncio.to_thread(kill_process_groups, set(filter(None, [cluster.get_pid(name)])))
        self._restore_disk(name)
        path = cluster.get_config_path(name)
        config = load_config(path, LedgerConfig)
        with cluster.get_log_path(name).open("ab") as log_file:
            command = sys.executable, "-m", "guildhall", "ledger", "run", f"--config={path}"
            process = await asyncio.create_subprocess_exec(*command, stderr=log_file)
        try:
            replicas = tuple(replica for replica in config.topology.replicas if replica.name == name)
            topology = replace(config.topology, replicas=replicas)
            reason = ""
            async with asyncio.timeout(60):
                while "is not in version" not in reason:
                    state = (await fetch_readiness(topology, config.tls))[name]
                    assert not state.is_member_serving, f"{name} serves after its removal"
                    reason = state.problem or ""
                    await asyncio.sleep(0.2)
        finally:
            process.terminate()
            await process.wait()

    async def _copy_disks(self, names: list[str]) -> None:
        for name in names:
            shutil.rmtree(copy := self._directory / "copies" / name, ignore_errors=True)
            async with self._record("pause ledger", name), _pause_groups({self.cluster.get_pid(name) or 0}):
                copy.parent.mkdir(exist_ok=True)
                command = (
                    "cp",
                    "--archive",
                    "--sparse=always",
                    str(self.cluster.get_data_directory(name)),
                    str(copy),
                )
                await (await asyncio.create_subprocess_exec(*command)).wait()

    def _restore_disk(self, name: str) -> None:
        if (copy := self._directory / "copies" / name).exists():
            shutil.rmtree(directory := self.cluster.get_data_directory(name), ignore_errors=True)
            copy.rename(directory)

    async def _start_command(self, command: str, *options: str) -> asyncio.subprocess.Process:
        typer.echo(f"guildhall cluster {command} {' '.join(options)}")
        arguments = "-um", "guildhall", "cluster", command, str(self._directory), *options
        return await asyncio.create_subprocess_exec(
            sys.executable, *arguments, stdout=asyncio.subprocess.PIPE
        )

    async def _run_command(self, command: str, *options: str) -> None:
        process = await self._start_command(command, *options)
        output, _ = await process.communicate()
        typer.echo(output.decode(), nl=False)
        assert process.returncode == 0

    @contextlib.asynccontextmanager
    async def _record(self, kind: str, *targets: str) -> AsyncIterator[None]:
        start_time = read_clock()
        yield
        self.records.append(
            FaultRecord(kind=kind, targets=targets, start_time=start_time, end_time=read_clock())
        )


@contextlib.asynccontextmanager
async def _pause_groups(pids: set[int]) -> AsyncIterator[None]:
    def send_signal(signal_number: int) -> None:
        for pid in filter(None, pids):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal_number)

    send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(signal.SIGCONT)


def run_experiment(workload_file: Path, output_directory: Path, seed: int = 1, fault_rounds: int = 0) -> None:
    """OUTPUT_DIRECTORY must not exist. It keeps the cluster, the history and the report."""
    workload = replace(load_config(workload_file, Workload), seed=seed, month_closes=())
    limit_thread_counts()
    output_directory.mkdir()
    run = RunDirectory(output_directory)
    operator = Operator(output_directory / "cluster", random.Random(seed))
    with LocalCluster.create(output_directory / "cluster", create_cluster_spec(workload)) as cluster:
        write_config(cluster.directory / WORKLOAD_FILE, workload)
        start_workload_processes(cluster)
        record_deployment_run(
            workload,
            cluster.admin,
            run,
            lambda driver: (
                operator.run_faulty_changes(driver, fault_rounds)
                if fault_rounds
                else operator.run_procedures(driver)
            ),
        )
    lines = b"".join(msgspec.json.encode(record) + b"\n" for record in operator.records)
    if fault_rounds:
        run.faults_file.write_bytes(lines)
    report = verify_run(run)
    if not fault_rounds:
        # The procedures excuse no failed request or skipped member, so they become windows only now.
        run.faults_file.write_bytes(lines)
        evidence = Evidence.load(run)
        impacts = measure_run(evidence, Participation(evidence).counted_steps).fault_impacts
        report = replace(report, measurements=replace(report.measurements, fault_impacts=impacts))
    print_report(report)


if __name__ == "__main__":
    typer.run(run_experiment)
