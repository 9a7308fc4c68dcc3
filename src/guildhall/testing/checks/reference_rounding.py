"""The rounding of 8-bit visits and of 16-bit shares, written without guildhall.codecs.

Rounding is discontinuous. An element of a float64 gradient that is within float32 error of a boundary may
correctly have either level, so the checks accept both for it, and for no other element.
"""

import hashlib
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.profiles import MaxSkillLoss, MaxUpdateNorm, Rule, SkillRule
from guildhall.testing.checks.reference_projection import name_deciding_rows
from guildhall.testing.checks.reference_training import Baseline, Vector64

BLOCK_LENGTH = 64
# The float32 error of a gradient's element, relative to the largest element of its block.
BOUNDARY_MARGIN = 2.0**-18
# The float32 error of a protected update's element, relative to its size plus the update's root mean square.
SHARE_RELATIVE_MARGIN = 3e-5
# In units: the float32 error of adding the noise, and the limit of an element without the noise.
SHARE_ABSOLUTE_MARGIN = 8e-6
MAX_SHARE_UNITS = 4095


class SmoothBaseline(Baseline, Protocol):
    def compute_gradient_after(self, update: Vector64) -> Vector64:
        """Return the loss's gradient at the parent model plus update."""


class Alternatives(NamedTuple):
    """The elements of a vector that are on a rounding boundary, and by how much their other level differs."""

    indexes: NDArray[np.int64] = np.zeros(0, np.int64)
    differences: Vector64 = np.zeros(0)

    def reduce_error(self, error: float, direction: Vector64) -> float:
        """Return what these elements cannot explain of error, an excess over the product with direction."""
        terms = direction[self.indexes] * self.differences
        return error - float(np.clip(error, terms[terms < 0].sum(), terms[terms > 0].sum()))

    def reduce_gain_error(
        self, error: float, update: Vector64, loss: SmoothBaseline, subset: SmoothBaseline | None = None
    ) -> float:
        """Like reduce_error, for compute_score(update, loss, subset), whose slope changes along update."""
        if subset:
            slope = subset.gradient - subset.compute_gradient_after(update) - loss.gradient
        else:
            slope = -loss.compute_gradient_after(update)
        # If the update was clipped, another level also changes the factor of all its elements.
        clipped_slope = slope - update * (slope @ update) / (update @ update or 1)
        return min(self.reduce_error(error, slope), self.reduce_error(error, clipped_slope), key=abs)

    def reduce_excess(
        self, excess: float, rule: Rule, update: Vector64, get_probe: Callable[[str], SmoothBaseline]
    ) -> float:
        """Like reduce_error, for a result of measure_excess."""
        if isinstance(rule, SkillRule):
            probe, sign = get_probe(name_deciding_rows(rule)), -1 if isinstance(rule, MaxSkillLoss) else 1
            # The excess is that of either the directional or the measured gain.
            directional = self.reduce_error(-sign * excess, -probe.gradient)
            return -sign * min(directional, self.reduce_gain_error(-sign * excess, update, probe), key=abs)
        if isinstance(rule, MaxUpdateNorm):
            return self.reduce_error(excess, -update / (np.linalg.norm(update) or 1))
        return excess


def convert_rounded_gradient(
    gradient: Vector64, alternatives: Alternatives, compute_update: Callable[[Vector64], Vector64]
) -> tuple[Vector64, Alternatives]:
    """Return compute_update(gradient), and its alternatives."""
    indexes, update, other_gradient = alternatives.indexes, compute_update(gradient), gradient.copy()
    if not len(indexes):
        return update, alternatives
    other_gradient[indexes] += alternatives.differences
    return update, Alternatives(indexes, (compute_update(other_gradient) - update)[indexes])


