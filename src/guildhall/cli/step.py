"""guildhall step: committed steps and their entries."""

from collections import Counter
from collections.abc import Sequence
from typing import Annotated

import rich
import typer
from rich.table import Column, Table

from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.losses import describe_loss
from guildhall.cli.options import JsonOption, print_json
from guildhall.client import Client
from guildhall.schemas import Entry, Visit

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Inspect committed steps and entries.")


@app.command("show")
@pass_client
def show_step(
    client: Client,
    number: Annotated[
        int | None,
        typer.Argument(min=0, metavar="[STEP]", help="A committed step.", show_default="the latest"),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show a step with each member's verdict, score and path. A member sees only its own entry."""
    step = client.get_step(max(0, client.get_status().model_version - 1) if number is None else number)
    if as_json:
        print_json(step)
        return
    loss_text = describe_loss(step.validation_loss, step.step + 1, step.measured_version)
    print(f"Step {step.step} of {step.month}: {step.scoring} scoring, {loss_text}")
    print(f"Hash: {step.hash}")
    _print_entries("Member", [entry.member_id for entry in step.entries], step.entries)


@app.command("entries")
@pass_client
def list_entries(
    client: Client,
    member_id: MemberOption = None,
    start_step: Annotated[
        int | None, typer.Option(min=0, help="The first step of the range.", show_default="the latest steps")
    ] = None,
    step_count: Annotated[int, typer.Option(min=1, help="The length of the step range.")] = 20,
    as_json: JsonOption = False,
) -> None:
    """List one member's entries in a range of steps."""
    if start_step is None:
        start_step = max(0, client.get_status().model_version - step_count)
    entries = list(
        client.iterate_entries(resolve_member_id(client, member_id), start_step, start_step + step_count)
    )
    if as_json:
        print_json(entries)
        return
    _print_entries("Step", [str(entry.step) for entry in entries], entries)


def _print_entries(key_heading: str, keys: Sequence[str], entries: Sequence[Entry]) -> None:
    table = Table(
        Column(key_heading, overflow="fold"),
        Column("Result", overflow="fold"),
        "Profile",
        Column("Score", justify="right", no_wrap=True),
        Column("Path", overflow="fold"),
    )
    for key, entry in zip(keys, entries, strict=True):
        path = "\n".join(map(_describe_visit, entry.path))
        table.add_row(key, _describe_result(entry), str(entry.profile_version), f"{entry.score:,}", path)
    rich.print(table)
    counts = Counter(entry.status for entry in entries)
    print(f"{counts['applied']} applied, {counts['vetoed']} vetoed, {counts['skipped']} skipped.")


def _describe_result(entry: Entry) -> str:
    if entry.reason is None:
        return entry.status
    measurement = f" measured {entry.measurement:.3g}" if entry.measurement else ""
    return f"{entry.status}: {entry.reason}{measurement}"


def _describe_visit(visit: Visit) -> str:
    last_sample = visit.sample_start + visit.sample_count - 1
    exclusion = f" ({visit.excluded_count} excluded)" if visit.excluded_count else ""
    return f"{visit.node_id}, samples {visit.sample_start}-{last_sample}{exclusion}, {visit.worker}"
