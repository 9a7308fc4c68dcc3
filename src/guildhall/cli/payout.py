"""guildhall payout: payment files, statements and the record of transfers for a settled month."""

from pathlib import Path
from typing import Annotated

import rich
import typer
from rich.table import Column, Table
from rich.text import Text

from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.money import format_amount
from guildhall.accounting.pay.reports import format_payments
from guildhall.accounting.pay.settlement import Payout
from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.month import MonthArgument, get_currency
from guildhall.cli.options import JsonOption, print_json
from guildhall.cli.proof import add_proof
from guildhall.client import Client
from guildhall.client.statements import create_statements, format_breakdown
from guildhall.errors import InvalidInputError
from guildhall.proofs.files import PROOF_SUFFIX, ProofFile, write_document
from guildhall.system.durable_files import write_file_atomically

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Pay the amounts of a settled month.")

MembersOption = Annotated[list[str] | None, typer.Option("--member", help="Member identifier; repeatable.")]


@app.command("list")
@pass_client
def list_payouts(client: Client, month: MonthArgument) -> None:
    """Show whether each positive amount is unpaid, requested by its member, or paid."""
    currency = get_currency(client)
    requested_ids = {payout.member_id for payout in client.list_payouts(month)}
    table = Table(*(Column(name, overflow="fold") for name in ("Member", "Amount", "State", "Reference")))
    for payment in _fetch_payments(client, month, include_paid=True):
        unpaid_state = "requested" if payment.member_id in requested_ids else "unpaid"
        table.add_row(
            payment.member_id,
            format_amount(payment.payment_cents, currency),
            "paid" if payment.is_paid else unpaid_state,
            Text(payment.payment_reference or ""),
        )
    rich.print(table)


@app.command("request")
@pass_client
def request_payout(
    client: Client, month: MonthArgument, member_id: MemberOption = None, as_json: JsonOption = False
) -> None:
    """As a member, request your settled amount. Repeating the request has no further effect."""
    payout = client.request_payout(month, resolve_member_id(client, member_id))
    if as_json:
        print_json(add_proof(client, payout.member_id, payout))
        return
    print(f"{payout.payout_id}: {format_amount(payout.amount_cents, get_currency(client))}")


@app.command("export")
@pass_client
def export_payments(
    client: Client,
    month: MonthArgument,
    output_file: Annotated[Path, typer.Argument(dir_okay=False, help="The CSV file to write.")],
    include_paid: Annotated[bool, typer.Option("--include-paid", help="Also list paid amounts.")] = False,
) -> None:
    """Write the amounts that remain to be paid as CSV."""
    currency, payments = get_currency(client), _fetch_payments(client, month, include_paid)
    output_file.parent.mkdir(parents=True, exist_ok=True)
    write_file_atomically(output_file, format_payments(payments, currency))
    print(f"Wrote {_summarize_payments(payments, currency)} to {output_file}.")


@app.command("statements")
@pass_client
def write_statements(
    client: Client,
    month: MonthArgument,
    output_directory: Annotated[
        Path, typer.Argument(file_okay=False, help="Receives MONTH-MEMBER.csv files.")
    ],
    member_ids: MembersOption = None,
) -> None:
    """Write each member's breakdown, a CSV file that traces its amount to applied updates, and a proof."""
    settlement = client.get_settlement(month)
    selected_ids = _validate_member_ids(client, member_ids) if member_ids else list(settlement.amounts)
    output_directory.mkdir(parents=True, exist_ok=True)
    currency = get_currency(client)
    breakdowns = [client.get_breakdown(month, member_id) for member_id in selected_ids]
    client.sign_checkpoint()
    for breakdown, statement in zip(
        breakdowns, create_statements(client, settlement, breakdowns), strict=True
    ):
        path = output_directory / f"{month}-{breakdown.member_id}.csv"
        write_file_atomically(path, statement)
        write_file_atomically(path.with_suffix(".txt"), format_breakdown(breakdown, currency).encode())
        write_document(path.with_suffix(PROOF_SUFFIX), ProofFile(proof=client.get_proof(breakdown.member_id)))
        print(path)


@app.command("mark-paid")
@pass_client
def mark_paid(
    client: Client,
    month: MonthArgument,
    reference: Annotated[str, typer.Option(help="The bank's reference of the transfer or batch.")],
    member_ids: MembersOption = None,
    all_unpaid: Annotated[bool, typer.Option("--all", help="Every amount that is still unpaid.")] = False,
) -> None:
    """Record completed transfers. This cannot be undone; an interrupted run can be repeated."""
    if bool(member_ids) == all_unpaid:
        raise InvalidInputError("pass either --member or --all")
    if member_ids:
        selected_ids = _validate_member_ids(client, member_ids)
    else:
        selected_ids = [payment.member_id for payment in _fetch_payments(client, month, include_paid=False)]
    payments = client.mark_all_paid(month, selected_ids, reference)
    print(f"Marked {_summarize_payments(payments, get_currency(client))} as paid.")


def _fetch_payments(client: Client, month: str, include_paid: bool) -> list[Payout]:
    # Raises NotFoundError for an unsettled month, whose empty list would look fully paid.
    client.get_settlement(month)
    payouts = client.list_payouts(month, include_unrequested=True)
    return [payout for payout in payouts if payout.payment_cents > 0 and (include_paid or not payout.is_paid)]


def _validate_member_ids(client: Client, member_ids: list[str]) -> list[str]:
    """Return member_ids without repetitions. Raises NotFoundError for an unknown one, before any write."""
    return [client.get_member(member_id).member_id for member_id in dict.fromkeys(member_ids)]


def _summarize_payments(payments: list[Payout], currency: Currency) -> str:
    total = format_amount(sum(payment.payment_cents for payment in payments), currency)
    return f"{len(payments)} payment{'' if len(payments) == 1 else 's'} totaling {total}"
