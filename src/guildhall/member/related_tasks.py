"""Finds the tasks whose predictions are a score for a skill with its own labels, which no skill rule covers.

This module imports PyTorch. See journal/skills-without-a-task.md.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from guildhall.accounting.profiles import get_omitted_task_names, get_skill_names
from guildhall.client import Client
from guildhall.data.batch import Batch, decode_batch
from guildhall.data.examples import ExampleParser
from guildhall.data.kinds.base import Readout
from guildhall.formats.weights import Vector, decode_weights
from guildhall.learning.linear_heads import OwnLabelProbe
from guildhall.models.factory import build_exported_model
from guildhall.models.flat import FlatModel
from guildhall.models.prediction import TaskInference

# Every head reads the encoder, and so predicts the skill a little. A related task has at least this AUC, and
# at most this many times the error, 1 - AUC, of the best task.
MIN_RELATED_AUC = 0.75
MAX_ERROR_RATIO = 1.5
SAMPLES_PER_BATCH = 32
# These predict labels from one whole text.
MEASURED_KINDS = ("classification", "multi-label")


class TaskRelation(NamedTuple):
    skill: str
    task: str
    auc: float
    is_related: bool


def list_task_relations(client: Client, member_id: str) -> Iterator[TaskRelation]:
    """Relate each task that the member does not omit to each skill of its rules, at the latest model."""
    rules, version = client.get_profile(member_id).rules, client.get_latest_model().version
    manifest = client.get_model_manifest(version).manifest
    model = build_exported_model(manifest.model, manifest.model_digest)
    weights, omitted_names = decode_weights(client.download_weights(version)), get_omitted_task_names(rules)
    for skill in sorted(get_skill_names(rules)):
        if (probe := decode_batch(client.download_probe(skill, version, member_id))).has_own_labels:
            aucs = measure_task_aucs(model, weights, probe)
            min_auc = max(MIN_RELATED_AUC, 1 - MAX_ERROR_RATIO * (1 - max(aucs.values(), default=0)))
            for task in sorted(aucs.keys() - omitted_names, key=lambda name: (-aucs[name], name)):
                yield TaskRelation(skill, task, aucs[task], aucs[task] >= min_auc)


def measure_task_aucs(model: FlatModel, weights: Vector, samples: Batch) -> dict[str, float]:
    """Return by task the mean AUC, over the probe's labels, of a linear head on the task's probabilities."""
    probe, readers, aucs = OwnLabelProbe(model, samples), ExampleParser(model.spec).readers, {}
    labels = probe.measured_samples.labels
    for task, reader in zip(model.spec.tasks, readers, strict=True):
        if task.kind_name in MEASURED_KINDS:
            inference = TaskInference(model, weights, reader)
            head = probe.solve_head([_predict_probabilities(inference, probe.fitted_samples)])
            scores = _predict_probabilities(inference, probe.measured_samples) @ head[:-1]
            label_aucs = [_compute_auc(scores[:, label], labels == label) for label in np.unique(labels)]
            aucs[task.name] = float(np.mean(label_aucs))
    return aucs


def _predict_probabilities(inference: TaskInference, samples: Batch) -> NDArray[np.float64]:
    parts = []
    for start in range(0, len(samples), SAMPLES_PER_BATCH):
        part = samples[start : start + SAMPLES_PER_BATCH]
        tasks = np.full_like(part.tasks, inference.reader.task_index)
        sequences = Batch(part.tokens, part.lengths, tasks, np.zeros_like(part.labels))
        readout = Readout(sequences, None, np.arange(len(part)), sequences.labels)
        outputs = torch.from_numpy(inference.run_readout(readout)).double()
        parts.append(inference.kind.compute_logits(outputs, readout).softmax(1).view(len(part), -1).numpy())
    return np.concatenate(parts)


def _compute_auc(scores: NDArray[np.float64], is_positive: NDArray[np.bool_]) -> float:
    return float(np.sign(scores[is_positive, None] - scores[~is_positive]).mean() + 1) / 2
