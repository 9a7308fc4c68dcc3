"""Checks that a module's gradient is a sum over samples and that its parameters are its only state."""

import contextlib
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm
from torch.utils.checkpoint import set_checkpoint_early_stop

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import Batch, count_labels
from guildhall.data.kinds import list_kinds
from guildhall.data.synthetic import create_validation_set
from guildhall.errors import InvalidInputError
from guildhall.models.flat import create_inputs
from guildhall.models.split import SplitModel, pool_tokens
from guildhall.models.tensors import hash_tensor, list_tensors, list_trainable_parameters


def validate_module(module: SplitModel, spec: ModelSpec) -> None:
    """Raise InvalidInputError, naming the layer or tensor, unless traversal learning can train module."""
    _check_structure(module)
    samples = create_validation_set(spec, 0, 5)
    if spec.has_task_heads:
        _check_heads(module.eval(), spec, samples)
    # The two batches have only their first sample in common.
    batches = samples[np.array([0, 1, 2])], samples[np.array([0, 3, 4])]
    hashes = {name: hash_tensor(tensor) for name, tensor in list_tensors(module).items()}
    for is_training in True, False:
        module.train(is_training)
        first_outputs, second_outputs = (run_trial(module, batch) for batch in batches)
        _check_interface(first_outputs, spec)
        _check_sample_independence(module, first_outputs, second_outputs)
    _check_backward_pass(module, batches[0])
    for name, tensor in list_tensors(module).items():
        if hash_tensor(tensor) != hashes.get(name):
            raise InvalidInputError(
                f"{describe_layer(module, name.rpartition('.')[0])} modifies tensor={name!r} during the "
                "forward pass; such state would bypass vetoes and the ledger"
            )


def _check_structure(module: SplitModel) -> None:
    if not list_trainable_parameters(module):
        raise InvalidInputError("the model has no parameter with requires_grad=True")
    for name, tensor in list_tensors(module).items():
        if tensor.is_floating_point() and tensor.dtype != torch.float32:
            raise InvalidInputError(f"tensor={name!r} has dtype={tensor.dtype}; expected torch.float32")
    for name, layer in module.named_modules():
        if isinstance(layer, _BatchNorm):
            raise _create_mixing_error(module, name)


def _check_interface(outputs: dict[str, Tensor], spec: ModelSpec) -> None:
    for name in "encoder", "trunk":
        if name not in outputs or outputs[name].dtype != torch.float32:
            raise InvalidInputError(f"the {name} must return one float32 tensor with one row per sample")
    shape, expected_shape = tuple(outputs["trunk"].shape), (int(count_labels(spec).sum()),)
    if shape != expected_shape and not spec.has_task_heads:
        raise InvalidInputError(
            f"the trunk returns shape={shape} per sample; expected {expected_shape}, "
            "one logit for each label of each task"
        )


@torch.no_grad()
def _check_heads(module: SplitModel, spec: ModelSpec, samples: Batch) -> None:
    """The other checks see only the pooled states and the concatenated outputs."""
    lengths = np.maximum(1, spec.sequence_length // 2 - np.arange(len(samples), dtype=np.int32))
    tokens, mask = create_inputs(replace(samples, lengths=lengths))
    columns = slice(int(lengths.max()))
    try:
        vectors = module.encoder(tokens, mask)
        trimmed_mask = None if mask is None else mask[:, columns]
        states = module.encoder(tokens[:, columns], trimmed_mask, False)
        outputs = [module.trunk(vectors, index) for index in range(len(spec.tasks))]
    except TypeError as error:
        raise InvalidInputError(
            f"kinds={sorted({task.kind_name for task in spec.tasks})} require encoder(tokens, mask, pools) "
            f"and trunk(vectors, task_index); see guildhall.models.task_heads: {error}"
        ) from error
    has_state_shape = states.shape == (*tokens[:, columns].shape, *vectors.shape[1:])
    # Relative to the norm, because a pretrained model's small elements share the rounding of its large ones.
    if not (
        has_state_shape and (pool_tokens(states, trimmed_mask) - vectors).norm() <= 1e-3 * vectors.norm()
    ):
        raise InvalidInputError(
            "encoder(tokens, mask, False) must return one state per token, whatever the padding, and "
            "encoder(tokens, mask) their mean"
        )
    for kind, output in zip(list_kinds(spec), outputs, strict=True):
        if output.shape[1:] != (count := kind.count_outputs() or vectors.shape[1],):
            raise InvalidInputError(
                f"the head of task={kind.task.name!r} returns shape={tuple(output.shape[1:])} per row; "
                f"expected {(count,)}"
            )
    if not torch.equal(torch.cat(outputs, dim=1), module.trunk(vectors)):
        raise InvalidInputError("trunk(vectors) must concatenate trunk(vectors, task_index) for all tasks")


def _check_sample_independence(
    module: SplitModel, first_outputs: dict[str, Tensor], second_outputs: dict[str, Tensor]
) -> None:
    changed_names = [
        name
        for name, output in first_outputs.items()
        if (other := second_outputs.get(name)) is not None
        and other.shape == output.shape
        and not torch.allclose(output, other, rtol=1e-4, atol=1e-5, equal_nan=True)
    ]
    # An inner layer may order its dimensions differently, so only the interface proves a dependence.
    if "encoder" in changed_names or "trunk" in changed_names:
        raise _create_mixing_error(module, changed_names[0])


def _check_backward_pass(module: SplitModel, batch: Batch) -> None:
    """FlatModel substitutes a step's weights only during the forward pass, so no layer may run after it."""
    # An early stop would end a recomputation before its last layer reports an output.
    with set_checkpoint_early_stop(False):
        logits = module.train()(*create_inputs(batch))
    with _record_outputs(module, len(batch)) as recomputed_outputs:
        logits.sum().backward()
    module.zero_grad()
    if recomputed_outputs:
        raise InvalidInputError(
            f"{describe_layer(module, next(iter(recomputed_outputs)))} runs again during the backward pass; "
            "disable activation checkpointing"
        )


def run_trial(module: SplitModel, batch: Batch, seed: int = 0) -> dict[str, Tensor]:
    torch.default_generator.manual_seed(seed)
    with torch.no_grad(), _record_outputs(module, len(batch)) as outputs:
        module(*create_inputs(batch))
    return outputs


@contextlib.contextmanager
def _record_outputs(module: SplitModel, sample_count: int) -> Iterator[dict[str, Tensor]]:
    """Collect each layer's output for the first sample, in order of completion."""
    names = {layer: name for name, layer in module.named_modules()}
    outputs = {}

    def record_output(layer: nn.Module, _inputs: object, output: object) -> None:
        if isinstance(output, Tensor) and output.shape[:1] == (sample_count,):
            outputs[names[layer]] = output[0].detach().clone()

    with contextlib.ExitStack() as hooks:
        for layer in names:
            hooks.enter_context(layer.register_forward_hook(record_output))
        yield outputs


def _create_mixing_error(module: SplitModel, name: str) -> InvalidInputError:
    return InvalidInputError(
        f"{describe_layer(module, name)} mixes the samples of a batch, so members' gradients would not be "
        "separable; use a per-sample layer such as LayerNorm or GroupNorm"
    )


def describe_layer(module: SplitModel, name: str) -> str:
    return f"layer={name!r} ({type(module.get_submodule(name)).__name__})"
