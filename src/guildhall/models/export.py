"""A committed model version as a directory that can be used without the cluster."""

import shutil
import tempfile
from pathlib import Path

import msgspec

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import compute_sha256
from guildhall.config import encode_config, load_config
from guildhall.errors import ConflictError, IntegrityError
from guildhall.formats.versions import MODEL_EXPORT_FORMAT
from guildhall.formats.weights import Vector, decode_weights

METADATA_FILE_NAME = "model.toml"
WEIGHTS_FILE_NAME = "weights.safetensors"


class ExportMetadata(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    model_version: int
    weights_sha256: str
    model_digest: str
    model: ModelSpec


def write_model_export(directory: Path, metadata: ExportMetadata, weights: bytes) -> None:
    """Write the files of an export. Raises ConflictError, and writes none, if any of them exists."""
    _verify_weights(directory, metadata, weights)
    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory) as staging_directory:
        _write_files(Path(staging_directory), metadata, weights)
        destinations = {path: directory / path.name for path in Path(staging_directory).iterdir()}
        for destination in destinations.values():
            if destination.exists():
                raise ConflictError(f"{destination} already exists; choose another output directory")
        for path, destination in destinations.items():
            path.rename(destination)


def _write_files(directory: Path, metadata: ExportMetadata, weights: bytes) -> None:
    (directory / WEIGHTS_FILE_NAME).write_bytes(weights)
    (directory / METADATA_FILE_NAME).write_bytes(encode_config(metadata, MODEL_EXPORT_FORMAT))
    if metadata.model.factory == "huggingface":
        # Imported here, so that other exports need neither PyTorch nor the huggingface extra.
        from guildhall.models.factory import build_exported_model

        # This reports a missing extra, so it precedes the next import.
        model = build_exported_model(metadata.model, metadata.model_digest)
        from guildhall.models.transformers_export import write_transformers_files

        write_transformers_files(directory, model, decode_weights(weights))
        # The safetensors library ignores the umask.
        for path in directory.rglob("*.safetensors"):
            shutil.copymode(directory / METADATA_FILE_NAME, path)


def read_model_export(directory: Path) -> tuple[ExportMetadata, Vector]:
    metadata = load_config(directory / METADATA_FILE_NAME, ExportMetadata, MODEL_EXPORT_FORMAT)
    weights = (directory / WEIGHTS_FILE_NAME).read_bytes()
    _verify_weights(directory, metadata, weights)
    return metadata, decode_weights(weights)


def _verify_weights(directory: Path, metadata: ExportMetadata, weights: bytes) -> None:
    if (sha256 := compute_sha256(weights)) != metadata.weights_sha256:
        raise IntegrityError(
            f"{directory / WEIGHTS_FILE_NAME} has sha256={sha256}; "
            f"model_version={metadata.model_version} has sha256={metadata.weights_sha256}"
        )
