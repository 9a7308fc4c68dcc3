"""What one custodian process answers. No I/O, and no state that outlives the process.

Invariants: a member's share of a step is opened at most once; it enters at most one released sum; and that
sum reaches the minimum group of each of its shares. A share is sealed for one step and this process's key.
The custodian adds each update's noise to its mask, so no product or sum that it returns lacks the noise.
"""

from dataclasses import dataclass, field

import numpy as np
from cryptography.hazmat.primitives.asymmetric import ec, x25519
from numpy.typing import NDArray

from guildhall.errors import ConflictError, InvalidInputError, PermissionDeniedError
from guildhall.formats.wire.custodian_messages import (
    CheckedShare,
    CheckShares,
    ReleaseSum,
    SealedShare,
    ShareContext,
)
from guildhall.formats.wire.step_messages import StepKey
from guildhall.protection.noise import expand_noise_units
from guildhall.protection.projections import NORM_TOLERANCE_FACTOR, Projector, estimate_norm
from guildhall.protection.sealing import create_session_key, open_seed
from guildhall.protection.shares import expand_mask


@dataclass(eq=False)
class StepBatch:
    step: StepKey
    parameter_count: int
    opened_indexes: set[int] = field(default_factory=set)
    # By worker name.
    projectors: dict[str, Projector] = field(default_factory=dict)
    accepted: list[ShareContext] = field(default_factory=list)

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
        """Set projector, results and mask_total."""
        basis = self.request.basis
        self.projector = Projector(basis) if basis else self.batch.projectors[self.worker_name]
        self.mask_total = np.zeros(self.projector.length, np.int64)
        self.results = [self._check_share(share) for share in self.request.shares]

    def _check_share(self, share: SealedShare) -> CheckedShare | None:
        step, context, length = self.request.step, share.context, self.projector.length
        try:
            seeds = open_seed(share.sealed_seed, self.private_key, step, context)
        except InvalidInputError:
            return None
        mask = expand_mask(seeds.mask, length)
        noise = expand_noise_units(seeds.noise, step, context.member_index, length, context.noise_deviation)
        products, random_products = self.projector.project_share(mask, noise)
        norm = estimate_norm(random_products + share.random_products)
        if not norm <= NORM_TOLERANCE_FACTOR * share.max_norm:
            return None
        mask += noise
        self.mask_total += mask
        return CheckedShare(tuple(products.tolist()), norm)


class CustodianCore:
    """Call order for a CheckShares: start_check, CheckJob.check_shares, finish_check."""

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
            self._batch = StepBatch(step, basis.parameter_count)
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
        pairs = zip(job.request.shares, job.results, strict=True)
        batch.accepted += [share.context for share, result in pairs if result]
        return job.results

    def release_sum(self, request: ReleaseSum) -> NDArray[np.int64]:
        """End the step, also if this raises ConflictError, or PermissionDeniedError for a small group."""
        batch = self._get_batch(request.step)
        self._batch = None
        if request.member_indexes != {context.member_index for context in batch.accepted}:
            raise ConflictError(f"member_indexes differ from the shares that were accepted in {batch.step}")
        masking_count = sum(context.masking_count for context in batch.accepted)
        min_count = max((context.min_masking_count for context in batch.accepted), default=1)
        if masking_count < min_count:
            raise PermissionDeniedError(f"{batch.step} has {masking_count=}; its nodes require {min_count}")
        return batch.mask_total

    def _get_batch(self, step: StepKey) -> StepBatch:
        if self._batch is None or self._batch.step != step:
            raise ConflictError(f"{step} is not open")
        return self._batch
