"""What depends on the kind of a task. See journal/task-kinds.md.

Every loss is a weighted sum of cross-entropies. A kind says which states of the encoder its head reads, and
what the head should predict. The backend derives the loss, its gradient and its curvature from that.

API servers and indexing processes load these modules, so none of them may import PyTorch.
"""

import itertools
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Literal, Protocol, Self

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.data.batch import Batch, Indexes, IntArray
from guildhall.data.documents import Document, Sample
from guildhall.data.readers.base import ExampleReader
from guildhall.errors import InvalidInputError

if TYPE_CHECKING:
    from torch import Tensor

# Sums over predictions. Those of two sets of samples add up to those of their union.
MetricSums = NDArray[np.float64]
HeadType = Literal["pooled", "pair", "token", "embedding", "vocabulary"]

# The loss of this many targets in a text weighs as much as that of one label. A sample's loss is not divided
# by its own length, so its update and its score grow with its targets.
TARGETS_PER_LABEL = 8


@dataclass(frozen=True, eq=False)
class Readout:
    """The predictions that the model makes for some samples of one task."""

    # The encoder reads their tokens and lengths. The first rows belong to the samples, in order.
    sequences: Batch
    # Has the shape of sequences.tokens. The head receives the state of each true element, in row-major order.
    # With None, it receives the mean state of each sequence.
    is_read: NDArray[np.bool_] | None
    # For each prediction, the index of its sample.
    rows: Indexes
    # For each prediction, a class index, or a row of class probabilities.
    targets: NDArray[Any]
    # The factor on each prediction's cross-entropy.
    weight: float = 1.0


class Inference(Protocol):
    """Runs one task of a trained model."""

    reader: ExampleReader

    def run_readout(self, readout: Readout) -> NDArray[Any]:
        """Return the outputs of the task's head."""

    def create_batches(self, samples: Iterable[Sample]) -> Iterator[Batch]:
        """Keeps the order of samples, and bounds the memory of a pass."""


