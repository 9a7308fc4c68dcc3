"""What training needs from a library that executes a model. Arguments and results are arrays in host memory.

Callers validate their inputs and choose the precision; a backend only computes.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import Batch, IntArray
from guildhall.formats.weights import Vector

# Of float32 or float64.
FloatArray = NDArray[Any]
# One element per sample, or a stack of such rows.
Losses = NDArray[np.float64]
# Activations or their gradient, with shape [sample_count, *cut_shape].
CutTensor = NDArray[np.float32]
# Maps the cut gradient to the encoder gradient, summed over samples. Call it at most once.
BackwardPass = Callable[[CutTensor], Vector]
# Receives the gradient at the activations, and adds the encoder's gradient to a flat vector.
Backpropagation = Callable[[FloatArray, FloatArray], None]
# Overwrites a parameter vector with a gradient.
GradientWriter = Callable[[Vector], None]


class SampleEvaluation(NamedTuple):
    losses: Losses
    # Pairs of a task index and a result of that task's TaskKind.sum_predictions. A task can have several.
    metric_sums: Sequence[tuple[int, FloatArray]] = ()
    # With task heads, the losses of a new head that ignores the text.
    untrained_losses: Losses | None = None


class BatchLosses(Protocol):
    """A batch for repeated passes in evaluation mode. The dtype of weights selects the precision."""

    def compute_losses(self, weights: FloatArray) -> Losses: ...

    def evaluate_samples(self, weights: FloatArray) -> SampleEvaluation:
        """Like compute_losses, and in the same pass."""

    def compute_updated_losses(self, weights: Vector, updates: Sequence[Vector]) -> Losses:
        """Return the float64 losses at the unrounded sum of weights and each update."""

    def compute_gradient(self, weights: FloatArray) -> tuple[Losses, FloatArray]:
        """Return the losses, and the gradient of their weighted sum."""

    def measure_probe(self, weights: Vector) -> tuple[Losses, FloatArray, float]:
        """Return compute_gradient in float64, and the largest error of a float32 logit."""


class BatchPasses(Protocol):
    """Like BatchLosses, for the logits of a model without task heads."""

    def compute_logits(self, weights: FloatArray) -> FloatArray:
        """Return an array of shape [sample_count, total_label_count]."""

    def compute_gradient(self, weights: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the logits, and the gradient of the weighted sum of the samples' losses."""


class BoundBatch(BatchPasses, Protocol):
    def compute_updated_logits(self, weights: Vector, update: Vector) -> FloatArray:
        """Return the float64 logits at the unrounded sum of weights and update."""


class Backend(Protocol):
    """Executes one model. The prepare methods are optional: they do the work of the first call in advance.

    Call them before starting an event loop or forking, so that the children share the result.
    """

    @property
    def description(self) -> str:
        """Names what computes this process's verdicts and scores, for the step record."""

    def prepare_encoder(self) -> None: ...

    def prepare_trunk(self) -> None: ...

    def prepare_visit(self) -> None: ...

    def prepare_encoder_visit(self) -> None: ...

    def prepare_evaluation(self) -> None: ...

    def run_encoder(self, weights: Vector, batch: Batch, dropout_seed: int) -> tuple[CutTensor, BackwardPass]:
        """weights is the encoder prefix, and must not change until the backward pass has run."""

    def run_trunk(
        self,
        weights: Vector,
        activations: CutTensor,
        tasks: IntArray,
        labels: IntArray,
        dropout_seed: int,
        out: Vector | None,
    ) -> tuple[CutTensor, Vector]:
        """Return the summed loss's gradients at activations and at weights. out receives the second."""

    def start_trunk(
        self, weights: Vector, activations: CutTensor, tasks: IntArray, labels: IntArray, dropout_seed: int
    ) -> tuple[CutTensor, GradientWriter]:
        """Like run_trunk, but the gradient at weights is written later, which takes little time.

        weights and activations must not change until then.
        """

    def run_visit(
        self, weights: Vector, batch: Batch, dropout_seed: int, out: Vector | None
    ) -> tuple[CutTensor, Vector]:
        """Return the activations and the gradient of a whole visit. out receives the second."""

    def run_encoder_visit(self, weights: Vector, batch: Batch, dropout_seed: int) -> tuple[CutTensor, Vector]:
        """Like run_visit, but return only the encoder prefix of the gradient, which takes less time."""

    def evaluate_encoder(
        self, weights: FloatArray, batch: Batch, saves: bool
    ) -> tuple[FloatArray, Backpropagation]:
        """Return the activations in evaluation mode, for float64 weights.

        The backward pass requires saves, and runs once.
        """

    def bind_batch(self, batch: Batch, sample_weights: FloatArray) -> BoundBatch: ...
