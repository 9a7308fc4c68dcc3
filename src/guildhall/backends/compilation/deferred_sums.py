"""A function of one sample whose summed output is computed later, from the factors of its outer products.

Each sum then runs over the samples in registers and writes its result once. Program adds every sample's term
to memory, which for a vector input costs a load and a store per multiplication.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from guildhall.backends.compilation.capture import Graph
from guildhall.backends.compilation.ir import (
    SAMPLE_AXIS,
    Access,
    Buffer,
    Expression,
    Kernel,
    Reduction,
    Source,
    UnsupportedModelError,
    transform_nodes,
)
from guildhall.backends.compilation.native import NativeFunction, Target
from guildhall.backends.compilation.rewrites import remove_dead_kernels
from guildhall.backends.compilation.two_passes import FirstPass, optimize_graph
from guildhall.backends.interface import FloatArray
from guildhall.errors import InvalidInputError

# Per sample. Larger factors belong to products over tokens, which already sum in registers.
MAX_FACTOR_ELEMENTS = 1 << 14


class DeferredSumProgram:
    """graph has a per-sample output and then a summed one. Thread-safe."""

    def __init__(self, graph: Graph, target: Target) -> None:
        first_output, total = graph.output_shapes
        kernels = optimize_graph(graph, target)
        sums = [kernel for kernel in kernels if kernel.output.buffer is total]
        factors = dict.fromkeys(x.buffer for kernel in sums for x in kernel.loads if x.buffer.is_per_sample)
        saved = [buffer for buffer in factors if buffer not in (*graph.samples, *graph.dropout_masks)]
        if first_output in saved or sum(buffer.size for buffer in saved) > MAX_FACTOR_ELEMENTS:
            raise UnsupportedModelError(f"the sums read an output, or more than {MAX_FACTOR_ELEMENTS=}")
        self._first = FirstPass(graph, kernels, graph.samples, saved, target)

        # To the sums, the arrays of all samples are ordinary buffers with one more axis.
        record = Buffer(self._first.function.saved_size, Source.WEIGHTS)
        arrays = {x: Buffer(x.size, Source.WEIGHTS) if x.is_per_sample else x for x in self._first.inputs}

        def index_sample(node: Expression) -> Expression:
            if not isinstance(node, Access) or not node.buffer.is_per_sample:
                return node
            buffer = arrays.get(node.buffer, record)
            offset = node.offset + self._first.function.saved_offsets.get(node.buffer, 0)
            strides = (SAMPLE_AXIS, buffer.size), *node.strides
            return replace(node, buffer=buffer, offset=offset, strides=strides)

        shared = [x for x in kernels if not x.output.buffer.is_per_sample and x.output.buffer is not total]
        sums = [
            replace(x, value=Reduction("add", SAMPLE_AXIS, transform_nodes(x.value, index_sample)))
            for x in sums
        ]
        second = remove_dead_kernels([*shared, *sums], [total])
        self._second = NativeFunction(second, [*arrays.values(), record, total], target, has_sample_axis=True)
        self._unwritten_slices = _find_unwritten_slices(sums, total)
        self._dtype = target.dtype
        self._total_size = total.size

    def run_first_pass(
        self, weights: FloatArray, samples: Sequence[NDArray[Any]], dropout_seed: int
    ) -> tuple[FloatArray, list[FloatArray]]:
        """Return the first output and the factors for write_sums, which may refer to the arguments."""
        arrays = self._first.convert_inputs(weights, samples, dropout_seed)
        output, saved = self._first.run(arrays)
        return output, [*arrays, saved]

    def write_sums(self, factors: list[FloatArray], total: FloatArray) -> None:
        """Overwrite total, which must be contiguous, with the summed output."""
        if total.dtype != self._dtype or total.size != self._total_size:
            raise InvalidInputError(f"total has dtype={total.dtype} and size={total.size}")
        for elements in self._unwritten_slices:
            total[elements] = 0
        self._second.run_in_order([*factors, total], len(factors[1]))

    def run_once(
        self,
        weights: FloatArray,
        samples: Sequence[NDArray[Any]],
        dropout_seed: int,
        total: FloatArray | None = None,
    ) -> list[FloatArray]:
        """Like Program.run_once."""
        output, factors = self.run_first_pass(weights, samples, dropout_seed)
        if total is None:
            total = np.full(self._total_size, np.nan, self._dtype)
        self.write_sums(factors, total)
        return [output, total]


def _find_unwritten_slices(kernels: Sequence[Kernel], total: Buffer) -> list[slice]:
    write_counts = np.zeros(total.size, np.int64)
    for kernel in kernels:
        indexes = np.array(kernel.output.offset)
        for axis, stride in kernel.output.strides:
            indexes = np.add.outer(indexes, stride * np.arange(axis.size))
        write_counts += np.bincount(indexes.ravel(), minlength=total.size)
    if write_counts.max() > 1:
        raise UnsupportedModelError("several kernels add to one element of the summed output")
    edges = np.flatnonzero(np.diff(write_counts == 0, prepend=False, append=False))
    return [slice(start, end) for start, end in edges.reshape(-1, 2).tolist()]
