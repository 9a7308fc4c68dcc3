"""Stored forms of a model version and of the state that training resumes from."""

import json
import math
from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from guildhall.formats.versions import CHECKPOINT_FORMAT

# Trainable parameters, or a gradient or update of them, concatenated in sorted name order.
Vector = NDArray[np.float32]


@dataclass(frozen=True)
class Checkpoint:
    """Optimizer and planner state at one model version. An array that version 1 lacks needs a default."""

    second_moment: Vector
    # Samples consumed so far, by node index. Nodes beyond the end of the array have consumed none.
    cursors: NDArray[np.int64]
    # The rows of formats.standings, flattened.
    standings: NDArray[np.int64] = field(default_factory=lambda: np.zeros(0, np.int64))


def encode_weights(weights: Vector, parameter_shapes: Mapping[str, tuple[int, ...]]) -> bytes:
    """Return weights as a safetensors file with one named tensor per parameter."""
    return safetensors.numpy.save(split_weights(weights, parameter_shapes))


def split_weights(weights: Vector, parameter_shapes: Mapping[str, tuple[int, ...]]) -> dict[str, Vector]:
    """Return a view of each parameter in weights."""
    tensors = {}
    offset = 0
    for name, shape in sorted(parameter_shapes.items()):
        size = math.prod(shape)
        tensors[name] = weights[offset : offset + size].reshape(shape)
        offset += size
    return tensors


def decode_weights(data: bytes) -> Vector:
    tensors = safetensors.numpy.load(data)
    return np.concatenate([tensors[name].ravel() for name in sorted(tensors)])


def encode_checkpoint(checkpoint: Checkpoint) -> bytes:
    return safetensors.numpy.save(vars(checkpoint), {"format_version": str(CHECKPOINT_FORMAT.version)})


def decode_checkpoint(data: bytes) -> Checkpoint:
    CHECKPOINT_FORMAT.check_version(int(_decode_metadata(data).get("format_version", "1")))
    return Checkpoint(**safetensors.numpy.load(data))


def _decode_metadata(data: bytes) -> dict[str, str]:
    """The safetensors library reads metadata only from a path. An 8-byte length precedes the JSON header."""
    header_size = int.from_bytes(data[:8], "little")
    return dict(json.loads(data[8 : 8 + header_size]).get("__metadata__", {}))
