"""Whether a rounding error can change a model's gradient or output by more than a rounding error."""

import enum
import functools
from typing import Any

import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves

from guildhall.data.synthetic import create_validation_set
from guildhall.models.dispatch import DispatchMode
from guildhall.models.flat import FlatModel


class Smoothness(enum.IntEnum):
    """Of the logits as a function of the trainable weights."""

    # Python code reads a value that depends on the weights, so other weights may run other operators.
    BRANCHING = 0
    # A comparison, top-k selection, rounding or unknown operator: the logits may jump.
    DISCONTINUOUS = 1
    # ReLU, max and the like: the logits are continuous, but a sign change adds or removes a gradient term.
    CONTINUOUS = 2
    SMOOTH = 3


# ATen names, without the underscore of an in-place variant. Views are smooth too.
_SMOOTH_NAMES = """
    add sub rsub mul div neg reciprocal pow sqrt rsqrt addcmul addcdiv lerp exp expm1 log log1p sin cos erf
    tanh sigmoid silu gelu glu mish softplus log_sigmoid_forward _softmax _safe_softmax _log_softmax logsumexp
    mm bmm mv dot addmm addmv baddbmm convolution mkldnn_rnn_layer _scaled_dot_product_flash_attention_for_cpu
    sum cumsum mean var std avg_pool2d _adaptive_avg_pool2d native_layer_norm native_group_norm
    clone copy _to_copy _unsafe_view unsafe_split cat stack repeat roll flip constant_pad_nd tril triu
    embedding index index_select index_put index_copy gather where masked_fill fill zero
"""
_CONTINUOUS_NAMES = """
    relu leaky_relu _prelu_kernel elu celu hardtanh hardswish hardsigmoid abs clamp clamp_min clamp_max
    maximum minimum max min amax amin max_pool2d_with_indices adaptive_max_pool2d linalg_vector_norm
"""
_OPERATORS = {
    **dict.fromkeys(_SMOOTH_NAMES.split(), Smoothness.SMOOTH),
    **dict.fromkeys(_CONTINUOUS_NAMES.split(), Smoothness.CONTINUOUS),
    # It precedes numpy(), which the dispatcher does not see.
    "detach": Smoothness.DISCONTINUOUS,
    **dict.fromkeys(("_local_scalar_dense", "is_nonzero", "equal", "allclose"), Smoothness.BRANCHING),
}
# Operators that read only the shape and dtype of their argument.
FACTORY_OPERATORS = {
    name for kind in ("empty", "zeros", "ones", "full") for name in (f"new_{kind}", f"{kind}_like")
}


@functools.lru_cache(maxsize=4)
def get_smoothness(model: FlatModel) -> Smoothness:
    """Return the lowest smoothness of any operator whose input depends on the weights, in evaluation mode."""
    weights = torch.tensor(model.initial_weights)
    tokens = torch.from_numpy(create_validation_set(model.spec, 0, 2).tokens).long()
    padded_mask = torch.arange(model.spec.sequence_length) < torch.tensor([[1], [model.spec.sequence_length]])
    mode = _DependencyMode(weights)
    with torch.no_grad(), mode:
        for mask in None, padded_mask:
            model.compute_logits(model.split_weights(weights), tokens, mask)
    return mode.smoothness


class _DependencyMode(DispatchMode):  # type: ignore[no-untyped-call]
    def __init__(self, weights: Tensor) -> None:
        super().__init__()
        self.smoothness = Smoothness.SMOOTH
        self._dependent_storages = {weights.untyped_storage()}

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        name = func.overloadpacket.__name__.removesuffix("_")
        inputs = [x for x in _list_tensors((args, kwargs)) if x.untyped_storage() in self._dependent_storages]
        if inputs and name not in FACTORY_OPERATORS:
            self._dependent_storages.update(x.untyped_storage() for x in _list_tensors(result))
            default = Smoothness.SMOOTH if func.is_view else Smoothness.DISCONTINUOUS
            self.smoothness = min(self.smoothness, _OPERATORS.get(name, default))
            # This detects the use of an index that max returns, and of a value cast to a coarser type.
            if not func.is_view and any(x.dtype not in (torch.float32, torch.float64) for x in inputs):
                self.smoothness = min(self.smoothness, Smoothness.DISCONTINUOUS)
        return result


def _list_tensors(values: Any) -> list[Tensor]:
    return [value for value in tree_leaves(values) if isinstance(value, Tensor)]