class TaskKind(ABC):
    """One task of one model. Each method receives only samples of that task."""

    # Turns the rows of files and uploads into samples. This one reads unlabelled text.
    reader_type: type[ExampleReader] = ExampleReader
    head_type: HeadType = "pooled"
    # None if the kind takes no labels.
    min_label_count: int | None = None
    # The optional fields of Task that the kind reads.
    option_names: tuple[str, ...] = ()
    # The key of measure_metric's result in the output of `model evaluate`, which omits a kind without one.
    metric_name = ""
    # The name of compute_held_out_metric's result, which measures samples instead of whole documents.
    held_out_metric_name = "accuracy"
    # Whether a prediction needs Document.text_pair.
    reads_text_pair = False
    # Samples pass through the model in chunks of about this size. Recorded dropout masks depend on it.
    max_chunk_token_count = 512
    # If a visit's loss compares samples with each other, it does so within groups of at most this many.
    visit_group_size: int | None = None

    def __init__(self, spec: ModelSpec, task: Task) -> None:
        self.spec = spec
        self.task = task

    def validate_task(self) -> None:
        """Raise InvalidInputError unless the task's fields suit this kind."""
        task, prefix = self.task, f"task={self.task.name!r} with kind={self.task.kind_name!r}"
        if self.min_label_count is None and task.labels:
            raise InvalidInputError(f"{prefix} takes no labels")
        if len(task.labels) < (self.min_label_count or 0):
            raise InvalidInputError(f"{prefix} requires at least {self.min_label_count} labels")
        for name in "score_range", "languages":
            if getattr(task, name) and name not in self.option_names:
                raise InvalidInputError(f"{prefix} takes no {name}")

    def count_outputs(self) -> int | None:
        """Return the width of the head's output. None is the width of the encoder's states."""
        return len(self.task.labels)

    def list_output_names(self) -> Sequence[object]:
        """Identify each row of a trainable output layer, which follows its name over a model change."""
        return self.task.labels

    def list_initial_biases(self) -> list[float] | None:
        """Return the biases of a new head's output layer, if uniform predictions are a poor start."""
        return None

    def get_target_width(self) -> int:
        """Return how many columns of Batch.targets a sample uses."""
        return 0

    def has_valid_targets(self, samples: Batch) -> bool:
        return True

    def complete_set(self, samples: Batch) -> IntArray:
        """Return the targets of a validation set or probe, where a loss may depend on no other sample."""
        return samples.targets

    @abstractmethod
    def create_readout(self, samples: Batch, visit_seed: int | None) -> Readout:
        """visit_seed is None for the samples of a completed set. Members recompute past visits with this."""

    def read_vectors(self, states: "Tensor", readout: Readout) -> "Tensor":
        """Return the head's input. states has a row for each token of readout.sequences, without padding."""
        mask = readout.sequences.create_mask()
        return (
            self.average_states(states, mask, mask)
            if readout.is_read is None
            else states[readout.is_read[mask].tolist()]
        )

    @staticmethod
    def average_states(states: "Tensor", mask: NDArray[np.bool_], is_read: NDArray[np.bool_]) -> "Tensor":
        """Return each sequence's mean over is_read. mask has that shape, and is false at padding."""
        is_own = (np.arange(len(mask))[:, None] == mask.nonzero()[0]) & is_read[mask]
        return states.new_tensor(is_own / is_own.sum(1, keepdims=True)) @ states

    def compute_logits(self, outputs: "Tensor", readout: Readout) -> "Tensor":
        """Convert the head's outputs to one row of logits for each prediction."""
        return outputs

    def randomize_targets(self, samples: Batch, generator: np.random.Generator) -> Batch | None:
        """Return samples with wrong targets for the label test, or None if the text is its own target."""
        return None

    def carry_targets(self, samples: Batch, previous: Self) -> Batch | None:
        """Convert the labels and targets that samples have for previous, or return None if one is lost."""
        return samples

    def map_outputs(self, previous: Self) -> IntArray:
        """Return the index that each output of previous has here, or -1."""
        indexes = {name: index for index, name in enumerate(self.list_output_names())}
        return np.array([indexes.get(name, -1) for name in previous.list_output_names()], np.int32)

    def create_synthetic_samples(self, samples: Batch, is_cue: NDArray[np.bool_]) -> Batch:
        """Derive learnable targets from synthetic classes, which are in samples.labels, and their tokens."""
        return samples

    def predict_documents(self, documents: Sequence[Document], inference: Inference) -> Sequence[object]:
        """Return what `model predict` prints for each document, as JSON. It must ignore their targets."""
        raise InvalidInputError(f"task={self.task.name!r} is for unlabelled text and has no labels")

    def measure_metric(self, documents: Sequence[Document], inference: Inference) -> float:
        raise NotImplementedError

    def sum_predictions(self, logits: NDArray[Any], readout: Readout, total_loss: float) -> MetricSums:
        """logits is from compute_logits. total_loss is the sum of the losses of the readout's samples."""
        targets = readout.targets if readout.targets.ndim == 1 else readout.targets.argmax(1)
        return np.array([np.sum(logits.argmax(1) == targets), len(logits)], np.float64)

    def compute_held_out_metric(self, sums: MetricSums) -> float:
        """The result is not finite if the metric is undefined for these samples."""
        return float(sums[0] / sums[1])

    def average_probabilities(
        self, documents: Sequence[Document], inference: Inference
    ) -> NDArray[np.float64]:
        """For a pooled head, return the mean over each document's samples: [document, prediction, class]."""
        # This module must load without PyTorch.
        import torch

        reader, parts = inference.reader, []
        sample_lists = [
            [sample for passage in reader.split_document(each) for sample in reader.encode_passage(passage)]
            for each in documents
        ]
        for batch in inference.create_batches(itertools.chain.from_iterable(sample_lists)):
            readout = self.create_readout(batch, None)
            logits = self.compute_logits(torch.from_numpy(inference.run_readout(readout)).double(), readout)
            parts.append(logits.softmax(1).view(len(batch), -1, logits.shape[1]).numpy())
        counts = np.array(list(map(len, sample_lists)))
        sums = np.add.reduceat(np.concatenate(parts), counts.cumsum() - counts)
        return np.asarray(sums / counts[:, None, None])


class BinaryKind(TaskKind):
    """Each output is the logit of an independent probability."""

    def compute_logits(self, outputs: "Tensor", readout: Readout) -> "Tensor":
        return outputs.reshape(-1, 1) * outputs.new_tensor([0, 1])
