"""Running class means and covariance of the sketches, which follow the model as it changes."""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.standings import Floats
from guildhall.data.batch import IntArray
from guildhall.learning.sketches import SKETCH_WIDTH, VALIDATION_INDEX, Sketches

# Tasks and classes beyond these counts share statistics.
TASK_COUNT = 256
CLASS_COUNT = 4093
# Each statistic covers about this many of the latest sketches.
MEAN_HORIZON = 64
COVARIANCE_HORIZON = 2048
WHITENING_INTERVAL_STEPS = 8
# A label is tested only against class means that cover at least this many sketches.
MIN_MEAN_COUNT = 4
# They must also cover this many steps, because an untrained model separates members instead of classes.
MIN_MEAN_STEP_COUNT = 2
# This many residuals of zero are added to those of a step, so that a few imply no shift.
SHIFT_PRIOR_COUNT = 4
# Added to each variance, relative to their mean, so that whitening does not amplify rounding errors.
VARIANCE_OFFSET = 1e-3

Matrix = NDArray[np.float32]


def get_class_indexes(tasks: IntArray, labels: IntArray) -> IntArray:
    return (tasks * 97 + labels) % CLASS_COUNT


def _estimate_shifts(residuals: Matrix, groups: IntArray) -> Matrix:
    """Return for each row the mean of the other residuals in its group.

    One step can move all activations further than the classes are apart, and the class means lag behind.
    """
    _, indexes, counts = np.unique(groups, return_inverse=True, return_counts=True)
    sums = (indexes == np.arange(len(counts))[:, None]).astype(np.float32) @ residuals
    return np.asarray((sums[indexes] - residuals) / (counts[indexes, None] + SHIFT_PRIOR_COUNT), np.float32)


class ClassStatistics:
    """Call check_labels before add_sketches, so that no sketch is compared with a mean that includes it."""

    def __init__(self) -> None:
        # Maps residuals to vectors with equal variance in all directions.
        self.whitening = np.eye(SKETCH_WIDTH, dtype=np.float32)
        self._class_means = np.zeros((CLASS_COUNT, SKETCH_WIDTH), np.float32)
        self._class_counts = np.zeros((CLASS_COUNT, 1), np.float32)
        self._label_counts = np.full(TASK_COUNT, 2, np.int32)
        self._covariance = np.zeros((SKETCH_WIDTH, SKETCH_WIDTH))
        self._step_count = 0

    def check_labels(self, sketches: Sketches, generator: np.random.Generator) -> Floats:
        """Return 1 for each sketch that is closer to its label's mean than to that of a random other label.

        The result is -1 if it is farther, and 0 if either mean is not yet known. It averages 0 for random
        labels, whatever the number of labels.
        """
        tasks = sketches["task"] % TASK_COUNT
        np.maximum.at(self._label_counts, tasks, sketches["label"] + 1)
        label_counts = self._label_counts[tasks]
        other_labels = (sketches["label"] + generator.integers(1, label_counts)) % label_counts
        class_indexes = get_class_indexes(sketches["task"], np.stack([sketches["label"], other_labels]))
        own_means, other_means = self._class_means.take(class_indexes, axis=0)
        directions = (own_means - other_means) @ (self.whitening @ self.whitening)
        # A count includes the mean at which its class started.
        is_known = (self._class_counts[class_indexes, 0] > MIN_MEAN_COUNT).all(axis=0)
        is_known &= self._step_count >= MIN_MEAN_STEP_COUNT
        # The validation samples are sketched at another model version than the members'.
        groups = 2 * tasks + (sketches["member_index"] == VALIDATION_INDEX)
        shifts = _estimate_shifts(sketches["vector"] - own_means, np.where(is_known, groups, -1))
        signs = np.sign(np.vecdot(sketches["vector"] - shifts - (own_means + other_means) / 2, directions))
        return np.asarray(signs * is_known, np.float64)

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
