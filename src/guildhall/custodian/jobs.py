"""The custodian's computations. Checks may run in other processes of its host, which share arrays with it."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from guildhall.accounting.steps.noise_floor import compute_supplement_weights, scale_deviation
from guildhall.codecs.shares import Share, create_custodian_share
from guildhall.dataplane.arena import Arena, Shared
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.protection.key_streams import expand_mask_bits
from guildhall.protection.noise import SUPPLEMENT_INDEX, combine_seeds, draw_noise, expand_noise
from guildhall.protection.projections import (
    Floats,
    Projector,
    RandomRows,
    ShareTotal,
    compute_exact_fingerprint,
    estimate_norm,
    estimate_norm_ratio,
)
from guildhall.protection.sealing import SeedOpener, ShareSeeds
from guildhall.wire.custodian_messages import Basis, Omission, ReleasedSum, SealedShare, ShareContext
from guildhall.wire.step_messages import StepKey

# Each worker has its own rows, which last several steps.
_get_random_rows = functools.lru_cache(128)(RandomRows)


class SharedBasis(NamedTuple):
    """See Basis."""

    parameter_count: int
    fingerprint_seed: int
    directions: Shared[Vector]


class WaitingShare(NamedTuple):
    share: SealedShare
    random_seed: bytes
    tolerance_factor: float


class AcceptedShare(NamedTuple):
    context: ShareContext
    seeds: ShareSeeds
    # A row of ReleasedSum.products.
    products: Floats
    norm_ratio: float


def expand_share(step: StepKey, context: ShareContext, seeds: ShareSeeds, noiseless_share: Vector) -> Share:
    """See create_custodian_share."""
    length = len(noiseless_share)
    noise = draw_noise(seeds.noise, step, context.member_index, length, context.noise_deviation)
    return create_custodian_share(expand_mask_bits(seeds.mask, length), noise, noiseless_share)


class CheckJob(NamedTuple):
    step: StepKey
    checker_index: int
    coordinator_name: str
    basis: SharedBasis
    shares: Sequence[WaitingShare]


class CheckResult(NamedTuple):
    # By member index. None if the share is refused.
    shares: dict[int, AcceptedShare | None]
    # Has the bits of a ShareTotal: the sum of all shares that the checker has accepted in the step so far.
    total: Shared[Vector]


class Checker:
    """Runs the jobs of one checker_index. It keeps a step's total until it receives a job of another step."""

    def __init__(self, opener: SeedOpener) -> None:
        self._opener = opener
        self._arena = Arena()
        self._step: StepKey | None = None

    def run_job(self, job: CheckJob) -> CheckResult:
        length, fingerprint_seed, directions = job.basis
        if job.step != self._step:
            self._step, self._total = job.step, self._arena.allocate_vector(length)
            self._total.value.fill(0)
        projector = Projector(Basis(length, fingerprint_seed, directions.value.data))
        shares = {
            each.share.context.member_index: self._check_share(job.step, projector, *each)
            for each in job.shares
        }
        return CheckResult(shares, self._total)

    def _check_share(
        self,
        step: StepKey,
        projector: Projector,
        sealed: SealedShare,
        random_seed: bytes,
        tolerance_factor: float,
    ) -> AcceptedShare | None:
        context, length = sealed.context, projector.length
        try:
            seeds = self._opener.open_seed(sealed.sealed_seed, step, context)
        except InvalidInputError:
            return None
        rows = _get_random_rows(random_seed, length)
        noiseless_share = rows.allocate_vector()
        share = expand_share(step, context, seeds, noiseless_share[:length])
        random_products = rows.multiply_vector(noiseless_share) + sealed.random_products
        arguments = random_products, length, sealed.max_norm
        if (norm := estimate_norm(*arguments, seeds.rounding_level, tolerance_factor)) is None:
            return None
        products = projector.add_share(share, context.unit_multiple, self._total.value.view(np.int32))
        return AcceptedShare(
            context, seeds, np.append(products, context.unit_multiple * norm), estimate_norm_ratio(*arguments)
        )


@dataclass(eq=False)
class ReleaseJob:
    """totals add up to the shares of included and excluded. included is in the order of member indexes."""

    step: StepKey
    fingerprint_seed: int
    salt: bytes
    totals: Sequence[Shared[Vector]]
    included: Sequence[AcceptedShare]
    excluded: Sequence[AcceptedShare]
    omissions: dict[int, Omission]

    def compute_sum(self) -> None:
        """Set result. Raises ExpiredHandleError if a checker has meanwhile begun another step."""
        if not self.included:
            self.result = ReleasedSum(self.omissions)
            return
        total = np.zeros(len(self.totals[0].value), np.int32)
        for each in self.totals:
            total += each.value.view(np.int32)
            each.verify()
        for context, seeds, *_ in self.excluded:
            share = expand_share(self.step, context, seeds, np.empty(len(total), np.float32))
            total -= np.int32(context.unit_multiple) * share
        fingerprint = self._add_supplement(total)
        products = b"".join(share.products.data for share in self.included)
        self.result = ReleasedSum(self.omissions, products, total.data, tuple(fingerprint.tolist()))

    def _add_supplement(self, total: ShareTotal) -> Floats:
        """Return the fingerprint of the supplementary noise."""
        contexts = [share.context for share in self.included]
        weight = compute_supplement_weights([context.terms for context in contexts]).custodian
        deviation = scale_deviation(max(context.sample_deviation for context in contexts), weight)
        seeds = {share.context.member_index: share.seeds.noise for share in self.included}
        seed = combine_seeds("custodian", seeds, self.salt)
        noise = np.rint(expand_noise(seed, self.step, SUPPLEMENT_INDEX, len(total), deviation)).astype(
            np.int32
        )
        total += noise
        return compute_exact_fingerprint(noise, self.fingerprint_seed).astype(np.float64)
