"""A worker's requests to a custodian, and the responses. The worker dials. Arrays are little-endian."""

from typing import Annotated

from msgspec import Meta, Struct

from guildhall.formats.wire.agent_messages import SealedSeed
from guildhall.formats.wire.step_messages import Message, StepKey

CUSTODIAN_IDLE_TIMEOUT_SECONDS = 1.0
MAX_SHARES_PER_REQUEST = 256


class GetSessionKey(Message, frozen=True):
    """Answered by a SessionKey."""


class ShareContext(Struct, frozen=True, array_like=True):
    """The node seals its seeds with these values, so the custodian can rely on the worker's copy."""

    member_index: int
    # See count_masking_samples and get_min_sample_count.
    masking_count: int
    min_masking_count: int
    # In fixed-point units. The bound keeps the sum of a mask and the noise within int32.
    noise_deviation: Annotated[float, Meta(ge=0, le=1 << 26)]


class Basis(Struct, frozen=True):
    """The vectors with which a worker and the custodian multiply their shares in one step."""

    parameter_count: Annotated[int, Meta(ge=1)]
    fingerprint_seed: int
    # Unknown to nodes; see CustodianLinks.get_random_seed.
    random_seed: Annotated[bytes, Meta(min_length=32, max_length=32)]
    # Rows of float32.
    directions: memoryview


class SealedShare(Struct, frozen=True, array_like=True):
    context: ShareContext
    sealed_seed: SealedSeed
    # Those of the worker's share.
    random_products: Annotated[tuple[float, ...], Meta(min_length=32, max_length=32)]
    # In fixed-point units.
    max_norm: float


class CheckShares(Message, frozen=True):
    """Answered by a list with one CheckedShare per share, or None for each that is refused."""

    step: StepKey
    # Set in a worker's first request of the step.
    basis: Basis | None
    shares: Annotated[tuple[SealedShare, ...], Meta(max_length=MAX_SHARES_PER_REQUEST)]


class CheckedShare(Struct, frozen=True, array_like=True):
    """In fixed-point units."""

    # Those of the custodian's share, which is the mask plus the noise; see Projection.
    products: tuple[float, ...]
    # The estimate for the whole update without its noise.
    norm: float


class ReleaseSum(Message, frozen=True):
    """Ends the step. Answered by the int64 sum of the masks and the noise of member_indexes.

    Those must be exactly the members whose shares were accepted.
    """

    step: StepKey
    member_indexes: frozenset[int]


CustodianRequest = GetSessionKey | CheckShares | ReleaseSum
