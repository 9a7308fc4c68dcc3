"""The Gaussian noise in the update of a node that has not consented to disclosure to members.

A node, a worker and the custodian compute the same bits from one seed, because every operation is a table
lookup or correctly rounded. See journal/bug-words-in-model-versions.md.
"""

import functools
import hashlib
import hmac
import statistics
from collections.abc import Mapping

import numpy as np

from guildhall.accounting.noise_floor import compute_deviation, compute_weight
from guildhall.backends.vector_kernels import Array, Block, Input, Output, Scalar, Table, define_kernel
from guildhall.backends.vector_lanes import Lanes
from guildhall.formats.weights import Vector
from guildhall.formats.wire.step_messages import StepKey
from guildhall.protection.key_streams import expand_key_stream

# The member_index with which supplementary noise is expanded.
SUPPLEMENT_INDEX = -1
_QUANTILE_BITS = 16
_QUANTILE_COUNT = 1 << _QUANTILE_BITS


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


def expand_noise(seed: bytes, step: StepKey, member_index: int, length: int, deviation: float) -> Vector:
    """The result is independent for each step and member_index, even if nodes repeat or share a seed."""
    label = f"guildhall-noise-1:{step.epoch}:{step.step}:{member_index}"
    stream = expand_key_stream(hmac.digest(seed, label.encode(), "sha256"), 2 * length)
    noise = np.empty(length, np.float32)
    _scale_quantiles(noise, stream.view("<u2"), _get_quantiles(), deviation)
    return noise


def prepare_noise() -> None:
    """Call this before forking, so that the children share the code and the table."""
    _get_quantiles()
    _scale_quantiles.compile_code()


@define_kernel(Output(np.float32), Input(np.uint16), Table(np.float32, _QUANTILE_BITS), Scalar(np.float32))
def _scale_quantiles(_: Block, noise: Array, indexes: Array, quantiles: Array, deviation: Lanes) -> None:
    noise.store(quantiles.gather(indexes.load()) * deviation)


@functools.cache
def _get_quantiles() -> Vector:
    """The rounding to multiples of 2**-16 removes the differences between mathematical libraries."""
    probabilities = (np.arange(_QUANTILE_COUNT) + 0.5) / _QUANTILE_COUNT
    quantiles = np.array(list(map(statistics.NormalDist().inv_cdf, probabilities.tolist())))
    return np.asarray(np.rint(quantiles * 2**16) / 2**16, np.float32)
