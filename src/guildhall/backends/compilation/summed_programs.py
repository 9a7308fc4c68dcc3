"""Programs with a per-sample output and then a summed one, which run one sample at a time."""

import threading
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.backends.compilation.capture import Graph
from guildhall.backends.compilation.deferred_sums import SummedFunction
from guildhall.backends.compilation.grouping import group_products
from guildhall.backends.compilation.ir import Buffer, Kernel, UnsupportedModelError, list_reductions
from guildhall.backends.compilation.native import NativeFunction, Target, allocate_aligned
from guildhall.backends.compilation.program import draw_dropout_masks
from guildhall.backends.compilation.rewrites import optimize_kernels, remove_dead_kernels
from guildhall.backends.interface import FloatArray
from guildhall.errors import InvalidInputError

# Bounds the memory of the samples' records. More samples are summed in chunks, and repeat a first pass.
MAX_SAVED_BYTES = 8 << 20
# The factors of more samples would leave the L2 cache while they are summed.
MAX_CHUNK_SIZE = 128
# With cold caches, allocating and checking the buffers takes as long as a sample or two of a small model.
MAX_PREPARED_SAMPLE_COUNT = 32
# Saving a buffer of up to this many elements costs less than any kernel.
MAX_SMALL_BUFFER_SIZE = 256


class _Signature:
    """Converts the arguments of graph to arrays. samples are those of graph.samples that come first."""

    def __init__(self, graph: Graph, samples: Sequence[Buffer]) -> None:
        (self.output, shape), (self.total, _) = graph.output_shapes.items()
        self.inputs = [graph.weights, *samples, *graph.dropout_masks]
        self.dtype = graph.dtype
        self.dropout_masks = graph.dropout_masks
        self._sample_shape = shape[1:]

    def create_arrays(
        self, weights: FloatArray, samples: Sequence[NDArray[Any]], dropout_seed: int
    ) -> list[FloatArray]:
        """Return an array for each of inputs, which may be the argument itself, and then for output."""
        sample_count = len(samples[0])
        masks = draw_dropout_masks(self.dropout_masks, sample_count, dropout_seed)
        arrays = []
        for buffer, values in zip(self.inputs, (weights, *samples, *masks), strict=True):
            size = buffer.size * sample_count if buffer.is_per_sample else buffer.size
            if values.size != size or not sample_count:
                raise InvalidInputError(f"an array has shape={values.shape}; expected {size=} and a sample")
            arrays.append(np.ascontiguousarray(values, self.dtype))
        return [*arrays, np.empty((sample_count, *self._sample_shape), self.dtype)]


class _PreparedCall(threading.local):
    # Of the arguments.
    shapes: Sequence[tuple[int, ...]] = ()
    # The per-sample inputs, and then the output.
    arrays: list[FloatArray]
    compute_total: Callable[[FloatArray, FloatArray | None], FloatArray]


class SummedProgram:
    """Thread-safe."""

    def __init__(self, graph: Graph, target: Target) -> None:
        self._signature = signature = _Signature(graph, graph.samples)
        parameters = [*signature.inputs, signature.output]
        self._function = SummedFunction(_optimize_graph(graph, target), parameters, signature.total, target)
        self._chunk_size = _choose_chunk_size(self._function, target)
        self._prepared = _PreparedCall()

    def run_first_pass(
        self, weights: FloatArray, samples: Sequence[NDArray[Any]], dropout_seed: int
    ) -> tuple[FloatArray, list[FloatArray]]:
        """Return the first output and the state for write_sums, which refers to it and to the arguments."""
        arrays = self._signature.create_arrays(weights, samples, dropout_seed)
        return arrays[-1], self._function.run_samples(arrays, len(arrays[-1]))

    def write_sums(self, state: list[FloatArray], total: FloatArray) -> None:
        """Overwrite total, which must be contiguous, with the summed output."""
        self._function.write_total(state, len(state[1]), total)

    def run_once(
        self,
        weights: FloatArray,
        samples: Sequence[NDArray[Any]],
        dropout_seed: int,
        total: FloatArray | None = None,
    ) -> list[FloatArray]:
        """Return both outputs. If total is given, it receives the summed one."""
        if len(samples[0]) <= min(self._chunk_size, MAX_PREPARED_SAMPLE_COUNT):
            return self._run_prepared(weights, samples, dropout_seed, total)
        arrays = self._signature.create_arrays(weights, samples, dropout_seed)
        first_chunk, *other_chunks = _split_chunks(arrays, self._chunk_size)
        total = self._sum_chunk(first_chunk, total)
        for chunk in other_chunks:
            total += self._sum_chunk(chunk, None)
        return [arrays[-1], total]

    def bind(self, *samples: NDArray[Any]) -> "BoundSummedProgram":
        return BoundSummedProgram(self, samples)

    def _run_prepared(
        self,
        weights: FloatArray,
        samples: Sequence[NDArray[Any]],
        dropout_seed: int,
        total: FloatArray | None,
    ) -> list[FloatArray]:
        """Reuse the buffers of this thread's previous call, if the shapes are the same."""
        signature, prepared = self._signature, self._prepared
        shapes = [values.shape for values in (weights, *samples)]
        if shapes != prepared.shapes:
            arrays = [array.copy() for array in signature.create_arrays(weights, samples, dropout_seed)[1:]]
            prepared.compute_total = self._function.bind_samples(arrays)
            prepared.shapes, prepared.arrays = shapes, arrays
        else:
            masks = draw_dropout_masks(signature.dropout_masks, len(samples[0]), dropout_seed)
            for array, values in zip(prepared.arrays, (*samples, *masks), strict=False):
                array[...] = values
        total = prepared.compute_total(np.ascontiguousarray(weights, signature.dtype), total)
        return [prepared.arrays[-1].copy(), total]

    def _sum_chunk(self, arrays: list[FloatArray], total: FloatArray | None) -> FloatArray:
        sample_count = len(arrays[-1])
        return self._function.write_total(
            self._function.run_samples(arrays, sample_count), sample_count, total
        )


