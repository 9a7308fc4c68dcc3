"""`guildhall bench`: run a workload, verify it and report its figures."""

import contextlib
import logging
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from guildhall.accounting.manifest import ScoringMethod
from guildhall.cluster.admin import ADMIN_DIRECTORY, AdminDirectory
from guildhall.cluster.host import Host
from guildhall.cluster.inventory import Inventory
from guildhall.cluster.local import LocalCluster
from guildhall.config import load_config, write_config
from guildhall.errors import InvalidInputError
from guildhall.system.output_directory import create_output_directory
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.recording.runner import record_deployment_run, record_local_run
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.launch import start_workload_processes
from guildhall.testing.workload.spec import WORKLOAD_FILE, Workload

app = typer.Typer(add_completion=False)

WorkloadOption = Annotated[
    Path | None, typer.Option("--workload", help="A workload file. Default: the reference workload.")
]
ScoringOption = Annotated[ScoringMethod | None, typer.Option(help="Replaces the workload's scoring method.")]
SeedOption = Annotated[int | None, typer.Option(help="Default: the workload's seed, or a new one.")]


@app.callback(invoke_without_command=True)
def run_benchmark(
    context: typer.Context,
    workload_file: WorkloadOption = None,
    duration_seconds: Annotated[float | None, typer.Option(help="The length of the timed interval.")] = None,
    scoring: ScoringOption = None,
    seed: SeedOption = None,
    cluster: Annotated[
        Path | None,
        typer.Option(help="Use the running deployment that `bench init` wrote to this directory."),
    ] = None,
    output_directory: Annotated[
        Path | None, typer.Option(help="Keep the history, ledger export, logs and report in this directory.")
    ] = None,
) -> None:
    """Run a workload on a real cluster and verify the result. Exits with 1 unless the run is valid."""
    if context.invoked_subcommand:
        return
    if cluster and (workload_file or scoring or seed is not None):
        raise InvalidInputError(
            "with --cluster, pass --workload, --scoring and --seed to `bench init` instead"
        )
    workload = _load_workload(
        cluster / WORKLOAD_FILE if cluster else workload_file, scoring, seed, duration_seconds
    )
    _configure_client_process()
    with _open_run_directory(output_directory) as run:
        typer.echo(f"Seed: {workload.seed}")
        if cluster:
            record_deployment_run(workload, AdminDirectory(cluster / ADMIN_DIRECTORY), run)
        else:
            record_local_run(workload, run)
        verify_recorded_run(run.directory)


@app.command("init")
def initialize_deployment(
    directory: Path,
    workload_file: WorkloadOption = None,
    scoring: ScoringOption = None,
    seed: SeedOption = None,
    inventory: Annotated[
        Path | None, typer.Option(help="The hosts. Default: one cluster on loopback.")
    ] = None,
) -> None:
    """Write a deployment of a workload's cooperative, for `bench up` and `bench --cluster`."""
    # Imported here, so that the other commands start without PyTorch.
    from guildhall.cluster.generation import generate_deployment

    workload = _load_workload(workload_file, scoring, seed)
    if workload.faults or workload.preloaded_step_count:
        raise InvalidInputError(
            f"{workload_file}: faults and preloaded_step_count need a run without --cluster"
        )
    spec, host_directories = create_cluster_spec(workload), {}
    if inventory:
        hosts = load_config(inventory, Inventory)
        if spec.count_custodians() and not any("custodian" in host.roles for host in hosts.hosts):
            raise InvalidInputError(f"{inventory}: protected members need a host with role='custodian'")
        host_directories = generate_deployment(directory, spec, hosts, allows_custodians=True)
    else:
        LocalCluster.create(directory, spec)
    for destination in (directory, *host_directories.values()):
        write_config(destination / WORKLOAD_FILE, workload)
    typer.echo(f"Wrote {directory} with seed={workload.seed}")


@app.command("up")
def start_host(host_directory: Path) -> None:
    """Start the stopped processes of a host that `bench init` wrote, with the workload's stragglers."""
    typer.echo(f"Started {len(start_workload_processes(Host(host_directory)))} processes")


@app.command("verify")
def verify_recorded_run(output_directory: Path) -> None:
    """Verify a recorded run again, for example after adding externally injected faults to faults.jsonl."""
    # Imported here, so that the other commands start without PyTorch.
    from guildhall.testing.results.report import print_report
    from guildhall.testing.results.verification import verify_run

    report = verify_run(RunDirectory(output_directory))
    print_report(report)
    if not report.is_valid:
        raise typer.Exit(1)


def _load_workload(
    path: Path | None, scoring: ScoringMethod | None, seed: int | None, duration_seconds: float | None = None
) -> Workload:
    workload = load_config(path, Workload) if path else Workload()
    policy = msgspec.structs.replace(workload.policy, scoring=scoring or workload.policy.scoring)
    options = {"policy": policy, "seed": seed, "duration_seconds": duration_seconds}
    changes = {name: value for name, value in options.items() if value is not None}
    try:
        return msgspec.convert(msgspec.to_builtins(msgspec.structs.replace(workload, **changes)), Workload)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"{seed=} or {duration_seconds=} is invalid: {error}") from error


def _configure_client_process() -> None:
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    logging.getLogger("guildhall.testing").setLevel(logging.INFO)
    # A background job inherits an ignored SIGINT. Both signals must raise, so that the cluster is removed.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))


@contextlib.contextmanager
def _open_run_directory(output_directory: Path | None) -> Iterator[RunDirectory]:
    if output_directory is None:
        with tempfile.TemporaryDirectory(prefix="guildhall-bench-") as directory:
            yield RunDirectory(Path(directory))
        return
    # A failed run's files are kept for diagnosis, so the block only checks that the directory is empty.
    with create_output_directory(output_directory):
        run = RunDirectory(output_directory)
    yield run
