"""A locality-sensitive hash index that finds when, and from whom, a sample was last seen."""

import functools
from collections import deque
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import Indexes, IntArray
from guildhall.learning.class_statistics import Matrix
from guildhall.learning.sketches import (
    SKETCH_WIDTH,
    SKETCHES_PER_STEP,
    VALIDATION_INDEX,
    VALIDATION_SKETCHES_PER_STEP,
    TextHashes,
)

NOVELTY_WINDOW_STEPS = 2048
# A signature is the signs of this many random projections. Those of unrelated samples differ in about half.
SIGNATURE_BITS = 256
# Corresponds to a cosine of 0.88.
MAX_DIFFERENT_BITS = 40
# Each 16 bits of a signature are the key of one hash table.
TABLE_COUNT = SIGNATURE_BITS // 16
TABLE_SIZE = 1 << 20
HISTORY_SIZE = NOVELTY_WINDOW_STEPS * (SKETCHES_PER_STEP + VALIDATION_SKETCHES_PER_STEP)
# How many of the latest steps revert_steps can undo.
MAX_REVERTED_STEPS = 64
# Odd and near TABLE_SIZE divided by the golden ratio, so the classes spread evenly over a table.
_CLASS_STRIDE = 648_061
_OBSERVATION_DTYPE = np.dtype(
    [
        ("member_index", "<i4"),
        ("node_index", "<i4"),
        ("pass_id", "<i4"),
        ("sample_start", "<u4"),
        ("expiry_step", "<i4"),
        ("validation_expiry_step", "<i4"),
    ]
)


@dataclass(frozen=True)
class Origins:
    """Who sent each sample, and in which pass over the node's dataset. See learning.passes."""

    member_indexes: IntArray
    node_indexes: IntArray
    pass_ids: IntArray
    # Of the visit, modulo 2**32.
    sample_starts: NDArray[np.uint32]


@dataclass(frozen=True)
class Matches:
    """The latest earlier observation of each sample."""

    # In steps; NOVELTY_WINDOW_STEPS without an observation.
    ages: IntArray
    origins: Origins
    # Whether any observation in the window came from the validation pool.
    is_validation: NDArray[np.bool_]


@dataclass(frozen=True)
class _Insertion:
    """The rows and table slots that one step wrote, and the slots' earlier content."""

    step: int
    rows: Indexes
    slots: Indexes
    earlier_rows: IntArray


