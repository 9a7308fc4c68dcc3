"""guildhall cluster"""

import enum
import shlex
from pathlib import Path
from typing import Annotated

import typer

from guildhall.accounting.control.state import MAX_NODES_PER_MEMBER
from guildhall.cli.host import (
    NamesOption,
    print_processes,
    restart_processes,
    stop_processes,
    wait_for_processes,
)
from guildhall.cli.options import JsonOption, print_json
from guildhall.cli.retention import RetentionOption, choose_retention
from guildhall.cluster.layout import Role
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.local_changes import change_local_cluster
from guildhall.cluster.spec import ClusterSpec, create_synthetic_spec
from guildhall.config import load_config
from guildhall.errors import InvalidInputError

DEFAULT_MEMBER_COUNT = 8
DEFAULT_NODES_PER_MEMBER = 2
MAX_AGENT_COUNT = 20_000

app = typer.Typer(help="Run a whole cluster on this machine.", add_completion=False, no_args_is_help=True)
DirectoryArgument = Annotated[Path, typer.Argument(help="The cluster's directory.")]


class ServiceRole(enum.Enum):
    LEDGER = "ledger"
    ORCHESTRATOR = "orchestrator"
    WORKER = "worker"
    API = "api"


@app.command("init")
def initialize_cluster(
    directory: DirectoryArgument,
    members: Annotated[
        int | None, typer.Option(min=1, help="Synthetic members.", show_default=str(DEFAULT_MEMBER_COUNT))
    ] = None,
    nodes_per_member: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=MAX_NODES_PER_MEMBER,
            help="Agents of each synthetic member.",
            show_default=str(DEFAULT_NODES_PER_MEMBER),
        ),
    ] = None,
    cooperative: Annotated[
        Path | None, typer.Option(help="A cooperative file, instead of synthetic members.")
    ] = None,
    retention: RetentionOption = None,
) -> None:
    """Write configuration, credentials and the initial ledger in an empty directory."""
    if cooperative is None:
        member_count, node_count = (
            members or DEFAULT_MEMBER_COUNT,
            nodes_per_member or DEFAULT_NODES_PER_MEMBER,
        )
        if member_count * node_count > MAX_AGENT_COUNT:
            raise InvalidInputError(
                f"--members={member_count} with --nodes-per-member={node_count} "
                f"exceeds the limit of {MAX_AGENT_COUNT} agents"
            )
        spec = create_synthetic_spec(member_count, node_count)
    elif members or nodes_per_member:
        raise InvalidInputError("--cooperative excludes --members and --nodes-per-member")
    else:
        spec = load_config(cooperative, ClusterSpec)
    cluster = LocalCluster.create(directory, choose_retention(spec, retention))
    typer.echo(f"Configured {len(spec.members)} members and {len(cluster.list_names())} processes.")
    typer.echo(f"Start them with: guildhall cluster up {shlex.quote(str(directory))}")


@app.command("up")
def start_cluster(directory: DirectoryArgument, names: NamesOption = None) -> None:
    """Start each process that is not running, and return when the API answers and replicas are ready."""
    cluster = LocalCluster(directory)
    missing_names = cluster.list_missing_api_dependencies(names)
    started_names = cluster.start(names, wait=not missing_names)
    wait_for_processes(cluster, started_names)
    if missing_names:
        typer.echo(f"Started {len(started_names)} processes.")
        typer.echo(f"The API does not answer yet. These are stopped: {', '.join(missing_names)}.")
        return
    typer.echo(f"The API and the dashboard answer at {', '.join(cluster.admin.api_urls)}")
    quoted_directory = shlex.quote(str(directory))
    typer.echo("By default, training runs until it no longer improves, or until the disk is nearly full.")
    typer.echo(f'Connect this shell with: eval "$(guildhall cluster env {quoted_directory})"')
    typer.echo(f"Stop the cluster with: guildhall cluster down {quoted_directory}")


app.command("down")(stop_processes)
app.command("restart")(restart_processes)


@app.command("change")
def change_processes(
    directory: DirectoryArgument,
    added_roles: Annotated[
        list[ServiceRole] | None, typer.Option("--add", help="The role of a new process; may be repeated.")
    ] = None,
    removed_names: Annotated[
        list[str] | None, typer.Option("--remove", help="The name of a process; may be repeated.")
    ] = None,
) -> None:
    """Add and remove service processes while the cluster runs. After an interruption, omit --add."""
    roles: list[Role] = [role.value for role in added_roles or ()]
    change_local_cluster(directory, roles, set(removed_names or ()), typer.echo)
    typer.echo("The change is complete.")


@app.command("env")
def print_environment(
    directory: DirectoryArgument,
    identity: Annotated[
        str, typer.Option("--as", help="operator, treasurer, auditor or a founding member.")
    ] = "operator",
) -> None:
    """Print the shell variables with which other commands reach this cluster's API."""
    admin = LocalCluster(directory).admin
    variables = {
        "GUILDHALL_API_URL": ",".join(admin.api_urls),
        "GUILDHALL_CA_FILE": str(admin.ca_file),
        "GUILDHALL_TOKEN_FILE": str(admin.get_token_file(identity)),
    }
    for name, value in variables.items():
        typer.echo(f"export {name}={shlex.quote(value)}")


@app.command("status")
def show_status(directory: DirectoryArgument, as_json: JsonOption = False) -> None:
    """Show API addresses, credentials and processes."""
    status = LocalCluster(directory).get_status()
    if as_json:
        print_json(status)
        return
    typer.echo(f"API: {', '.join(status.api_urls)}")
    typer.echo(f"CA file: {status.ca_file}")
    typer.echo(f"Tokens: {status.token_files['operator'].parent}")
    print_processes(status.processes)
