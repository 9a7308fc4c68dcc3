"""A SplitModel evaluated as a function of one flat vector of trainable parameters."""

import copy
import functools
import math
import threading

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from guildhall.accounting.manifest import ModelSpec, ReferenceOutput
from guildhall.accounting.weights import Vector
from guildhall.data.batch import Batch, IntArray, count_labels
from guildhall.data.synthetic import create_validation_set
from guildhall.models.split import SplitModel
from guildhall.models.tensors import compute_model_digest, list_trainable_parameters

# A forward pass replaces the parameters and mode of a shared module, and seeds PyTorch's global generator.
_FORWARD_LOCK = threading.Lock()
_REFERENCE_VALUES_PER_PART = 16


class FlatModel:
    """Runs module with the weights of each call; module itself keeps the initial weights. Thread-safe.

    In each method, the dtype of weights (float32 or float64) selects the precision. A dropout_seed selects
    training mode with that seed, and None selects evaluation mode.
    """

    def __init__(self, module: SplitModel, spec: ModelSpec) -> None:
        self.module = module.eval()
        self.spec = spec
        parameters = list_trainable_parameters(module)
        self.parameter_shapes = {name: tuple(parameter.shape) for name, parameter in parameters.items()}
        self.initial_weights: Vector = torch.cat([p.detach().flatten() for p in parameters.values()]).numpy()
        self.initial_weights.flags.writeable = False
        self.parameter_count = len(self.initial_weights)
        self._float32_parts = _create_parts(module)
        # "encoder." sorts before "trunk.", so the encoder's parameters are a prefix of the flat vector.
        self.encoder_parameter_count = self._float32_parts[0].prefix_length
        self.digest = compute_model_digest(module, spec)

        label_counts = count_labels(spec)
        self._label_offsets = np.cumsum(label_counts) - label_counts
        self._is_other_task = ~np.repeat(np.eye(len(spec.tasks), dtype=bool), label_counts, axis=1)
        activations = self.run_encoder(torch.tensor(self.initial_weights), create_validation_set(spec, 0, 2))
        self.cut_shape = tuple(activations.shape[1:])
        self.reference_output = _compute_reference_output(self)

    def run_encoder(self, weights: Tensor, batch: Batch, dropout_seed: int | None = None) -> Tensor:
        """Return the activations. weights is the flat vector or its encoder prefix."""
        return self._get_parts(weights.dtype)[0].run_forward(weights, create_inputs(batch), dropout_seed)

    def run_trunk(
        self, weights: Tensor, activations: Tensor, tasks: IntArray, dropout_seed: int | None = None
    ) -> Tensor:
        """Return float64 logits, [sample_count, total_label_count], -inf outside each sample's task."""
        logits = self._get_parts(weights.dtype)[1].run_forward(weights, (activations,), dropout_seed)
        return logits.double().masked_fill(torch.from_numpy(self._is_other_task[tasks]), -torch.inf)

    def sum_losses(self, logits: Tensor, tasks: IntArray, labels: IntArray) -> Tensor:
        """Return the cross-entropy of the output of run_trunk, summed over samples."""
        targets = torch.from_numpy(self._label_offsets[tasks] + labels)
        return functional.cross_entropy(logits, targets, reduction="sum")

    def select_task_logits(self, logits: Tensor, task_index: int) -> Tensor:
        """Return the columns of the output of run_trunk that belong to one task."""
        return logits[:, torch.from_numpy(~self._is_other_task[task_index])]

    def _get_parts(self, dtype: torch.dtype) -> tuple["_Part", "_Part"]:
        return self._float64_parts if dtype == torch.float64 else self._float32_parts

    @functools.cached_property
    def _float64_parts(self) -> tuple["_Part", "_Part"]:
        with _FORWARD_LOCK:
            return _create_parts(copy.deepcopy(self.module).double())


class _Part:
    """The encoder or the trunk, with the index in the flat layout of each parameter that it uses."""

    def __init__(self, root: SplitModel, module: nn.Module) -> None:
        layout = list(list_trainable_parameters(root).values())
        layout_indexes = {id(parameter): index for index, parameter in enumerate(layout)}
        self._root = root
        self._module = module
        # One name per attribute: a tied parameter appears once for each module that holds it.
        self._indexes = {
            name: layout_indexes[id(parameter)]
            for prefix, layer in module.named_modules()
            for name, parameter in layer.named_parameters(prefix, recurse=False, remove_duplicate=False)
            if parameter.requires_grad
        }
        self._shapes = [p.shape for p in layout[: max(self._indexes.values(), default=-1) + 1]]
        self._sizes = [shape.numel() for shape in self._shapes]
        self.prefix_length = sum(self._sizes)

    def run_forward(
        self, weights: Tensor, inputs: tuple[Tensor | None, ...], dropout_seed: int | None
    ) -> Tensor:
        slices = torch.split(weights[: self.prefix_length], self._sizes)
        parameters = {name: slices[index].view(self._shapes[index]) for name, index in self._indexes.items()}
        with _FORWARD_LOCK:
            # The two parts may share a layer, so they always have the same mode.
            if self._root.training != (dropout_seed is not None):
                self._root.train(dropout_seed is not None)
            if dropout_seed is not None:
                torch.default_generator.manual_seed(dropout_seed)
            output: Tensor = torch.func.functional_call(self._module, parameters, inputs, tie_weights=False)
        return output


def create_inputs(batch: Batch) -> tuple[Tensor, Tensor | None]:
    """Return the encoder's arguments: tokens and mask."""
    mask = np.arange(batch.tokens.shape[1]) < batch.lengths[:, None]
    return torch.from_numpy(batch.tokens.astype(np.int64)), None if mask.all() else torch.from_numpy(mask)


def _create_parts(module: SplitModel) -> tuple[_Part, _Part]:
    return _Part(module, module.encoder), _Part(module, module.trunk)


def _compute_reference_output(model: FlatModel) -> ReferenceOutput:
    """Return random projections of both parts' normalized outputs, for fixed weights and a fixed batch."""
    # NumPy keeps the stream of RandomState constant. Initial weights may be zero or depend on the CPU type.
    random = np.random.RandomState(0)
    tensors = [random.normal(0, math.prod(s[1:]) ** -0.5, s).ravel() for s in model.parameter_shapes.values()]
    weights, length = torch.tensor(np.concatenate(tensors), dtype=torch.float32), model.spec.sequence_length
    tokens = random.randint(model.spec.vocabulary_size, size=(2, length)).astype(np.int32)
    zeros = np.zeros(2, np.int32)
    batch = Batch(tokens, np.array([length, (length + 1) // 2], np.int32), tasks=zeros, labels=zeros)
    activations = model.run_encoder(weights, batch)
    logits = model.select_task_logits(model.run_trunk(weights, activations.clone(), batch.tasks), 0)
    outputs = [functional.normalize(output.flatten(), dim=0).numpy() for output in (activations, logits)]
    values = [random.randn(_REFERENCE_VALUES_PER_PART, len(output)) @ output for output in outputs]
    return tuple(np.nan_to_num(np.concatenate(values)).tolist())
