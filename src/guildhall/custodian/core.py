"""What one custodian process decides. No I/O, and no state that outlives the process.

Invariants: a member's share of a step is opened at most once; it enters at most one released sum; and that
sum has the noise floor and the min_member_count of each of its shares. A share is sealed for one step and
this process's key. The custodian adds each update's noise to its mask, so no product lacks the noise.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
from cryptography.hazmat.primitives.asymmetric import ec

from guildhall.accounting.noise_floor import count_admitted_members
from guildhall.custodian.jobs import AcceptedShare, CheckJob, ReleaseJob, WaitingShare
from guildhall.errors import ConflictError, InvalidInputError
from guildhall.formats.wire.custodian_messages import CheckShares, Omission, ReleaseSum, SetBasis
from guildhall.formats.wire.step_messages import StepKey
from guildhall.protection.projections import Projector, ShareTotal
from guildhall.protection.sealing import SeedOpener

# Larger jobs have less overhead, but the last ones of a step would leave threads idle.
MAX_SHARES_PER_JOB = 8


@dataclass(eq=False)
class StepBatch:
    step: StepKey
    # The parameter_count and fingerprint_seed that all bases must have.
    model: tuple[int, int] | None = None
    # Both by the name of a host's coordinator.
    projectors: dict[str, Projector] = field(default_factory=dict)
    waiting_shares: defaultdict[str, list[WaitingShare]] = field(default_factory=lambda: defaultdict(list))
    received_indexes: set[int] = field(default_factory=set)
    running_job_count: int = 0
    # With those of the running jobs, these add up to the accepted shares.
    totals: list[ShareTotal] = field(default_factory=list)
    # See CheckJob.
    results: dict[int, AcceptedShare | None] = field(default_factory=dict)


class CustodianCore:
    """After set_basis, add_shares and finish_check, the caller runs each job of start_checks.

    Every method with a request raises ConflictError if its step has ended.
    """

    def __init__(self, authority_key: ec.EllipticCurvePrivateKey, thread_count: int = 1) -> None:
        self._opener = SeedOpener(authority_key)
        self.session_key = self._opener.session_key
        self.thread_count = thread_count
        # A step's visits start after the previous step's release, so one batch suffices.
        self._batch: StepBatch | None = None
        # By epoch: the latest step that has had a batch. No step up to it gets another.
        self._latest_steps: dict[int, int] = {}

    def set_basis(self, request: SetBasis, coordinator_name: str) -> None:
        batch, basis = self._open_batch(request.step), request.basis
        if coordinator_name in batch.projectors:
            raise ConflictError(f"{coordinator_name} has already sent a basis for {batch.step}")
        model = basis.parameter_count, basis.fingerprint_seed
        if batch.model not in (None, model):
            raise InvalidInputError(
                f"parameter_count and fingerprint_seed are {model}; expected {batch.model}"
            )
        batch.projectors[coordinator_name] = Projector(basis)
        batch.model = model

    def add_shares(self, request: CheckShares) -> None:
        """Raises ConflictError, and adds none, if one of the members already has a share."""
        batch = self._open_batch(request.step)
        indexes = [share.context.member_index for share in request.shares]
        if len(set(indexes) - batch.received_indexes) < len(indexes):
            raise ConflictError(f"a share of member_indexes={indexes} was already received in {batch.step}")
        batch.received_indexes.update(indexes)
        waiting_shares = (WaitingShare(share, request.random_seed) for share in request.shares)
        batch.waiting_shares[request.coordinator_name] += waiting_shares

    def start_checks(self) -> list[CheckJob]:
        """Divide the waiting shares that have a basis among the idle threads."""
        if (batch := self._batch) is None:
            return []
        jobs = []
        for name, projector in batch.projectors.items():
            shares = batch.waiting_shares[name]
            while shares and batch.running_job_count < self.thread_count:
                count = min(math.ceil(len(shares) / self.thread_count), MAX_SHARES_PER_JOB)
                total = batch.totals.pop() if batch.totals else np.zeros(projector.length, np.int32)
                jobs.append(CheckJob(batch.step, shares[-count:], projector, self._opener, total))
                del shares[-count:]
                batch.running_job_count += 1
        return jobs

    def finish_check(self, job: CheckJob) -> None:
        if (batch := self._batch) and batch.step == job.step:
            batch.running_job_count -= 1
            batch.totals.append(job.total)
            batch.results |= job.results

    def has_all_inputs(self, request: ReleaseSum) -> bool:
        batch = self._open_batch(request.step)
        has_bases = batch.waiting_shares.keys() <= batch.projectors.keys()
        return has_bases and request.member_indexes <= batch.received_indexes

    def is_checking(self, request: ReleaseSum) -> bool:
        return self._open_batch(request.step).running_job_count > 0

    def start_release(self, request: ReleaseSum) -> ReleaseJob:
        """End the step, also if this raises ConflictError."""
        batch = self._open_batch(request.step)
        self._batch = None
        if batch.running_job_count:
            raise ConflictError(f"shares of {batch.step} are still being checked")
        if unnamed_indexes := batch.received_indexes - request.member_indexes:
            raise ConflictError(
                f"member_indexes omit {sorted(unnamed_indexes)}, which have shares in {batch.step}"
            )
        accepted = [share for _, share in sorted(batch.results.items()) if share]
        member_count = count_admitted_members(share.context.min_member_count for share in accepted)
        included = [share for share in accepted if share.context.min_member_count <= member_count]
        excluded = [share for share in accepted if share.context.min_member_count > member_count]
        omissions: dict[int, Omission] = {
            **dict.fromkeys(request.member_indexes - batch.results.keys(), "NO_CUSTODIAN"),
            **{index: "INVALID" for index, share in batch.results.items() if not share},
            **{share.context.member_index: "SMALL_GROUP" for share in excluded},
        }
        _, fingerprint_seed = batch.model or (0, 0)
        return ReleaseJob(
            batch.step, fingerprint_seed, request.salt, batch.totals, included, excluded, omissions
        )

    def _open_batch(self, step: StepKey) -> StepBatch:
        if step.step > self._latest_steps.get(step.epoch, -1):
            self._latest_steps[step.epoch] = step.step
            self._batch = StepBatch(step)
        if self._batch is None or self._batch.step != step:
            raise ConflictError(f"{step} is not open")
        return self._batch
