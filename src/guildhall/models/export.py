"""A committed model version as a directory that can be used without the cluster."""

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
    """Write the two files of an export. Raises ConflictError instead of replacing either."""
    _verify_weights(directory, metadata, weights)
    files = {
        directory / WEIGHTS_FILE_NAME: weights,
        directory / METADATA_FILE_NAME: encode_config(metadata, MODEL_EXPORT_FORMAT),
    }
    for path in files:
        if path.exists():
            raise ConflictError(f"{path} already exists; choose another output directory")
    directory.mkdir(parents=True, exist_ok=True)
    for path, data in files.items():
        path.write_bytes(data)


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
