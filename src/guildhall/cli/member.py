"""guildhall member: admit, remove and inspect members."""

import statistics
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import rich
import typer
from rich.table import Column, Table

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import LONG_SAMPLE_RATIO, is_limit_low
from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.options import JsonOption, YesOption, print_json
from guildhall.cli.pay import change_rules
from guildhall.cli.token import create_token_file
from guildhall.client import Client
from guildhall.errors import ConflictError, InvalidInputError
from guildhall.member.keys import describe_missing_keys
from guildhall.schemas import MemberInfo, NodeInfo
from guildhall.schemas.pay_schemas import PayRulesInfo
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
        print(_describe_size(member))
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
    max_sample_count: Annotated[
        int | None, typer.Argument(help="The verified number of samples, as `node data` prints it. Not rows.")
    ] = None,
    mean_token_count: Annotated[
        int | None,
        typer.Option("--tokens", help="The mean tokens per sample, from `node data --count-tokens`."),
    ] = None,
    task: Annotated[str | None, typer.Option(help="The task of the member's rows.")] = None,
    is_removed: Annotated[bool, typer.Option("--remove", help="Treat the size as unverified again.")] = False,
) -> None:
    """Record a member's verified size, length and task. Without a size, its quota is at most the equal share.

    The size counts at once, and the length and the task from the next month.
    """
    has_size, has_details = max_sample_count is not None, (mean_token_count, task) != (None, None)
    if (is_removed and has_size) or not (is_removed or has_size or has_details):
        raise InvalidInputError("pass either max_sample_count or --remove, or only --tokens or --task")
    if max_sample_count is not None and max_sample_count < 1:
        raise InvalidInputError(f"{max_sample_count=} must be at least 1")
    member = client.get_member(member_id)
    if has_details:
        info = _record_length_and_task(client, member_id, mean_token_count, task)
        print(f"From {info.first_scheduled_month}, the pay rules have these values for {member_id}:")
        _print_length_and_task(member_id, info.scheduled or PayRules())
    if has_size or is_removed:
        member = client.set_sample_limit(member_id, max_sample_count)
        print(_describe_size(member))
    if has_size and mean_token_count is None and member.mean_token_count:
        _warn_of_unrecorded_length(client, member)


def _record_length_and_task(
    client: Client, member_id: str, mean_token_count: int | None, task: str | None
) -> PayRulesInfo:
    values = {"mean_token_counts": mean_token_count, "member_tasks": task}
    assignments = [f"{name}.{member_id}={value}" for name, value in values.items() if value is not None]
    while True:
        info = client.get_pay_rules()
        if not (rules := info.scheduled or info.current):
            raise InvalidInputError("a length or task needs pay rules; adopt them with: guildhall pay adopt")
        defaults = []
        if mean_token_count is not None and not rules.default_token_count:
            if not (median_count := _find_median_token_count(client)):
                raise InvalidInputError(
                    "no node has reported a length, so --tokens needs the other members' mean first: "
                    "guildhall pay adopt default_token_count=COUNT"
                )
            defaults = [f"default_token_count={median_count}"]
        try:
            return client.schedule_pay_rules(change_rules(rules, defaults + assignments), info.version)
        except ConflictError:
            # Another member's values may have been recorded meanwhile.
            if client.get_pay_rules().version == info.version:
                raise


def _find_median_token_count(client: Client) -> int:
    counts = [each.mean_token_count for each in client.list_members() if each.is_enrolled]
    return statistics.median_low([count for count in counts if count] or [0])


def _print_length_and_task(member_id: str, rules: PayRules) -> None:
    if token_count := (rules.mean_token_counts or {}).get(member_id):
        print(f"{token_count} tokens per sample, against default_token_count={rules.default_token_count}")
    if task := (rules.member_tasks or {}).get(member_id):
        print(f"task={task}")


def _warn_of_unrecorded_length(client: Client, member: MemberInfo) -> None:
    info = client.get_pay_rules()
    if (rules := info.scheduled or info.current) and member.member_id not in (rules.mean_token_counts or {}):
        median_count = _find_median_token_count(client)
        if member.mean_token_count > LONG_SAMPLE_RATIO * median_count:
            print(
                f"Its nodes report {member.mean_token_count} tokens per sample, and the median member's "
                f"{median_count}. With a verified size, that length counts only if you record it: --tokens"
            )


def _describe_size(member: MemberInfo) -> str:
    limit = member.max_sample_count
    reported_count = sum(node.sample_count for node in member.nodes.values() if node.certificate_serials)
    report = f"Its nodes report {reported_count:,}." if reported_count else "No node has reported data yet."
    if limit is None:
        return f"The number of samples of {member.member_id} is not verified. {report}"
    text = f"At most {limit:,} samples of {member.member_id} count toward its quota. {report}"
    if is_limit_low(limit, reported_count):
        text += (
            f"\nThe limit is only {limit / reported_count:.0%} of that, and can lower its pay as much. It "
            "counts samples, as `guildhall node data` prints them, and a long row gives several samples."
        )
    return text


@app.command("remove")
@pass_client
def remove_member(client: Client, member_id: MemberArgument, is_confirmed: YesOption = False) -> None:
    """End a membership. The member keeps its credit, and its tokens still request its payouts."""
    client.get_member(member_id)
    if not is_confirmed:
        typer.confirm(f"Remove {member_id}? Later steps will not visit or credit it.", abort=True)
    client.remove_member(member_id)
    print(f"Removed {member_id}. It keeps its credit.")
