"""Finds members whose unlabelled text resembles random words. No I/O; see journal/masked-tokens.md.

An offset is a mean text sketch minus that of the pool's original text. Each is estimated twice, from disjoint
halves of the pool and of a member's visits. Products pair opposite halves, so noise does not bias them.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import IntArray
from guildhall.learning.sampling import Floats
from guildhall.learning.sketches import TEXT_SKETCH_WIDTH, TextKind, TextSketches

# A pool with fewer unlabelled samples gives no references.
MIN_POOL_TEXT_COUNT = 512
# The pool's mean follows the model, so older references are not used.
MAX_REFERENCE_AGE_STEPS = 8
# Each half of an offset covers about this many of the latest samples, and is unused below MIN_HALF_COUNT.
REFERENCE_HORIZON = 1024
MEMBER_HORIZON = 256
MIN_HALF_COUNT = 24
# A visit's sketch weights its samples unequally, so it counts as at most this many.
MAX_VISIT_COUNT = 16
# Added to each variance, relative to their mean, because the covariance has few samples per dimension.
VARIANCE_OFFSET = 0.5
# No member is tested unless shuffling causes an offset of this many standard deviations of one sample. A
# model that ignores word order cannot distinguish random words from an unknown language.
MIN_SEPARATION = 0.6
# A member's offset must exceed this fraction of a kind's offset by MARGIN_DEVIATIONS standard errors.
MIN_FRACTIONS = {TextKind.SHUFFLED: 0.25, TextKind.UNIFORM: 0.4}
MARGIN_DEVIATIONS = 2
# Another language or domain also has a large offset, but in another direction.
MIN_COSINES = {TextKind.SHUFFLED: 0.5, TextKind.UNIFORM: 0.6}
# Sentences with rare words also resemble shuffled ones. Their fraction of the uniform offset is at least this
# multiple of their fraction of the shuffled one.
MAX_RARITY_RATIO = 0.25

_OFFSET_DTYPE = np.dtype([("update_count", "i8"), ("count", "i8"), ("mean", "f8", (TEXT_SKETCH_WIDTH,))])


class _Comparison(NamedTuple):
    """By member: its fraction of a kind's offset, and whether it exceeds MIN_FRACTIONS and MIN_COSINES."""

    fractions: Floats
    is_far: NDArray[np.bool_]
    is_aligned: NDArray[np.bool_]


