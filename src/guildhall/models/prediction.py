"""Predictions and metrics of an exported model version."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import torch
from numpy.typing import NDArray

from guildhall.config import DialectName
from guildhall.data.batch import Batch
from guildhall.data.documents import Document, Example, Sample
from guildhall.data.examples import ExampleParser, create_batch, stream_examples
from guildhall.data.kinds import get_kind
from guildhall.data.kinds.base import Readout
from guildhall.data.kinds.classification import Prediction
from guildhall.data.names import NameIndex
from guildhall.data.readers.base import ExampleReader
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.models.export import read_model_export
from guildhall.models.factory import build_exported_model
from guildhall.models.flat import FlatModel

# Bounds memory: a language model has a row of vocabulary_size logits for each token.
TOKENS_PER_BATCH = 256


class TaskInference:
    """Implements data.kinds.base.Inference."""

    def __init__(self, model: FlatModel, weights: Vector, reader: ExampleReader) -> None:
        self.reader = reader
        self.kind = get_kind(model.spec, reader.task_index)
        self._model = model
        self._weights = torch.tensor(weights)

    def run_readout(self, readout: Readout) -> NDArray[Any]:
        model, weights, sequences = self._model, self._weights, readout.sequences
        if not model.spec.has_task_heads:
            logits = model.run_trunk(weights, model.run_encoder(weights, sequences), sequences.tasks)
            return model.select_task_logits(logits, self.reader.task_index).numpy()
        vectors = self.kind.read_vectors(model.compute_states(weights, sequences, None), readout)
        return model.run_head(model.split_weights(weights), vectors, self.reader.task_index, None).numpy()

    def create_batches(self, samples: Iterable[Sample]) -> Iterator[Batch]:
        pending: list[Sample] = []
        for sample in samples:
            pending.append(sample)
            if sum(len(each.tokens) + 1 for each in pending) >= TOKENS_PER_BATCH:
                yield create_batch(self._model.spec, pending)
                pending = []
        if pending:
            yield create_batch(self._model.spec, pending)


class Predictor:
    """Loads the output of `guildhall model export`. The model's factory must be installed locally."""

    def __init__(self, directory: Path) -> None:
        metadata, self._weights = read_model_export(directory)
        self._model = build_exported_model(metadata.model, metadata.model_digest)

    def predict_text(self, text: str, task_name: str = "", text_pair: str = "") -> object:
        """Return the prediction struct of the task's kind.

        task_name may be omitted if the model has one task or a default task. Without text_pair, a task for
        pairs divides text at its tab.
        """
        spec = self._model.spec
        names = NameIndex("task", [task.name for task in spec.tasks], compares_numbers=True)
        task_index = names.find_index(task_name.strip() or spec.default_task_name)
        inference = TaskInference(self._model, self._weights, ExampleParser(spec).readers[task_index])
        kind = inference.kind
        if kind.reads_text_pair and not text_pair and text.strip().count("\t") == 1:
            text, text_pair = text.strip().split("\t")
        if not text.strip():
            raise InvalidInputError("text is empty")
        if kind.reads_text_pair != bool(text_pair.strip()) and kind.head_type != "embedding":
            expected = (
                "two texts, separated by one tab or with text_pair"
                if kind.reads_text_pair
                else "no text_pair"
            )
            raise InvalidInputError(
                f"task={kind.task.name!r} with kind={kind.task.kind_name!r} takes {expected}"
            )
        # The offsets of entities refer to the text as it was given.
        text = text if kind.head_type == "token" else text.strip()
        return kind.predict_documents([Document(text, task_index, text_pair=text_pair.strip())], inference)[0]

    def classify_text(self, text: str, task_name: str = "") -> Prediction:
        """Like predict_text, for a task with one label per text."""
        if not isinstance(prediction := self.predict_text(text, task_name), Prediction):
            raise InvalidInputError(f"{task_name=} does not give one label to a text; use predict_text")
        return prediction

    def measure_metrics(self, data_file: Path, dialect: DialectName = "auto") -> dict[str, dict[str, float]]:
        """Return example_count and the metric of each task that occurs in data_file."""
        return measure_metrics(
            self._model, self._weights, stream_examples(data_file, self._model.spec, dialect), str(data_file)
        )


def measure_metrics(
    model: FlatModel, weights: Vector, examples: Iterable[Example], source_name: str = "examples"
) -> dict[str, dict[str, float]]:
    parser, documents_by_task = ExampleParser(model.spec), defaultdict(list)
    for document in map(parser.resolve_example, examples):
        documents_by_task[document.task_index].append(document)
    metrics = {}
    for task_index, documents in documents_by_task.items():
        inference = TaskInference(model, weights, parser.readers[task_index])
        if (kind := inference.kind).metric_name:
            metric = kind.measure_metric(documents, inference)
            metrics[kind.task.name] = {"example_count": len(documents), kind.metric_name: metric}
    if not metrics:
        raise InvalidInputError(f"{source_name}: has no labelled examples")
    return metrics
