"""Options that many commands share."""

import os
from typing import Annotated

import msgspec
import typer

JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
YesOption = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]


def print_json(value: object) -> None:
    typer.echo(msgspec.json.encode(value, enc_hook=os.fspath).decode())
