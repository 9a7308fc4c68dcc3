"""What one custodian process answers. No I/O, and no state that outlives the process.

Invariants: a member's share of a step is opened at most once; it enters at most one released sum; and that
sum has the noise floor and the min_member_count of each of its shares. A share is sealed for one step and
this process's key. The custodian adds each update's noise to its mask, so no product lacks the noise.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.asymmetric import ec, x25519

from guildhall.accounting.noise_floor import (
    compute_supplement_weights,
    count_admitted_members,
    scale_deviation,
)
from guildhall.errors import ConflictError, InvalidInputError
from guildhall.formats.wire.custodian_messages import (
    CheckedShare,
    CheckShares,
    ReleasedSum,
    ReleaseSum,
    SealedShare,
    ShareContext,
)
from guildhall.formats.wire.step_messages import StepKey
from guildhall.protection.noise import SUPPLEMENT_INDEX, combine_seeds, expand_noise_units
from guildhall.protection.projections import (
    NORM_TOLERANCE_FACTOR,
    Projector,
    compute_exact_fingerprint,
    estimate_norm,
)
from guildhall.protection.sealing import ShareSeeds, create_session_key, open_seed
from guildhall.protection.shares import Share, expand_mask


class OpenedShare(NamedTuple):
    context: ShareContext
    seeds: ShareSeeds

    def expand_vectors(self, step: StepKey, length: int) -> tuple[Share, Share]:
        """Return the mask and the noise."""
        index, deviation = self.context.member_index, self.context.noise_deviation
        noise = expand_noise_units(self.seeds.noise, step, index, length, deviation)
        return expand_mask(self.seeds.mask, length), noise


@dataclass(eq=False)
class StepBatch:
    step: StepKey
    parameter_count: int
    fingerprint_seed: int
    opened_indexes: set[int] = field(default_factory=set)
    # By worker name.
    projectors: dict[str, Projector] = field(default_factory=dict)
    accepted: list[OpenedShare] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.mask_total = np.zeros(self.parameter_count, np.int64)


@dataclass(eq=False)
class CheckJob:
    """The part of a CheckShares that changes no shared state, so any thread may run it."""

    batch: StepBatch
    request: CheckShares
    worker_name: str
    private_key: x25519.X25519PrivateKey

    def check_shares(self) -> None:
        """Set projector, results, accepted and mask_total."""
        basis = self.request.basis
        self.projector = Projector(basis) if basis else self.batch.projectors[self.worker_name]
        self.mask_total = np.zeros(self.projector.length, np.int64)
        self.accepted: list[OpenedShare] = []
        self.results = [self._check_share(share) for share in self.request.shares]

    def _check_share(self, share: SealedShare) -> CheckedShare | None:
        step, context, length = self.request.step, share.context, self.projector.length
        try:
            opened = OpenedShare(context, open_seed(share.sealed_seed, self.private_key, step, context))
        except InvalidInputError:
            return None
        mask, noise = opened.expand_vectors(step, length)
        products, random_products = self.projector.project_share(mask, noise)
        norm = estimate_norm(random_products + share.random_products)
        if not norm <= NORM_TOLERANCE_FACTOR * share.max_norm:
            return None
        mask += noise
        self.mask_total += mask
        self.accepted.append(opened)
        return CheckedShare(tuple(products.tolist()), norm)


@dataclass(eq=False)
class ReleaseJob:
    """Owns a batch that has ended, so any thread may run it."""

    batch: StepBatch
    request: ReleaseSum

    def compute_sum(self) -> None:
        """Set result."""
        batch, total, included = self.batch, self.batch.mask_total, []
        for share in batch.accepted:
            if share.context.member_index in self.request.member_indexes:
                included.append(share)
            else:
                total -= np.add(*share.expand_vectors(batch.step, len(total)))
        weight = compute_supplement_weights([share.context.terms for share in included]).custodian
        deviation = scale_deviation(max(share.context.sample_deviation for share in included), weight)
        seeds = {share.context.member_index: share.seeds.noise for share in included}
        seed = combine_seeds("custodian", seeds, self.request.salt)
        noise = expand_noise_units(seed, batch.step, SUPPLEMENT_INDEX, len(total), deviation)
        total += noise
        fingerprint = compute_exact_fingerprint(noise, batch.fingerprint_seed)
        self.result = ReleasedSum(total.data, tuple(fingerprint.tolist()))


class CustodianCore:
    """Call order for a CheckShares: start_check, CheckJob.check_shares, finish_check.

    For a ReleaseSum: start_release, ReleaseJob.compute_sum.
    """

    def __init__(self, authority_key: ec.EllipticCurvePrivateKey) -> None:
        self._private_key, self.session_key = create_session_key(authority_key)
        # A step's visits start after the previous step's release, so one batch suffices.
        self._batch: StepBatch | None = None
        # By epoch: the latest step that has had a batch. No step up to it gets another.
        self._latest_steps: dict[int, int] = {}

    def start_check(self, request: CheckShares, worker_name: str) -> CheckJob:
        """Raises ConflictError if the step has ended, or one of the members' shares was opened before."""
        step, basis = request.step, request.basis
        if basis and step.step > self._latest_steps.get(step.epoch, -1):
            self._latest_steps[step.epoch] = step.step
            self._batch = StepBatch(step, basis.parameter_count, basis.fingerprint_seed)
        batch = self._get_batch(step)
        if basis and basis.parameter_count != batch.parameter_count:
            raise InvalidInputError(f"parameter_count={basis.parameter_count}; {step} has another")
        if not basis and worker_name not in batch.projectors:
            raise InvalidInputError(f"{worker_name} has sent no basis for {step}")
        indexes = [share.context.member_index for share in request.shares]
        if len(set(indexes) - batch.opened_indexes) < len(indexes):
            raise ConflictError(f"a share of member_indexes={indexes} was already opened in {step}")
        batch.opened_indexes.update(indexes)
        return CheckJob(batch, request, worker_name, self._private_key)

    def finish_check(self, job: CheckJob) -> list[CheckedShare | None]:
        batch = self._get_batch(job.request.step)
        batch.projectors[job.worker_name] = job.projector
        batch.mask_total += job.mask_total
        batch.accepted += job.accepted
        return job.results

    def start_release(self, request: ReleaseSum) -> ReleaseJob:
        """End the step, also if this raises ConflictError."""
        batch = self._get_batch(request.step)
        self._batch = None
        contexts = [share.context for share in batch.accepted]
        member_count = count_admitted_members(context.min_member_count for context in contexts)
        indexes = {context.member_index for context in contexts if context.min_member_count <= member_count}
        if not indexes or request.member_indexes != indexes:
            raise ConflictError(
                f"member_indexes differ from the shares that were accepted in {batch.step}, "
                "and whose min_member_count is met"
            )
        return ReleaseJob(batch, request)

    def _get_batch(self, step: StepKey) -> StepBatch:
        if self._batch is None or self._batch.step != step:
            raise ConflictError(f"{step} is not open")
        return self._batch
