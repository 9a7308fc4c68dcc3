"""The metrics of the task kinds, from torchmetrics and nervaluate. Importing this takes seconds."""

from collections.abc import Sequence

import torch
from nervaluate import Evaluator
from torch import Tensor
from torchmetrics import functional

# The start, the exclusive end and the type of each entity of a text.
Spans = Sequence[tuple[int, int, str]]

# Bounds the memory of the similarities between queries and candidates.
RETRIEVAL_CHUNK_SIZE = 1024


def measure_accuracy(predicted_labels: Tensor, labels: Tensor, label_count: int) -> float:
    return float(functional.accuracy(predicted_labels, labels, "multiclass", num_classes=label_count))


def measure_micro_f1(is_predicted: Tensor, is_label: Tensor) -> float:
    """Both tensors are bool, [example_count, label_count]."""
    return float(functional.f1_score(is_predicted.flatten().long(), is_label.flatten().long(), "binary"))


def measure_pearson(predicted_scores: Tensor, scores: Tensor) -> float:
    """Return NaN if either tensor is constant."""
    return float(functional.pearson_corrcoef(predicted_scores.double(), scores.double()))


def measure_entity_f1(predicted_spans: Sequence[Spans], spans: Sequence[Spans]) -> float:
    """Return the micro F1 of the entities with exact boundaries and type. Each element is for one text."""
    expected, predicted = (
        [[{"start": start, "end": end - 1, "label": label} for start, end, label in text] for text in texts]
        for texts in (spans, predicted_spans)
    )
    labels = sorted({label for text in (*spans, *predicted_spans) for _, _, label in text})
    return float(Evaluator(expected, predicted, labels, loader="dict").evaluate()["overall"]["strict"].f1)


def measure_retrieval_accuracy(queries: Tensor, candidates: Tensor) -> float:
    """Return the fraction of queries whose candidate of the highest cosine is the one with their index.

    Equal candidates count as one.
    """
    candidates, labels = torch.unique(torch.nn.functional.normalize(candidates), dim=0, return_inverse=True)
    chunks = torch.split(queries, RETRIEVAL_CHUNK_SIZE)
    nearest = torch.cat([(chunk @ candidates.T).argmax(1) for chunk in chunks])
    return measure_accuracy(nearest, labels, max(2, len(candidates)))
