"""A SplitModel evaluated as a function of one flat vector of trainable parameters."""

import bisect
import contextlib
import copy
import dataclasses
import functools
import itertools
import math
import re
import threading
from collections.abc import Callable, Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn import functional

from guildhall.accounting.manifest import ModelSpec, ReferenceOutput
from guildhall.data.batch import Batch, IntArray, count_labels, validate_targets
from guildhall.data.synthetic import create_validation_set
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.models.dropout import DropoutCounter
from guildhall.models.precision import Float64Mode
from guildhall.models.split import SplitModel
from guildhall.models.tensors import compute_model_digest, list_trainable_parameters

# A forward pass replaces the parameters and mode of a shared module, and seeds PyTorch's global generator.
_FORWARD_LOCK = threading.Lock()
_REFERENCE_VALUES_PER_PART = 16
_ModeFactory = Callable[[], contextlib.AbstractContextManager[object]]


class FlatModel:
    """Runs module with the weights of each call; module itself keeps the initial weights. Thread-safe.

    In each method, the dtype of weights (float32 or float64) selects the precision. A dropout_seed selects
    training mode with that seed, and None selects evaluation mode.
    """

    def __init__(self, module: SplitModel, spec: ModelSpec) -> None:
        # nn.TransformerEncoder's fast path zeroes padded positions, but only while no gradient is recorded.
        torch.backends.mha.set_fastpath_enabled(False)
        self.module = module.eval()
        self.spec = spec
        parameters = list_trainable_parameters(module)
        self.parameter_shapes = {name: tuple(parameter.shape) for name, parameter in parameters.items()}
        self._parameter_ends = list(itertools.accumulate(p.numel() for p in parameters.values()))
        self.initial_weights: Vector = torch.cat([p.detach().flatten() for p in parameters.values()]).numpy()
        self.initial_weights.flags.writeable = False
        self.parameter_count = len(self.initial_weights)
        self.encoder, self.trunk = _create_parts(module)
        # "encoder." sorts before "trunk.", so the encoder's parameters are a prefix of the flat vector.
        self.encoder_parameter_count = self.encoder.prefix_length
        # The arguments of create_second_moment. A linear head's gradient is 30 times the adapters', which
        # would hardly learn with one mean for both, as would other heads; see journal/task-heads.md.
        self.moment_part_starts = self._list_head_starts() if spec.has_task_heads else []
        # Such a model's gradient collapses within a few steps, and a step with noise forgets only 1% of the
        # moment. The norm limit bounds the first updates instead; see journal/language-model-defaults.md.
        self.moment_factor = 1 / 32 if spec.is_pretrained_language_model else 1.0
        self.has_tied_parameters = self.trunk.uses_parameter_of(self.encoder)
        self.digest = compute_model_digest(module, spec)

        label_counts = count_labels(spec)
        self._label_offsets = np.cumsum(label_counts) - label_counts
        self._is_other_task = ~np.repeat(np.eye(len(spec.tasks), dtype=bool), label_counts, axis=1)
        self._label_counts: dict[int, int] = dict(enumerate(label_counts.tolist()))
        self._logit_indexes = np.arange(label_counts.sum())
        activations = self.run_encoder(torch.tensor(self.initial_weights), create_validation_set(spec, 0, 2))
        self.cut_shape = tuple(activations.shape[1:])
        self.reference_output = _compute_reference_output(self)
        self.dropped_value_count = _count_dropped_values(self)
        try:
            self.precise_output = _compute_precise_output(self)
        except RuntimeError as error:
            raise InvalidInputError(
                f"the model must run in float64, with padding and with a single sample: {error}"
            ) from error
        self.release_float64_copy()

    def release_float64_copy(self) -> None:
        """Free the float64 copy of module, which most agents never need again. It is rebuilt on demand."""
        vars(self).pop("_float64_parts", None)

    def split_weights(self, weights: Tensor) -> list[Tensor]:
        """Return a view of each parameter in weights, which is the flat vector or its encoder prefix."""
        shapes = list(self.parameter_shapes.values())[: bisect.bisect(self._parameter_ends, len(weights))]
        slices = torch.split(weights, [math.prod(shape) for shape in shapes])
        return [values.view(shape) for values, shape in zip(slices, shapes, strict=True)]

    def compute_logits(self, parameters: Sequence[Tensor], tokens: Tensor, mask: Tensor | None) -> Tensor:
        """Return the output of the whole module in evaluation mode."""
        encoder, _ = self._get_parts(parameters[0].dtype)
        return self.compute_trunk_logits(parameters, encoder.run_forward(parameters, (tokens, mask), None))

    def compute_trunk_logits(self, parameters: Sequence[Tensor], activations: Tensor) -> Tensor:
        """Return the output of the trunk in evaluation mode."""
        _, trunk = self._get_parts(parameters[0].dtype)
        return trunk.run_forward(parameters, (activations,), None)

    def run_encoder(self, weights: Tensor, batch: Batch, dropout_seed: int | None = None) -> Tensor:
        """Return the activations. weights is the flat vector or its encoder prefix."""
        encoder, _ = self._get_parts(weights.dtype)
        return encoder.run_forward(self.split_weights(weights), create_inputs(batch), dropout_seed)

    def run_trunk(
        self, weights: Tensor, activations: Tensor, tasks: IntArray, dropout_seed: int | None = None
    ) -> Tensor:
        """Return float64 logits, [sample_count, total_label_count], -inf outside each sample's task.

        With task heads, return the outputs of all heads.
        """
        _, trunk = self._get_parts(weights.dtype)
        logits = trunk.run_forward(self.split_weights(weights), (activations,), dropout_seed)
        if self.spec.has_task_heads:
            return logits.double()
        return logits.double().masked_fill(torch.from_numpy(self._is_other_task[tasks]), -torch.inf)

    def compute_states(self, weights: Tensor, batch: Batch, dropout_seed: int | None) -> Tensor:
        """Return one state for each token of each sample, without the padding. Requires task heads."""
        encoder, _ = self._get_parts(weights.dtype)
        trimmed = dataclasses.replace(batch, tokens=batch.tokens[:, : batch.lengths.max()])
        tokens, mask = (
            torch.from_numpy(trimmed.tokens.astype(np.int64)),
            torch.from_numpy(trimmed.create_mask()),
        )
        return encoder.run_forward(self.split_weights(weights), (tokens, mask, False), dropout_seed)[mask]

    def run_head(
        self, parameters: Sequence[Tensor], vectors: Tensor, task_index: int, dropout_seed: int | None
    ) -> Tensor:
        _, trunk = self._get_parts(parameters[0].dtype)
        return trunk.run_forward(parameters, (vectors, task_index), dropout_seed)

    def mask_labels(self, tasks: IntArray, labels: IntArray) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Return, for each logit, whether it is the label and whether it is of another task."""
        targets = self._label_offsets.take(tasks) + labels
        return self._logit_indexes == targets[:, None], self._is_other_task.take(tasks, 0)

    def validate_targets(self, tasks: IntArray, labels: IntArray) -> None:
        """Like the function validate_targets, which takes several times as long for a visit's few samples."""
        for task, label in zip(tasks.tolist(), labels.tolist(), strict=True):
            if not 0 <= label < self._label_counts.get(task, 0):
                validate_targets(self.spec, tasks, labels)

    def select_task_logits(self, logits: Tensor, task_index: int) -> Tensor:
        """Return the columns of the output of run_trunk that belong to one task, or to any head."""
        if self.spec.has_task_heads:
            return logits
        return logits[:, torch.from_numpy(~self._is_other_task[task_index])]

    def _list_head_starts(self) -> list[int]:
        """A trunk that is not a TaskHeads counts as one head."""
        heads = [re.match(r"trunk\.heads\.\d+|trunk|", name) for name in self.parameter_shapes]
        pairs = itertools.pairwise(head and head[0] for head in heads)
        return [
            end for end, (first, second) in zip(self._parameter_ends, pairs, strict=False) if first != second
        ]

    def _get_parts(self, dtype: torch.dtype) -> tuple["_Part", "_Part"]:
        return self._float64_parts if dtype == torch.float64 else (self.encoder, self.trunk)

    @functools.cached_property
    def _float64_parts(self) -> tuple["_Part", "_Part"]:
        with _FORWARD_LOCK:
            return _create_parts(copy.deepcopy(self.module).double(), Float64Mode)


