"""The Gaussian noise in the update of a node that has not consented to disclosure to members.

A node, a worker and the custodian compute the same bits from one seed.
See journal/bugs/words-in-model-versions.md.
"""

import hashlib
import hmac
from collections.abc import Mapping

from guildhall.accounting.steps.noise_floor import compute_deviation, compute_weight
from guildhall.codecs.noise import Noise
from guildhall.formats.weights import Vector
from guildhall.protection.key_streams import expand_key_stream
from guildhall.wire.step_messages import StepKey

# The member_index with which supplementary noise is expanded.
SUPPLEMENT_INDEX = -1


def compute_noise_deviation(learning_rate: float, batch_size: int, sample_count: int, discount: int) -> float:
    """Return the standard deviation per element of one update's own noise."""
    return compute_deviation(learning_rate, batch_size, compute_weight(sample_count, discount))


def combine_seeds(purpose: str, seeds: Mapping[int, bytes], salt: bytes = b"") -> bytes:
    """Return a seed for supplementary noise. seeds has the noise seeds of the updates, by member index.

    Only a party that knows the noise of every update that it hides can compute the result. So the members
    together can reproduce it, and nobody who could learn anything by subtracting it.
    """
    label = f"guildhall-supplement-1:{purpose}:".encode()
    return hashlib.sha256(b"".join([label, salt, *(seeds[index] for index in sorted(seeds))])).digest()


def draw_noise(seed: bytes, step: StepKey, member_index: int, length: int, deviation: float) -> Noise:
    """The result is independent for each step and member_index, even if nodes repeat or share a seed."""
    label = f"guildhall-noise-1:{step.epoch}:{step.step}:{member_index}"
    stream = expand_key_stream(hmac.digest(seed, label.encode(), "sha256"), 2 * length)
    return Noise(stream.view("<u2"), deviation)


def expand_noise(seed: bytes, step: StepKey, member_index: int, length: int, deviation: float) -> Vector:
    return draw_noise(seed, step, member_index, length, deviation).compute_vector()
