"""16-bit shares: a protected update in fixed point, as the sum of a worker's and the custodian's share.

The node rounds the update plus its noise to the nearest unit. The noise makes that rounding unbiased. The
custodian's share is a pseudorandom mask plus the rounded noise, and the worker's share is the rest.
The shares add over the integers, so dot products need no modulus, and arbitrary bytes only have a large norm.
In exchange, hiding is statistical. See journal/16-bit-shares.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.steps.noise_floor import compute_deviation, compute_weight
from guildhall.backends.vector_kernels import Array, Block, Input, Output, Scalar, define_kernel
from guildhall.backends.vector_lanes import Lanes
from guildhall.codecs.noise import NOISE_PARAMETERS, Noise, get_quantiles, load_noise
from guildhall.formats.weights import Vector

Share = NDArray[np.int16]
# Has one row for each of MASK_TERM_BITS.
MaskBits = NDArray[np.uint16]

# Recorded steps depend on these constants.
# The learning rate has between this many step units and twice as many, so a step's sum fits 16 bits.
MIN_UNITS_PER_LEARNING_RATE = 1024
# A smaller batch has the step unit of this size, because the floor's noise can far exceed its own.
MIN_UNIT_BATCH_SIZE = 4096
# The deviation of an update's noise, in that update's units, is at most UNITS_PER_SAMPLE times the square
# root of its sample count, and at most MAX_NOISE_UNITS. Finer units would let the mask hide less.
UNITS_PER_SAMPLE = 1.5
MAX_NOISE_UNITS = 8
# With less noise, which only a large discount causes, the rounding would be biased toward zero.
MIN_NOISE_UNITS = 0.625
# An element is limited to this, before its noise. That is over 500 deviations of the noise.
MAX_UNITS = 4095

# The mask is a sum of uniform integers with these sizes. Its density is smooth, so no edge bounds an element.
MASK_TERM_BITS = (15, 14, 13)
MASK_OFFSET = sum((1 << bits) - 1 for bits in MASK_TERM_BITS) // 2
# That of the rounding error per element, in squared units.
ROUNDING_VARIANCE = 1 / 12


class ShareFormat(NamedTuple):
    """The fixed-point format of one update. All updates of a step are integer multiples of its step_unit."""

    step_unit: float
    unit_multiple: int
    # In units.
    noise_deviation: float

    @property
    def unit(self) -> float:
        return self.step_unit * self.unit_multiple


def compute_step_unit(learning_rate: float, batch_size: int) -> float:
    """The result is a power of two, so its product with a step's sum is exact."""
    size = learning_rate * math.sqrt(max(1, MIN_UNIT_BATCH_SIZE / batch_size))
    return math.ldexp(1, math.frexp(size / MIN_UNITS_PER_LEARNING_RATE)[1] - 1)


def choose_share_format(
    learning_rate: float, batch_size: int, sample_count: int, discount: int
) -> ShareFormat:
    """The unit follows the update's noise, so neither precision nor range depends on the arguments."""
    step_unit = compute_step_unit(learning_rate, batch_size)
    deviation = compute_deviation(learning_rate, batch_size, compute_weight(sample_count, discount))
    max_noise_units = min(UNITS_PER_SAMPLE * math.sqrt(sample_count), MAX_NOISE_UNITS)
    # The offset makes the result independent of the order of operations if the quotient is an integer.
    multiple = max(1, math.ceil(deviation / step_unit / max_noise_units - 1e-9))
    return ShareFormat(step_unit, multiple, max(deviation / step_unit / multiple, MIN_NOISE_UNITS))


def round_with_noise(update: Vector, noise: Noise, unit: float, bias: float = 0.0) -> Share:
    """Overwrite the finite update with the tensor that is filtered and applied. noise is in units.

    Returns that tensor in units, minus the rounded noise. A bias, in units, moves the rounding boundaries.
    """
    units = np.empty(len(update), np.int16)
    _round_with_noise(update, units, *noise.list_arguments(), 1 / unit, unit, bias)
    return units


def subtract_mask(units: Share, mask_bits: MaskBits) -> Share:
    """Overwrite a result of round_with_noise with the worker's share, and return it."""
    _subtract_mask(units, *mask_bits)
    return units


def create_custodian_share(mask_bits: MaskBits, noise: Noise, noiseless_share: Vector) -> Share:
    """Also write the share minus the unrounded noise to noiseless_share.

    With the worker's share, that adds to the update plus an independent error of ROUNDING_VARIANCE.
    """
    share = np.empty(len(noiseless_share), np.int16)
    _create_custodian_share(share, noiseless_share, *noise.list_arguments(), *mask_bits)
    return share


def prepare_shares() -> None:
    """Call this before forking, so that the children share the code and the table."""
    get_quantiles()
    for kernel in _round_with_noise, _subtract_mask, _create_custodian_share:
        kernel.compile_code()


def _load_mask(terms: tuple[Array, ...]) -> Lanes:
    first, second, third = (
        term.load() & (1 << bits) - 1 for term, bits in zip(terms, MASK_TERM_BITS, strict=True)
    )
    return (first + second + third - MASK_OFFSET).view(np.int16)


_MASK_INPUTS = [Input(np.uint16)] * len(MASK_TERM_BITS)


@define_kernel(
    Output(np.float32), Output(np.int16), *NOISE_PARAMETERS, *[Scalar(np.float32)] * 3, block_length=32
)
def _round_with_noise(
    _: Block,
    update: Array,
    units: Array,
    indexes: Array,
    quantiles: Array,
    deviation: Lanes,
    inverse_unit: Lanes,
    unit: Lanes,
    bias: Lanes,
) -> None:
    noise = load_noise(indexes, quantiles, deviation)
    rounded_noise = noise.rint()
    difference = (update.load() * inverse_unit + noise + bias).rint() - rounded_noise
    difference = difference.minimum(MAX_UNITS).maximum(-MAX_UNITS)
    units.store(difference.astype(np.int16))
    update.store((difference + rounded_noise) * unit)


@define_kernel(Output(np.int16), *_MASK_INPUTS)
def _subtract_mask(_: Block, units: Array, *terms: Array) -> None:
    units.store(units.load() - _load_mask(terms))


@define_kernel(Output(np.int16), Output(np.float32), *NOISE_PARAMETERS, *_MASK_INPUTS)
def _create_custodian_share(
    _: Block,
    share: Array,
    noiseless_share: Array,
    indexes: Array,
    quantiles: Array,
    deviation: Lanes,
    *terms: Array,
) -> None:
    noise = load_noise(indexes, quantiles, deviation)
    values = _load_mask(terms).astype(np.float32) + noise.rint()
    share.store(values.astype(np.int16))
    noiseless_share.store(values - noise)