class _Part:
    """The encoder or the trunk, with the index in the flat layout of each parameter that it uses."""

    def __init__(self, root: SplitModel, module: nn.Module, create_mode: _ModeFactory) -> None:
        layout = list(list_trainable_parameters(root).values())
        layout_indexes = {id(parameter): index for index, parameter in enumerate(layout)}
        self._root = root
        self._module = module
        self._create_mode = create_mode
        # One name per attribute: a tied parameter appears once for each module that holds it.
        self._indexes = {
            name: layout_indexes[id(parameter)]
            for prefix, layer in module.named_modules()
            for name, parameter in layer.named_parameters(prefix, recurse=False, remove_duplicate=False)
            if parameter.requires_grad
        }
        self.prefix_length = sum(p.numel() for p in layout[: max(self._indexes.values(), default=-1) + 1])

    def uses_parameter_of(self, other: "_Part") -> bool:
        """Return whether this part uses a parameter within the prefix_length of other."""
        last_index = max(other._indexes.values(), default=-1)
        return any(index <= last_index for index in self._indexes.values())

    def run_forward(
        self, parameters: Sequence[Tensor], inputs: tuple[object, ...], dropout_seed: int | None
    ) -> Tensor:
        """parameters is the result of FlatModel.split_weights."""
        attributes = {name: parameters[index] for name, index in self._indexes.items()}
        with _FORWARD_LOCK, self._create_mode():
            # The two parts may share a layer, so they always have the same mode.
            if self._root.training != (dropout_seed is not None):
                self._root.train(dropout_seed is not None)
            if dropout_seed is not None:
                torch.default_generator.manual_seed(dropout_seed)
            output: Tensor = torch.func.functional_call(self._module, attributes, inputs, tie_weights=False)
        return output


