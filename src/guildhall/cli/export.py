"""guildhall export: download the ledger as one file."""

from pathlib import Path
from typing import Annotated

import typer

from guildhall.accounting.export_format import EntriesFrame, MembersFrame, StepFrame, read_export
from guildhall.cli.connection import pass_client
from guildhall.client import Client

app = typer.Typer(add_completion=False)


@app.command()
@pass_client
def export_ledger(
    client: Client,
    output_file: Annotated[
        Path, typer.Argument(dir_okay=False, help="Replaced once the download completes.")
    ],
    weights: Annotated[bool, typer.Option(help="Include models, which the fingerprint check needs.")] = True,
    weights_from: Annotated[int, typer.Option(min=0, help="First model version to include.")] = 0,
    assets: Annotated[bool, typer.Option(help="Include the validation sets and probes.")] = False,
) -> None:
    """Download the ledger for an offline audit. The treasurer receives its entries and settlements only."""
    client.download_export(output_file, weights_from if weights else None, assets)
    frames = read_export(output_file)
    record_count = sum(isinstance(frame, StepFrame | MembersFrame | EntriesFrame) for frame in frames)
    print(f"Wrote {record_count - 1} steps to {output_file} ({output_file.stat().st_size:,} bytes).")
