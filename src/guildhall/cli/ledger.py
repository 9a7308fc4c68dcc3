"""guildhall ledger: run, inspect, replace, back up and restore replicas."""

import asyncio
from datetime import timedelta
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.filesize import decimal
from rich.table import Table

from guildhall.accounting.records import Head
from guildhall.cli.model_change import revert_lost_model_change
from guildhall.cli.options import JsonOption, print_json
from guildhall.cli.roles import create_role_app
from guildhall.cluster.host import Host
from guildhall.cluster.layout import HOST_FILE
from guildhall.cluster.readiness import Readiness, fetch_readiness
from guildhall.cluster.stop_check import check_replica_may_be_replaced, check_replicas_may_stop
from guildhall.config import LedgerConfig, TlsConfig, Topology, load_config
from guildhall.config.cluster import ClusterConfiguration, ConfigurationTracker
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.data_directory import archive_ledger_data
from guildhall.ledger.keyspace.configuration import refresh_configuration
from guildhall.ledger.maintenance.backup import create_backup
from guildhall.ledger.maintenance.restore import restore_replica

app = create_role_app("ledger", LedgerConfig, "Run and maintain the ledger's replicas.")

ReplicaConfigOption = Annotated[Path, typer.Option("--config", help="The replica's configuration file.")]
AccessConfigOption = Annotated[
    Path, typer.Option("--config", help="The operator's configuration file, or that of any service process.")
]


class AccessConfig(msgspec.Struct, frozen=True):
    """The part of any service configuration that reaches the ledger. Other keys are ignored."""

    tls: TlsConfig
    topology: Topology


@app.command("status")
def show_status(config_file: AccessConfigOption, as_json: JsonOption = False) -> None:
    """Show each replica's version, storage and repairs. Exits with 1 unless a majority is ready."""
    config = load_config(config_file, AccessConfig)
    tracker = ConfigurationTracker(config.topology)
    states = asyncio.run(fetch_readiness(config.topology, config.tls, tracker))
    if as_json:
        print_json({name: state.status for name, state in states.items()})
        for name, state in states.items():
            if state.status is None:
                typer.echo(f"{name} is {state.problem}", err=True)
    else:
        _print_statuses(states)
        _print_configuration(tracker.configuration)
    if not tracker.configuration.has_majority([name for name, state in states.items() if not state.problem]):
        raise typer.Exit(1)


@app.command("check-stop")
def check_stop(config_file: ReplicaConfigOption) -> None:
    """Exit with 1 if a ready majority needs this replica. Run it before a supervisor stops one."""
    config = load_config(config_file, LedgerConfig)
    asyncio.run(check_replicas_may_stop(config, [config.name]))
    typer.echo(f"{config.name} may stop.")


@app.command("replace")
def replace_replica(
    config_file: ReplicaConfigOption,
    is_forced: Annotated[
        bool, typer.Option("--force", help="Even if the other replicas lack its files or commits.")
    ] = False,
) -> None:
    """Move a stopped replica's data aside, so that its next start copies everything from the others."""
    config = load_config(config_file, LedgerConfig)
    if not is_forced:
        asyncio.run(check_replica_may_be_replaced(config))
    if destination := archive_ledger_data(config.data_directory, include_commit_position=is_forced):
        typer.echo(f"Moved the old data to {destination}. Keep it until `ledger status` shows all as ready.")
    typer.echo(f"{config.name} is empty. Start it with: guildhall ledger run --config {config_file}")


@app.command("backup")
def back_up_ledger(
    backup_directory: Annotated[Path, typer.Argument(help="A new directory, or an earlier backup.")],
    config_file: AccessConfigOption,
) -> None:
    """Copy the running ledger to BACKUP_DIRECTORY. Repeating the command copies only what is new."""
    head = asyncio.run(_create_backup(load_config(config_file, AccessConfig), backup_directory))
    typer.echo(f"Backed up model version {head.model_version} with hash {head.hash} to {backup_directory}.")


@app.command("restore")
def restore_from_backup(
    backup_directory: Annotated[Path, typer.Argument(help="Written by `guildhall ledger backup`.")],
    config_file: ReplicaConfigOption,
) -> None:
    """Fill one empty replica from BACKUP_DIRECTORY. Run this for every replica, then start them."""
    config = load_config(config_file, LedgerConfig)
    head, lost_versions, control, lost_assets = restore_replica(backup_directory, config.data_directory)
    if lost_versions:
        typer.echo(
            f"Warning: the backup has missing or damaged files for {len(lost_versions)} old model versions, "
            f"from {lost_versions[0]} to {lost_versions[-1]}. Their entries are intact.",
            err=True,
        )
    if lost_assets:
        typer.echo(
            f"Warning: the backup lacks the probes, validation sets or settlements {lost_assets}.", err=True
        )
    typer.echo(f"Restored {config.name} to model version {head.model_version} with hash {head.hash}.")
    # A replica's configuration need not be part of a host directory.
    if ((host_directory := config_file.absolute().parent.parent) / HOST_FILE).is_file():
        revert_lost_model_change(Host(host_directory), control)


async def _create_backup(config: AccessConfig, backup_directory: Path) -> Head:
    async with LedgerClient(config.topology, config.tls) as ledger:
        await refresh_configuration(ledger.store, ledger.tracker)
        return await create_backup(ledger.metadata, ledger.replicas, backup_directory)


def _print_configuration(configuration: ClusterConfiguration) -> None:
    if configuration.version:
        typer.echo(
            f"Configuration version {configuration.version}. Voters: {', '.join(configuration.voters)}."
        )
    if configuration.joint_voters or len(configuration.replicas) > len(configuration.voters):
        typer.echo("A change of the replicas is unfinished. `guildhall deploy apply` completes or undoes it.")


def _print_statuses(states: dict[str, Readiness]) -> None:
    table = Table("Replica", "Model version", "Storage", "Full in", "Pending repairs", "State")
    for name, state in states.items():
        if (status := state.status) is None:
            table.add_row(name, "", "", "", "", state.problem)
            continue
        seconds = status.seconds_until_full
        table.add_row(
            name,
            str(status.model_version),
            decimal(status.storage_bytes),
            "not growing" if seconds is None else str(timedelta(seconds=round(min(seconds, 1e12)))),
            str(status.pending_repair_count),
            state.problem or ("serving, with lost files" if status.lost_assets else "ready"),
        )
    Console(markup=False).print(table)
    statuses = (state.status for state in states.values() if state.status)
    for sha256 in sorted({sha256 for status in statuses for sha256 in status.lost_assets}):
        typer.echo(
            f"Warning: every replica lacks the probe, validation set or settlement with sha256={sha256}. "
            "Upload the samples again, read the settlement, or copy the file from a backup or a replaced-* "
            "directory into one replica's store/assets.",
            err=True,
        )
