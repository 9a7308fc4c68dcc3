"""The loss of a probe with its own labels: the squared error of a ridge regression on the encoder's output.

The head is fitted at a step's parent model and stays fixed while updates are measured. It is never part of
the model. Everything runs in float64. See journal/skills-without-a-task.md.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from guildhall.backends.interface import Backpropagation, FloatArray, Losses
from guildhall.backends.selection import get_backend
from guildhall.data.batch import FITTED_ROW, MEASURED_ROW, Batch
from guildhall.data.kinds import validate_tokens
from guildhall.data.own_labels import MAX_LABEL_COUNT
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.models.flat import FlatModel

# Shape [feature_count + 1, label_count]. The last row is the bias.
Head = NDArray[np.float64]
Features = NDArray[np.float64]

# The penalty on the squared weights, relative to the mean squared norm of the centered features, so their
# scale does not matter. Recorded verdicts depend on it.
RIDGE_FACTOR = 3.0
# For features that are equal in all rows.
MIN_RIDGE = 1e-12
# Bounds the memory of a backward pass.
TOKENS_PER_CHUNK = 1024


class HeadLosses:
    """The losses of samples under head, with the passes that SkillBaseline needs."""

    def __init__(self, model: FlatModel, samples: Batch, head: Head) -> None:
        self._model = model
        self._samples = samples
        self._head = head
        self._targets = np.eye(head.shape[1])[samples.labels]

    def compute_sample_losses(self, weights: FloatArray) -> Losses:
        features = compute_features(self._model, weights, self._samples)
        return np.asarray(np.square(self._compute_errors(features, slice(None))).sum(1))

    def compute_loss_float64(self, weights: FloatArray) -> float:
        return float(self.compute_sample_losses(weights).mean())

    def compute_updated_sample_losses(self, weights: Vector, update: Vector) -> Losses:
        return self.compute_sample_losses(np.add(weights, update, dtype=np.float64))

    def compute_gradient_float64(self, weights: FloatArray) -> tuple[float, FloatArray]:
        losses, gradient = self.compute_sample_losses_and_gradient(weights)
        return float(losses.mean()), gradient

    def compute_sample_losses_and_gradient(self, weights: FloatArray) -> tuple[Losses, FloatArray]:
        """The gradient is that of the mean loss. It is zero beyond the encoder's parameters."""
        losses, gradient = np.empty(len(self._samples)), np.zeros(len(weights))
        for rows, features, backpropagate in _run_chunks(self._model, weights, self._samples, saves=True):
            errors = self._compute_errors(features, rows)
            losses[rows] = np.square(errors).sum(1)
            backpropagate(errors @ self._head[:-1].T * (2 / len(losses)), gradient)
        return losses, gradient

    def _compute_errors(self, features: Features, rows: slice) -> FloatArray:
        return np.asarray(features @ self._head[:-1] + self._head[-1] - self._targets[rows])


class OwnLabelProbe:
    """Raises InvalidInputError unless batch is a probe with its own labels that model can evaluate."""

    def __init__(self, model: FlatModel, batch: Batch) -> None:
        validate_tokens(model.spec, batch)
        if set(batch.tasks.tolist()) != {FITTED_ROW, MEASURED_ROW}:
            raise InvalidInputError("a probe with its own labels must consist of fitted and measured rows")
        if batch.labels.min() < 0 or batch.labels.max() >= MAX_LABEL_COUNT:
            raise InvalidInputError(f"a label index is outside [0, {MAX_LABEL_COUNT})")
        self.model = model
        self.batch = batch
        self.fitted_samples = batch[np.flatnonzero(batch.tasks == FITTED_ROW)]
        self.measured_samples = batch[np.flatnonzero(batch.tasks == MEASURED_ROW)]
        self.label_count = int(batch.labels.max()) + 1

    def fit_head(self, weights: Vector) -> Head:
        return self.solve_head([compute_features(self.model, weights, self.fitted_samples)])

    def solve_head(self, parts: Sequence[Features]) -> Head:
        """parts are the features of consecutive slices of fitted_samples."""
        features, targets = np.concatenate(parts), np.eye(self.label_count)[self.fitted_samples.labels]
        inputs, outputs = features - features.mean(0), targets - targets.mean(0)
        row_count, feature_count = inputs.shape
        # Both forms have the same solution, and the smaller system is faster.
        is_dual = row_count < feature_count
        gram = inputs @ inputs.T if is_dual else inputs.T @ inputs
        gram[np.diag_indices_from(gram)] += max(MIN_RIDGE, RIDGE_FACTOR * gram.trace() / row_count)
        if is_dual:
            matrix = inputs.T @ np.linalg.solve(gram, outputs)
        else:
            matrix = np.linalg.solve(gram, inputs.T @ outputs)
        return np.vstack([matrix, targets.mean(0) - features.mean(0) @ matrix])

    def bind_head(self, head: FloatArray, rows: slice = slice(None)) -> HeadLosses:
        """head may be flat. rows selects from measured_samples."""
        return HeadLosses(self.model, self.measured_samples[rows], head.reshape(-1, self.label_count))


def compute_features(model: FlatModel, weights: FloatArray, samples: Batch) -> Features:
    return np.concatenate([features for _, features, _ in _run_chunks(model, weights, samples, saves=False)])


def _run_chunks(
    model: FlatModel, weights: FloatArray, samples: Batch, saves: bool
) -> Iterator[tuple[slice, Features, Backpropagation]]:
    """An output with one state per token gives their mean. Any other output is flattened."""
    shape, length = model.cut_shape, model.spec.sequence_length
    state_count = length if len(shape) > 1 and shape[0] == length else 1
    weights, chunk_size = np.asarray(weights, np.float64), max(1, TOKENS_PER_CHUNK // length)
    for start in range(0, len(samples), chunk_size):
        rows = slice(start, start + chunk_size)
        outputs, backpropagate = get_backend(model).evaluate_encoder(weights, samples[rows], saves)

        def backpropagate_features(
            feature_gradient: FloatArray, gradient: FloatArray, function: Backpropagation = backpropagate
        ) -> None:
            function(np.tile(feature_gradient / state_count, state_count).reshape(-1, *shape), gradient)

        yield rows, outputs.reshape(len(outputs), state_count, -1).mean(1), backpropagate_features
