"""guildhall member: admit, remove and inspect members."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import rich
import typer
from rich.table import Column, Table

from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.options import JsonOption, YesOption, print_json
from guildhall.cli.token import create_token_file
from guildhall.client import Client
from guildhall.errors import InvalidInputError
from guildhall.member.keys import describe_missing_keys
from guildhall.schemas import NodeInfo
from guildhall.transport.certificates import get_serial_expiry

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Admit, remove and inspect members.")

MemberArgument = Annotated[str, typer.Argument(help="The member's identifier.")]


@app.command("list")
@pass_client
def list_members(client: Client, as_json: JsonOption = False) -> None:
    """List the members, departed ones included."""
    members = client.list_members()
    if as_json:
        print_json(members)
        return
    table = Table(Column("Member", overflow="fold"), "State", "Nodes", Column("Samples", justify="right"))
    for member in members:
        node_count = sum(bool(node.certificate_serials) for node in member.nodes.values())
        state = "enrolled" if member.is_enrolled else "departed"
        table.add_row(member.member_id, state, str(node_count), f"{member.sample_count:,}")
    rich.print(table)


@app.command("show")
@pass_client
def show_member(client: Client, member_id: MemberOption = None, as_json: JsonOption = False) -> None:
    """Show a member's nodes."""
    member = client.get_member(resolve_member_id(client, member_id))
    if as_json:
        print_json(member)
        return
    print(f"{member.member_id} {'is enrolled' if member.is_enrolled else 'has departed'}.")
    if not member.recovery_key:
        print(describe_missing_keys(member.member_id))
    if member.max_sample_count:
        print(f"At most {member.max_sample_count:,} samples count toward its quota.")
    table = Table(Column("Node", overflow="fold"), "Certificate", Column("Samples", justify="right"))
    for node in member.nodes.values():
        table.add_row(node.node_id, _describe_certificate(node.certificate_serials), _describe_samples(node))
    rich.print(table)


def _describe_samples(node: NodeInfo) -> str:
    if node.sample_count:
        return f"{node.sample_count:,}"
    return "no usable data" if node.dataset_digest else "not reported"


def _describe_certificate(serials: tuple[str, ...]) -> str:
    if not serials:
        return "revoked"
    if (expiry_time := get_serial_expiry(serials[-1])) is None:
        return "enrolled; expiry unknown"
    return f"{'valid until' if expiry_time > datetime.now(UTC) else 'expired on'} {expiry_time:%Y-%m-%d}"


@app.command("admit")
@pass_client
def admit_member(
    client: Client,
    member_id: MemberArgument,
    token_output: Annotated[
        Path | None, typer.Option(help="Also write a member token to this new file.")
    ] = None,
) -> None:
    """Admit a new member, or readmit a departed one."""
    if token_output is None:
        member = client.admit_member(member_id)
        print(
            f"Admitted {member_id}. Issue its token with: guildhall token issue member --member {member_id}"
        )
    else:
        with create_token_file(token_output) as file:
            member = client.admit_member(member_id)
            print(client.issue_token("member", member_id).token, file=file)
        print(f"Admitted {member_id}. Its token is in {token_output}.")
    if member.needs_review:
        print(
            "A restore has suspended its nodes. Check them, and then run: "
            f"guildhall restore reinstate --member {member_id}"
        )


@app.command("limit")
@pass_client
def set_sample_limit(
    client: Client,
    member_id: MemberArgument,
    max_sample_count: Annotated[int | None, typer.Argument(help="The verified number of samples.")] = None,
    is_removed: Annotated[bool, typer.Option("--remove", help="Treat the size as unverified again.")] = False,
) -> None:
    """Record a member's verified size. Without one, its quota is at most the equal share."""
    if is_removed != (max_sample_count is None):
        raise InvalidInputError("pass either max_sample_count or --remove")
    member = client.set_sample_limit(member_id, max_sample_count)
    print(f"{member.sample_count:,} samples of {member_id} now count toward its quota.")


@app.command("remove")
@pass_client
def remove_member(client: Client, member_id: MemberArgument, is_confirmed: YesOption = False) -> None:
    """End a membership. The member keeps its credit, and its tokens still request its payouts."""
    client.get_member(member_id)
    if not is_confirmed:
        typer.confirm(f"Remove {member_id}? Later steps will not visit or credit it.", abort=True)
    client.remove_member(member_id)
    print(f"Removed {member_id}. It keeps its credit.")
