"""A worker's requests to a custodian, and the responses. The worker dials. Arrays are little-endian.

In each step, one coordinator sends SetBasis for each distinct basis, and every worker sends CheckShares.
Neither waits for an answer, and they may arrive in any order. The first worker then sends ReleaseSum.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from guildhall.accounting.steps.member_counts import MemberDemand
from guildhall.accounting.steps.noise_floor import NoiseTerms
from guildhall.wire.agent_messages import SealedSeed, Seconds
from guildhall.wire.step_messages import Message, StepKey

CUSTODIAN_IDLE_TIMEOUT_SECONDS = 1.0
RANDOM_PRODUCT_COUNT = 32

# The name of the Reason with which the entry is skipped.
Omission = Literal["INVALID", "SMALL_GROUP", "NO_CUSTODIAN"]


class GetSessionKey(Message, frozen=True):
    """Answered by a SessionKey."""


class ShareContext(Struct, frozen=True, array_like=True):
    """The node seals its seeds with these values, so the custodian can rely on the worker's copy."""

    member_index: int
    # See NoiseTerms. With sample_deviation, the bounds keep the supplementary noise within int32.
    noise_weight: Annotated[int, Meta(ge=0, le=1 << 36)]
    floor_weight: Annotated[int, Meta(ge=0, le=1 << 39)]
    # That of the noise of one undiscounted sample, in step units.
    sample_deviation: Annotated[float, Meta(ge=0, le=1 << 10)]
    # See ShareFormat. The second bound keeps the custodian's share within int16.
    unit_multiple: Annotated[int, Meta(ge=1, le=1 << 15)]
    noise_deviation: Annotated[float, Meta(ge=0, le=1 << 9)]
    min_member_count: int
    # See NoiseTerms.
    projection_key: Annotated[bytes, Meta(max_length=32)] = b""
    # See MemberDemand.
    discount: int = 0
    trains_encoder: bool = True

    @property
    def demand(self) -> MemberDemand:
        return MemberDemand(self.min_member_count, self.discount, self.trains_encoder)

    @property
    def terms(self) -> NoiseTerms:
        return NoiseTerms(self.noise_weight, self.floor_weight, self.projection_key)


class Basis(Struct, frozen=True):
    """The vectors with which the workers of a host and the custodian multiply their shares in one step."""

    parameter_count: Annotated[int, Meta(ge=1)]
    fingerprint_seed: int
    # Rows of float32.
    directions: memoryview


class OfferBasis(Message, frozen=True):
    """Precedes SetBasis if the step has several hosts. Answered by False if another host sends equal bits."""

    step: StepKey
    digest: Annotated[bytes, Meta(max_length=32)]


class SetBasis(Message, frozen=True):
    step: StepKey
    basis: Basis


class SealedShare(Struct, frozen=True, array_like=True):
    context: ShareContext
    sealed_seed: SealedSeed
    # Those of the worker's share.
    random_products: Annotated[
        tuple[float, ...], Meta(min_length=RANDOM_PRODUCT_COUNT, max_length=RANDOM_PRODUCT_COUNT)
    ]
    # In the share's units.
    max_norm: float


class CheckShares(Message, frozen=True):
    step: StepKey
    # The worker whose SetBasis applies.
    coordinator_name: str
    # Unknown to nodes; see CustodianLinks.get_random_seed.
    random_seed: Annotated[bytes, Meta(min_length=32, max_length=32)]
    shares: tuple[SealedShare, ...]


class ReleaseSum(Message, frozen=True):
    """Ends the step. Answered by a ReleasedSum."""

    step: StepKey
    # Those of all CheckShares of the step.
    member_indexes: frozenset[int]
    # From the seeds of the service's noise. A single protected member could otherwise subtract the
    # supplementary noise, which also hides the nodes with disclosure="operator".
    salt: Annotated[bytes, Meta(max_length=32)]
    # For the shares and bases that have not arrived yet. Their members are then omitted.
    max_wait_seconds: Seconds = 0.0


class ReleasedSum(Struct, frozen=True):
    """Includes every requested member that it does not omit. Values are in step units."""

    # By member index.
    omissions: dict[int, Omission]
    # Of float64, with one row for each included member in the order of their indexes: the result of
    # Projector.add_share for the custodian's share, followed by the estimated norm of the update.
    products: bytes = b""
    # Of int32: the sum of the custodian's shares and the supplementary noise. Empty without a member.
    data: memoryview = memoryview(b"")
    supplement_fingerprint: tuple[float, float, float, float] = (0.0, 0.0, 0.0, 0.0)


CustodianRequest = GetSessionKey | OfferBasis | SetBasis | CheckShares | ReleaseSum
