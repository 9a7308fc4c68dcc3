"""guildhall host"""

import asyncio
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from guildhall.cli.options import JsonOption, print_json
from guildhall.cluster.admin import ADMIN_DIRECTORY
from guildhall.cluster.host import Host, ProcessStatus
from guildhall.cluster.readiness import wait_for_replicas
from guildhall.cluster.rolling_restart import restart_in_turn
from guildhall.cluster.seeding import seed_replicas
from guildhall.cluster.stop_check import check_replicas_may_stop
from guildhall.config import LedgerConfig, load_config

WORKER_START_TIMEOUT_SECONDS = 120.0
REJOIN_TIMEOUT_SECONDS = 30.0

app = typer.Typer(help="Run one host's part of a deployment.", add_completion=False, no_args_is_help=True)
DirectoryArgument = Annotated[Path, typer.Argument(help="The generated directory.")]
NamesOption = Annotated[list[str] | None, typer.Option("--name", help="Only this process; may be repeated.")]


@app.command("init")
def initialize_host(directory: DirectoryArgument) -> None:
    """Create this host's replica data. Run it once for a new deployment, never on a replacement host."""
    names = seed_replicas(Host(directory))
    typer.echo(f"Initialized {', '.join(names)}." if names else "This host has no replica to initialize.")


@app.command("up")
def start_processes(directory: DirectoryArgument, names: NamesOption = None) -> None:
    """Start each process that is not running, in the background, and wait until a replica is ready."""
    host = Host(directory)
    started_names = host.start_processes(names)
    wait_for_processes(host, started_names)
    typer.echo(f"Started {len(started_names)} processes.")


def wait_for_processes(host: Host, started_names: Sequence[str]) -> None:
    """Raises UnavailableError if one of started_names exits meanwhile."""
    for name in host.wait_for_workers(started_names, WORKER_START_TIMEOUT_SECONDS):
        typer.echo(f"Warning: {name} is still starting; see {host.get_log_path(name)}.", err=True)
    if names := [name for name in started_names if host.get_role(name) == "ledger"]:
        config = load_config(host.get_config_path(names[0]), LedgerConfig)
        problems = asyncio.run(wait_for_replicas(config, names, REJOIN_TIMEOUT_SECONDS, host.check_running))
        for name, problem in problems.items():
            typer.echo(f"Warning: {name} is not ready yet: {problem}.", err=True)
    host.check_running(started_names)


@app.command("down")
def stop_processes(
    directory: DirectoryArgument,
    names: NamesOption = None,
    is_forced: Annotated[bool, typer.Option("--force", help="Even if no majority is then ready.")] = False,
) -> None:
    """Stop the directory's processes and their children, paused ones included. Data is kept."""
    host = Host(directory)
    retired_names = [name for name in host.list_retired_names() if name.startswith("ledger-")]
    replica_names = [
        name for name in host.list_names("ledger") + retired_names if names is None or name in names
    ]
    running_names = list(filter(host.get_pid, replica_names))
    # Only a local cluster contains the operator's directory.
    is_whole_cluster = names is None and (directory / ADMIN_DIRECTORY).exists()
    if running_names and not is_forced and not is_whole_cluster:
        config = load_config(host.get_config_path(running_names[0]), LedgerConfig)
        asyncio.run(check_replicas_may_stop(config, running_names))
    host.stop(names)
    if not is_whole_cluster:
        host.check_no_other_supervisor(names)
    typer.echo("Stopped.")


@app.command("restart")
def restart_processes(directory: DirectoryArgument, names: NamesOption = None) -> None:
    """Restart the running services one at a time, each once the previous one is ready again."""
    host = Host(directory)
    host.check_no_other_supervisor(names)
    restart_in_turn(host, names, typer.echo)


@app.command("status")
def show_status(directory: DirectoryArgument, as_json: JsonOption = False) -> None:
    """Show which processes are running."""
    host = Host(directory)
    processes = host.list_processes()
    if as_json:
        print_json({"processes": processes})
    else:
        print_processes(processes)
    for name in host.list_retired_names():
        typer.echo(f"Warning: {name} is running, but no longer belongs to this host.", err=True)


def print_processes(processes: Sequence[ProcessStatus]) -> None:
    for process in processes:
        if process.role != "agent":
            typer.echo(f"{process.name:<16}{f'pid {process.pid}' if process.pid else 'stopped'}")
    agents = [process for process in processes if process.role == "agent"]
    typer.echo(f"{'agents':<16}{sum(agent.pid is not None for agent in agents)} of {len(agents)} running")
