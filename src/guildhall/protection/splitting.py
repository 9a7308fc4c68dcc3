"""A node's side of the shares: the seeds of an update, its mask, and their sealing for the custodian."""

from collections.abc import Callable

from guildhall.accounting.entries import Status
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.profiles import compute_projection_key
from guildhall.accounting.steps.noise_floor import count_floor_samples
from guildhall.codecs.shares import compute_step_unit, subtract_mask
from guildhall.formats.entries import DISCOUNT_SCALE, Codec
from guildhall.formats.weights import Vector
from guildhall.learning.projection import Projection
from guildhall.learning.update import UpdateBuilder
from guildhall.learning.verdict import Verdict
from guildhall.protection.key_streams import create_seed, expand_mask_bits
from guildhall.protection.noise_keys import create_noise_seed
from guildhall.protection.projections import compute_rounding_level
from guildhall.protection.sealing import SeedSealer, ShareSeeds
from guildhall.protection.shares import create_share_context
from guildhall.protection.updates import CreatedUpdate, UpdateNoise, create_update
from guildhall.wire.agent_messages import NoiseSeed, ShareReply, ShareRequest, VetoReply
from guildhall.wire.step_messages import StepKey

# Rounding keeps each of a projection's up to four margins with a probability of at least a half.
MAX_NOISE_DRAW_COUNT = 64


class ShareSplitter:
    """spec is the result of resolve_local_copy."""

    def __init__(self, spec: ModelSpec, custodian_key: str, noise_key: bytes, min_member_count: int) -> None:
        self._spec = spec
        self._custodian_key = custodian_key
        self._noise_key = noise_key
        self._min_member_count = min_member_count
        self._sealer: SeedSealer | None = None

    def create_reply(
        self,
        request: ShareRequest,
        builder: UpdateBuilder,
        gradient: Vector,
        row_count: int,
        evaluate_rules: Callable[[Vector], Verdict],
        projection: Projection | None = None,
    ) -> ShareReply | VetoReply:
        """Split the update of gradient if it passes evaluate_rules. This may overwrite gradient.

        Raises PermissionDeniedError unless the pinned custodian_key has signed the request's session key.
        """
        if (sealer := self._sealer) is None or sealer.session_key != request.session_key:
            sealer = self._sealer = SeedSealer(request.session_key, self._custodian_key)
        step = StepKey(request.visit.identity.epoch, request.visit.identity.step)
        # The rules decide on the rounded update with its noise, because that is the one that is applied. The
        # custodian adds the same noise to its share.
        floor_count = count_floor_samples(self._spec, row_count)

        def draw_update() -> tuple[NoiseSeed, Vector, CreatedUpdate]:
            for _ in range(MAX_NOISE_DRAW_COUNT):
                seed, update = create_noise_seed(self._noise_key), gradient.copy() if projection else gradient
                noise = UpdateNoise(seed.seed, step, request.member_index, floor_count)
                arguments = builder, update, row_count, request.discount, noise
                created = create_update(*arguments, codec=Codec.INT16_SHARES, projection=projection)
                # This depends only on the rounding errors, which the noise makes independent of the data.
                if not projection or projection.has_margins(update):
                    break
            return seed, update, created

        while True:
            seed, update, (norms, units) = draw_update()
            verdict = evaluate_rules(update)
            if not (projection and projection.raise_margin(verdict, request.profile.rules)):
                break
        exponent = projection.margin_exponent if projection else 0
        if verdict.status != Status.APPLIED:
            measurement = verdict.measurement if verdict.status == Status.VETOED else None
            return VetoReply(request.visit, row_count, seed.nonce, verdict.rule_index, measurement, exponent)
        context = create_share_context(
            self._spec,
            request.learning_rate,
            request.batch_size,
            member_index=request.member_index,
            row_count=row_count,
            discount=request.discount,
            min_member_count=self._min_member_count,
            projection_key=compute_projection_key(request.profile.rules, request.profile.probes),
            trains_encoder=not (projection and projection.omitted_length),
        )
        unit = compute_step_unit(request.learning_rate, request.batch_size) * context.unit_multiple
        norm = norms.total * (1 - request.discount / DISCOUNT_SCALE) / unit
        seeds = ShareSeeds(create_seed(), seed.seed, compute_rounding_level(norm, len(units)))
        share = subtract_mask(units, expand_mask_bits(seeds.mask, len(units)))
        sealed_seed = sealer.seal_seed(seeds, step, context)
        return ShareReply(
            request.visit, row_count, seed.nonce, verdict.skill_gains, share.data, sealed_seed, exponent
        )
