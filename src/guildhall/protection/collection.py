"""One step's protected contributions on one worker: their requests, their checks and their release.

Call order: load_probes, then create_request and check_reply for each visit, then the rounds of a
NoiseExchange, then finish_step.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeVar, cast

import numpy as np

from guildhall.accounting.control import ControlState, Member
from guildhall.accounting.entries import FINGERPRINT_SIZE, Reason, Status
from guildhall.accounting.noise_floor import (
    compute_deviation,
    compute_noise_terms,
    count_floor_samples,
    is_noise_fingerprint,
)
from guildhall.accounting.records import SupplementaryNoise
from guildhall.accounting.skill_totals import MemberTotals
from guildhall.dataplane.arena import Shared
from guildhall.errors import GuildhallError, InvalidInputError
from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.formats.weights import Vector
from guildhall.formats.wire import custodian_messages as messages
from guildhall.formats.wire.agent_messages import (
    ProtectedReply,
    ShareReply,
)
from guildhall.formats.wire.peer_messages import ShareSum
from guildhall.formats.wire.step_messages import SessionKey, StartStep
from guildhall.learning.contribution import FilterResult
from guildhall.learning.curvature import score_products
from guildhall.learning.step_scoring import UpdateScore
from guildhall.learning.update import UpdateNorms, compute_max_norm, compute_noisy_max_norm
from guildhall.learning.verdict import Verdict
from guildhall.models.flat import FlatModel
from guildhall.protection.links import CustodianLinks
from guildhall.protection.projections import Floats, Projection, Projector, compute_exact_fingerprint
from guildhall.protection.shares import Share, compute_unit
from guildhall.protection.verdicts import read_verdict
from guildhall.scoring.jobs import SharedBaseline
from guildhall.system.computation_runner import ComputationRunner
from guildhall.transport.tensors import view_tensor

T = TypeVar("T")

# A request to the custodian fails after this long, a typical visit, and a slow core's time for its shares.
MIN_TIMEOUT_SECONDS = 2.0
SECONDS_PER_ELEMENT = 2e-8

logger = logging.getLogger(__name__)


class ShareServices(NamedTuple):
    """The parts of a worker that outlive an epoch."""

    model: FlatModel
    custodians: CustodianLinks
    runner: ComputationRunner


@dataclass(eq=False)
class _PendingShare:
    context: messages.ShareContext
    share: Share
    projection: Projection
    sealed_seed: bytes
    row_count: int
    queue_time: float
    # Replaced if the share is not accepted.
    verdict: Verdict


class _AcceptedShare(NamedTuple):
    share: Share
    mask_fingerprint: tuple[float, ...]


class ShareCollector:
    def __init__(
        self,
        plan: StartStep,
        control: ControlState,
        services: ShareServices,
        baseline: Awaitable[Shared[SharedBaseline]],
    ) -> None:
        # By member index, for the accepted shares.
        self.results: dict[int, FilterResult] = {}
        self.scores: dict[int, UpdateScore] = {}
        self._plan = plan
        self._session_key = cast(SessionKey, plan.session_key)
        self._control = control
        self._services = services
        self._baseline = baseline
        self._length = services.model.parameter_count
        self._unit = compute_unit(plan.learning_rate, plan.batch_size)
        self._unchecked_shares: list[_PendingShare] = []
        self._check_lock = asyncio.Lock()
        self._projector: Projector | None = None
        self._unsent_basis: messages.Basis | None = None
        self._share_total = np.zeros(self._length, np.int64)
        self._accepted: dict[int, _AcceptedShare] = {}
        self._has_released = False
        self._previous_batch_size = 0
        self._has_logged_failure = False

    async def check_reply(
        self,
        reply: ProtectedReply,
        member: Member,
        skill_totals: MemberTotals,
        row_count: int,
        min_member_count: int,
    ) -> Verdict:
        """Return the member's verdict. An applied one holds only if the NoiseExchange does not skip it."""
        try:
            verdict = read_verdict(reply, member.profile.rules, skill_totals)
            if not isinstance(reply, ShareReply):
                return verdict
            share = view_tensor("share", reply.share, np.int32, (self._length,))
        except InvalidInputError as error:
            logger.warning("step=%d skips member_id=%s: %s", self._plan.key.step, member.member_id, error)
            return Verdict(Status.SKIPPED, Reason.INVALID)
        spec, discount = self._control.manifest.model, self._plan.discounts[member.index]
        context = messages.ShareContext(
            member.index,
            *compute_noise_terms(spec, row_count, discount),
            compute_deviation(self._plan.learning_rate, self._plan.batch_size) / self._unit,
            min_member_count,
        )
        projector = await self._get_projector()
        projection = await self._services.runner.run_computation(
            "projection", lambda: projector.project_share(share)
        )
        pending = _PendingShare(
            context, share, projection, reply.sealed_seed, row_count, time.monotonic(), verdict
        )
        self._unchecked_shares.append(pending)
        # The shares that arrive during one request go together in the next, so a step has few round trips.
        async with self._check_lock:
            if pending in self._unchecked_shares:
                batch = self._unchecked_shares[: messages.MAX_SHARES_PER_REQUEST]
                del self._unchecked_shares[: len(batch)]
                await self._check_shares(batch)
        return pending.verdict

    def discard_share(self, member_index: int) -> None:
        if accepted := self._accepted.pop(member_index, None):
            self._share_total -= accepted.share
            del self.results[member_index], self.scores[member_index]

    def get_share_sum(self) -> ShareSum | None:
        if not self._accepted:
            return None
        fingerprint = np.sum([each.mask_fingerprint for each in self._accepted.values()], axis=0)
        return ShareSum(self._share_total.data, tuple(fingerprint.tolist()))

    async def add_released_sum(
        self, member_indexes: Iterable[int], sums: Sequence[ShareSum], salt: bytes, weight: int, total: Vector
    ) -> SupplementaryNoise | None:
        """Add all workers' protected updates to total, with the custodian's supplementary noise of weight.

        Returns None, with total unchanged, if the custodian fails.
        """
        mask_fingerprint = np.sum([each.mask_fingerprint for each in sums], axis=0)
        deviation = compute_deviation(self._plan.learning_rate, self._plan.batch_size, weight)

        def is_valid(released: messages.ReleasedSum) -> bool:
            """The replicas would refuse a model with another fingerprint, and so stop every member."""
            fingerprint = released.supplement_fingerprint
            return (
                released.data.nbytes == self._share_total.nbytes
                and is_noise_fingerprint(fingerprint, deviation / self._unit, self._length)
                and np.array_equal(
                    compute_exact_fingerprint(
                        np.frombuffer(released.data, np.int64), self._control.manifest.seed
                    ),
                    mask_fingerprint + fingerprint,
                )
            )

        request = messages.ReleaseSum(self._plan.key, frozenset(member_indexes), salt)
        # The custodian expands the supplementary noise, and again each share that the sum omits.
        share_count = self._plan.protected_member_count - len(request.member_indexes) + 1
        released = await self._call_custodian(
            request, messages.ReleasedSum, is_valid, SECONDS_PER_ELEMENT * self._length * share_count
        )
        if released is None:
            return None
        units = np.frombuffer(released.data, np.int64).copy()
        for each in sums:
            units += np.frombuffer(each.data, np.int64)
        total += (self._unit * units).astype(np.float32)
        self._has_released = True
        fingerprint = tuple(self._unit * value for value in released.supplement_fingerprint)
        return SupplementaryNoise("custodian", weight, fingerprint)

    def finish_step(self) -> None:
        if self._accepted or self._has_released:
            self._services.custodians.record_release(self._session_key)
        self._accepted.clear()

    async def _get_projector(self) -> Projector:
        baseline = await self._baseline
        if self._projector is None:
            shared = cast(Shared[Vector], baseline.value.directions)
            directions = memoryview(shared.value.tobytes())
            # A reused slot could contain a member's update, which must not reach the custodian.
            shared.verify()
            self._unsent_basis = messages.Basis(
                self._length,
                self._control.manifest.seed,
                self._services.custodians.get_random_seed(self._plan.key.step),
                directions,
            )
            self._projector = Projector(self._unsent_basis)
        return self._projector

    async def _check_shares(self, batch: Sequence[_PendingShare]) -> None:
        shares = tuple(
            messages.SealedShare(
                each.context,
                each.sealed_seed,
                tuple(each.projection.random_products.tolist()),
                self._compute_max_norm(each),
            )
            for each in batch
        )
        request = messages.CheckShares(self._plan.key, self._unsent_basis, shares)
        self._unsent_basis = None
        product_count = len(batch[0].projection.products)

        def is_valid(results: list[messages.CheckedShare | None]) -> bool:
            rows = [(*each.products, each.norm) for each in results if each]
            return len(results) == len(batch) and all(
                len(row) == product_count + 1 and np.isfinite(row).all() for row in rows
            )

        share_count = len(batch) + self._previous_batch_size
        self._previous_batch_size = len(batch)
        # The wait for the previous request counts, so that a step's last share delays it by one timeout.
        extra_seconds = SECONDS_PER_ELEMENT * self._length * share_count - (
            time.monotonic() - batch[0].queue_time
        )
        results = await self._call_custodian(
            request, list[messages.CheckedShare | None], is_valid, extra_seconds
        )
        for index, pending in enumerate(batch):
            if results is None:
                pending.verdict = Verdict(Status.SKIPPED, Reason.NO_CUSTODIAN)
            elif result := results[index]:
                self._accept_share(pending, pending.projection.products + result.products, result.norm)
                accepted = _AcceptedShare(pending.share, result.products[:FINGERPRINT_SIZE])
                self._accepted[pending.context.member_index] = accepted
                await self._services.runner.wait_for_time_slice()
            else:
                logger.warning("the custodian refused the share of %s in %s", pending.context, request.step)
                pending.verdict = Verdict(Status.SKIPPED, Reason.INVALID)

    def _get_discount_factor(self, pending: _PendingShare) -> float:
        return 1 - self._plan.discounts[pending.context.member_index] / DISCOUNT_SCALE

    def _compute_max_norm(self, pending: _PendingShare) -> float:
        """In units. Rounding adds at most half a unit to each element."""
        plan, floor_count = self._plan, count_floor_samples(self._control.manifest.model, pending.row_count)
        norm = min(
            compute_max_norm(self._control.policy, self._length, plan.batch_size, pending.row_count),
            compute_noisy_max_norm(
                plan.learning_rate, self._length, plan.batch_size, pending.row_count, floor_count
            ),
        )
        return self._get_discount_factor(pending) * norm / self._unit + math.sqrt(self._length) / 2

    def _accept_share(self, pending: _PendingShare, products: Floats, norm: float) -> None:
        index = pending.context.member_index
        fingerprint, score_terms, (label_product,) = np.split(self._unit * products, [FINGERPRINT_SIZE, -1])
        norms = UpdateNorms(self._unit * norm / self._get_discount_factor(pending), 0.0)
        self.results[index] = FilterResult(
            pending.verdict, fingerprint.astype(np.float32), norms, label_product
        )
        self.scores[index] = score_products(score_terms)
        self._share_total += pending.share

    async def _call_custodian(
        self,
        request: object,
        response_type: type[T],
        is_valid: Callable[[T], bool],
        extra_seconds: float = 0.0,
    ) -> T | None:
        timeout_seconds = MIN_TIMEOUT_SECONDS + self._plan.typical_visit_seconds + extra_seconds
        try:
            return await self._services.custodians.call_custodian(
                self._session_key, request, response_type, is_valid, timeout_seconds
            )
        except GuildhallError as error:
            if not self._has_logged_failure:
                logger.warning("step=%d skips protected members: %s", self._plan.key.step, error)
            self._has_logged_failure = True
            return None
