"""A module's tensors in their canonical order, and the digest that identifies a model by them."""

import itertools

import msgspec
from torch import Tensor, nn

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import compute_sha256
from guildhall.data.tokenizer import load_tokenizer
from guildhall.models.split import SplitModel


def list_trainable_parameters(module: nn.Module) -> dict[str, nn.Parameter]:
    """Return the parameters of the flat vector in its order, each tied parameter once."""
    return {
        name: parameter for name, parameter in sorted(module.named_parameters()) if parameter.requires_grad
    }


def list_tensors(module: nn.Module) -> dict[str, Tensor]:
    """Return all parameters and buffers in name order."""
    return dict(sorted(itertools.chain(module.named_parameters(), module.named_buffers())))


def count_dense_parameters(module: nn.Module) -> int:
    """Count frozen and trainable parameters, except those of embedding tables."""
    layers = [layer for layer in module.modules() if not isinstance(layer, nn.Embedding)]
    return sum(parameter.numel() for layer in layers for parameter in layer.parameters(recurse=False))


def estimate_multiplication_count(module: nn.Module, spec: ModelSpec) -> int:
    """Return an upper estimate for the forward pass of one sample."""
    return max(1, count_dense_parameters(module) * spec.sequence_length)


def hash_tensor(tensor: Tensor) -> str:
    return compute_sha256(tensor.detach().numpy().tobytes())


def compute_model_digest(module: SplitModel, spec: ModelSpec) -> str:
    # The tokenizer's content replaces its name, which may be a different directory on each machine.
    # The revision adds nothing to that content and the frozen weights.
    portable_spec = msgspec.structs.replace(
        spec, tokenizer=load_tokenizer(spec).digest, revision=msgspec.UNSET
    )
    tensors = {
        name: (tuple(tensor.shape), None if tensor.requires_grad else hash_tensor(tensor))
        for name, tensor in list_tensors(module).items()
    }
    return compute_sha256(msgspec.json.encode([portable_spec, tensors], order="sorted"))
