"""guildhall model"""

import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from guildhall.cli.connection import pass_client
from guildhall.cli.losses import describe_loss
from guildhall.cli.model_change import change_model
from guildhall.cli.options import DialectOption
from guildhall.client import Client
from guildhall.errors import InvalidInputError
from guildhall.models.export import ExportMetadata, write_model_export

app = typer.Typer(help="Export, use and change the model.", add_completion=False, no_args_is_help=True)
ExportArgument = Annotated[Path, typer.Argument(help="A directory written by `guildhall model export`.")]

app.command("change")(change_model)


@app.command("export")
@pass_client
def export_model(
    client: Client,
    output_directory: Annotated[Path, typer.Argument(help="Receives model.toml and weights.safetensors.")],
    version: Annotated[int | None, typer.Option(min=0, help="Model version.", show_default="best")] = None,
    is_latest: Annotated[bool, typer.Option("--latest", help="Export the latest version.")] = False,
) -> None:
    """Download a committed model version, by default the best, and verify its SHA-256.

    The export of a Hugging Face model also loads in transformers and PEFT.
    """
    if version is None:
        model = client.get_latest_model() if is_latest else client.get_best_model()
    elif is_latest:
        raise InvalidInputError(f"--latest excludes --version {version}")
    else:
        model = client.get_model(version)
    manifest = client.get_model_manifest(model.version).manifest
    metadata = ExportMetadata(
        model_version=model.version,
        weights_sha256=model.sha256,
        model_digest=manifest.model_digest,
        model=manifest.model,
    )
    write_model_export(output_directory, metadata, client.download_weights(model.version))
    loss_text = describe_loss(model.validation_loss, model.version, model.measured_version)
    typer.echo(f"Exported version {model.version} ({loss_text}).")


@app.command("predict")
def predict_texts(
    directory: ExportArgument,
    texts: Annotated[list[str] | None, typer.Argument(show_default="the lines of standard input")] = None,
    task: Annotated[str, typer.Option(help="Required unless the model has one task or a default task.")] = "",
    text_pair: Annotated[
        str, typer.Option(help="The second text of each pair.", show_default="what follows a tab in the text")
    ] = "",
) -> None:
    """Print one line of JSON per text: its labels, entities, score, embedding or most probable tokens."""
    # Imported here, so that other commands do not load PyTorch.
    from guildhall.models.prediction import Predictor

    predictor = Predictor(directory)
    for text in texts or filter(str.strip, sys.stdin):
        typer.echo(msgspec.json.encode(predictor.predict_text(text.removeprefix("\ufeff"), task, text_pair)))


@app.command("evaluate")
def evaluate_model(
    directory: ExportArgument,
    data_file: Annotated[Path, typer.Argument(help="Examples, in any format that a node reads.")],
    dialect: DialectOption = "auto",
) -> None:
    """Print the metric of each task in a data file, as JSON."""
    from guildhall.models.prediction import Predictor

    typer.echo(msgspec.json.encode(Predictor(directory).measure_metrics(data_file, dialect)))
