"""Running class means and covariance of the sketches, which follow the model as it changes."""

import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import IntArray
from guildhall.learning.sketches import SKETCH_WIDTH, Sketches

# Classes beyond this count share statistics.
CLASS_COUNT = 4093
# Each statistic covers about this many of the latest sketches.
MEAN_HORIZON = 64
COVARIANCE_HORIZON = 2048
WHITENING_INTERVAL_STEPS = 8
# Added to each variance, relative to their mean, so that whitening does not amplify rounding errors.
VARIANCE_OFFSET = 1e-3

Matrix = NDArray[np.float32]


def get_class_indexes(tasks: IntArray, labels: IntArray) -> IntArray:
    return (tasks * 97 + labels) % CLASS_COUNT


class ClassStatistics:
    def __init__(self) -> None:
        # Maps residuals to vectors with equal variance in all directions.
        self.whitening = np.eye(SKETCH_WIDTH, dtype=np.float32)
        self._class_means = np.zeros((CLASS_COUNT, SKETCH_WIDTH), np.float32)
        self._class_counts = np.zeros((CLASS_COUNT, 1), np.float32)
        self._covariance = np.zeros((SKETCH_WIDTH, SKETCH_WIDTH))
        self._step_count = 0

    def add_sketches(self, sketches: Sketches, class_indexes: IntArray) -> Matrix:
        """Return the residuals: the vectors minus their class means. class_indexes must be sorted."""
        vectors: Matrix = sketches["vector"].astype(np.float32)
        classes, starts, counts = np.unique(class_indexes, return_index=True, return_counts=True)
        sums = np.add.reduceat(vectors, starts)
        # A new class starts at the overall mean, so that its first sketch has a residual.
        new_classes = classes[self._class_counts[classes, 0] == 0]
        self._class_means[new_classes] = sums.sum(axis=0) / len(vectors)
        old_counts = self._class_counts[classes].clip(1, MEAN_HORIZON)
        self._class_counts[classes] = new_counts = old_counts + counts[:, None]
        self._class_means[classes] = (old_counts * self._class_means[classes] + sums) / new_counts
        vectors -= self._class_means.take(class_indexes, axis=0)
        self._add_residuals(vectors)
        return vectors

    def _add_residuals(self, residuals: Matrix) -> None:
        self._covariance *= COVARIANCE_HORIZON / (COVARIANCE_HORIZON + len(residuals))
        self._covariance += residuals.T @ residuals
        if self._step_count < WHITENING_INTERVAL_STEPS or self._step_count % WHITENING_INTERVAL_STEPS == 0:
            # The symmetric inverse square root changes continuously, so old signatures stay comparable.
            variances, axes = np.linalg.eigh(self._covariance)
            self.whitening[:] = axes / np.sqrt(variances + VARIANCE_OFFSET * variances.mean() + 1) @ axes.T
        self._step_count += 1
