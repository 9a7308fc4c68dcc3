"""Encodes a probe's result for protected nodes, once for all workers of a host."""

import logging

import msgspec

from guildhall.codecs.probe_gradients import choose_level_size, compute_product_error, encode_gradient
from guildhall.data.batch import Batch, encode_batch
from guildhall.dataplane.arena import ExpiredHandleError, Shared
from guildhall.errors import GuildhallError, UnavailableError
from guildhall.learning.skill_baseline import ProbeResult
from guildhall.models.flat import FlatModel
from guildhall.scoring.jobs import SharedProbe
from guildhall.scoring.pipes import Priority
from guildhall.scoring.service import ScoringService
from guildhall.wire.agent_messages import EvaluatedProbe

# A node evaluates a probe's gradient itself if the error of the received one could change its verdict. With 8
# bits, that is about one rule in a hundred, and the step waits for it. So the gradient has 16 bits if the
# probe's forward pass has more multiplications per parameter than this: the added byte is then faster.
MAX_FALLBACK_MULTIPLICATIONS = 4096

logger = logging.getLogger(__name__)


async def pack_probe(scoring: ScoringService, probe: SharedProbe, step: int) -> bytes | None:
    """Return an EvaluatedProbe in MessagePack, or None if the job fails. Raises ExpiredHandleError."""
    multiplication_count = len(probe.samples.value) * scoring.sample_multiplication_count
    is_precise = multiplication_count > MAX_FALLBACK_MULTIPLICATIONS * scoring.model.parameter_count
    # A projection turns the gradient's errors into the update's, which its member must be able to recompute.
    is_precise |= probe.whole_probe is not None
    samples = probe.whole_probe or probe.samples
    try:
        shared = await scoring.queue.run_shared_job(
            Priority.URGENT, pack_probe_result, samples, probe.result, step, is_precise
        )
    except (ExpiredHandleError, UnavailableError):
        raise
    except GuildhallError as error:
        logger.warning("cannot encode a probe of step=%d: %s", step, error)
        return None
    return shared.value


def pack_probe_result(
    model: FlatModel, samples: Shared[Batch], result: Shared[ProbeResult], step: int, is_precise: bool
) -> bytes:
    encoded = msgspec.msgpack.encode(encode_probe(samples.value, result.value, step, is_precise=is_precise))
    # A reused slot could contain a member's update, which must not reach another member.
    samples.verify()
    result.verify()
    return encoded


def encode_probe(samples: Batch, result: ProbeResult, step: int, *, is_precise: bool) -> EvaluatedProbe:
    level_size = choose_level_size(result.gradient, result.gradient_norm, is_precise=is_precise)
    return EvaluatedProbe(
        samples=encode_batch(samples),
        sample_losses=result.sample_losses.tobytes(),
        gradient=encode_gradient(result.gradient, level_size, step % (1 << 32)),
        gradient_norm=result.gradient_norm,
        gradient_error=result.gradient_error + compute_product_error(level_size, result.gradient_norm),
        logit_error=result.logit_error,
        head=result.head.tobytes(),
    )
