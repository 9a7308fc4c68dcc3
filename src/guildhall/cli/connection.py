"""The options with which every command reaches the API."""

import functools
import inspect
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import typer

from guildhall.client import Client
from guildhall.client.key_files import list_key_directories
from guildhall.errors import InvalidInputError

_PANEL = "Connection"

API_URL_OPTION = typer.Option(
    "--api-url",
    envvar="GUILDHALL_API_URL",
    help="API server. Repeat the option, or separate URLs with commas, for failover.",
    rich_help_panel=_PANEL,
)
TOKEN_FILE_OPTION = typer.Option(
    envvar="GUILDHALL_TOKEN_FILE", help="File with the API token.", rich_help_panel=_PANEL
)
CA_FILE_OPTION = typer.Option(
    envvar="GUILDHALL_CA_FILE", help="Certificate of the service authority.", rich_help_panel=_PANEL
)
ApiUrls = Annotated[list[str], API_URL_OPTION]
TokenFile = Annotated[Path, TOKEN_FILE_OPTION]
CaFile = Annotated[Path, CA_FILE_OPTION]
MemberOption = Annotated[
    str | None, typer.Option("--member", help="Member identifier. Defaults to the token's member.")
]


def read_token(token_file: Path) -> str:
    try:
        return token_file.expanduser().read_text("utf-8-sig").strip()
    except (OSError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"cannot read token_file={token_file} as UTF-8 text: {error}") from error


def create_client(api_urls: ApiUrls, token_file: TokenFile, ca_file: CaFile) -> Client:
    urls = " ".join(api_urls).replace(",", " ").split()
    return Client(
        urls, read_token(token_file), ca_file.expanduser(), key_directories=list_key_directories(token_file)
    )


def pass_client(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the command's client parameter with the connection options. Apply it below app.command().

    A command that also declares api_urls, token_file or ca_file receives that option's value.
    """
    own_parameters = inspect.signature(command).parameters
    connection_parameters = inspect.signature(create_client).parameters

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        with create_client(**{name: arguments[name] for name in connection_parameters}) as client:
            arguments["client"] = client
            command(**{name: arguments[name] for name in own_parameters})

    parameters = [
        parameter.replace(kind=inspect.Parameter.KEYWORD_ONLY)
        for name, parameter in {**own_parameters, **connection_parameters}.items()
        if name != "client"
    ]
    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


def resolve_member_id(client: Client, member_id: str | None) -> str:
    """Return member_id, or the member of the client's token if it is None."""
    if member_id is not None:
        return member_id
    identity = client.get_identity()
    if identity.member_id is None:
        raise InvalidInputError(f"a token with role={identity.role} belongs to no member; pass --member")
    return identity.member_id
