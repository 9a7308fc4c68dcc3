"""guildhall explain: why a member earns nothing, or less than it could."""

from typing import Annotated

import typer

from guildhall.accounting.pay.money import parse_amount
from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.options import JsonOption, print_json
from guildhall.client import Client
from guildhall.client.statements import format_breakdown
from guildhall.errors import InvalidInputError

app = typer.Typer(add_completion=False)


@app.command()
@pass_client
def explain_earnings(
    client: Client,
    member_id: MemberOption = None,
    month: Annotated[str | None, typer.Option(help="YYYY-MM. Explain this month's amount in money.")] = None,
    revenue: Annotated[
        str | None, typer.Option(help="For a month that is not settled. Default: the latest settled revenue.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Explain why a member is not earning now, or with --month what each cause cost it in a month."""
    member_id = resolve_member_id(client, member_id)
    if month is not None:
        _explain_month(client, member_id, month, revenue, as_json)
    elif revenue is not None:
        raise InvalidInputError("--revenue requires --month")
    else:
        _explain_latest_steps(client, member_id, as_json)


def _explain_month(client: Client, member_id: str, month: str, revenue: str | None, as_json: bool) -> None:
    currency = client.get_cooperative().currency
    if revenue is None and not any(each.is_settled for each in client.list_months()):
        raise InvalidInputError("no month is settled yet; state an expected revenue, such as --revenue 10000")
    revenue_cents = None if revenue is None else parse_amount(revenue, currency)
    breakdown = client.get_breakdown(month, member_id, revenue_cents)
    if as_json:
        print_json(breakdown)
    else:
        print(format_breakdown(breakdown, currency), end="")


def _explain_latest_steps(client: Client, member_id: str, as_json: bool) -> None:
    explanation = client.explain_earnings(member_id)
    if as_json:
        print_json(explanation)
        return
    print(
        f"{explanation.applied_count:,} of the latest {explanation.entry_count:,} entries were applied, "
        f"with a net score of {explanation.net_score:,}."
    )
    for cause in explanation.causes:
        print(f"- {cause.message}")
    # The samples of excluded_tasks belong to entries that are counted already.
    explained_count = sum(each.entry_count for each in explanation.causes if each.code != "excluded_tasks")
    if ended_count := explanation.entry_count - explanation.applied_count - explained_count:
        print(f"{ended_count:,} of these entries were skipped for causes that have ended.")
    if not explanation.causes:
        print("No skip, veto or discount limits the earnings now.")
    print("To see what a whole month paid and why, add --month YYYY-MM.")
