"""Options that many commands share."""

import os
from typing import Annotated

import msgspec
import typer

from guildhall.config import DialectName

DialectOption = Annotated[
    DialectName, typer.Option(help="How CSV and TSV files quote and escape, if their content is ambiguous.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
YesOption = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]


def print_json(value: object) -> None:
    typer.echo(msgspec.json.encode(value, enc_hook=os.fspath).decode())
