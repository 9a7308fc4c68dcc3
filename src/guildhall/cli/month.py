"""guildhall month: list, end, preview, settle and reproduce accounting months."""

from typing import Annotated

import rich
import typer
from rich.table import Column, Table

from guildhall.accounting.audit import audit_export
from guildhall.accounting.money import format_amount, parse_amount
from guildhall.accounting.settlement import Settlement
from guildhall.cli.audit import ExportArgument
from guildhall.cli.connection import pass_client
from guildhall.cli.options import YesOption
from guildhall.client import Client
from guildhall.errors import ConflictError, NotFoundError

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Preview, settle and reproduce months.")

MonthArgument = Annotated[str, typer.Argument(help="YYYY-MM.")]
RevenueOption = Annotated[str, typer.Option(help="In the cooperative's currency, such as 12500.00.")]


@app.command("list")
@pass_client
def list_months(client: Client) -> None:
    """Show each month's state and steps."""
    table = Table("Month", "State", "Steps")
    for month in client.list_months():
        table.add_row(month.month, month.state, _format_step_range(month.start_step, month.end_step))
    rich.print(table)


@app.command("preview")
@pass_client
def preview_settlement(client: Client, month: MonthArgument, revenue: RevenueOption) -> None:
    """Show how revenue would be divided, without recording anything."""
    currency = get_currency(client)
    _print_settlement(client.preview_settlement(month, parse_amount(revenue, currency)), currency)
    print("This is a preview; nothing was recorded.")


@app.command("end")
@pass_client
def end_month(client: Client, month: MonthArgument, is_confirmed: YesOption = False) -> None:
    """End the open month before its calendar end, which fixes its steps."""
    if not is_confirmed:
        typer.confirm(f"End {month} now? All later steps will belong to the next month.", abort=True)
    ended = client.end_month(month)
    print(f"{month} is {ended.state}. Steps: {_format_step_range(ended.start_step, ended.end_step)}.")


@app.command("settle")
@pass_client
def settle_month(
    client: Client,
    month: MonthArgument,
    revenue: RevenueOption,
    end_early: Annotated[bool, typer.Option("--end-early", help="End the month if it is open.")] = False,
    is_confirmed: YesOption = False,
) -> None:
    """Record the month's revenue and fix every member's amount. This cannot be undone."""
    currency = get_currency(client)
    revenue_cents = parse_amount(revenue, currency)
    is_open = client.get_status().open_month == month
    if is_open and not end_early:
        raise ConflictError(f"month={month} is still open; wait for its calendar end or pass --end-early")
    if not is_confirmed:
        _print_settlement(client.preview_settlement(month, revenue_cents), currency)
        if is_open:
            print("Steps that commit before you confirm will change these amounts.")
        amount = format_amount(revenue_cents, currency)
        typer.confirm(f"Settle {month} with revenue {amount}? This cannot be undone.", abort=True)
    _print_settlement(client.settle_month(month, revenue_cents, end_early), currency)
    print(f"{month} is settled.")


@app.command("show")
@pass_client
def show_settlement(client: Client, month: MonthArgument) -> None:
    """Show the recorded settlement."""
    _print_settlement(client.get_settlement(month), get_currency(client))


@app.command("reproduce")
def reproduce_settlement(month: MonthArgument, export_file: ExportArgument) -> None:
    """Recompute a settlement from the entries in an export, without a cluster."""
    report = audit_export(export_file)
    if month not in report.settlements:
        settled_months = ", ".join(report.settlements) or "none"
        raise NotFoundError(
            f"month={month!r} is not settled in {export_file}; settled months: {settled_months}"
        )
    _print_settlement(report.settlements[month], report.currency)
    print("Every recomputed amount equals the recorded settlement.")


def get_currency(client: Client) -> str:
    return client.get_cooperative().manifest.currency


def _format_step_range(start_step: int, end_step: int | None) -> str:
    if end_step is None:
        return f"from {start_step}"
    return f"{start_step} to {end_step - 1}" if start_step < end_step else "none"


def _print_settlement(settlement: Settlement, currency: str) -> None:
    number_columns = (Column(name, justify="right", no_wrap=True) for name in ("Weight", "Amount"))
    table = Table(Column("Member", overflow="fold"), *number_columns)
    for member_id, amount_cents in settlement.amounts.items():
        table.add_row(member_id, str(settlement.weights[member_id]), format_amount(amount_cents, currency))
    table.add_section()
    table.add_row("Unallocated", "", format_amount(settlement.unallocated_cents, currency))
    table.add_row("Revenue", "", format_amount(settlement.revenue_cents, currency))
    print(
        f"Month {settlement.month}. Steps: {_format_step_range(settlement.start_step, settlement.end_step)}."
    )
    rich.print(table)
    if settlement.excess_scores:
        print(
            f"max_rate_percent={settlement.max_rate_percent} lowered the weight of: "
            f"{', '.join(settlement.excess_scores)}."
        )
