"""Classification of text with an exported model version."""

from collections import Counter
from pathlib import Path

import msgspec
import torch

from guildhall.config import DialectName
from guildhall.data.examples import Example, ExampleParser, encode_examples, stream_examples
from guildhall.errors import InvalidInputError
from guildhall.models.export import read_model_export
from guildhall.models.factory import build_exported_model


class Prediction(msgspec.Struct, frozen=True):
    label: str
    probabilities: dict[str, float]


class TaskAccuracy(msgspec.Struct, frozen=True):
    example_count: int
    accuracy: float


class Predictor:
    """Loads the output of `guildhall model export`. The model's factory must be installed locally."""

    def __init__(self, directory: Path) -> None:
        metadata, weights = read_model_export(directory)
        self._model = build_exported_model(metadata.model, metadata.model_digest)
        self._weights = torch.tensor(weights)
        self._parser = ExampleParser(metadata.model)

    def classify_text(self, text: str, task_name: str = "") -> Prediction:
        """Return the most probable label. task_name may be omitted if the model has a default task."""
        if not text.strip():
            raise InvalidInputError("text is empty")
        model = self._model
        task_index = self._parser.find_labelled_task(task_name)
        task = model.spec.tasks[task_index]
        # The label does not affect the logits.
        batch = encode_examples(model.spec, [Example(text, task.name, task.labels[0])])
        logits = model.run_trunk(self._weights, model.run_encoder(self._weights, batch), batch.tasks)
        # A long text has several samples.
        probabilities = model.select_task_logits(logits, task_index).softmax(1).mean(0)
        label = task.labels[int(probabilities.argmax())]
        return Prediction(label, dict(zip(task.labels, probabilities.tolist(), strict=True)))

    def measure_accuracy(self, data_file: Path, dialect: DialectName = "auto") -> dict[str, TaskAccuracy]:
        """Return the fraction of correct predictions for each labelled task that occurs in data_file."""
        totals: Counter[str] = Counter()
        correct: Counter[str] = Counter()
        for example in stream_examples(data_file, self._model.spec, dialect):
            if not example.label:
                continue
            totals[example.task] += 1
            correct[example.task] += self.classify_text(example.text, example.task).label == example.label
        if not totals:
            raise InvalidInputError(f"{data_file}: has no labelled examples")
        return {task: TaskAccuracy(total, correct[task] / total) for task, total in totals.items()}
