"""guildhall custodian"""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from guildhall.cli.roles import create_role_app
from guildhall.cluster.inventory import Address
from guildhall.config import CustodianConfig, Endpoint, Port, load_config
from guildhall.errors import InvalidInputError
from guildhall.protection.credentials import (
    CONFIG_FILE,
    create_custodian_directory,
    read_custodian_key,
    renew_custodian_certificates,
)

app = create_role_app(
    "custodian", CustodianConfig, "The custodian: holds one share of each protected member's update."
)


@app.command("init")
def initialize_custodian(
    output_directory: Annotated[Path, typer.Argument(help="An absent or empty directory.")],
    addresses: Annotated[
        list[str],
        typer.Argument(help="HOST:PORT at which workers reach each process. The rest are standbys."),
    ],
    service_ca_file: Annotated[Path, typer.Option(help="The cooperative's service-ca.crt.")],
) -> None:
    """Create the custodian's keys. An organization other than the operator must run this."""
    endpoints = [_parse_endpoint(index, address) for index, address in enumerate(addresses)]
    authority_file = create_custodian_directory(output_directory, service_ca_file, endpoints)
    for endpoint in endpoints:
        config_file = output_directory / endpoint.name / CONFIG_FILE
        typer.echo(f"On {endpoint.host}, run: guildhall custodian run --config {config_file}")
    typer.echo("\nGive each member this line for its agents:")
    typer.echo(f'custodian_key = "{read_custodian_key(authority_file)}"')
    typer.echo(f"\nGive the operator only {authority_file}, and this table for the cooperative file:")
    table = {"custodian": {"ca_file": authority_file.name, "endpoints": endpoints}}
    typer.echo(msgspec.toml.encode(table).decode().rstrip())


@app.command("renew")
def renew_certificates(
    config_file: Annotated[Path, typer.Option("--config", help="The process's configuration file.")],
) -> None:
    """Renew the certificates of one process and of its authority. The keys stay the same."""
    config = load_config(config_file, CustodianConfig)
    renew_custodian_certificates(config)
    typer.echo(f"Renewed. Restart {config.name}, and give the operator {config.authority_file}.")


def _parse_endpoint(index: int, address: str) -> Endpoint:
    try:
        host, port = msgspec.convert(address.rsplit(":", 1), tuple[Address, Port], strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"address={address!r} is not HOST:PORT: {error}") from error
    return Endpoint(name=f"custodian-{index}", host=host, port=port)
