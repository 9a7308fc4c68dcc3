"""Finds rows that recur with a small change, of which DuplicateIndex matches only a few.

Honest rows are often as similar, so these matches count only for a member most of whose rows have one.
See journal/sample-inspection.md.
"""

import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import IntArray
from guildhall.learning.class_statistics import Matrix
from guildhall.learning.sketches import SKETCH_WIDTH

# A sketch is compared with this many of its member's latest sketches.
HISTORY_LENGTH = 256
# A member's language, style and topics make unrelated rows similar. Its mean and this many of its principal
# axes are therefore removed before the comparison.
REMOVED_AXIS_COUNT = 4
# A member is confirmed once this share of HISTORY_LENGTH has a match at EVIDENCE_COSINE.
CONFIRMATION_SHARE = 0.7
EVIDENCE_COSINE = 0.6
# It stays confirmed down to this share, because the first rows of each pass have no match.
RETENTION_SHARE = 0.5
# A confirmed member's sketch is a repeat from this cosine on.
REPEAT_COSINE = 0.45

_SKETCH_DTYPE = np.dtype([("class_index", "<i4"), ("pass_id", "<i4"), ("step", "<i4"), ("has_match", "<i4")])


class NearRepeatDetector:
    """Holds the latest sketches of one member."""

    def __init__(self) -> None:
        self.is_confirmed = False
        # Both are in step order.
        self._vectors = np.zeros((0, SKETCH_WIDTH), np.float32)
        self._sketches = np.zeros(0, _SKETCH_DTYPE)
        self._axes = np.eye(SKETCH_WIDTH, REMOVED_AXIS_COUNT, dtype=np.float32)

    def match_samples(
        self, vectors: Matrix, class_indexes: IntArray, pass_id: int, step: int
    ) -> NDArray[np.bool_]:
        """Return which of a visit's whitened residuals repeat an earlier row of their class and pass."""
        start = len(self._vectors)
        added = np.zeros(len(vectors), _SKETCH_DTYPE)
        added["class_index"], added["pass_id"], added["step"] = class_indexes, pass_id, step
        vectors, sketches = np.concatenate([self._vectors, vectors]), np.concatenate([self._sketches, added])
        directions = self._remove_shared_components(vectors)
        is_comparable = (class_indexes[:, None] == sketches["class_index"]) & (sketches["pass_id"] == pass_id)
        cosines = (directions[start:] @ directions.T * np.tril(is_comparable, start - 1)).max(axis=1)
        sketches["has_match"][start:] = cosines >= EVIDENCE_COSINE
        self._vectors, self._sketches = vectors[-HISTORY_LENGTH:], sketches[-HISTORY_LENGTH:]
        min_share = RETENTION_SHARE if self.is_confirmed else CONFIRMATION_SHARE
        self.is_confirmed = bool(self._sketches["has_match"].sum() >= min_share * HISTORY_LENGTH)
        return np.asarray((cosines >= REPEAT_COSINE) & self.is_confirmed)

    def revert_steps(self, first_step: int) -> None:
        """Remove the samples of first_step and all later steps."""
        is_kept = self._sketches["step"] < first_step
        self._vectors, self._sketches = self._vectors[is_kept], self._sketches[is_kept]

    def _remove_shared_components(self, vectors: Matrix) -> Matrix:
        """Return unit vectors. One subspace iteration per visit suffices to track the principal axes."""
        vectors = vectors - vectors.mean(axis=0)
        self._axes = np.linalg.qr(vectors.T @ (vectors @ self._axes)).Q.astype(np.float32)
        vectors -= vectors @ self._axes @ self._axes.T
        return np.asarray(vectors / (np.sqrt(np.vecdot(vectors, vectors))[:, None] + 1e-30))
