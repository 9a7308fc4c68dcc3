"""guildhall validation: replace or download the validation set."""

from pathlib import Path
from typing import Annotated

import typer

from guildhall.cli.connection import pass_client
from guildhall.cli.options import YesOption
from guildhall.client import Client
from guildhall.data.batch import decode_batch
from guildhall.data.examples import read_examples
from guildhall.durable_files import PRIVATE_FILE_MODE, write_file_atomically

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Replace or download the validation set.")


@app.command("replace")
@pass_client
def replace_validation_set(
    client: Client,
    files: Annotated[
        list[Path], typer.Argument(help="JSON Lines, CSV or Parquet with text, task and label.")
    ],
    is_confirmed: YesOption = False,
) -> None:
    """Score all later steps on the examples in these files."""
    model = client.get_cooperative().manifest.model
    examples = [example for path in files for example in read_examples(path, model)]
    if not is_confirmed:
        typer.confirm(f"Score all later steps on these {len(examples):,} examples?", abort=True)
    validation_set = client.replace_validation_set(examples)
    print(
        f"The validation set has {validation_set.sample_count:,} samples and SHA-256 {validation_set.sha256}."
    )


@app.command("download")
@pass_client
def download_validation_set(
    client: Client, output_file: Annotated[Path, typer.Argument(dir_okay=False, help="The file to write.")]
) -> None:
    """Write the current validation set, tokenized, as a safetensors file."""
    data = client.download_validation_set()
    write_file_atomically(output_file, data, PRIVATE_FILE_MODE)
    print(f"Wrote {len(decode_batch(data)):,} samples to {output_file}.")
