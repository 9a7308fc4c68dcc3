"""guildhall month: list, end, preview, adjust, settle and reproduce accounting months."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Literal

import rich
import typer
from rich.table import Column, Table

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.control.adjustments import Adjustment, select_effective_adjustments
from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.money import format_amount, parse_amount
from guildhall.accounting.pay.settlement import Settlement
from guildhall.cli.audit import ExportArgument
from guildhall.cli.connection import pass_client
from guildhall.cli.options import YesOption
from guildhall.cli.revenues import confirm_revenue, create_unattended_error, read_revenue_lines
from guildhall.client import Client
from guildhall.errors import ConflictError, InvalidInputError, NotFoundError

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Preview, settle and reproduce months.")

MonthArgument = Annotated[str, typer.Argument(help="YYYY-MM.")]
RevenueOption = Annotated[str | None, typer.Option(help="In the cooperative's currency, such as 12500.00.")]
RevenueFileOption = Annotated[
    Path | None,
    typer.Option(dir_okay=False, help="A file that holds only the revenue, instead of --revenue."),
]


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
def preview_settlement(
    client: Client,
    month: MonthArgument,
    revenue: RevenueOption = None,
    revenue_file: RevenueFileOption = None,
) -> None:
    """Show how revenue would be divided, without recording anything."""
    currency = get_currency(client)
    revenue_cents = _read_revenue(revenue, revenue_file, currency)
    _print_settlement(client.preview_settlement(month, revenue_cents), currency)
    print("This is a preview; nothing was recorded.")


@app.command("end")
@pass_client
def end_month(client: Client, month: MonthArgument, is_confirmed: YesOption = False) -> None:
    """End the open month before its calendar end, which fixes its steps."""
    if not is_confirmed:
        typer.confirm(f"End {month} now? All later steps will belong to the next month.", abort=True)
    ended = client.end_month(month)
    print(f"{month} is {ended.state}. Steps: {_format_step_range(ended.start_step, ended.end_step)}.")


@app.command("adjust")
@pass_client
def adjust_member(
    client: Client,
    month: MonthArgument,
    member_id: Annotated[str, typer.Argument(help="The member's identifier.")],
    discount_percent: Annotated[
        int, typer.Option("--discount", help="In percent. 100 excludes the member, and 0 revokes a decision.")
    ],
    reason: Annotated[str, typer.Option(help="The member sees it, and the settlement retains it.")],
) -> None:
    """As the operator, discount or exclude a member's month before it is settled."""
    print(_describe_adjustment(client.adjust_member(month, member_id, discount_percent, reason)))


@app.command("adjustments")
@pass_client
def list_adjustments(client: Client, month: MonthArgument) -> None:
    """Show the operator's decisions on a month, in order. A member's last one counts."""
    print(
        "\n".join(map(_describe_adjustment, client.list_adjustments(month))) or f"{month} has no adjustments."
    )


@app.command("settle")
@pass_client
def settle_month(
    client: Client,
    month: MonthArgument,
    revenue: RevenueOption = None,
    revenue_file: RevenueFileOption = None,
    end_early: Annotated[bool, typer.Option("--end-early", help="End the month if it is open.")] = False,
    is_confirmed: YesOption = False,
) -> None:
    """Record the month's revenue and fix every member's amount. This cannot be undone.

    --yes requires --revenue-file, whose content a shell cannot change.
    """
    if is_confirmed and revenue is not None:
        raise create_unattended_error("--revenue")
    currency = get_currency(client)
    revenue_cents = _read_revenue(revenue, revenue_file, currency)
    is_open = client.get_status().open_month == month
    if is_open and not end_early:
        raise ConflictError(f"month={month} is still open; wait for its calendar end or pass --end-early")
    if not is_confirmed:
        _print_settlement(client.preview_settlement(month, revenue_cents), currency)
        if is_open:
            print("Steps that commit before you confirm will change these amounts.")
        print("A settlement cannot be undone.")
        confirm_revenue(month, revenue_cents, currency)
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
    _print_settlement(report.settlements[month], Currency(report.currency, report.currency_decimal_count))
    for statement in report.unverified:
        print(f"Not verified: {statement}.")
    print("Every recomputed amount equals the recorded settlement.")


@app.command("confirm-currency")
@pass_client
def confirm_currency(
    client: Client,
    decimal_count: Annotated[
        Literal[0, 2], typer.Option("--decimals", help="The decimal places with which you have settled.")
    ],
    is_confirmed: YesOption = False,
) -> None:
    """After an upgrade, record the decimal places of COP, HUF, IDR or RSD. This cannot be undone."""
    currency = Currency(get_currency(client).code, decimal_count)
    if not is_confirmed:
        for month in client.list_months():
            if month.is_settled:
                revenue_cents = client.get_settlement(month.month).revenue_cents
                print(f"{month.month}: {format_amount(revenue_cents, currency)}")
        typer.confirm("Does every revenue above match your accounts? This cannot be undone.", abort=True)
    client.confirm_currency(decimal_count)
    print(f"{currency.code} has {decimal_count} decimal places.")


def get_currency(client: Client) -> Currency:
    return client.get_cooperative().currency


def _read_revenue(revenue: str | None, revenue_file: Path | None, currency: Currency) -> int:
    if revenue is not None and revenue_file is None:
        return parse_amount(revenue, currency)
    if revenue is not None or revenue_file is None:
        raise InvalidInputError("pass either --revenue or --revenue-file")
    if len(lines := read_revenue_lines(revenue_file)) > 1:
        raise InvalidInputError(f"{revenue_file} has {len(lines)} lines; expected only the revenue")
    return parse_amount(lines[0], currency)


def _describe_adjustment(adjustment: Adjustment) -> str:
    actions = {0: "restored the full weight of", 100: "excluded"}
    action = actions.get(
        adjustment.discount_percent, f"removed {adjustment.discount_percent}% of the weight of"
    )
    decision_time = datetime.fromtimestamp(adjustment.timestamp, UTC)
    return (
        f"{decision_time:%Y-%m-%d %H:%M} UTC: the operator {action} {adjustment.member_id}. "
        f"Reason: {adjustment.reason}"
    )


def _format_step_range(start_step: int, end_step: int | None) -> str:
    if end_step is None:
        return f"from {start_step}"
    return f"{start_step} to {end_step - 1}" if start_step < end_step else "none"


def _print_settlement(settlement: Settlement, currency: Currency) -> None:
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
    for adjustment in select_effective_adjustments(settlement.adjustments).values():
        print(_describe_adjustment(adjustment))
    for month, log in (settlement.earlier_adjustments or {}).items():
        for adjustment in select_effective_adjustments(log).values():
            print(f"For the training of {month}: {_describe_adjustment(adjustment)}")
    if settlement.settlement_rule == "smoothed" and settlement.start_step == settlement.end_step > 0:
        print("This month has no training, so it pays for the latest months that had some.")
