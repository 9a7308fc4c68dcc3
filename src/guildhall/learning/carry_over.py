"""Converts trained weights and tokenized samples for another model with the same tokenizer."""

from collections.abc import Mapping, Sequence

import numpy as np
from torch import nn

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.data.batch import Batch
from guildhall.data.masking import find_masked_rows, get_mask_token
from guildhall.formats.weights import Vector, split_weights
from guildhall.models.flat import FlatModel


def carry_weights(
    trained: Mapping[str, Vector], trained_spec: ModelSpec, model: FlatModel
) -> tuple[Vector, int]:
    """Return the initial weights of model with the trained values that fit, and the count of those.

    A tensor fits if it has the same name and shape. The rows of the output layer follow their labels.
    """
    weights = model.initial_weights.copy()
    trained_rows = {label: row for row, label in enumerate(_list_labels(trained_spec))}
    labels = _list_labels(model.spec)
    rows = [row for row, label in enumerate(labels) if label in trained_rows]
    output_names = _list_output_parameters(model)
    sources = {_normalize_name(name, trained_spec): tensor for name, tensor in trained.items()}
    carried_count = 0
    for name, tensor in split_weights(weights, model.parameter_shapes).items():
        source = sources.get(_normalize_name(name, model.spec))
        if source is None or source.shape[1:] != tensor.shape[1:]:
            continue
        if name in output_names and (len(source), len(tensor)) == (len(trained_rows), len(labels)):
            # Trained features are large, so random rows would predict new labels with confidence.
            tensor[:] = 0
            tensor[rows] = source[[trained_rows[labels[row]] for row in rows]]
            carried_count += tensor[rows].size
        elif source.shape == tensor.shape:
            tensor[...] = source
            carried_count += tensor.size
    return weights, carried_count


def carry_samples(batch: Batch, spec: ModelSpec, next_spec: ModelSpec) -> Batch | None:
    """Return the same samples for next_spec, or None if it lacks the mask, the label or the length of any."""
    has_masks = next_spec.has_masked_task and len(find_masked_rows(spec, batch.tasks))
    if has_masks and get_mask_token(spec) != get_mask_token(next_spec):
        return None
    next_targets = {
        (task.name, label): (task_index, label_index)
        for task_index, task in enumerate(next_spec.tasks)
        for label_index, label in enumerate(_list_targets(task, next_spec))
    }
    names = [
        (spec.tasks[task].name, _list_targets(spec.tasks[task], spec)[label])
        for task, label in zip(batch.tasks, batch.labels, strict=True)
    ]
    max_length = int(batch.lengths.max())
    if max_length > next_spec.sequence_length or not next_targets.keys() >= set(names):
        return None
    tokens = np.pad(batch.tokens[:, :max_length], ((0, 0), (0, next_spec.sequence_length - max_length)))
    tasks, labels = np.array([next_targets[name] for name in names], np.int32).T
    return Batch(tokens, batch.lengths, tasks, labels)


def _normalize_name(name: str, spec: ModelSpec) -> str:
    """MaskedTokenTrunk wraps the trunk that the model has without a masked-token task."""
    return name.replace("trunk.classifier.", "trunk.", 1) if spec.has_masked_task else name


def _list_targets(task: Task, spec: ModelSpec) -> Sequence[str | int]:
    return range(spec.vocabulary_size) if task.is_masked else task.labels


def _list_labels(spec: ModelSpec) -> list[tuple[str, str]]:
    """Return the task and label of each logit of the classification tasks."""
    return [(task.name, label) for task in spec.tasks for label in task.labels]


def _list_output_parameters(model: FlatModel) -> list[str]:
    """Return the parameter names of the trunk's last linear layer that has one output per label."""
    label_count = len(_list_labels(model.spec))
    for prefix, layer in reversed(list(model.module.trunk.named_modules(prefix="trunk"))):
        if isinstance(layer, nn.Linear) and layer.out_features == label_count:
            return [name for name, _ in layer.named_parameters(prefix)]
    return []
