"""guildhall restore: what the operator, the treasurer and the members do after `ledger restore`."""

from pathlib import Path
from typing import Annotated

import rich
import typer
from rich.table import Column, Table

from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.money import format_amount, parse_amount
from guildhall.accounting.pay.payment_file import read_payments
from guildhall.cli.confirmation import confirm_profile, format_nodes
from guildhall.cli.connection import pass_client
from guildhall.cli.month import get_currency
from guildhall.cli.options import JsonOption, YesOption, print_json
from guildhall.cli.payout import MembersOption
from guildhall.cli.revenues import confirm_revenue, create_unattended_error, read_revenue_lines
from guildhall.cli.token import TOKEN_ID_LENGTH, find_token, recover_operator_token
from guildhall.client import Client
from guildhall.errors import InvalidInputError
from guildhall.schemas import RestoreStatus

app = typer.Typer(
    add_completion=False, no_args_is_help=True, help="Resume service after `guildhall ledger restore`."
)

app.command("token")(recover_operator_token)


@app.command("status")
@pass_client
def show_status(client: Client, as_json: JsonOption = False) -> None:
    """List the suspended tokens, and the members that await review or confirmation."""
    status = client.get_restore_status()
    if as_json:
        print_json(status)
        return
    table = Table("Awaits", "Kind", Column("Member", overflow="fold"), Column("ID", overflow="fold"))
    for token in status.suspended_tokens:
        table.add_row("review", f"{token.role} token", token.member_id, token.token_sha256[:TOKEN_ID_LENGTH])
    for member in client.list_members():
        if member.is_enrolled and member.needs_review:
            table.add_row("review", "member and nodes", member.member_id, format_nodes(member))
    for member_id in status.suspended_webhook_member_ids:
        table.add_row("review", "webhook", member_id)
    for member_id in status.unconfirmed_member_ids:
        table.add_row("confirmation", "profile", member_id)
    if table.rows:
        rich.print(table)
    _print_summary(status)


@app.command("reinstate")
@pass_client
def reinstate_credentials(
    client: Client,
    member_ids: MembersOption = None,
    token_ids: Annotated[list[str] | None, typer.Option("--token", help="Token ID; repeatable.")] = None,
    include_all: Annotated[bool, typer.Option("--all", help="Every suspended member and token.")] = False,
    is_confirmed: YesOption = False,
) -> None:
    """As the operator, accept members with their node certificates, and tokens. Repeat revocations first."""
    if bool(member_ids or token_ids) == include_all:
        raise InvalidInputError("pass either --all, or any of --member and --token")
    if include_all:
        status = client.get_restore_status()
        member_ids = status.unreviewed_member_ids
        tokens = status.suspended_tokens
    else:
        member_ids = member_ids or []
        known_tokens = client.list_tokens()
        tokens = [find_token(known_tokens, token_id) for token_id in token_ids or []]
    if not is_confirmed:
        typer.confirm(
            f"Have you checked that none of these {len(member_ids)} members, their nodes, their webhooks and "
            f"{len(tokens)} tokens was removed or revoked after the backup, by you or by its holder?",
            abort=True,
        )
    _print_summary(client.reinstate_credentials(member_ids, [token.token_sha256 for token in tokens]))


app.command("confirm")(confirm_profile)


@app.command("reconcile")
@pass_client
def reconcile_payments(
    client: Client,
    settlements: Annotated[
        list[str] | None,
        typer.Option("--settled", help="MONTH=REVENUE of a month settled after the backup; repeatable."),
    ] = None,
    settled_file: Annotated[
        Path | None,
        typer.Option(dir_okay=False, help="One MONTH=REVENUE per line; --yes requires this form."),
    ] = None,
    payment_files: Annotated[
        list[Path] | None,
        typer.Option("--payments", help="A payout export with the references of the transfers; repeatable."),
    ] = None,
    accept_differences: Annotated[
        bool, typer.Option("--accept-differences", help="Allow amounts that the payments do not confirm.")
    ] = False,
    is_confirmed: YesOption = False,
) -> None:
    """As the treasurer, record every settlement and payment since the backup, and allow new ones."""
    if is_confirmed and settlements:
        raise create_unattended_error("--settled")
    currency = get_currency(client)
    file_lines = read_revenue_lines(settled_file) if settled_file else []
    revenues = _parse_revenues([*(settlements or []), *file_lines], currency)
    payments = [payment for path in payment_files or [] for payment in read_payments(path)]
    summary = f"{len(revenues)} settlements and {len(payments)} payments"
    if not is_confirmed:
        for month, revenue_cents in revenues.items():
            confirm_revenue(month, revenue_cents, currency)
        typer.confirm(f"Do the bank's records show nothing since the backup but these {summary}?", abort=True)
    differences = client.reconcile_payments(revenues, payments, accept_differences)
    for month in sorted({payout.month for payout in differences}):
        _print_differences(client, month, currency)
    print(f"Recorded {summary}.")


def _print_differences(client: Client, month: str, currency: Currency) -> None:
    settled_amounts = client.get_settlement(month).amounts
    for payout in client.list_payouts(month, include_unrequested=True):
        if payout.payment_cents != (settled_cents := settled_amounts.get(payout.member_id, 0)):
            state = "paid" if payout.is_paid else "due"
            amount, settled = (
                format_amount(cents, currency) for cents in (payout.payment_cents, settled_cents)
            )
            print(f"{payout.payout_id}: {state} {amount}, settled {settled}")


def _parse_revenues(settlements: list[str], currency: Currency) -> dict[str, int]:
    revenues: dict[str, int] = {}
    for text in settlements:
        month, separator, revenue = map(str.strip, text.partition("="))
        if not separator or month in revenues:
            raise InvalidInputError(f"settlement={text!r} must be MONTH=REVENUE, once per month")
        revenues[month] = parse_amount(revenue, currency)
    return revenues


def _print_summary(status: RestoreStatus) -> None:
    if status.step is None:
        print("The ledger was not restored from a backup.")
        return
    print(f"Restored before step {status.step}.")
    print(f"To review: {len(status.unreviewed_member_ids)} members, {len(status.suspended_tokens)} tokens")
    print(f"To confirm: {len(status.unconfirmed_member_ids)} profiles")
    print(f"Payments: {'to be reconciled' if status.needs_reconciliation else 'reconciled'}")