class RandomWordDetector:
    def __init__(self) -> None:
        # By half: the mean of the latest original references.
        self._pool_means = np.zeros((2, TEXT_SKETCH_WIDTH))
        self._reference_step = -np.inf
        self._covariance = np.zeros((TEXT_SKETCH_WIDTH, TEXT_SKETCH_WIDTH))
        # By TextKind or member index, and half.
        self._kinds = np.zeros((len(TextKind), 2), _OFFSET_DTYPE)
        self._members = np.zeros((0, 2), _OFFSET_DTYPE)

    def add_references(self, references: TextSketches, step: int) -> None:
        kinds, halves = np.divmod(references["label"], 2)
        is_original = kinds == TextKind.ORIGINAL
        if len(np.unique(halves[is_original])) < 2:
            return
        self._reference_step = step
        self._pool_means[:] = [
            references["vector"][is_original & (halves == half)].mean(0) for half in (0, 1)
        ]
        offsets = references["vector"] - self._pool_means[halves]
        labels, counts = np.unique(references["label"], return_counts=True)
        means = np.array([offsets[references["label"] == label].mean(0) for label in labels])
        _add_offsets(self._kinds, np.divmod(labels, 2), means, counts.astype(np.int32), REFERENCE_HORIZON)
        rate = is_original.sum() / self._kinds["count"][TextKind.ORIGINAL].sum()
        self._covariance += rate * (np.cov(offsets[is_original].T) - self._covariance)

    def check_visits(self, visits: TextSketches, step: int) -> NDArray[np.bool_]:
        """Add visits, at most one per member, and return whether each member's recent text is random."""
        is_random = np.zeros(len(visits), np.bool_)
        variances = self._covariance.diagonal()
        if not len(visits) or step - self._reference_step > MAX_REFERENCE_AGE_STEPS or not variances.any():
            return is_random
        members = self._add_visits(visits)
        # The sketches of a narrow cut are padded with zeros.
        ridge = VARIANCE_OFFSET * variances[variances > 0].mean() * np.eye(TEXT_SKETCH_WIDTH)
        precision = np.linalg.inv(self._covariance + ridge)
        axes = self._kinds["mean"][TextKind.SHUFFLED]
        if axes[0] @ precision @ axes[1] < MIN_SEPARATION**2 or self._kinds["count"].min() < MIN_HALF_COUNT:
            return is_random
        shuffled = self._compare_offsets(members, TextKind.SHUFFLED, precision)
        uniform = self._compare_offsets(members, TextKind.UNIFORM, precision)
        is_shuffled = shuffled.is_aligned & (uniform.fractions < MAX_RARITY_RATIO * shuffled.fractions)
        is_random = shuffled.is_far & (is_shuffled | (uniform.is_far & uniform.is_aligned))
        return np.asarray(is_random & (members["count"].min(axis=1) >= MIN_HALF_COUNT))

    def _compare_offsets(self, members: NDArray[np.void], kind: TextKind, precision: Floats) -> _Comparison:
        axes = self._kinds["mean"][kind] @ precision
        products = axes @ self._kinds["mean"][kind].T
        kind_square = max(products[0, 1], MIN_SEPARATION**2)
        projections = np.vecdot(members["mean"], axes[::-1]).mean(axis=1)
        counts = members["count"].sum(axis=1)
        whitened = self._covariance @ precision
        member_squares = np.vecdot(members["mean"][:, 0] @ precision, members["mean"][:, 1]).clip(0)
        member_squares += MARGIN_DEVIATIONS * np.sqrt((whitened * whitened.T).sum()) / (counts / 2)
        kind_count = self._kinds["count"][kind].sum()
        pool_count = min(MIN_POOL_TEXT_COUNT, self._kinds["count"][TextKind.ORIGINAL].sum())
        member_errors = np.sqrt(products.trace() / 2 * (1 / counts + 1 / pool_count))
        # A long offset in any direction also has a projection on the error of axes.
        min_slope = MIN_COSINES[kind] * np.sqrt(kind_square) + MARGIN_DEVIATIONS * np.sqrt(2 / kind_count)
        return _Comparison(
            projections / kind_square,
            projections > MIN_FRACTIONS[kind] * kind_square + MARGIN_DEVIATIONS * member_errors,
            projections > min_slope * np.sqrt(member_squares),
        )

    def _add_visits(self, visits: TextSketches) -> NDArray[np.void]:
        """Return the offsets of the visits' members."""
        indexes = visits["member_index"]
        if (missing_count := int(indexes.max()) + 1 - len(self._members)) > 0:
            self._members = np.concatenate([self._members, np.zeros((missing_count, 2), _OFFSET_DTYPE)])
        halves = self._members["update_count"][indexes].argmin(axis=1)
        offsets = visits["vector"] - self._pool_means[halves]
        counts = visits["label"].clip(max=MAX_VISIT_COUNT)
        _add_offsets(self._members, (indexes, halves), offsets, counts, MEMBER_HORIZON)
        return np.asarray(self._members[indexes])


def _add_offsets(
    table: NDArray[np.void], cells: tuple[IntArray, IntArray], means: Floats, counts: IntArray, horizon: int
) -> None:
    """Update the moving means in the distinct cells of table."""
    table["update_count"][cells] += 1
    table["count"][cells] = totals = table["count"][cells].clip(max=horizon) + counts
    table["mean"][cells] += (counts / totals)[:, None] * (means - table["mean"][cells])
