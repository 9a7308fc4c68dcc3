"""guildhall trial: measure what a draft profile would cost, without applying it."""

import time
from pathlib import Path
from typing import Annotated

import typer

from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.money import format_amount, parse_amount
from guildhall.accounting.profiles import describe_rule
from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.options import JsonOption, print_json
from guildhall.client import Client
from guildhall.member.profile_file import read_draft
from guildhall.schemas.trials import DEFAULT_UPDATE_COUNT, MAX_UPDATE_COUNT, TrialReport

POLL_INTERVAL_SECONDS = 1.0

app = typer.Typer(
    add_completion=False, no_args_is_help=True, help="Measure the cost of a draft profile. Vetoes nothing."
)


@app.command("start")
@pass_client
def start_trial(
    client: Client,
    file: Annotated[Path, typer.Argument(help="The draft profile's TOML file.")],
    update_count: Annotated[
        int, typer.Option(min=1, max=MAX_UPDATE_COUNT, help="The trial ends after this many updates.")
    ] = DEFAULT_UPDATE_COUNT,
) -> None:
    """Try a draft on your next updates. This replaces any earlier trial."""
    draft = read_draft(file)
    client.start_trial(draft.member_id, draft.rules, update_count)
    print(f"Started a trial. The rules of {file} are not in force, and veto nothing.")
    print("See its report with: guildhall trial show --wait")


@app.command("show")
@pass_client
def show_trial(
    client: Client,
    member_id: MemberOption = None,
    revenue: Annotated[
        str | None, typer.Option(help="The cooperative's monthly revenue. Default: the latest settled one.")
    ] = None,
    should_wait: Annotated[
        bool, typer.Option("--wait", help="Wait until the trial has ended, or no node permits it.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Report on the latest trial."""
    member_id, currency = resolve_member_id(client, member_id), client.get_cooperative().currency
    revenue_cents = None if revenue is None else parse_amount(revenue, currency)
    report = client.get_trial(member_id, revenue_cents)
    while should_wait and report.state == "running" and not _is_refused(client, member_id, report):
        time.sleep(POLL_INTERVAL_SECONDS)
        report = client.get_trial(member_id, revenue_cents)
    if as_json:
        print_json(report)
    else:
        _print_report(report, currency)


@app.command("stop")
@pass_client
def stop_trial(client: Client) -> None:
    """End the trial early. Its report remains."""
    print(f"The trial is {client.stop_trial(resolve_member_id(client, None)).state}.")


def _is_refused(client: Client, member_id: str, report: TrialReport) -> bool:
    if not report.refusing_node_ids:
        return False
    nodes = client.get_member(member_id).nodes.values()
    usable_ids = {node.node_id for node in nodes if node.certificate_serials and node.sample_count}
    return usable_ids <= set(report.refusing_node_ids)


def _print_report(report: TrialReport, currency: Currency) -> None:
    print(f"The trial is {report.state}. Its rules are not in force.")
    print(f"Updates evaluated: {report.evaluated_count} of {report.update_count}")
    if report.veto_fraction is not None:
        print(f"Would be vetoed: {report.veto_fraction:.0%}")
    for rule, count in zip(report.rules, report.vetoed_counts_by_rule, strict=True):
        print(f"  {count} by {describe_rule(rule)}")
    if report.excluded_sample_count:
        print(f"Samples that would be omitted: {report.excluded_sample_count:,} of {report.sample_count:,}")
    if report.evaluated_count:
        print(f"Forgone credit: {report.forgone_credit:,} of {report.earned_credit:,} net score units")
    if report.forgone_pay_fraction is not None:
        print(f"Estimated cost: {report.forgone_pay_fraction:.0%} of your pay")
        if report.forgone_cents is None:
            print("No month is settled yet. For the cost in money, add a revenue such as --revenue 10000.")
        else:
            cost, amount, revenue = (
                format_amount(cents or 0, currency)
                for cents in (report.forgone_cents, report.amount_cents, report.revenue_cents)
            )
            print(f"In a month with a revenue of {revenue}, you would lose about {cost} of your {amount}.")
    for note in report.notes:
        print(note)
