"""A worker's requests to a custodian, and the responses. The worker dials. Arrays are little-endian."""

from typing import Annotated

from msgspec import Meta, Struct

from guildhall.accounting.noise_floor import NoiseTerms, scale_deviation
from guildhall.formats.wire.agent_messages import SealedSeed
from guildhall.formats.wire.step_messages import Message, StepKey

CUSTODIAN_IDLE_TIMEOUT_SECONDS = 1.0
MAX_SHARES_PER_REQUEST = 256


class GetSessionKey(Message, frozen=True):
    """Answered by a SessionKey."""


class ShareContext(Struct, frozen=True, array_like=True):
    """The node seals its seeds with these values, so the custodian can rely on the worker's copy."""

    member_index: int
    # See NoiseTerms. With sample_deviation, the bounds keep the sum of a mask and any noise within int32.
    noise_weight: Annotated[int, Meta(ge=0, le=1 << 36)]
    floor_weight: Annotated[int, Meta(ge=0, le=1 << 39)]
    # That of the noise of one undiscounted sample, in fixed-point units.
    sample_deviation: Annotated[float, Meta(ge=0, le=1 << 18)]
    min_member_count: int

    @property
    def terms(self) -> NoiseTerms:
        return NoiseTerms(self.noise_weight, self.floor_weight)

    @property
    def noise_deviation(self) -> float:
        return scale_deviation(self.sample_deviation, self.noise_weight)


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
    """Ends the step. Answered by a ReleasedSum.

    member_indexes must be exactly the members whose shares were accepted, and whose min_member_count is met.
    """

    step: StepKey
    member_indexes: frozenset[int]
    # From the seeds of the service's noise. A single protected member could otherwise subtract the
    # supplementary noise, which also hides the nodes with disclosure="operator".
    salt: Annotated[bytes, Meta(max_length=32)]


class ReleasedSum(Struct, frozen=True):
    """In fixed-point units."""

    # Of int64: the sum of the members' masks, their noise and the supplementary noise.
    data: memoryview
    supplement_fingerprint: tuple[float, float, float, float]


CustodianRequest = GetSessionKey | CheckShares | ReleaseSum
