"""guildhall validation: manage the validation pool and the held-out set."""

from pathlib import Path
from typing import Annotated

import typer

from guildhall.cli.connection import pass_client
from guildhall.cli.options import DialectOption, YesOption
from guildhall.client import Client
from guildhall.data.batch import decode_batch
from guildhall.data.examples import encode_examples, read_examples
from guildhall.system.durable_files import PRIVATE_FILE_MODE, write_file_atomically

app = typer.Typer(
    add_completion=False, no_args_is_help=True, help="Manage the validation pool and held-out set."
)

HeldOutOption = Annotated[
    bool, typer.Option("--held-out", help="Use the set that reports progress instead of the pool.")
]


@app.command("replace")
@pass_client
def replace_validation_set(
    client: Client,
    files: Annotated[list[Path], typer.Argument(help="Examples in any format of training data.")],
    is_held_out: HeldOutOption = False,
    is_confirmed: YesOption = False,
    dialect: DialectOption = "auto",
) -> None:
    """Score all later steps on the examples in these files."""
    model = client.get_cooperative().manifest.model
    examples = [example for path in files for example in read_examples(path, model, dialect)]
    if not is_confirmed:
        action = "Report the loss of" if is_held_out else "Score"
        typer.confirm(f"{action} all later steps on these {len(examples):,} examples?", abort=True)
    result = client.replace_held_out_set(examples) if is_held_out else client.replace_validation_set(examples)
    set_name = "held-out" if is_held_out else "validation"
    print(f"The {set_name} set has {result.sample_count:,} samples and SHA-256 {result.sha256}.")
    if omitted_count := len(encode_examples(model, examples)) - result.sample_count:
        print(f"{omitted_count:,} samples were left out, because they are in the held-out set.")


@app.command("download")
@pass_client
def download_validation_set(
    client: Client,
    output_file: Annotated[Path, typer.Argument(dir_okay=False, help="The file to write.")],
    is_held_out: HeldOutOption = False,
) -> None:
    """Write the current validation set, tokenized, as a safetensors file."""
    data = client.download_held_out_set() if is_held_out else client.download_validation_set()
    write_file_atomically(output_file, data, PRIVATE_FILE_MODE)
    print(f"Wrote {len(decode_batch(data)):,} samples to {output_file}.")


@app.command("sensitivity")
@pass_client
def print_pool_sensitivity(
    client: Client, step_count: Annotated[int, typer.Option(help="How many recent steps to cover.")] = 1000
) -> None:
    """Show how much of the pay depends on the size of the validation pool."""
    result = client.get_pool_sensitivity(step_count)
    print(
        f"Over {result.step_count:,} recent steps, the two halves of the pool would allocate "
        f"{result.payout_distance:.1%} of the revenue differently."
    )
    print(
        f"Random draws alone would cause about {result.noise_distance:.1%}, which falls with more steps. "
        "A lasting excess over that is due to the pool, and four times as many distinct samples halve it."
    )
