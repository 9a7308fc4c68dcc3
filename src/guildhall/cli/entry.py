"""guildhall entry: verify a committed entry from the member's own data."""

from typing import Annotated

import typer

from guildhall.cli.checks import AgentConfigFiles, report_checks
from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.options import JsonOption
from guildhall.client import Client
from guildhall.config import AgentConfig, load_config

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Verify committed entries.")


@app.command("verify")
@pass_client
def verify_entry(
    client: Client,
    step: Annotated[int, typer.Argument(min=0, help="From `guildhall step entries`.")],
    config_files: AgentConfigFiles,
    member_id: MemberOption = None,
    as_json: JsonOption = False,
) -> None:
    """Recompute the member's update in a step, and compare its fingerprint and verdict with the ledger."""
    configs = [load_config(path, AgentConfig) for path in config_files]
    member_id = resolve_member_id(client, member_id)
    # Imported here, so that other commands do not load PyTorch.
    from guildhall.member import verification

    report_checks(verification.verify_entry(client, member_id, step, configs), as_json)


@app.command("verify-month")
@pass_client
def verify_month(
    client: Client,
    month: Annotated[str, typer.Argument(help="YYYY-MM.")],
    config_files: AgentConfigFiles,
    entry_count: Annotated[int, typer.Option(min=1, max=1000, help="The most entries to verify.")] = 10,
    member_id: MemberOption = None,
    as_json: JsonOption = False,
) -> None:
    """Verify random entries of a month, among the steps whose models the retention policy keeps."""
    configs = [load_config(path, AgentConfig) for path in config_files]
    member_id = resolve_member_id(client, member_id)
    from guildhall.member import month_sample

    report_checks(month_sample.verify_month(client, member_id, month, configs, entry_count), as_json)
