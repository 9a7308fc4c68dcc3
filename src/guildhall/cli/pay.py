"""guildhall pay: the limits on pay, and which members reach them."""

from typing import Annotated, Any

import rich
import typer
from msgspec import UNSET
from msgspec.structs import replace
from rich.table import Column, Table

from guildhall.accounting.control.pay_rules import MEMBER_TABLE_NAMES, PayRules
from guildhall.cli.connection import pass_client
from guildhall.cli.options import JsonOption, print_json
from guildhall.cli.training import AssignmentsArgument, apply_assignments, print_fields
from guildhall.client import Client
from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.schemas.pay_schemas import PayRulesInfo, Standing, describe_findings

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Show and change the limits on pay.")


@app.command("rules")
@pass_client
def show_rules(client: Client) -> None:
    """Show the pay rules in force, and any that are scheduled."""
    _print_rules(client.get_pay_rules())


@app.command("adopt")
@pass_client
def adopt_rules(client: Client, assignments: AssignmentsArgument = None) -> None:
    """Adopt or change the pay rules from the next month on, for example: max_rate_percent=200."""
    info = _fill_settlement_rules(client.get_pay_rules())
    rules = info.scheduled or info.current or PayRules(settlement_rule="smoothed")
    _print_rules(client.schedule_pay_rules(change_rules(rules, assignments or []), info.version))


@app.command("standings")
@pass_client
def show_standings(
    client: Client,
    shows_all: Annotated[bool, typer.Option("--all", help="Include members without a finding.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Show discounted members, and findings such as repeats, copies and overlap with the validation pool."""
    standings = [each for each in client.list_standings() if shows_all or each.findings or each.discount]
    if as_json:
        print_json(standings)
    elif standings:
        rich.print(_create_table(standings))
    else:
        print("No discounts or findings.")


def change_rules(rules: PayRules, assignments: list[str]) -> PayRules:
    rules = apply_assignments(_replace_empty_tables(rules, {}), assignments)
    # Clients of release 0.4.0 refuse rules with these keys.
    return _replace_empty_tables(rules, UNSET)


def _replace_empty_tables(rules: PayRules, value: Any) -> PayRules:
    return replace(rules, **{name: getattr(rules, name) or value for name in MEMBER_TABLE_NAMES})


def _create_table(standings: list[Standing]) -> Table:
    number_columns = (Column(name, justify="right") for name in ("Quota", "Discount"))
    table = Table(Column("Member", overflow="fold"), *number_columns, "Findings")
    for standing in standings:
        findings = list(describe_findings(standing).values())
        if standing.copied_member_id:
            findings.append(f"the latest copy matched {standing.copied_member_id}")
        discount = f"{standing.discount / DISCOUNT_SCALE:.1%}"
        if standing.norm_discount:
            findings.append(
                f"the norms cause {standing.norm_discount / DISCOUNT_SCALE:.1%}, which lowers no pay for a "
                "protected node or with other task kinds"
            )
        table.add_row(standing.member_id, str(standing.quota), discount, "\n".join(findings))
    return table


def _fill_settlement_rules(info: PayRulesInfo) -> PayRulesInfo:
    """Name the rule where a schedule, or a release before 0.3.0, has omitted it."""
    current = (info.current or PayRules()).fill_settlement_rule("monthly")
    return replace(
        info,
        current=info.current and current,
        scheduled=info.scheduled and info.scheduled.fill_settlement_rule(current.settlement_rule),
    )


def _print_rules(info: PayRulesInfo) -> None:
    info = _fill_settlement_rules(info)
    if info.current:
        print("In force:")
        print_fields(info.current)
    else:
        print(
            "No pay rules are in force." + ("" if info.scheduled else " Adopt them with: guildhall pay adopt")
        )
    if info.scheduled:
        print(f"From {info.first_scheduled_month}:")
        print_fields(info.scheduled)
