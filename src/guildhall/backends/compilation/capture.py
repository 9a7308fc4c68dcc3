"""Recording of the ATen operators that a function runs.

This uses the dispatcher hook on which make_fx is built. make_fx itself imports TorchDynamo, which takes
longer than a whole compilation.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch._decomp import decomposition_table
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from guildhall.backends.compilation.backward import BACKWARD_DECOMPOSITIONS
from guildhall.backends.compilation.decompositions import DECOMPOSITIONS
from guildhall.backends.compilation.elementwise import ELEMENTWISE_OPERATORS
from guildhall.backends.compilation.ir import (
    MAX_EXACT_INTEGER,
    Buffer,
    FloatType,
    Kernel,
    Source,
    UnsupportedModelError,
)
from guildhall.backends.compilation.lowering import LOWERINGS, DropoutMask, KernelRecorder
from guildhall.backends.compilation.norm_folding import NormFoldingMode
from guildhall.backends.compilation.substitutions import SUBSTITUTIONS
from guildhall.backends.passes import TensorFunction
from guildhall.models.dispatch import DispatchMode
from guildhall.models.smoothness import FACTORY_OPERATORS

_DECOMPOSITIONS = DECOMPOSITIONS | BACKWARD_DECOMPOSITIONS
_COMPOSITE_KEY = torch.DispatchKey.CompositeImplicitAutograd
# Operators that read no element of their arguments, in addition to those that PyTorch marks as views.
_METADATA_OPERATORS = {"_unsafe_view", "unsafe_split"} | FACTORY_OPERATORS
# Integers are stored as float32, which other operators could take beyond its exact range.
_INTEGER_OPERATORS = {"add", "sub", "rsub", "sum", "amax", "clone", "cat", "where", "masked_fill", "clamp"}
_COPIES = {"_to_copy", "copy", "index", "gather"}
# Capture sees the integers of one sample only, so this leaves a margin for those of other samples.
_MAX_CAPTURED_INTEGER = MAX_EXACT_INTEGER // 8
_READS = {
    Tensor.numpy,
    Tensor.tolist,
    Tensor.__array__,
    Tensor.__dlpack__,
    Tensor.__float__,
    Tensor.__index__,
}
# These read the tensors inside a list.
_CONSTRUCTORS = {torch.tensor, torch.as_tensor, torch.asarray, Tensor.new_tensor}


@dataclass(frozen=True)
class Graph:
    kernels: list[Kernel]
    weights: Buffer
    samples: list[Buffer]
    output_shapes: dict[Buffer, tuple[int, ...]]
    # In the order in which the function draws them.
    dropout_masks: dict[Buffer, DropoutMask]
    dtype: FloatType


def capture_graph(function: TensorFunction, weights: Tensor, samples: Sequence[Tensor]) -> Graph:
    """Run function(weights, *samples) once. Operators that depend on neither argument become constants."""
    recorder = KernelRecorder(weights.dtype)
    weights, *samples = (_copy_contiguous(tensor) for tensor in (weights, *samples))
    weight_buffer = recorder.create_buffer(weights, Source.WEIGHTS)
    sample_buffers = [recorder.create_buffer(tensor, Source.SAMPLES) for tensor in samples]
    mode = _RecordingMode(recorder)
    try:
        # While is_compiling() is true, nn.Transformer and Hugging Face models do not branch on the mask.
        # Without oneDNN, an LSTM consists of the operators of its cells.
        without_onednn = torch.backends.mkldnn.flags(False, allow_tf32=None)
        session = torch.compiler._compile_session_context()
        with session, without_onednn, NormFoldingMode(), _SubstitutionMode(recorder), mode:
            outputs = function(weights, *samples)
        if mode.error:
            raise mode.error
    except Exception as error:
        # function is the user's code, and an unknown overload of a known operator raises TypeError.
        raise UnsupportedModelError(f"capture failed: {error}") from error
    output_shapes: dict[Buffer, tuple[int, ...]] = {}
    for index, output in enumerate(outputs):
        if not isinstance(output, Tensor):
            buffer = recorder.record_output(output, Source.WEIGHTS)
            output_shapes[buffer] = (buffer.size,)
        elif output.shape[:1] == (1,):
            output_shapes[recorder.record_output([output], Source.WEIGHTS | Source.SAMPLES)] = tuple(
                output.shape
            )
        else:
            raise UnsupportedModelError(f"output {index} has shape={tuple(output.shape)} for one sample")
    dtype = weights.detach().numpy().dtype
    return Graph(
        recorder.kernels, weight_buffer, sample_buffers, output_shapes, recorder.dropout_masks, dtype
    )


def _copy_contiguous(tensor: Tensor) -> Tensor:
    copy = tensor.detach().clone(memory_format=torch.contiguous_format)
    return copy.requires_grad_(tensor.requires_grad)


class _SubstitutionMode(TorchFunctionMode):
    """Applies SUBSTITUTIONS, and rejects reads that bypass the dispatcher."""

    def __init__(self, recorder: KernelRecorder) -> None:
        self._recorder = recorder

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func in _READS or func in _CONSTRUCTORS:
            read_arguments = [x for x in args if func in _READS or not isinstance(x, Tensor)]
            buffers = [
                self._recorder.get_buffer(x) for x in tree_leaves(read_arguments) if isinstance(x, Tensor)
            ]
            if any(buffer and buffer.constant is None for buffer in buffers):
                raise UnsupportedModelError(f"function={func.__name__} of a computed tensor is not supported")
        return SUBSTITUTIONS.get(func, func)(*args, **(kwargs or {}))


class _RecordingMode(DispatchMode):  # type: ignore[no-untyped-call]
    def __init__(self, recorder: KernelRecorder) -> None:
        super().__init__()
        self._recorder = recorder
        # A function that catches an operator's error continues on a path that eager execution never takes.
        self.error: Exception | None = None

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        try:
            return self._record_operator(func, args, kwargs or {})
        except Exception as error:
            self.error = error
            raise

    def _record_operator(self, func: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        name = func.overloadpacket.__name__
        if func is torch.ops.aten.bernoulli_.float:
            return self._recorder.record_dropout_mask(*args, **kwargs)
        if torch.Tag.nondeterministic_seeded in func.tags and name not in _DECOMPOSITIONS:
            raise UnsupportedModelError(f"operator={func} is random")
        if func is torch.ops.aten.view.dtype:
            raise UnsupportedModelError(f"operator={func} reinterprets bits")
        if self._is_constant(func, tree_leaves((args, kwargs))):
            return func(*args, **kwargs)
        if torch._C._dispatch_has_kernel_for_dispatch_key(func.name(), _COMPOSITE_KEY):
            with self:
                return func._op_dk(_COMPOSITE_KEY, *args, **kwargs)
        if func.is_view or torch.Tag.inplace_view in func.tags or name in _METADATA_OPERATORS:
            return func(*args, **kwargs)
        if func._schema.is_mutable:
            return self._record_mutation(name, args, kwargs)
        if name in ELEMENTWISE_OPERATORS or name in LOWERINGS:
            # Rewrites require a result that fills its storage, and that of copy has the layout of a view.
            return self._record_primitive(name, func(*args, **kwargs).clone(), args, kwargs)
        decomposition = _DECOMPOSITIONS.get(name) or decomposition_table.get(func)
        if decomposition is None:
            raise UnsupportedModelError(f"operator={func} is not supported")
        with self:
            return decomposition(*args, **kwargs)

    def _is_constant(self, operator: Any, arguments: Sequence[Any]) -> bool:
        """A mutation of a constant that a kernel reads is recorded, because that kernel runs later."""
        buffers = [self._recorder.get_buffer(x) for x in arguments if isinstance(x, Tensor)]
        return not any(buffer.constant is None or operator._schema.is_mutable for buffer in buffers if buffer)

    def _record_mutation(self, name: str, arguments: Sequence[Any], options: dict[str, Any]) -> Any:
        if not name.endswith("_"):
            raise UnsupportedModelError(f"operator={name} with an output argument is not supported")
        with self:
            result = getattr(torch.ops.aten, name.removesuffix("_"))(*arguments, **options)
        self._recorder.record_mutation(arguments[0], result)
        return arguments[0]

    def _record_primitive(
        self, name: str, result: Tensor, arguments: Sequence[Any], options: dict[str, Any]
    ) -> Tensor:
        tensors = [x for x in (result, *arguments) if isinstance(x, Tensor)]
        is_integer = not any(x.is_floating_point() or x.is_complex() for x in tensors)
        is_masking = name == "mul" and any(x.dtype == torch.bool for x in tensors)
        is_bounded = is_masking or name in _INTEGER_OPERATORS | _COPIES
        # A narrower integer would wrap around, and a Boolean sum would saturate.
        is_exact_integer = is_integer and result.itemsize >= 4 and is_bounded
        is_exact_boolean = result.dtype == torch.bool and name != "sum"
        if not (result.dtype == self._recorder.dtype or is_exact_boolean or is_exact_integer):
            raise UnsupportedModelError(f"operator={name} with dtype={result.dtype} is not supported")
        if not all(x.numel() for x in tensors):
            raise UnsupportedModelError(f"operator={name} with an empty tensor is not supported")
        if is_exact_integer and (magnitude := int(result.abs().max())) > _MAX_CAPTURED_INTEGER:
            raise UnsupportedModelError(f"operator={name} has an integer result of {magnitude=}")
        if name in LOWERINGS:
            LOWERINGS[name](self._recorder, result, *arguments, **options)
        else:
            self._recorder.lower_elementwise(name, result, *arguments, **options)
        return result
