"""Records one run of a workload, on a new local cluster or on a running deployment."""

import asyncio
import contextlib
import logging
import shutil
import tempfile
from pathlib import Path

import uvloop

from guildhall.cluster.admin import AdminDirectory
from guildhall.cluster.local import LocalCluster
from guildhall.config import write_config
from guildhall.ledger.store.retention import get_checkpoint_version
from guildhall.schemas import BalanceTable
from guildhall.system.exception_groups import raise_first_error
from guildhall.testing.faults.injector import FaultInjector
from guildhall.testing.faults.network import ProxyNetwork, move_listeners
from guildhall.testing.recording.driver import Driver, Scenario, run_schedule
from guildhall.testing.recording.history import Request, write_json_lines
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.recording.session import RecordingSession
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.preload import preload_history
from guildhall.testing.workload.spec import WORKLOAD_FILE, Workload

logger = logging.getLogger(__name__)


@raise_first_error()
def record_local_run(workload: Workload, output: RunDirectory, scenario: Scenario = run_schedule) -> None:
    """Run scenario on a temporary cluster. No process or cluster data remains, whatever the outcome."""
    spec = create_cluster_spec(workload)
    has_partitions = workload.has_partitions
    spec = move_listeners(spec) if has_partitions else spec

    async def run_cluster(cluster: LocalCluster) -> None:
        network = ProxyNetwork(cluster)
        async with (
            network.serve_proxies() if has_partitions else contextlib.nullcontext(),
            RecordingSession(cluster.admin, output.history_file) as session,
        ):
            injector = FaultInjector(cluster, network, session, workload.create_generator("faults"))
            try:
                await _drive_local_cluster(Driver(workload, session, injector), injector, output, scenario)
            finally:
                write_json_lines(output.faults_file, injector.records)

    with (
        tempfile.TemporaryDirectory(prefix="guildhall-bench-") as directory,
        LocalCluster.create(Path(directory), spec, workload.service.worker_host_count) as cluster,
    ):
        write_config(cluster.directory / WORKLOAD_FILE, workload)
        if workload.preloaded_step_count:
            logger.info("Preloading %d steps", workload.preloaded_step_count)
            directories = [cluster.get_data_directory(name) for name in cluster.list_names("ledger")]
            preload_history(
                directories, workload.preloaded_step_count, workload.seed, cluster.admin.key_directories
            )
        try:
            uvloop.run(run_cluster(cluster))
        finally:
            if cluster.log_directory.exists():
                shutil.copytree(cluster.log_directory, output.log_directory)


@raise_first_error()
def record_deployment_run(
    workload: Workload, admin: AdminDirectory, output: RunDirectory, scenario: Scenario = run_schedule
) -> None:
    """Run the workload's traffic against a running deployment. Whoever injects faults writes faults_file."""

    async def drive_deployment() -> None:
        async with RecordingSession(admin, output.history_file) as session:
            await _record_scenario(Driver(workload, session, None), output, scenario)

    output.faults_file.touch()
    uvloop.run(drive_deployment())
    _download_export(workload, admin, output)


async def _drive_local_cluster(
    driver: Driver, injector: FaultInjector, output: RunDirectory, scenario: Scenario
) -> None:
    cluster = injector.cluster
    logger.info("Starting %d processes", len(cluster.list_names()))
    # Orchestrators start last, so that few steps run while the agents are still being forked.
    orchestrators = cluster.list_names("orchestrator")
    await injector.start_processes([name for name in cluster.list_names() if name not in orchestrators])
    await injector.start_processes(orchestrators)
    async with asyncio.TaskGroup() as tasks:
        monitor = tasks.create_task(injector.detect_unexpected_exits())
        await _record_scenario(driver, output, scenario)
        monitor.cancel()
    cluster.check_running(cluster.list_names())

    logger.info("Killing the cluster and restarting its replicas")
    await injector.kill_processes(cluster.list_names())
    await injector.start_processes(cluster.list_names("ledger") + cluster.list_names("api"))
    await driver.session.fetch_response(Request("balances", "auditor"), BalanceTable)
    await asyncio.to_thread(_download_export, driver.workload, cluster.admin, output)


async def _record_scenario(driver: Driver, output: RunDirectory, scenario: Scenario) -> None:
    write_config(output.workload_file, driver.workload)
    write_config(output.interval_file, await driver.run_scenario(scenario))


def _download_export(workload: Workload, admin: AdminDirectory, output: RunDirectory) -> None:
    logger.info("Exporting the ledger")
    # Each earlier version would cost a request for weights that were never stored.
    first_version = get_checkpoint_version(workload.preloaded_step_count)
    with admin.create_client("auditor") as client:
        client.download_export(output.export_file, weights_from=first_version, include_assets=True)
