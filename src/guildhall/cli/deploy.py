"""guildhall deploy"""

import asyncio
import shlex
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from guildhall.cli.retention import RetentionOption, choose_retention
from guildhall.cluster.admin import ADMIN_DIRECTORY, AdminDirectory
from guildhall.cluster.inventory import Inventory
from guildhall.cluster.reconfiguration import apply_configuration
from guildhall.cluster.spec import CooperativeSpec
from guildhall.config import load_config
from guildhall.config.cluster import ClusterConfiguration
from guildhall.errors import InvalidInputError

app = typer.Typer(
    help="Prepare and change a deployment on several hosts.",
    add_completion=False,
    no_args_is_help=True,
)


@app.command("generate")
def generate_directories(
    output_directory: Annotated[Path, typer.Argument(help="An empty directory.")],
    inventory: Annotated[Path, typer.Option(help="The TOML file that lists hosts and their roles.")],
    cooperative: Annotated[Path, typer.Option(help="The TOML file that defines the model and members.")],
    previous: Annotated[
        Path | None, typer.Option(help="An earlier output directory whose ledger and credentials continue.")
    ] = None,
    retention: RetentionOption = None,
    new_authorities: Annotated[
        bool, typer.Option("--new-authorities", help="With --previous: replace both CA keys, after a leak.")
    ] = False,
) -> None:
    """Write one directory per host, with only that host's configuration and credentials."""
    if new_authorities and previous is None:
        raise InvalidInputError("--new-authorities requires --previous, whose ledger and tokens continue")
    hosts, spec = load_config(inventory, Inventory), load_config(cooperative, CooperativeSpec)
    # Imported here, because it loads PyTorch.
    from guildhall.cluster.generation import generate_deployment, regenerate_deployment

    if previous is None:
        directories = generate_deployment(output_directory, choose_retention(spec, retention), hosts)
        instruction = (
            "Copy each directory to its host. There, run `guildhall host init` once, then `host up`."
        )
    elif retention:
        raise InvalidInputError("--previous excludes --retention; use `guildhall training retention`")
    else:
        directories = regenerate_deployment(
            output_directory, spec, hosts, previous, new_authorities=new_authorities
        )
        procedure = (
            "Run `guildhall host down --force` on every host. Then copy the files in, and run `host up`."
            if new_authorities
            else "Copy each host's files in, and run `guildhall host up` there. Then run "
            f"`guildhall deploy apply {shlex.quote(str(output_directory))}`, and stop the removed processes. "
            "Changed settings apply after `guildhall host restart`."
        )
        instruction = (
            "Of the cooperative file, only overrides and custodian apply; the ledger holds the rest.\n"
            + procedure
            + ("" if new_authorities else " If the deployment has never started, run `host init` first.")
        )
    for name, directory in directories.items():
        typer.echo(f"{name}: {directory}")
    typer.echo(instruction)
    typer.echo(f"Keep {output_directory / ADMIN_DIRECTORY} private: it contains all tokens and the CA keys.")


@app.command("apply")
def apply_directory(
    directory: Annotated[Path, typer.Argument(help="An output directory of `deploy generate`.")],
) -> None:
    """Make the running ledger use this directory's replicas, workers and API servers. Safe to repeat."""
    admin = AdminDirectory(directory / ADMIN_DIRECTORY)
    config = admin.load_operator_config()
    desired = replace(ClusterConfiguration.from_topology(config.topology), api_urls=admin.api_urls)
    configuration = asyncio.run(apply_configuration(config, desired, typer.echo))
    typer.echo(f"Version {configuration.version} of the configuration has the hosts of {directory}.")
