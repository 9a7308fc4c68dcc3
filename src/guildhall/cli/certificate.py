"""guildhall certificate: list expiry times and renew the service's certificates."""

from pathlib import Path
from typing import Annotated

import rich
import typer
from rich.table import Column, Table

from guildhall.cli.connection import pass_client
from guildhall.cli.options import JsonOption, print_json
from guildhall.client import Client
from guildhall.cluster.admin import ADMIN_DIRECTORY, SERVICE_CA_FILE
from guildhall.cluster.certificate_renewal import renew_deployment_certificates

app = typer.Typer(add_completion=False, no_args_is_help=True, help="List and renew certificates.")


@app.command("list")
@pass_client
def list_certificates(client: Client, as_json: JsonOption = False) -> None:
    """List the authorities and the certificates of services and nodes, earliest expiry first."""
    certificates = client.list_certificates()
    if as_json:
        print_json(certificates)
        return
    table = Table("Expiry (UTC)", "Kind", Column("Name", overflow="fold"))
    for certificate in certificates:
        table.add_row(f"{certificate.expiry_time:%Y-%m-%d %H:%M}", certificate.kind, certificate.name)
    rich.print(table)


@app.command("renew")
def renew_certificates(
    directory: Annotated[Path, typer.Argument(help="A local cluster, or the output of `deploy generate`.")],
) -> None:
    """Renew both authorities and the HTTPS, service and operator certificates. Nodes renew their own."""
    for host_directory in renew_deployment_certificates(directory):
        print(f"Renewed {host_directory}")
    print("One host at a time: copy its credentials/ and config/ directories in, and restart its processes.")
    print(f"Then send {directory / ADMIN_DIRECTORY / SERVICE_CA_FILE} to everyone who has a copy of it.")
