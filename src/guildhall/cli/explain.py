"""guildhall explain: why a member earns nothing, or less than it could."""

import typer

from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.options import JsonOption, print_json
from guildhall.client import Client

app = typer.Typer(add_completion=False)


@app.command()
@pass_client
def explain_earnings(client: Client, member_id: MemberOption = None, as_json: JsonOption = False) -> None:
    """Explain why a member is not earning, from its nodes, latest entries and discount."""
    explanation = client.explain_earnings(resolve_member_id(client, member_id))
    if as_json:
        print_json(explanation)
        return
    print(
        f"{explanation.applied_count:,} of the latest {explanation.entry_count:,} entries were applied, "
        f"with a net score of {explanation.net_score:,}."
    )
    for cause in explanation.causes:
        print(f"- {cause.message}")
    if not explanation.causes:
        print("There are no skips, vetoes or discounts.")
