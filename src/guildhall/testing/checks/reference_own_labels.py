"""The loss of a probe with its own labels, written without guildhall.learning or a backend."""

import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import Batch
from guildhall.testing.checks.reference_model import get_reference_model
from guildhall.testing.checks.reference_training import Vector64

# The values of the tasks column.
FITTED_ROW, MEASURED_ROW = -1, -2
RIDGE_FACTOR = 3


class HeadBaseline:
    """The mean squared error, on the measured rows, of the head that the fitted rows give at weights."""

    def __init__(self, spec: ModelSpec, weights: Vector64, probe: Batch) -> None:
        self._spec = spec
        self._weights = weights
        targets = np.eye(probe.labels.max() + 1)[probe.labels]
        fitted_rows, measured_rows = (np.flatnonzero(probe.tasks == x) for x in (FITTED_ROW, MEASURED_ROW))
        self._samples, self._targets = probe[measured_rows], targets[measured_rows]
        features = get_reference_model(spec).compute_features(weights, probe[fitted_rows])
        row_count, width = features.shape
        # The penalty is a further row for each weight of an ordinary least-squares problem.
        penalty_rows = np.sqrt(RIDGE_FACTOR * features.var(0).sum()) * np.eye(width, width + 1)
        design = np.vstack([np.column_stack([features, np.ones(row_count)]), penalty_rows])
        self._head = np.linalg.lstsq(design, np.pad(targets[fitted_rows], ((0, width), (0, 0))))[0]
        self.loss = self._compute_loss(weights)
        self.gradient = self.compute_gradient_after(np.zeros_like(weights))

    def measure_gain(self, update: Vector64) -> float:
        return self.loss - self._compute_loss(self._weights + update)

    def compute_gradient_after(self, update: Vector64) -> Vector64:
        weights = self._weights + update
        feature_gradient = 2 * self._compute_errors(weights) @ self._head[:-1].T / len(self._samples)
        return get_reference_model(self._spec).differentiate_features(
            weights, self._samples, feature_gradient
        )

    def _compute_loss(self, weights: Vector64) -> float:
        return float(np.square(self._compute_errors(weights)).sum() / len(self._samples))

    def _compute_errors(self, weights: Vector64) -> Vector64:
        features = get_reference_model(self._spec).compute_features(weights, self._samples)
        return np.asarray(features @ self._head[:-1] + self._head[-1] - self._targets)
