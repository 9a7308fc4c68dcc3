"""A function of one sample in two passes. The first computes its per-sample output, the second its sum."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from guildhall.backends.compilation.capture import Graph
from guildhall.backends.compilation.ir import Buffer, Kernel, UnsupportedModelError, list_reductions
from guildhall.backends.compilation.native import NativeFunction, Target, allocate_aligned
from guildhall.backends.compilation.program import draw_dropout_masks
from guildhall.backends.compilation.rewrites import optimize_kernels, remove_dead_kernels
from guildhall.backends.interface import FloatArray
from guildhall.errors import InvalidInputError

# Bounds the memory between the passes. The samples that exceed it repeat their first pass.
MAX_SAVED_BYTES = 8 << 20
# Saving a buffer of up to this many elements costs less than any kernel.
MAX_SMALL_BUFFER_SIZE = 256


class FirstPass:
    """Computes the per-sample output of graph from samples, and the buffers of saved for a second pass."""

    def __init__(
        self,
        graph: Graph,
        kernels: Sequence[Kernel],
        samples: Sequence[Buffer],
        saved: Sequence[Buffer],
        target: Target,
    ) -> None:
        (output, shape), _ = graph.output_shapes.items()
        self.inputs = [graph.weights, *samples, *graph.dropout_masks]
        kernels = remove_dead_kernels(kernels, [output, *saved])
        self.function = NativeFunction(kernels, [*self.inputs, output], target, saved)
        self._dtype = target.dtype
        self._dropout_masks = graph.dropout_masks
        self._sample_shape = shape[1:]

    def convert_inputs(
        self, weights: FloatArray, samples: Sequence[NDArray[Any]], dropout_seed: int
    ) -> list[FloatArray]:
        """Return an array for each of inputs. It is the argument itself if that needs no conversion."""
        sample_count = len(samples[0])
        masks = draw_dropout_masks(self._dropout_masks, sample_count, dropout_seed)
        arrays = []
        for buffer, values in zip(self.inputs, (weights, *samples, *masks), strict=True):
            size = buffer.size * sample_count if buffer.is_per_sample else buffer.size
            if values.size != size or not sample_count:
                raise InvalidInputError(f"an array has shape={values.shape}; expected {size=} and a sample")
            arrays.append(np.ascontiguousarray(values, self._dtype))
        return arrays

    def run(self, arrays: list[FloatArray]) -> tuple[FloatArray, FloatArray]:
        """Return the output and the saved buffers. arrays is the result of convert_inputs."""
        sample_count = len(arrays[1])
        output = np.empty((sample_count, *self._sample_shape), self._dtype)
        saved = allocate_aligned(sample_count * self.function.saved_size, self._dtype)
        self.function.run_in_order([*arrays, output, saved], sample_count)
        return output, saved


class TwoPassProgram:
    """graph has a per-sample output that ignores the last of graph.samples, and then a summed output.

    The first pass saves the results of its matrix products and other reductions. The second repeats only the
    elementwise kernels, which cost less than reading their results from memory. Thread-safe.
    """

    def __init__(self, graph: Graph, target: Target) -> None:
        first_output, total = graph.output_shapes
        *early_samples, late_sample = graph.samples
        kernels = optimize_graph(graph, target)
        first = remove_dead_kernels(kernels, [first_output])
        if any(load.buffer is late_sample for kernel in first for load in kernel.loads):
            raise UnsupportedModelError("the first output depends on the last sample argument")
        available = {kernel.output.buffer for kernel in first if _should_save_output(kernel)} - {first_output}
        second = remove_dead_kernels([x for x in kernels if x.output.buffer not in available], [total])
        saved = list(dict.fromkeys(x.buffer for k in second for x in k.loads if x.buffer in available))
        self._first = FirstPass(graph, first, early_samples, saved, target)
        self._second = NativeFunction(second, [*self._first.inputs, late_sample, total], target, saved)
        self._chunk_size = max(1, MAX_SAVED_BYTES // max(1, self._second.saved_size * target.dtype.itemsize))
        self._dtype = target.dtype
        self._late_size = late_sample.size
        self._total_size = total.size

    def run_first_pass(
        self, weights: FloatArray, samples: Sequence[NDArray[Any]], dropout_seed: int
    ) -> tuple[FloatArray, list[FloatArray]]:
        """Return the first output and the state for run_second_pass, which may refer to the arguments."""
        arrays = self._first.convert_inputs(weights, samples, dropout_seed)
        output, saved = self._first.run(self._select_chunk(arrays, 0))
        if starts := range(self._chunk_size, len(arrays[1]), self._chunk_size):
            others = [self._first.run(self._select_chunk(arrays, start))[0] for start in starts]
            output = np.concatenate([output, *others])
        return output, [*arrays, saved]

    def run_second_pass(self, state: list[FloatArray], late_samples: FloatArray) -> FloatArray:
        *arrays, saved = state
        sample_count = len(arrays[1])
        if len(late_samples) != sample_count or late_samples.size != sample_count * self._late_size:
            raise InvalidInputError(f"late_samples has shape={late_samples.shape} for {sample_count=}")
        arrays.append(np.ascontiguousarray(late_samples, self._dtype))
        total = allocate_aligned(self._total_size, self._dtype)
        total.fill(0)
        for start in range(0, sample_count, self._chunk_size):
            chunk = self._select_chunk(arrays, start)
            if start:
                _, saved = self._first.run(chunk[:-1])
            self._second.run_in_order([*chunk, total, saved], len(chunk[1]))
        return total

    def run_once(
        self, weights: FloatArray, samples: Sequence[NDArray[Any]], dropout_seed: int
    ) -> list[FloatArray]:
        output, state = self.run_first_pass(weights, samples[:-1], dropout_seed)
        return [output, self.run_second_pass(state, samples[-1])]

    def _select_chunk(self, arrays: list[FloatArray], start: int) -> list[FloatArray]:
        """arrays has the weights and then one array per sample argument."""
        if len(arrays[1]) <= self._chunk_size:
            return arrays
        return [arrays[0], *(array[start : start + self._chunk_size] for array in arrays[1:])]


def optimize_graph(graph: Graph, target: Target) -> list[Kernel]:
    kernels = remove_dead_kernels(graph.kernels, graph.output_shapes)
    return optimize_kernels(kernels, graph.output_shapes, target.vector_size, is_single_sample=True)


def _should_save_output(kernel: Kernel) -> bool:
    buffer = kernel.output.buffer
    is_small = buffer.size <= MAX_SMALL_BUFFER_SIZE
    return buffer.is_per_sample and (is_small or bool(list_reductions(kernel.value)))
