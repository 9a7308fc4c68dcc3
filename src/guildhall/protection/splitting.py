"""A node's side of the shares: the seeds of an update, its mask, and their sealing for the custodian."""

from collections.abc import Callable

from guildhall.accounting.entries import Status
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.noise_floor import compute_deviation, compute_noise_terms, count_floor_samples
from guildhall.formats.weights import Vector
from guildhall.formats.wire.agent_messages import ShareReply, ShareRequest, VetoReply
from guildhall.formats.wire.custodian_messages import ShareContext
from guildhall.formats.wire.step_messages import StepKey
from guildhall.learning.update import UpdateBuilder
from guildhall.learning.verdict import Verdict
from guildhall.protection.noise_keys import create_noise_seed
from guildhall.protection.sealing import ShareSeeds, seal_seed, verify_session_key
from guildhall.protection.shares import compute_unit, split_update
from guildhall.protection.updates import UpdateNoise, create_update


class ShareSplitter:
    """spec is the result of resolve_local_copy."""

    def __init__(self, spec: ModelSpec, custodian_key: str, noise_key: bytes, min_member_count: int) -> None:
        self._spec = spec
        self._custodian_key = custodian_key
        self._noise_key = noise_key
        self._min_member_count = min_member_count

    def create_reply(
        self,
        request: ShareRequest,
        builder: UpdateBuilder,
        gradient: Vector,
        row_count: int,
        evaluate_rules: Callable[[Vector], Verdict],
    ) -> ShareReply | VetoReply:
        """Overwrite gradient with its update, and split that if it passes evaluate_rules.

        Raises PermissionDeniedError unless the pinned custodian_key has signed the request's session key.
        """
        public_key = verify_session_key(request.session_key, self._custodian_key)
        step = StepKey(request.visit.identity.epoch, request.visit.identity.step)
        unit = compute_unit(request.learning_rate, request.batch_size)
        # The rules decide on the rounded update with its noise, because that is the one that is applied. The
        # custodian adds the same noise to its share.
        seed = create_noise_seed(self._noise_key)
        noise = UpdateNoise(seed.seed, step, request.member_index, count_floor_samples(self._spec, row_count))
        _, units = create_update(builder, gradient, row_count, request.discount, noise, unit=unit)
        verdict = evaluate_rules(gradient)
        if verdict.status != Status.APPLIED:
            measurement = verdict.measurement if verdict.status == Status.VETOED else None
            return VetoReply(request.visit, row_count, seed.nonce, verdict.rule_index, measurement)
        context = ShareContext(
            request.member_index,
            *compute_noise_terms(self._spec, row_count, request.discount),
            compute_deviation(request.learning_rate, request.batch_size) / unit,
            self._min_member_count,
        )
        share, mask_seed = split_update(units)
        sealed_seed = seal_seed(ShareSeeds(mask_seed, seed.seed), public_key, step, context)
        return ShareReply(request.visit, row_count, seed.nonce, verdict.skill_gains, share.data, sealed_seed)