class BoundSummedProgram(NamedTuple):
    program: SummedProgram
    samples: Sequence[NDArray[Any]]

    def run(self, weights: FloatArray) -> list[FloatArray]:
        return self.program.run_once(weights, self.samples, dropout_seed=0)


class TwoPassProgram:
    """The per-sample output of graph ignores the last of graph.samples, which only the second pass receives.

    The first pass saves the results of its matrix products and other reductions. The second repeats only the
    elementwise kernels, which cost less than reading their results from memory. Thread-safe.
    """

    def __init__(self, graph: Graph, target: Target) -> None:
        *early_samples, late_sample = graph.samples
        self._signature = signature = _Signature(graph, early_samples)
        output, total = signature.output, signature.total
        kernels = _optimize_graph(graph, target)
        first = remove_dead_kernels(kernels, [output])
        if any(load.buffer is late_sample for kernel in first for load in kernel.loads):
            raise UnsupportedModelError("the first output depends on the last sample argument")
        available = {kernel.output.buffer for kernel in first if _should_save_output(kernel)} - {output}
        second = remove_dead_kernels([x for x in kernels if x.output.buffer not in available], [total])
        saved = list(dict.fromkeys(x.buffer for k in second for x in k.loads if x.buffer in available))
        self._second = SummedFunction(second, [*signature.inputs, late_sample], total, target, saved)
        first = remove_dead_kernels(first, [output, *saved])
        first = group_products(first, [*signature.inputs, output, *self._second.saved], target.vector_size)
        self._first = NativeFunction(first, [*signature.inputs, output], target, self._second.saved)
        self._chunk_size = _choose_chunk_size(self._second, target)
        self._dtype = target.dtype
        self._late_size = late_sample.size

    def run_first_pass(
        self, weights: FloatArray, samples: Sequence[NDArray[Any]], dropout_seed: int
    ) -> tuple[FloatArray, list[FloatArray]]:
        """Return the first output and the state for run_second_pass, which may refer to the arguments."""
        arrays = self._signature.create_arrays(weights, samples, dropout_seed)
        first_chunk, *other_chunks = _split_chunks(arrays, self._chunk_size)
        for chunk in other_chunks:
            self._run_chunk(chunk)
        return arrays[-1], [*arrays[:-1], self._run_chunk(first_chunk)]

    def run_second_pass(self, state: list[FloatArray], late_samples: FloatArray) -> FloatArray:
        *arrays, records = state
        sample_count = len(arrays[1])
        if len(late_samples) != sample_count or late_samples.size != sample_count * self._late_size:
            raise InvalidInputError(f"late_samples has shape={late_samples.shape} for {sample_count=}")
        arrays.append(np.ascontiguousarray(late_samples, self._dtype))
        first_chunk, *other_chunks = _split_chunks(arrays, self._chunk_size)
        total = self._sum_chunk(first_chunk, records)
        for chunk in other_chunks:
            output = np.empty((len(chunk[1]), self._signature.output.size), self._dtype)
            total += self._sum_chunk(chunk, self._run_chunk([*chunk[:-1], output]))
        return total

    def run_once(
        self, weights: FloatArray, samples: Sequence[NDArray[Any]], dropout_seed: int
    ) -> list[FloatArray]:
        output, state = self.run_first_pass(weights, samples[:-1], dropout_seed)
        return [output, self.run_second_pass(state, samples[-1])]

    def _run_chunk(self, arrays: list[FloatArray]) -> FloatArray:
        """Write the first output, which is the last of arrays, and return the samples' records."""
        records = allocate_aligned(len(arrays[1]) * self._second.saved_size, self._dtype)
        self._first.run_in_order([*arrays, records], len(arrays[1]))
        return records

    def _sum_chunk(self, arrays: list[FloatArray], records: FloatArray) -> FloatArray:
        sample_count = len(arrays[1])
        return self._second.write_total(
            self._second.run_samples(arrays, sample_count, records), sample_count, None
        )


def _optimize_graph(graph: Graph, target: Target) -> list[Kernel]:
    kernels = remove_dead_kernels(graph.kernels, graph.output_shapes)
    return optimize_kernels(kernels, graph.output_shapes, target.vector_size, is_single_sample=True)


def _choose_chunk_size(function: SummedFunction, target: Target) -> int:
    record_bytes = max(1, function.saved_size * target.dtype.itemsize)
    return min(MAX_CHUNK_SIZE, max(1, MAX_SAVED_BYTES // record_bytes))


def _split_chunks(arrays: list[FloatArray], chunk_size: int) -> list[list[FloatArray]]:
    """arrays has the weights, and then arrays with one row per sample."""
    weights, *samples = arrays
    if len(samples[0]) <= chunk_size:
        return [arrays]
    starts = range(0, len(samples[0]), chunk_size)
    return [[weights, *(array[start : start + chunk_size] for array in samples)] for start in starts]


def _should_save_output(kernel: Kernel) -> bool:
    buffer = kernel.output.buffer
    is_small = buffer.size <= MAX_SMALL_BUFFER_SIZE
    return buffer.is_per_sample and (is_small or bool(list_reductions(kernel.value)))