def subtract_alternatives(residual: Vector64, alternatives: Sequence[Alternatives]) -> Vector64:
    """Return residual, an error of a sum of vectors, after choosing the other levels that reduce it."""
    indexes, differences = map(np.concatenate, zip(Alternatives(), *alternatives, strict=True))
    residual = residual.copy()
    while True:
        errors = np.abs(residual[indexes] - differences)
        order = np.lexsort((errors, indexes))
        best = order[np.unique(indexes[order], return_index=True)[1]]
        chosen = best[errors[best] < np.abs(residual[indexes[best]])]
        if not len(chosen):
            return residual
        residual[indexes[chosen]] -= differences[chosen]
        indexes, differences = np.delete(indexes, chosen), np.delete(differences, chosen)


def find_changed_elements(residual: Vector64, alternatives: Sequence[Alternatives]) -> NDArray[np.bool_]:
    """Return where residual, an error of a sum of vectors, permits that one of them has its other level.

    That includes the elements at which two other levels could cancel.
    """
    indexes, differences = map(np.concatenate, zip(Alternatives(), *alternatives, strict=True))
    is_changed = np.zeros(len(residual), bool)
    is_changed[indexes[np.abs(residual[indexes]) > np.abs(differences) / 2]] = True
    is_changed[np.intersect1d(indexes[differences > 0], indexes[differences < 0])] = True
    return is_changed


def round_share(
    update: Vector64,
    noise: Vector64,
    unit: float,
    relative_margin: float = SHARE_RELATIVE_MARGIN,
    input_errors: Vector64 | float = 0.0,
) -> tuple[Vector64, Alternatives]:
    """Return a protected update as it is applied. unit is the result of compute_share_unit.

    input_errors bounds the effect on update of the inputs that its node has received in rounded form.
    """
    sizes, noise_levels = np.abs(update) / unit, np.rint(noise / unit)
    levels = np.rint(positions := (update + noise) / unit)
    margins = relative_margin * (sizes + np.sqrt(np.square(sizes).mean())) + SHARE_ABSOLUTE_MARGIN
    margins = margins + input_errors / unit
    indexes = np.flatnonzero(np.abs(positions - levels) > 0.5 - margins)
    levels = levels.clip(noise_levels - MAX_SHARE_UNITS, noise_levels + MAX_SHARE_UNITS)
    return unit * levels, Alternatives(indexes, unit * np.sign(positions - levels)[indexes])


def round_weights(
    weights: Vector64, tensor_lengths: Iterable[int], manifest_seed: int, step: int
) -> Vector64:
    """The stored weights are float32, so this is exactly what the nodes of step receive."""
    seed = _derive_seed(f"rounded-weights/{manifest_seed}/{step}")
    return _round_vector(weights.astype(np.float32), tensor_lengths, seed)[0]


def round_gradient(
    gradient: NDArray[Any], tensor_lengths: Iterable[int], dropout_seed: int
) -> tuple[Vector64, Alternatives]:
    """gradient may end before the last tensor. Its dtype is the precision of the arithmetic."""
    return _round_vector(gradient, tensor_lengths, dropout_seed)


def _derive_seed(text: str) -> int:
    return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest(), "little") >> 1


def _round_vector(
    values: NDArray[Any], tensor_lengths: Iterable[int], seed: int
) -> tuple[Vector64, Alternatives]:
    starts = np.flatnonzero(
        np.concatenate([np.arange(length) % BLOCK_LENGTH == 0 for length in tensor_lengths])
    )
    starts = starts[starts < len(values)]
    magnitudes = np.maximum.reduceat(np.abs(values), starts).repeat(np.diff(starts, append=len(values)))
    units = np.maximum(magnitudes, np.float32(1e-30)) / np.float32(126.5)
    bits = (np.arange(len(values), dtype=np.uint32) + np.uint32(seed % 2**32)) * np.uint32(0x9E3779B1)
    bits = (bits ^ (bits >> 15)) * np.uint32(0x6A09E667)
    positions = values * (1 / units) + ((bits // 2**16 + 0.5) / 2**16).astype(values.dtype)
    levels, nearest = np.floor(positions), np.rint(positions)
    indexes = np.flatnonzero((np.abs(positions - nearest) < 126.5 * BOUNDARY_MARGIN) & (values != 0))
    differences = np.where(levels == nearest, -units, units)[indexes].astype(np.float64)
    return (levels * units).astype(np.float64), Alternatives(indexes, differences)
