"""The samples that a step draws from the validation pool, and their evaluation at the step's parent model.

The pool consists of two fixed halves, and a draw takes half of its samples from each. Comparing the halves'
gradients then shows how much a score depends on the choice of samples, with no additional pass.

Call order for one step: select_samples, split_draw, one PartEvaluation per part, combine_parts. See
journal/validation-pool.md.
"""

import functools
import itertools
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.steps.validation_draw import DrawnRows, ValidationDraw
from guildhall.data.batch import Batch, Indexes
from guildhall.data.hashing import hash_counter
from guildhall.formats.weights import Vector
from guildhall.system.slices import split_range

# Stored draws are expanded with this key, so it must never change.
HALVES_KEY = 0x68616C766573


@dataclass(frozen=True, eq=False)
class PartEvaluation:
    """The loss of each sample of one part of a draw, and the gradient of their weighted mean."""

    losses: NDArray[np.float64]
    gradient: Vector


@dataclass(frozen=True, eq=False)
class DrawEvaluation:
    """The loss of each sample of a draw, and the gradient of their weighted mean."""

    losses: NDArray[np.float64]
    gradient: Vector
    # The gradient of the first half's mean loss minus that of the second half's.
    half_difference_gradient: Vector


def select_samples(pool: Batch, draw: ValidationDraw | DrawnRows | None) -> Batch:
    """Return the samples on which a step is scored. A step without a draw uses the whole pool."""
    if isinstance(draw, DrawnRows):
        return pool[draw.decode_rows()]
    return pool if draw is None else pool[expand_draw(draw, len(pool))]


def expand_draw(draw: ValidationDraw, pool_size: int) -> Indexes:
    """Return distinct uniform rows. Of n rows, the first n // 2 belong to the pool's first half."""
    sample_count = min(draw.sample_count, pool_size)
    first_half, second_half = split_pool(pool_size)
    first_rows = _choose_rows(draw.seed, first_half, sample_count // 2)
    second_rows = _choose_rows(draw.seed, second_half, sample_count - sample_count // 2)
    return np.concatenate([first_rows, second_rows])


def split_draw(sample_count: int, parts_per_half: int = 1) -> list[slice]:
    """Return consecutive nonempty parts of a draw's samples, none of which spans both halves."""
    middle = sample_count // 2
    parts = split_range(0, middle, parts_per_half) + split_range(middle, sample_count, parts_per_half)
    return [part for part in parts if part.start < part.stop]


class DrawTotals:
    """Sums over some parts of a draw. Adding the values of instances with different parts combines them."""

    def __init__(self, sample_count: int, parameter_count: int) -> None:
        self.values = np.zeros(2 * parameter_count + sample_count, np.float32)
        self._half_totals = self.values[: 2 * parameter_count].reshape(2, -1)
        self._losses = self.values[2 * parameter_count :]
        self._middle = sample_count // 2

    def add_part(self, start: int, part: PartEvaluation) -> None:
        """start is the position of the part's first sample in the draw."""
        self._half_totals[int(start >= self._middle)] += len(part.losses) * part.gradient
        self._losses[start : start + len(part.losses)] = part.losses

    def create_evaluation(self) -> DrawEvaluation:
        """Call this once all parts are included. A draw of one sample has no halves to compare."""
        losses = self._losses.astype(np.float64)
        first_total, second_total = self._half_totals
        gradient = (first_total + second_total) / len(losses)
        if self._middle == 0:
            return DrawEvaluation(losses, gradient, np.zeros_like(gradient))
        difference = np.subtract(first_total / self._middle, second_total / (len(losses) - self._middle))
        return DrawEvaluation(losses, gradient, difference)


def combine_parts(parts: Sequence[PartEvaluation]) -> DrawEvaluation:
    """parts must be in the order of split_draw."""
    starts = [0, *itertools.accumulate(len(part.losses) for part in parts)]
    totals = DrawTotals(starts.pop(), len(parts[0].gradient))
    for start, part in zip(starts, parts, strict=True):
        totals.add_part(start, part)
    return totals.create_evaluation()


@functools.lru_cache(maxsize=4)
def split_pool(pool_size: int) -> tuple[Indexes, Indexes]:
    """The halves are pseudorandom, because the order of a file often follows its tasks or labels."""
    rows = np.arange(pool_size)
    first_half = _choose_rows(HALVES_KEY, rows, pool_size // 2)
    return first_half, np.delete(rows, first_half)


def _choose_rows(key: int, rows: Indexes, row_count: int) -> Indexes:
    """Return the row_count rows with the smallest hashes, in ascending order.

    Unlike NumPy's generators, hash_counter is the same in every version. It is injective, so no hashes tie.
    """
    if row_count >= len(rows):
        return rows
    hashes = hash_counter(np.array([key], np.uint64), rows.astype(np.uint64))
    return np.sort(rows[np.argpartition(hashes, row_count)[:row_count]])
