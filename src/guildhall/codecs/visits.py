"""Chooses the encodings and the rounding seeds of a visit to a node that is not protected."""

import bisect
import itertools
import math
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from guildhall.accounting.manifest import VisitCodec
from guildhall.codecs.float32 import Float32Codec
from guildhall.codecs.int8 import Int8Codec
from guildhall.data.hashing import derive_seed

# Sending, decoding and running a trunk of about this size takes as much CPU time as a second round trip.
MAX_NEARBY_TRUNK_PARAMETERS = 1 << 17

VectorCodec = Float32Codec | Int8Codec


class ParameterCodecs(NamedTuple):
    """For the encoder's weights or gradient, and for the whole model's. Both round the encoder alike."""

    encoder: VectorCodec
    model: VectorCodec


def create_parameter_codecs(
    shapes: Iterable[tuple[int, ...]], encoder_size: int
) -> dict[VisitCodec, ParameterCodecs]:
    """shapes are in the order of the parameter vector. The encoder has its first encoder_size elements."""
    lengths = list(map(math.prod, shapes))
    encoder_lengths = lengths[: bisect.bisect(list(itertools.accumulate(lengths)), encoder_size)]
    return {
        "float32": ParameterCodecs(Float32Codec(encoder_size), Float32Codec(sum(lengths))),
        "int8": ParameterCodecs(Int8Codec(encoder_lengths), Int8Codec(lengths)),
    }


def prefers_local_visits(shapes: Mapping[str, tuple[int, ...]], codec: VisitCodec) -> bool:
    """Return whether even a nearby node should receive the trunk's weights, and answer in one round trip."""
    trunk_size = sum(math.prod(shape) for name, shape in shapes.items() if name.startswith("trunk"))
    return codec == "int8" and trunk_size <= MAX_NEARBY_TRUNK_PARAMETERS


def derive_weights_seed(manifest_seed: int, step: int) -> int:
    """All nodes of a step receive the same weights. A gradient is rounded with its visit's dropout seed."""
    return derive_seed("rounded-weights", manifest_seed, step)
