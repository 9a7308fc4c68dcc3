"""Converts trained weights and tokenized samples for another model with the same tokenizer."""

import re
from collections import defaultdict
from collections.abc import Mapping

import numpy as np
from torch import nn

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import NO_TARGET, Batch
from guildhall.data.kinds import get_target_width, group_rows, list_kinds
from guildhall.data.kinds.base import TaskKind
from guildhall.formats.weights import Vector, split_weights
from guildhall.models.flat import FlatModel

_HEAD_PATTERN = re.compile(r"trunk\.heads\.(\d+)\.(.+)")


def carry_weights(
    trained: Mapping[str, Vector], trained_spec: ModelSpec, model: FlatModel
) -> tuple[Vector, int]:
    """Return the initial weights of model with the trained values that fit, and how many of those it uses.

    A tensor fits if it has the same name and shape. A head follows its task, and the rows of an output layer
    follow their labels.
    """
    sources = defaultdict(list)
    for name in trained:
        layer_name, kinds = _locate_parameter(name, trained_spec)
        sources[layer_name].append((name, kinds))
    is_carried = {name: np.zeros(tensor.shape, np.bool_) for name, tensor in trained.items()}
    weights, output_names = model.initial_weights.copy(), _list_output_parameters(model)
    for name, tensor in split_weights(weights, model.parameter_shapes).items():
        layer_name, kinds = _locate_parameter(name, model.spec)
        # The rows of several heads cannot share the hidden layer of one.
        source_name, trained_kinds = next(
            (each for each in sources[layer_name] if _have_common_task(each[1], kinds)), ("", None)
        )
        source = trained.get(source_name)
        if source is None or source.shape[1:] != tensor.shape[1:]:
            continue
        trained_rows = {output: row for row, output in enumerate(_list_outputs(trained_kinds))}
        outputs = _list_outputs(kinds)
        if name in output_names and (len(source), len(tensor)) == (len(trained_rows), len(outputs)):
            # Trained features are large, so random rows would predict new labels with confidence.
            if tensor.ndim > 1 or not any(kind.list_initial_biases() for kind in kinds or ()):
                tensor[:] = 0
            rows = [row for row, output in enumerate(outputs) if output in trained_rows]
            source_rows = [trained_rows[outputs[row]] for row in rows]
            tensor[rows], is_carried[source_name][source_rows] = source[source_rows], True
        elif source.shape == tensor.shape:
            tensor[...], is_carried[source_name][...] = source, True
    return weights, sum(int(each.sum()) for each in is_carried.values())


def carry_samples(batch: Batch, spec: ModelSpec, next_spec: ModelSpec) -> Batch | None:
    """Return the same samples for next_spec, or None if it lacks the task, a target or the length of any."""
    max_length = int(batch.lengths.max())
    if max_length > next_spec.sequence_length:
        return None
    tokens = np.pad(batch.tokens[:, :max_length], ((0, 0), (0, next_spec.sequence_length - max_length)))
    if batch.has_own_labels:
        return Batch(tokens, batch.lengths, batch.tasks, batch.labels)
    tasks, labels = np.empty((2, len(batch)), np.int32)
    targets = np.full((len(batch), get_target_width(next_spec)), NO_TARGET, np.int32)
    next_kinds = {_get_task_key(kind): (index, kind) for index, kind in enumerate(list_kinds(next_spec))}
    for kind, rows in group_rows(spec, batch):
        if _get_task_key(kind) not in next_kinds:
            return None
        tasks[rows], next_kind = next_kinds[_get_task_key(kind)]
        if (samples := next_kind.carry_targets(batch[rows], kind)) is None:
            return None
        labels[rows] = samples.labels
        if width := min(next_kind.get_target_width(), samples.targets.shape[1]):
            targets[rows, :width] = samples.targets[:, :width]
    return Batch(tokens, batch.lengths, tasks, labels, targets)


def _locate_parameter(name: str, spec: ModelSpec) -> tuple[str, list[TaskKind] | None]:
    """Return the name that a parameter has in a plain classifier, and the tasks of its head, if any."""
    kinds = list_kinds(spec)
    if spec.has_task_heads:
        match = _HEAD_PATTERN.fullmatch(name)
        return (f"trunk.{match[2]}", [kinds[int(match[1])]]) if match else (name, None)
    # MaskedTokenTrunk wraps the trunk that the model has without a masked-token task.
    name = name.replace("trunk.classifier.", "trunk.", 1) if spec.has_masked_task else name
    return name, kinds if name.startswith("trunk.") else None


def _have_common_task(first: list[TaskKind] | None, second: list[TaskKind] | None) -> bool:
    """The encoder serves all tasks, and so does the trunk of a model without task heads."""
    if first is None or second is None or not any(kind.spec.has_task_heads for kind in first + second):
        return True
    return not set(map(_get_task_key, first)).isdisjoint(map(_get_task_key, second))


def _get_task_key(kind: TaskKind) -> tuple[str, str]:
    return kind.task.name, kind.task.kind_name


def _list_outputs(kinds: list[TaskKind] | None) -> list[tuple[str, object]]:
    return [(kind.task.name, name) for kind in kinds or () for name in kind.list_output_names()]


def _list_output_parameters(model: FlatModel) -> list[str]:
    """Return the parameter names of each head's last linear layer that has one row per named output."""
    names_by_head: dict[tuple[str, ...], list[str]] = {}
    for prefix, layer in model.module.trunk.named_modules(prefix="trunk"):
        _, kinds = _locate_parameter(f"{prefix}.weight", model.spec)
        if kinds and isinstance(layer, nn.Linear) and layer.out_features == len(_list_outputs(kinds)):
            names_by_head[tuple(kind.task.name for kind in kinds)] = list(
                dict(layer.named_parameters(prefix))
            )
    return [name for names in names_by_head.values() for name in names]