class DuplicateIndex:
    """Holds up to 140 MB."""

    def __init__(self) -> None:
        # A ring buffer. Row 0 is unused, so that 0 marks an empty slot of the tables.
        self._signatures = np.zeros((HISTORY_SIZE + 1, SIGNATURE_BITS // 64), np.uint64)
        self._text_hashes = np.zeros(HISTORY_SIZE + 1, np.uint16)
        self._observations = np.zeros(HISTORY_SIZE + 1, _OBSERVATION_DTYPE)
        self._tables = np.zeros(TABLE_COUNT * TABLE_SIZE, np.int32)
        self._sample_count = 0
        self._undo_log: deque[_Insertion] = deque(maxlen=MAX_REVERTED_STEPS)

    def clear_tables(self) -> None:
        self._tables.fill(0)

    def match_samples(
        self,
        residuals: Matrix,
        whitening: Matrix,
        class_indexes: IntArray,
        text_hashes: TextHashes,
        origins: Origins,
        step: int,
    ) -> Matches:
        """Add one step's samples, which can also match each other. step counts from the index's creation.

        Samples with different text_hashes never match, unless one of these is 0.
        """
        rows = (self._sample_count + np.arange(len(residuals))) % HISTORY_SIZE + 1
        self._sample_count += len(rows)
        signatures = np.packbits(residuals @ (whitening @ _get_hyperplanes()) > 0, axis=1).view(np.uint64)
        self._signatures[rows] = signatures
        self._text_hashes[rows] = text_hashes
        observations = np.empty(len(rows), _OBSERVATION_DTYPE)
        observations["member_index"] = member_indexes = origins.member_indexes
        observations["node_index"] = origins.node_indexes
        observations["pass_id"] = origins.pass_ids
        observations["sample_start"] = origins.sample_starts
        observations["expiry_step"] = step + NOVELTY_WINDOW_STEPS
        observations["validation_expiry_step"] = observations["expiry_step"] * (
            member_indexes == VALIDATION_INDEX
        )
        self._observations.put(rows, observations)

        candidates = self._replace_candidates(signatures, class_indexes, rows, step)
        differences = self._signatures.take(candidates, axis=0)
        differences ^= signatures[:, None].repeat(TABLE_COUNT, axis=1)
        # A reduction along a short axis is several times slower than adding its slices.
        distances = sum(np.moveaxis(np.bitwise_count(differences).astype(np.uint16), -1, 0))
        own_hashes, other_hashes = text_hashes[:, None], self._text_hashes.take(candidates)
        may_be_equal = (own_hashes == other_hashes) | (np.minimum(own_hashes, other_hashes) == 0)
        matches = self._observations.take(candidates * ((distances <= MAX_DIFFERENT_BITS) & may_be_equal))
        latest = matches.take(TABLE_COUNT * np.arange(len(rows)) + matches["expiry_step"].argmax(axis=1))
        # A newer observation replaces an older one in the tables, so it inherits the older one's mark.
        inherited_steps = matches["validation_expiry_step"].max(axis=1)
        self._observations["validation_expiry_step"][rows] = np.maximum(
            observations["validation_expiry_step"], inherited_steps
        )
        return Matches(
            NOVELTY_WINDOW_STEPS - np.maximum(latest["expiry_step"] - step, 0),
            Origins(latest["member_index"], latest["node_index"], latest["pass_id"], latest["sample_start"]),
            inherited_steps > step,
        )

    def keep_earlier_observations(self, is_kept: NDArray[np.bool_], matches: Matches) -> None:
        """Give the latest step's marked samples the observations of their matches, which they replaced."""
        insertion = self._undo_log[-1]
        rows = insertion.rows[is_kept]
        self._observations["member_index"][rows] = matches.origins.member_indexes[is_kept]
        self._observations["node_index"][rows] = matches.origins.node_indexes[is_kept]
        self._observations["pass_id"][rows] = matches.origins.pass_ids[is_kept]
        self._observations["sample_start"][rows] = matches.origins.sample_starts[is_kept]
        self._observations["expiry_step"][rows] = (
            insertion.step + NOVELTY_WINDOW_STEPS - matches.ages[is_kept]
        )

    def revert_steps(self, first_step: int) -> None:
        """Remove the samples of first_step and later steps, and restore the observations that they hid."""
        while self._undo_log and self._undo_log[-1].step >= first_step:
            insertion = self._undo_log.pop()
            self._tables.put(insertion.slots, insertion.earlier_rows)
            self._observations[insertion.rows] = 0
            self._sample_count -= len(insertion.rows)

    def _replace_candidates(
        self, signatures: NDArray[np.uint64], class_indexes: IntArray, rows: Indexes, step: int
    ) -> IntArray:
        """Store rows in each table. Return the other row that shares each slot, with shape [rows, tables]."""
        keys = signatures.view(np.uint16) + class_indexes.astype(np.int64)[:, None] * _CLASS_STRIDE
        slots = (keys & (TABLE_SIZE - 1)) + TABLE_SIZE * np.arange(TABLE_COUNT)
        earlier_rows = self._tables.take(slots)
        self._undo_log.append(_Insertion(step, rows, slots, earlier_rows))
        self._tables.put(slots, rows.repeat(TABLE_COUNT))
        stored_rows = self._tables.take(slots)
        return np.where(stored_rows == rows[:, None], earlier_rows, stored_rows)


@functools.cache
def _get_hyperplanes() -> Matrix:
    """Orthogonal hyperplanes estimate an angle with less variance than independent ones."""
    shape = (SIGNATURE_BITS // SKETCH_WIDTH, SKETCH_WIDTH, SKETCH_WIDTH)
    rotations = np.linalg.qr(np.random.default_rng(0).standard_normal(shape)).Q
    return np.concatenate(rotations, axis=1, dtype=np.float32)
