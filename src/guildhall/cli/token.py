"""guildhall token: issue, renew, recover, revoke and list API tokens."""

import asyncio
import contextlib
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, TextIO

import rich
import typer
from rich.table import Column, Table

from guildhall.accounting.control.events import TokenRole
from guildhall.accounting.control.tokens import (
    DEFAULT_VALIDITY_DAYS,
    MAX_VALIDITY_DAYS,
    create_token,
    create_token_change,
)
from guildhall.cli.connection import MemberOption, TokenFile, pass_client, resolve_member_id
from guildhall.cli.options import JsonOption, print_json
from guildhall.client import Client
from guildhall.config import load_config
from guildhall.errors import InvalidInputError, NotFoundError
from guildhall.schemas import TokenInfo
from guildhall.system.durable_files import (
    PRIVATE_FILE_MODE,
    open_private_descriptor,
    write_file_atomically,
    write_file_with_status,
)

# A token's identifier is this many leading characters of its SHA-256.
TOKEN_ID_LENGTH = 16

ValidityOption = Annotated[
    int, typer.Option(min=1, max=MAX_VALIDITY_DAYS, help="The new token expires after this many days.")
]

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Issue, renew and revoke API tokens.")


@contextlib.contextmanager
def create_token_file(path: Path) -> Iterator[TextIO]:
    """Yield a new file that only its owner can read, and remove it if the block raises."""
    with open(path, "x", opener=open_private_descriptor) as file:
        try:
            yield file
        except BaseException:
            path.unlink()
            raise


@app.command("list")
@pass_client
def list_tokens(client: Client, as_json: JsonOption = False) -> None:
    """List the tokens that this token may revoke."""
    tokens = client.list_tokens()
    if as_json:
        print_json(tokens)
        return
    identity = client.get_identity()
    table = Table(
        Column("Token ID", no_wrap=True), "Role", Column("Member", overflow="fold"), "Expiry (UTC)", ""
    )
    for token in tokens:
        note = "this token" if token == identity else ""
        if token.expiry_time and token.expiry_time <= datetime.now(UTC):
            note = "expired"
        expiry_date = f"{token.expiry_time:%Y-%m-%d}" if token.expiry_time else "never"
        table.add_row(token.token_sha256[:TOKEN_ID_LENGTH], token.role, token.member_id, expiry_date, note)
    rich.print(table)


@app.command("issue")
@pass_client
def issue_token(
    client: Client,
    role: Annotated[TokenRole, typer.Argument(help="An enrollment token enrolls one node, once.")],
    member_id: MemberOption = None,
    output: Annotated[Path | None, typer.Option(help="A new file, instead of standard output.")] = None,
    validity_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
) -> None:
    """Issue a token. It is shown only once."""
    if role in ("member", "enrollment"):
        member_id = resolve_member_id(client, member_id)
    if output is None:
        print(client.issue_token(role, member_id, validity_days).token)
        return
    with create_token_file(output) as file:
        issued = client.issue_token(role, member_id, validity_days)
        print(issued.token, file=file)
    print(f"Wrote the {role} token {issued.token_sha256[:TOKEN_ID_LENGTH]} to {output}.")


@app.command("renew")
@pass_client
def renew_token(
    client: Client, token_file: TokenFile, validity_days: ValidityOption = DEFAULT_VALIDITY_DAYS
) -> None:
    """Replace the token in the token file with a new one, then revoke the old one."""
    old = client.get_identity()
    path = token_file.expanduser().resolve()
    # The SHA-256 of each token that this command, or an interrupted one, has yet to revoke.
    replaced_file = path.with_name(f"{path.name}.replaced")
    replaced_hashes = {
        old.token_sha256,
        *(replaced_file.read_text().split() if replaced_file.exists() else ()),
    }
    new = client.issue_token(old.role, old.member_id, validity_days)
    try:
        write_file_atomically(replaced_file, "\n".join(replaced_hashes).encode(), PRIVATE_FILE_MODE)
        write_file_with_status(path, f"{new.token}\n".encode(), path.stat())
    except PermissionError:
        client.revoke_token(new.token_sha256)
        raise
    print(f"Wrote the token {new.token_sha256[:TOKEN_ID_LENGTH]} to {token_file}.")
    with Client(client.api_urls, new.token, client.ca_file) as new_client:
        for token in new_client.list_tokens():
            if token.token_sha256 in replaced_hashes:
                new_client.revoke_token(token.token_sha256)
                print(f"Revoked the token {token.token_sha256[:TOKEN_ID_LENGTH]}.")
    replaced_file.unlink(missing_ok=True)


@app.command("recover")
def recover_operator_token(
    config_file: Annotated[Path, typer.Option("--config", help="The operator's configuration file.")],
    output: Annotated[Path, typer.Option(help="A new file.")],
) -> None:
    """Issue an operator token with the operator's certificate, when all are expired, lost or suspended."""
    # Imported here, so that the other commands do not load the ledger's clients.
    from guildhall.cli.ledger import AccessConfig
    from guildhall.ledger.client import LedgerClient

    config = load_config(config_file, AccessConfig)
    token = create_token()

    async def append_token() -> None:
        async with LedgerClient(config.topology, config.tls) as ledger:
            await ledger.metadata.append_change(create_token_change(token, "operator"), is_recovery=True)

    with create_token_file(output) as file:
        asyncio.run(append_token())
        print(token, file=file)
    print(f"Wrote an operator token to {output}.")


@app.command("revoke")
@pass_client
def revoke_token(
    client: Client, token_id: Annotated[str, typer.Argument(help="From `guildhall token list`.")]
) -> None:
    """Revoke a token. Every server refuses it from then on."""
    token = find_token(client.list_tokens(), token_id)
    client.revoke_token(token.token_sha256)
    print(f"Revoked the {token.role} token {token_id}.")


def find_token(tokens: list[TokenInfo], token_id: str) -> TokenInfo:
    if len(token_id) < TOKEN_ID_LENGTH:
        raise InvalidInputError(f"token_id={token_id!r} must have at least {TOKEN_ID_LENGTH} characters")
    for token in tokens:
        if token.token_sha256.startswith(token_id.lower()):
            return token
    # The value is not repeated, because it may be a secret that was passed by mistake.
    raise NotFoundError("token_id is not among the tokens that `guildhall token list` shows")
