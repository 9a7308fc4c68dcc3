"""One step's shares on one worker: their products, their sum, and their submission to the custodian.

Call order: check_reply for each visit; submit_shares and add_shares, in each round of a NoiseExchange;
then create_results.
"""

import contextlib
import functools
import hashlib
import logging
from collections.abc import Awaitable
from typing import NamedTuple, cast

import numpy as np

from guildhall.accounting.control.state import Member
from guildhall.accounting.entries import FINGERPRINT_SIZE, Reason, Status
from guildhall.accounting.steps.member_counts import trains_encoder
from guildhall.accounting.steps.noise_floor import count_floor_samples
from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.codecs.shares import Share, compute_step_unit
from guildhall.dataplane.arena import Shared
from guildhall.errors import GuildhallError, InvalidInputError
from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.formats.weights import Vector
from guildhall.learning.contribution import FilterResult
from guildhall.learning.curvature import score_products
from guildhall.learning.step_scoring import UpdateScore
from guildhall.learning.update import UpdateNorms, compute_max_norm, compute_noisy_max_norm
from guildhall.learning.verdict import Verdict
from guildhall.protection.projections import Floats, Projector, RandomRows, compute_group_size
from guildhall.protection.shares import compute_cancellation_norm, create_share_context
from guildhall.system.computation_runner import ComputationRunner
from guildhall.transport.tensors import view_tensor
from guildhall.wire import custodian_messages as messages
from guildhall.wire.agent_messages import ProtectedReply, ShareReply
from guildhall.wire.step_messages import SessionKey
from guildhall.worker.custodian_links import CustodianLinks
from guildhall.worker.plan import StepPlan
from guildhall.worker.share_verdicts import read_verdict

# No step waits for this timeout, because the release has its own.
OFFER_TIMEOUT_SECONDS = 60.0

logger = logging.getLogger(__name__)
_get_random_rows = functools.lru_cache(1)(RandomRows)


class ShareServices(NamedTuple):
    """The parts of a worker that outlive a step."""

    parameter_count: int
    custodians: CustodianLinks
    runner: ComputationRunner
    coordinator_name: str


class _ReceivedShare(NamedTuple):
    share: Share
    context: messages.ShareContext
    sealed_seed: bytes
    row_count: int
    verdict: Verdict


class _SubmittedShare(NamedTuple):
    received: _ReceivedShare
    # See Projector.add_share.
    products: Floats


