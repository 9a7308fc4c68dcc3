"""What a worker sends a protected node about a model version. Nothing answers a ModelUpdate.

A node keeps the model that its latest ModelUpdate produced, and the ancestors that the update names. A
ShareRequest names one of them by its ModelDigest.
"""

from typing import Annotated

from msgspec import Meta, Struct

from guildhall.wire.step_messages import Message

# The checksums of the weights and of the second moment.
ModelDigest = tuple[int, int]
# Bounds a node's memory. An epoch that aborts more steps than this is followed by snapshots.
MAX_KEPT_COUNT = 4
# See codecs.byte_planes.
BytePlanes = Annotated[tuple[memoryview, ...], Meta(min_length=4, max_length=4)]


class MomentFactors(Struct, frozen=True, array_like=True):
    """With the weights before and after a step, these determine the next second moment."""

    learning_rate: float
    epsilon: float
    decay: float
    rate: float
    max_moment: float


class ModelSnapshot(Message, frozen=True):
    digest: ModelDigest
    weights: memoryview
    second_moment: memoryview


class ModelDelta(Message, frozen=True):
    """One step, bit for bit; see codecs.model_deltas."""

    digest: ModelDigest
    base_digest: ModelDigest
    unit: float
    unit_counts: BytePlanes
    corrections: BytePlanes
    moment_factors: MomentFactors
    # The ancestors from which a new epoch may still resume, because no later model is known to be committed.
    kept_digests: Annotated[tuple[ModelDigest, ...], Meta(max_length=MAX_KEPT_COUNT)] = ()


class ProbeGradient(Struct, frozen=True, array_like=True):
    """See codecs.probe_gradients."""

    levels: BytePlanes
    level_size: float
    dither_seed: Annotated[int, Meta(ge=0, lt=1 << 32)]


ModelUpdate = ModelSnapshot | ModelDelta
