"""guildhall audit: verify an export without a cluster, or follow a running ledger."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer

from guildhall.accounting.audit.exports import AuditReport, audit_export
from guildhall.cli.connection import (
    API_URL_OPTION,
    CA_FILE_OPTION,
    TOKEN_FILE_OPTION,
    create_client,
    read_token,
)
from guildhall.cli.options import JsonOption, print_json
from guildhall.cli.proof import ServiceKeyOption
from guildhall.client import Client
from guildhall.errors import InvalidInputError
from guildhall.ledger.data_directory import lock_data_directory
from guildhall.proofs.verification.auditor import CheckpointAuditor

app = typer.Typer(add_completion=False)

_EXPORT_HELP = "A file written by `guildhall export`."
ExportArgument = Annotated[Path, typer.Argument(help=_EXPORT_HELP)]


@app.command()
def audit_ledger(
    export_file: Annotated[Path | None, typer.Argument(help=_EXPORT_HELP)] = None,
    extends: Annotated[
        Path | None, typer.Option(help="An earlier export, whose contents this one must retain.")
    ] = None,
    as_json: JsonOption = False,
    directory: Annotated[
        Path | None,
        typer.Option(
            "--follow",
            file_okay=False,
            help="Verify and cosign each signed checkpoint. The directory keeps your key and progress.",
        ),
    ] = None,
    weights: Annotated[
        bool, typer.Option(help="With --follow: download models to check fingerprints.")
    ] = False,
    service_key: ServiceKeyOption = None,
    api_urls: Annotated[list[str] | None, API_URL_OPTION] = None,
    token_file: Annotated[Path | None, TOKEN_FILE_OPTION] = None,
    ca_file: Annotated[Path | None, CA_FILE_OPTION] = None,
) -> None:
    """Verify an exported ledger offline, or a running one. Exits with status 1 at the first violation."""
    if directory and not (export_file or extends or as_json):
        if not (api_urls and token_file and ca_file):
            raise InvalidInputError("--follow needs --api-url, --token-file and --ca-file")
        _follow_ledger(api_urls, token_file, ca_file, directory, weights, service_key)
        return
    if export_file is None or directory or weights or service_key:
        raise InvalidInputError(
            "pass either an export file, with --extends and --json, "
            "or --follow DIRECTORY, with --weights and --service-key"
        )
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


def _follow_ledger(
    api_urls: list[str],
    token_file: Path,
    ca_file: Path,
    directory: Path,
    include_weights: bool,
    service_key: str | None,
) -> None:
    token = read_token(token_file)
    with contextlib.ExitStack() as stack:

        def open_client() -> Client:
            return stack.enter_context(create_client(api_urls, token_file, ca_file))

        def renew_client() -> Client | None:
            nonlocal token
            refused_token, token = token, read_token(token_file)
            return None if token == refused_token else open_client()

        client = open_client()
        if (role := client.get_identity().role) != "auditor":
            raise InvalidInputError(f"only an auditor's token can cosign; this one has {role=}")
        stack.enter_context(lock_data_directory(directory))
        auditor = CheckpointAuditor(client, directory, include_weights, service_key)
        typer.echo(f"Give members this key for `guildhall proof verify --auditor-key`: {auditor.public_key}")
        for line in auditor.follow_checkpoints(renew_client):
            typer.echo(line)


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
