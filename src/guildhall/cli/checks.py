"""The option and the output that the commands which read a member's own data share."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import typer

from guildhall.cli.options import print_json
from guildhall.member.checks import Check

AgentConfigFiles = Annotated[
    list[Path], typer.Option("--config", help="An agent configuration. Repeat the option for each node.")
]

_STATUS_COLORS = {"ok": "green", "warning": "yellow", "failed": "red", "skipped": "yellow"}


def report_checks(checks: Iterable[Check], as_json: bool) -> None:
    """Print each check as it arrives, or one JSON array. Exit with status 1 if any failed."""
    completed = []
    for check in checks:
        completed.append(check)
        if not as_json:
            status = typer.style(f"{check.status:8}", fg=_STATUS_COLORS[check.status])
            typer.echo(f"{status}{check.name}: {check.detail}")
    if as_json:
        print_json(completed)
    if any(check.status == "failed" for check in completed):
        raise typer.Exit(1)
