"""guildhall audit: verify an export without a cluster."""

from pathlib import Path
from typing import Annotated

import typer

from guildhall.accounting.audit import AuditReport, audit_export
from guildhall.cli.options import JsonOption, print_json
from guildhall.errors import InvalidInputError

app = typer.Typer(add_completion=False)

ExportArgument = Annotated[Path, typer.Argument(help="A file written by `guildhall export`.")]


@app.command()
def audit_ledger(
    export_file: ExportArgument,
    extends: Annotated[
        Path | None, typer.Option(help="An earlier export, whose contents this one must retain.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Verify an exported ledger offline. Exits with status 1 at the first violation."""
    report = audit_export(export_file, audit_export(extends) if extends else None)
    if not report.has_chain:
        raise InvalidInputError(
            f"{export_file} is a treasurer's export, which has no hash chain: "
            "use `guildhall month reproduce`, or export with an auditor or operator token"
        )
    if as_json:
        print_json(report)
    else:
        _print_report(report)


def _print_report(report: AuditReport) -> None:
    step_count = report.head.model_version
    entry_counts = ", ".join(f"{count} {status}" for status, count in report.entry_counts.items())
    print(f"Hash chain:   {step_count} steps, ending in {report.head.hash}")
    print(f"Fingerprints: {report.fingerprinted_step_count} of {step_count} steps")
    print(f"Entries:      {entry_counts}")
    print(f"Control log:  {report.event_count} events, and {len(report.pending_events)} pending")
    print(f"Settlements:  {len(report.settlements)}, with {len(report.payouts)} payouts")
    for step in report.restored_steps:
        print(f"Note: the ledger was restored from a backup before step {step}.")
    for step in report.model_change_steps:
        print(f"Note: step {step} changed the model. The operator supplied its weights.")
    if unchecked_count := step_count - report.fingerprinted_step_count - len(report.model_change_steps):
        print(f"Note: the export lacks the weights for {unchecked_count} steps, whose updates are unchecked.")
    for statement in report.unverified:
        print(f"Not verified: {statement}.")
    print("No violation found.")
