"""What one custodian process decides. No I/O, and no state that outlives the process.

Invariants: a step accepts at most one share of a member; it enters at most one released sum; and that
sum has the noise floor and the min_member_count of each of its shares. A share is sealed for one step and
this process's key. The custodian adds each update's noise to its mask, so no product lacks the noise.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
from cryptography.hazmat.primitives.asymmetric import ec

from guildhall.accounting.steps.member_counts import find_unmet_demands
from guildhall.custodian.jobs import (
    AcceptedShare,
    CheckJob,
    CheckResult,
    ReleaseJob,
    SharedBasis,
    WaitingShare,
)
from guildhall.custodian.norm_history import NormHistory
from guildhall.dataplane.arena import Arena, Shared
from guildhall.errors import ConflictError, InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.protection.projections import Projector, compute_group_size
from guildhall.protection.sealing import SeedOpener
from guildhall.wire.custodian_messages import CheckShares, OfferBasis, Omission, ReleaseSum, SetBasis
from guildhall.wire.step_messages import StepKey

# A step ends without a sum after more failures than this per checker, because its shares may cause them.
MAX_FAILURES_PER_CHECKER = 2


@dataclass(eq=False)
class StepBatch:
    step: StepKey
    # Both by the name of a host's coordinator.
    bases: dict[str, SharedBasis] = field(default_factory=dict)
    waiting_shares: defaultdict[str, list[WaitingShare]] = field(default_factory=lambda: defaultdict(list))
    # The coordinator that sends a basis: by its digest, and by the name of each coordinator that offered it.
    senders_by_digest: dict[bytes, str] = field(default_factory=dict)
    senders_by_name: dict[str, str] = field(default_factory=dict)
    received_indexes: set[int] = field(default_factory=set)
    # Both by checker index. A total covers the checker's finished jobs, unless it is running another.
    jobs: defaultdict[int, list[CheckJob]] = field(default_factory=lambda: defaultdict(list))
    totals: dict[int, Shared[Vector]] = field(default_factory=dict)
    # See CheckResult.shares.
    results: dict[int, AcceptedShare | None] = field(default_factory=dict)
    failure_count: int = 0


class CustodianCore:
    """After offer_basis, set_basis, add_shares and finish_check, the caller runs each job of start_checks.

    Every method with a request raises ConflictError if its step has ended.
    """

    def __init__(self, authority_key: ec.EllipticCurvePrivateKey, checker_count: int = 1) -> None:
        self.opener = SeedOpener(authority_key)
        self.session_key = self.opener.session_key
        self._checker_count = checker_count
        self._busy_indexes: set[int] = set()
        self._arena = Arena()
        self._norms = NormHistory()
        # A step's visits start after the previous step's release, so one batch suffices.
        self._batch: StepBatch | None = None
        # By epoch: the latest step that has had a batch. No step up to it gets another.
        self._latest_steps: dict[int, int] = {}

    def offer_basis(self, request: OfferBasis, coordinator_name: str) -> bool:
        """Return whether coordinator_name must send its basis. If not, its shares use an equal one."""
        batch = self._open_batch(request.step)
        sender = batch.senders_by_digest.setdefault(request.digest, coordinator_name)
        batch.senders_by_name[coordinator_name] = sender
        waiting_shares = batch.waiting_shares.pop(coordinator_name, [])
        batch.waiting_shares[sender] += waiting_shares
        return sender == coordinator_name

    def set_basis(self, request: SetBasis, coordinator_name: str) -> None:
        batch, basis = self._open_batch(request.step), request.basis
        if coordinator_name in batch.bases:
            raise ConflictError(f"{coordinator_name} has already sent a basis for {batch.step}")
        model = basis.parameter_count, basis.fingerprint_seed
        if any(other[:2] != model for other in batch.bases.values()):
            raise InvalidInputError(
                f"parameter_count and fingerprint_seed are {model}; {batch.step} has others"
            )
        Projector(basis).prepare_kernel()
        directions = self._arena.allocate_vector(basis.directions.nbytes // 4)
        directions.value[:] = np.frombuffer(basis.directions, np.float32)
        batch.bases[coordinator_name] = SharedBasis(*model, directions)

    def add_shares(self, request: CheckShares) -> None:
        """Raises ConflictError, and adds none, if one of the members already has a share."""
        batch = self._open_batch(request.step)
        indexes = [share.context.member_index for share in request.shares]
        if len(set(indexes) - batch.received_indexes) < len(indexes):
            raise ConflictError(f"a share of member_indexes={indexes} was already received in {batch.step}")
        batch.received_indexes.update(indexes)
        waiting_shares = (
            WaitingShare(share, request.random_seed, self._norms.get_tolerance_factor(index))
            for index, share in zip(indexes, request.shares, strict=True)
        )
        sender = batch.senders_by_name.get(request.coordinator_name, request.coordinator_name)
        batch.waiting_shares[sender] += waiting_shares

    def start_checks(self) -> list[CheckJob]:
        """Divide the waiting shares that have a basis among the idle checkers, the lowest indexes first."""
        if (batch := self._batch) is None:
            return []
        jobs = []
        idle_indexes = (index for index in range(self._checker_count) if index not in self._busy_indexes)
        for name, basis in batch.bases.items():
            shares, group_size = batch.waiting_shares[name], compute_group_size(basis.parameter_count)
            while shares and (index := next(idle_indexes, None)) is not None:
                # A worker sends an incomplete group only at the end of the step, which waits for it.
                count = (
                    group_size if len(shares) >= group_size else math.ceil(len(shares) / self._checker_count)
                )
                jobs.append(job := CheckJob(batch.step, index, name, basis, shares[-count:]))
                del shares[-count:]
                batch.jobs[index].append(job)
                self._busy_indexes.add(index)
        return jobs

    def finish_check(self, job: CheckJob, result: CheckResult | None) -> None:
        """result is None if the checker has lost its total. All of its shares of the step then wait again."""
        self._busy_indexes.remove(index := job.checker_index)
        if (batch := self._batch) is None or batch.step != job.step:
            return
        if result:
            batch.totals[index] = result.total
            batch.results |= result.shares
            return
        batch.totals.pop(index, None)
        for lost_job in batch.jobs.pop(index):
            batch.waiting_shares[lost_job.coordinator_name] += lost_job.shares
            for each in lost_job.shares:
                batch.results.pop(each.share.context.member_index, None)
        batch.failure_count += 1
        if batch.failure_count > MAX_FAILURES_PER_CHECKER * self._checker_count:
            self._batch = None

    def has_all_inputs(self, request: ReleaseSum) -> bool:
        batch = self._open_batch(request.step)
        has_bases = all(name in batch.bases for name, shares in batch.waiting_shares.items() if shares)
        return has_bases and request.member_indexes <= batch.received_indexes

    def is_checking(self, request: ReleaseSum) -> bool:
        self._open_batch(request.step)
        return bool(self._busy_indexes)

    def start_release(self, request: ReleaseSum) -> ReleaseJob:
        """End the step, also if this raises ConflictError."""
        batch = self._open_batch(request.step)
        self._batch = None
        if self._busy_indexes:
            raise ConflictError(f"shares of {batch.step} are still being checked")
        if unnamed_indexes := batch.received_indexes - request.member_indexes:
            raise ConflictError(
                f"member_indexes omit {sorted(unnamed_indexes)}, which have shares in {batch.step}"
            )
        for index, result in batch.results.items():
            self._norms.add_share(index, result.norm_ratio if result else None)
        accepted = [share for _, share in sorted(batch.results.items()) if share]
        unmet = find_unmet_demands({share.context.member_index: share.context.demand for share in accepted})
        included = [share for share in accepted if share.context.member_index not in unmet]
        excluded = [share for share in accepted if share.context.member_index in unmet]
        omissions: dict[int, Omission] = {
            **dict.fromkeys(request.member_indexes - batch.results.keys(), "NO_CUSTODIAN"),
            **{index: "INVALID" for index, share in batch.results.items() if not share},
            **{share.context.member_index: "SMALL_GROUP" for share in excluded},
        }
        fingerprint_seed = next((basis.fingerprint_seed for basis in batch.bases.values()), 0)
        totals = list(batch.totals.values())
        return ReleaseJob(batch.step, fingerprint_seed, request.salt, totals, included, excluded, omissions)

    def _open_batch(self, step: StepKey) -> StepBatch:
        if step.step > self._latest_steps.get(step.epoch, -1):
            self._latest_steps[step.epoch] = step.step
            self._batch = StepBatch(step)
        if self._batch is None or self._batch.step != step:
            raise ConflictError(f"{step} is not open")
        return self._batch
