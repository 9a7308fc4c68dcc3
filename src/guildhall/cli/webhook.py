"""guildhall webhook: notify a member of its profile, nodes, certificates and settled months."""

from pathlib import Path
from typing import Annotated

import typer

from guildhall.cli.connection import MemberOption, pass_client, read_token, resolve_member_id
from guildhall.cli.member import MemberArgument
from guildhall.cli.options import JsonOption, print_json
from guildhall.cli.token import create_token_file
from guildhall.client import Client
from guildhall.client.webhooks import create_secret
from guildhall.schemas.webhooks import DEFAULT_NODE_TIMEOUT_SECONDS

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Set and inspect members' webhooks.")


@app.command("set")
@pass_client
def set_webhook(
    client: Client,
    member_id: MemberArgument,
    url: Annotated[str, typer.Argument(help="Receives a POST request for each event.")],
    secret_file: Annotated[
        Path, typer.Option(help="The secret that signs the requests. A missing file gets a new one.")
    ],
    allow_private_address: Annotated[
        bool, typer.Option("--allow-private-address", help="Permit a receiver in the service's own network.")
    ] = False,
    node_timeout_seconds: Annotated[
        int, typer.Option(help="Report a node once it has not trained for this long.")
    ] = DEFAULT_NODE_TIMEOUT_SECONDS,
) -> None:
    """Set or replace a member's webhook. Needs an operator token."""
    # The file remains after an error, because a request that has timed out may still take effect.
    if not secret_file.exists():
        with create_token_file(secret_file) as file:
            print(create_secret(), file=file)
    client.set_webhook(member_id, url, read_token(secret_file), allow_private_address, node_timeout_seconds)
    print(
        f"Set the webhook of {member_id}. Give the member {secret_file}, and check the first delivery with: "
        f"guildhall webhook show --member {member_id}"
    )


@app.command("show")
@pass_client
def show_webhook(client: Client, member_id: MemberOption = None, as_json: JsonOption = False) -> None:
    """Show a member's webhook and its deliveries."""
    webhook = client.get_webhook(resolve_member_id(client, member_id))
    if as_json:
        print_json(webhook)
        return
    print(webhook.url)
    print(
        f"Events: {webhook.delivered_count:,} delivered, {webhook.pending_count:,} pending, "
        f"{webhook.dropped_count:,} dropped."
    )
    if webhook.last_error:
        print(f"The last attempt failed: {webhook.last_error}.")


@app.command("remove")
@pass_client
def remove_webhook(client: Client, member_id: MemberArgument) -> None:
    """Remove a member's webhook, and discard its pending events. Needs an operator token."""
    client.remove_webhook(member_id)
    print(f"{member_id} has no webhook now.")
