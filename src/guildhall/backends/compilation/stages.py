"""Division of a graph into the part that runs once per batch and the part that runs per weight vector."""

from dataclasses import dataclass

from guildhall.backends.compilation.capture import Graph
from guildhall.backends.compilation.ir import Access, Buffer, Kernel, Operation, Reduction, Source
from guildhall.backends.compilation.rewrites import optimize_kernels, remove_dead_kernels
from guildhall.backends.compilation.tabulation import TokenTables, tabulate_products
from guildhall.backends.compilation.tail import Tail, split_tail

# Bounds the memory of a bound batch at 64 KiB per sample. A larger prefix is recomputed in each run.
MAX_CACHED_ELEMENTS = 16384


@dataclass(frozen=True)
class Stages:
    """prefix does not depend on the weights, and computes cached_buffers for main.

    table_kernels run before each run of main, and compute its tables. tail runs after it.
    """

    prefix: list[Kernel]
    cached_buffers: list[Buffer]
    table_kernels: list[Kernel]
    tables: TokenTables
    main: list[Kernel]
    tail: Tail | None


def split_stages(graph: Graph, vector_size: int, is_single_sample: bool) -> Stages:
    kernels = remove_dead_kernels(graph.kernels, graph.output_shapes)
    tables = TokenTables.create_empty(graph.samples[0])
    if not is_single_sample:
        kernels, tables = tabulate_products(kernels, graph.samples[0])
    blocks = tables.blocks.values()
    table_kernels = optimize_kernels(
        remove_dead_kernels(kernels, blocks), blocks, vector_size, is_single_sample=True
    )
    kernels = remove_dead_kernels(kernels, graph.output_shapes)
    prefix = remove_dead_kernels(kernels, [kernel.output.buffer for kernel in kernels if _is_cached(kernel)])
    prefix_buffers = dict.fromkeys(kernel.output.buffer for kernel in prefix)
    main = [kernel for kernel in kernels if kernel.output.buffer not in prefix_buffers]
    main_inputs = {load.buffer for kernel in main for load in kernel.loads}
    cached = [buffer for buffer in prefix_buffers if buffer in main_inputs]
    # A program that runs one sample at a time serves visits, which run each batch only once.
    if is_single_sample or sum(buffer.size for buffer in cached) > MAX_CACHED_ELEMENTS:
        prefix, cached, main = [], [], kernels
    prefix = optimize_kernels(prefix, cached, vector_size, is_single_sample)
    main = optimize_kernels(main, graph.output_shapes, vector_size, is_single_sample)
    main, tail = (main, None) if is_single_sample else split_tail(main, graph.output_shapes)
    return Stages(prefix, cached, table_kernels, tables, main, tail)


def _is_cached(kernel: Kernel) -> bool:
    """Only lookups and matrix products cost more than reading their result from memory."""
    match kernel.value:
        case Access(row=Operation()) | Reduction(body=Operation()):
            return kernel.output.buffer.sources == Source.SAMPLES
    return False