def create_inputs(batch: Batch) -> tuple[Tensor, Tensor | None]:
    """Return the encoder's arguments: tokens and mask."""
    mask = batch.create_mask()
    return torch.from_numpy(batch.tokens.astype(np.int64)), None if mask.all() else torch.from_numpy(mask)


def _create_parts(
    module: SplitModel, create_mode: _ModeFactory = contextlib.nullcontext
) -> tuple[_Part, _Part]:
    return _Part(module, module.encoder, create_mode), _Part(module, module.trunk, create_mode)


def _create_reference_weights(model: FlatModel, random: np.random.RandomState) -> Tensor:
    """Return float32 weights for checks, because initial weights may be zero or depend on the CPU type."""
    # NumPy keeps the stream of RandomState constant.
    tensors = [random.normal(0, math.prod(s[1:]) ** -0.5, s).ravel() for s in model.parameter_shapes.values()]
    return torch.tensor(np.concatenate(tensors), dtype=torch.float32)


def _create_reference_batch(spec: ModelSpec, random: np.random.RandomState) -> Batch:
    length, zeros = spec.sequence_length, np.zeros(2, np.int32)
    tokens = random.randint(spec.vocabulary_size, size=(2, length)).astype(np.int32)
    return Batch(tokens, np.array([length, (length + 1) // 2], np.int32), tasks=zeros, labels=zeros)


def _compute_reference_output(model: FlatModel) -> ReferenceOutput:
    """Return random projections of both parts' normalized outputs, for fixed weights and a fixed batch."""
    random = np.random.RandomState(0)
    weights, batch = _create_reference_weights(model, random), _create_reference_batch(model.spec, random)
    activations = model.run_encoder(weights, batch)
    logits = model.select_task_logits(model.run_trunk(weights, activations.clone(), batch.tasks), 0)
    outputs = [functional.normalize(output.flatten(), dim=0).numpy() for output in (activations, logits)]
    values = [random.randn(_REFERENCE_VALUES_PER_PART, len(output)) @ output for output in outputs]
    return tuple(np.nan_to_num(np.concatenate(values)).tolist())


def _count_dropped_values(model: FlatModel) -> float:
    """Return the expected number of values that dropout drops in a visit with a fixed batch."""
    random = np.random.RandomState(1)
    weights, batch = _create_reference_weights(model, random), _create_reference_batch(model.spec, random)
    counter = DropoutCounter()
    with torch.random.fork_rng(devices=[]), counter:
        model.run_trunk(weights, model.run_encoder(weights, batch, 0), batch.tasks, 0)
    model.module.eval()
    return counter.dropped_value_count


def _compute_precise_output(model: FlatModel) -> ReferenceOutput:
    """Return a summary of all tasks' float64 logits, of their gradient, and of a visit's forward pass."""
    random = np.random.RandomState(1)
    weights, batch = _create_reference_weights(model, random), _create_reference_batch(model.spec, random)
    outputs = _differentiate_logits(model, weights, batch, random)
    if not all(output.isfinite().all() for output in outputs):
        # The model may take the root or the logarithm of a parameter.
        weights = weights.abs()
        outputs = _differentiate_logits(model, weights, batch, random)
    values = [value for output in outputs for value in _summarize_vector(output, random)]
    visit_values = _summarize_vector(_compute_visit_logits(model, weights, batch), random)
    # Ledgers store these values, so a new one is appended.
    return (*values, math.log1p(model.dropped_value_count), *visit_values)


@torch.no_grad()
def _compute_visit_logits(model: FlatModel, weights: Tensor, batch: Batch) -> Tensor:
    """Return seeded float64 logits in training mode, with all noise but that of PyTorch's own dropout."""
    weights = weights.double()
    with torch.random.fork_rng(devices=[]), DropoutCounter():
        logits = model.run_trunk(weights, model.run_encoder(weights, batch, 0), batch.tasks, 0)
    return model.select_task_logits(logits, 0).flatten()


@torch.enable_grad()
def _differentiate_logits(
    model: FlatModel, weights: Tensor, batch: Batch, random: np.random.RandomState
) -> tuple[Tensor, Tensor]:
    """Return the float64 logits with and without a mask, and the gradient of a random sum of them."""
    weights = weights.double().requires_grad_()
    parameters = model.split_weights(weights)
    parts = [model.compute_logits(parameters, *create_inputs(each)) for each in (batch, batch[:1])]
    logits = torch.cat(parts).flatten()
    (gradient,) = torch.autograd.grad(logits @ torch.from_numpy(random.randn(len(logits))), weights)
    return logits.detach(), gradient


def _summarize_vector(vector: Tensor, random: np.random.RandomState) -> list[float]:
    """Return values that change by about the relative change of vector: a count sketch, and its log norm."""
    norm = vector.norm()
    buckets = random.randint(_REFERENCE_VALUES_PER_PART, size=len(vector))
    terms = random.randn(len(vector)) * (vector / norm).numpy()
    sketch = np.bincount(buckets, terms, _REFERENCE_VALUES_PER_PART)
    values: list[float] = np.nan_to_num([*sketch, float(norm.log())], posinf=0, neginf=0).tolist()
    return values
