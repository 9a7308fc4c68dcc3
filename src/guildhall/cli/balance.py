"""guildhall balance: members' credit and penalty."""

import rich
import typer
from rich.table import Column, Table

from guildhall.cli.connection import MemberOption, pass_client
from guildhall.cli.options import JsonOption, print_json
from guildhall.client import Client
from guildhall.schemas import BalanceTable, Totals

app = typer.Typer(add_completion=False)


@app.command()
@pass_client
def show_balances(client: Client, member_id: MemberOption = None, as_json: JsonOption = False) -> None:
    """Show a member's credit and penalty, or all members' for a token that belongs to none."""
    if member_id := member_id or client.get_identity().member_id:
        balance = client.get_balance(member_id)
        balances = BalanceTable(balance.model_version, {member_id: Totals(balance.credit, balance.penalty)})
    else:
        balances = client.get_balances()
    if as_json:
        print_json(balances)
        return
    number_columns = (Column(name, justify="right", no_wrap=True) for name in ("Credit", "Penalty", "Net"))
    table = Table(Column("Member", overflow="fold"), *number_columns)
    for name, totals in balances.balances.items():
        table.add_row(
            name, f"{totals.credit:,}", f"{totals.penalty:,}", f"{totals.credit - totals.penalty:,}"
        )
    print(f"Totals at model version {balances.model_version}, in units of 1e-9 validation loss.")
    rich.print(table)