class ShareCollector:
    def __init__(
        self, plan: StepPlan, services: ShareServices, directions: Awaitable[Shared[Vector]]
    ) -> None:
        self.total = np.zeros(services.parameter_count, np.int32)
        # Set by the NoiseExchange. See ReleaseOutcome.products.
        self.custodian_products = b""
        self._plan = plan.message
        self._control = plan.control
        self._session_key = cast(SessionKey, plan.message.session_key)
        self._services = services
        self._pending_directions = directions
        self._step_unit = compute_step_unit(plan.message.learning_rate, plan.batch_size)
        self._random_seed = services.custodians.get_random_seed(plan.step)
        self._unsent_shares: list[_ReceivedShare] = []
        self._unadded_shares: list[_ReceivedShare] = []
        self._directions: Shared[Vector] | None = None
        # By member index.
        self._submitted: dict[int, _SubmittedShare] = {}

    async def send_basis(self, has_other_hosts: bool) -> None:
        """A host's coordinator calls this at the start of the step."""
        directions = await self._get_directions()
        basis = self._create_basis(memoryview(directions.value.tobytes()))
        # A reused slot could contain a member's update, which must not reach the custodian.
        directions.verify()
        custodians, key = self._services.custodians, self._session_key
        # After a failed offer, the custodian omits this host's members.
        with contextlib.suppress(GuildhallError):
            if has_other_hosts:
                offer = messages.OfferBasis(self._plan.key, hashlib.sha256(basis.directions).digest())
                if not await custodians.call_custodian(
                    key, offer, bool, lambda _: True, OFFER_TIMEOUT_SECONDS
                ):
                    return
            custodians.send_message(key, messages.SetBasis(self._plan.key, basis))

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
            share = view_tensor("share", reply.share, np.int16, self.total.shape)
        except InvalidInputError as error:
            logger.warning("step=%d skips member_id=%s: %s", self._plan.key.step, member.member_id, error)
            return Verdict(Status.SKIPPED, Reason.INVALID)
        if not self._services.custodians.is_usable(self._session_key):
            return Verdict(Status.SKIPPED, Reason.NO_CUSTODIAN)
        context = create_share_context(
            self._control.manifest.model,
            self._plan.learning_rate,
            self._plan.batch_size,
            member_index=member.index,
            row_count=row_count,
            discount=self._plan.discounts[member.index],
            min_member_count=min_member_count,
            projection_key=self._control.compute_projection_key(member),
            trains_encoder=trains_encoder(self._control, member.member_id, member.profile.rules),
        )
        self._unsent_shares.append(_ReceivedShare(share, context, reply.sealed_seed, row_count, verdict))
        if len(self._unsent_shares) >= compute_group_size(len(share)):
            await self.submit_shares()
            await self.add_shares()
        return verdict

    async def submit_shares(self) -> None:
        """Send the custodian the shares that check_reply has kept. On return, their basis exists."""
        shares, self._unsent_shares = self._unsent_shares, []
        if not shares:
            return
        sealed_shares = await self._services.runner.run_computation(
            "random rows", lambda: tuple(map(self._create_sealed_share, shares))
        )
        name = self._services.coordinator_name
        message = messages.CheckShares(self._plan.key, name, self._random_seed, sealed_shares)
        self._services.custodians.send_message(self._session_key, message)
        await self._get_directions()
        self._unadded_shares += shares

    async def add_shares(self) -> None:
        """Add the submitted shares to total, and compute their products."""
        shares, self._unadded_shares = self._unadded_shares, []
        if not shares:
            return
        projector = Projector(self._create_basis((await self._get_directions()).value.data))
        rows = await self._services.runner.run_computation(
            "projection",
            lambda: [
                projector.add_share(each.share, each.context.unit_multiple, self.total) for each in shares
            ],
        )
        for received, products in zip(shares, rows, strict=True):
            self._submitted[received.context.member_index] = _SubmittedShare(received, products)

    def discard_share(self, member_index: int) -> None:
        received = self._submitted.pop(member_index).received
        self.total -= np.int32(received.context.unit_multiple) * received.share

    def verify_inputs(self) -> None:
        """Raises ExpiredHandleError if the directions' slot was reused while shares were multiplied."""
        if self._directions:
            self._directions.verify()

    def create_results(self) -> tuple[dict[int, FilterResult], dict[int, UpdateScore]]:
        """Both are by member index."""
        results, scores = {}, {}
        rows = (
            np.frombuffer(self.custodian_products).reshape(len(self._submitted), -1)
            if self._submitted
            else ()
        )
        for (index, submitted), row in zip(sorted(self._submitted.items()), rows, strict=True):
            products = self._step_unit * (submitted.products + row[:-1])
            norms = UpdateNorms(self._step_unit * row[-1] / self._get_discount_factor(index), 0.0)
            fingerprint = products[:FINGERPRINT_SIZE].astype(np.float32)
            results[index] = FilterResult(submitted.received.verdict, fingerprint, norms, products[-1])
            scores[index] = score_products(products[FINGERPRINT_SIZE:-1])
        return results, scores

    def _create_sealed_share(self, received: _ReceivedShare) -> messages.SealedShare:
        context = received.context
        products = _get_random_rows(self._random_seed, len(self.total)).multiply_share(received.share)
        max_norm = self._get_discount_factor(context.member_index) * self._compute_max_norm(
            received.row_count
        )
        unit = self._step_unit * context.unit_multiple
        max_norm = max(max_norm / unit, compute_cancellation_norm(context))
        return messages.SealedShare(context, received.sealed_seed, tuple(products.tolist()), max_norm)

    async def _get_directions(self) -> Shared[Vector]:
        self._directions = await self._pending_directions
        return self._directions

    def _create_basis(self, directions: memoryview) -> messages.Basis:
        return messages.Basis(len(self.total), self._control.manifest.seed, directions)

    def _get_discount_factor(self, member_index: int) -> float:
        return 1 - self._plan.discounts[member_index] / DISCOUNT_SCALE

    def _compute_max_norm(self, row_count: int) -> float:
        plan, length = self._plan, len(self.total)
        floor_count = count_floor_samples(self._control.manifest.model, row_count)
        return min(
            compute_max_norm(self._control.policy, length, plan.batch_size, row_count),
            compute_noisy_max_norm(plan.learning_rate, length, plan.batch_size, row_count, floor_count),
        )
