"""The metrics of the kinds. Import this only where it is used: it loads PyTorch and takes seconds."""

from collections.abc import Iterable, Sequence

import numpy as np
import torch
import torchmetrics
from nervaluate import Evaluator
from numpy.typing import ArrayLike
from torchmetrics import functional

# The start, the exclusive end and the type of each entity of a text.
Spans = Sequence[tuple[int, int, str]]

# Bounds the memory of the similarities between queries and candidates.
RETRIEVAL_CHUNK_SIZE = 1024


def measure_accuracy(predicted_labels: ArrayLike, labels: ArrayLike) -> float:
    return float((_convert_array(predicted_labels) == _convert_array(labels)).double().mean())


def measure_micro_f1(is_predicted: ArrayLike, is_label: ArrayLike) -> float:
    """Both are bool, [example_count, label_count]."""
    predicted, expected = (_convert_array(each).flatten().long() for each in (is_predicted, is_label))
    return float(functional.f1_score(predicted, expected, "binary"))


def measure_pearson(predicted_scores: ArrayLike, scores: ArrayLike) -> float:
    """Return NaN if either is constant."""
    predicted, expected = (_convert_array(each).double() for each in (predicted_scores, scores))
    # The library takes the rounding error of a mean for variance.
    if predicted.min() == predicted.max() or expected.min() == expected.max():
        return float("nan")
    return float(functional.pearson_corrcoef(predicted, expected))


def measure_entity_f1(predicted_spans: Sequence[Spans], spans: Sequence[Spans]) -> float:
    """Return the micro F1 of the entities with exact boundaries and type. Each element is for one text."""
    expected, predicted = (
        [[{"start": start, "end": end - 1, "label": label} for start, end, label in text] for text in texts]
        for texts in (spans, predicted_spans)
    )
    labels = sorted({label for text in (*spans, *predicted_spans) for _, _, label in text})
    return float(Evaluator(expected, predicted, labels, loader="dict").evaluate()["overall"]["strict"].f1)


def measure_retrieval_accuracy(queries: ArrayLike, candidates: ArrayLike, keys: ArrayLike) -> float:
    """Return the fraction of queries whose candidate of the highest cosine has the key at their own index."""
    directions = torch.nn.functional.normalize(_convert_array(candidates))
    chunks = torch.split(_convert_array(queries), RETRIEVAL_CHUNK_SIZE)
    nearest = torch.cat([(chunk @ directions.T).argmax(1) for chunk in chunks])
    return measure_accuracy(_convert_array(keys)[nearest], keys)


def measure_perplexity(predictions: Iterable[tuple[ArrayLike, ArrayLike]]) -> float:
    """Each element has some rows of logits and their tokens. Return NaN if there is none."""
    metric = torchmetrics.text.Perplexity().set_dtype(torch.float64)
    for logits, tokens in predictions:
        # The library's softmax would underflow in float32.
        metric.update(_convert_array(logits).double()[None], _convert_array(tokens).long()[None])
    return float(metric.compute())


def _convert_array(values: ArrayLike) -> torch.Tensor:
    return torch.from_numpy(np.asarray(values))
