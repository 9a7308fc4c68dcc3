"""Compares three products with frozen weights, on every core at once: plain, Winograd's, and in integers.

Winograd's identity a*v + b*w = (a + w) * (b + v) - a*b - v*w replaces a multiplication by two additions, for
which AMD processors have separate units. Run it with OPENBLAS_NUM_THREADS=1.
"""

import functools
import json
import multiprocessing
import time
from collections.abc import Callable

import numpy as np

from guildhall.backends.compilation.native import Target, allocate_aligned, compile_assembly
from guildhall.backends.post_norm import products
from guildhall.backends.post_norm.builder import FunctionBuilder
from guildhall.backends.post_norm.codegen import Dimensions
from guildhall.backends.post_norm.kernels import _FFI, Kernels
from guildhall.system.limits import count_available_cores

ROW_COUNT, INNER_COUNT, COLUMN_COUNT, MATRIX_COUNT = 180, 384, 1536, 12
SECONDS_PER_VARIANT = 1.5


def write_product(code: FunctionBuilder, tile_rows: int, tile_vectors: int, plain_count: int) -> None:
    """Each group of the inner dimension has one pair for Winograd's identity, and plain_count other terms."""
    rows, weights, output = code.declare_pointers(3)
    width = tile_vectors * code.lane_count
    offsets = range(0, width, code.lane_count)
    for column in code.write_loop(COLUMN_COUNT, width):
        for first_row in code.write_loop(ROW_COUNT, tile_rows):
            sums = [[code.create_variable(0) for _ in offsets] for _ in range(tile_rows)]
            next_panel = (
                weights + (column + width + (first_row // tile_rows).clamp_below(8) * 2) * INNER_COUNT
            )
            for inner in code.write_loop(INNER_COUNT, 2 + plain_count):
                (next_panel + inner * 2).prefetch_line()
                panel = weights + column * INNER_COUNT + inner * width
                start = rows + first_row * INNER_COUNT + inner
                for terms in (0, 1), *((index,) for index in range(2, 2 + plain_count)):
                    vectors = [[(panel + (k * width + x)).load_vector() for k in terms] for x in offsets]
                    for row, row_sums in enumerate(sums):
                        factors = [(start + (row * INNER_COUNT + k)).broadcast_element() for k in terms]
                        for total, pair in zip(row_sums, vectors, strict=True):
                            term = (
                                (factors[0] + pair[1]) * (factors[1] + pair[0])
                                if len(terms) == 2
                                else factors[0] * pair[0]
                            )
                            total.store_vector(total.load_vector() + term)
            for row, row_sums in enumerate(sums):
                for offset, total in zip(offsets, row_sums, strict=True):
                    (output + (first_row + row) * COLUMN_COUNT + column + offset).store_vector(
                        total.load_vector()
                    )


def measure_rate(variant: str | tuple[int, int, int], start_time: float) -> float:
    """Return the equivalent GFLOP/s."""
    target, generator = Target(), np.random.default_rng(0)
    rows = generator.standard_normal((ROW_COUNT, INNER_COUNT), np.float32)
    weights = generator.standard_normal((INNER_COUNT, COLUMN_COUNT), np.float32)
    calls: list[Callable[[], object]]
    if isinstance(variant, str):
        kernels = Kernels(Dimensions(384, 12, 1e-12), target, variant == "int16")
        bias = np.zeros(COLUMN_COUNT, np.float32)
        panels = [kernels.pack_weights(weights) for _ in range(MATRIX_COUNT)]
        calls = [functools.partial(kernels.multiply_rows, rows, each, bias) for each in panels]
    else:
        write_product(code := FunctionBuilder(target), *variant)
        engine = compile_assembly(code.format_function("run"), target, has_variables=True)
        function = _FFI.cast(code.format_c_type(), engine.get_function_address("run"))
        output = allocate_aligned(ROW_COUNT * COLUMN_COUNT, rows.dtype)
        matrices = [products.pack_floats(weights, target).values for _ in range(MATRIX_COUNT)]
        calls = [functools.partial(function, *map(_FFI.from_buffer, (rows, x, output))) for x in matrices]
    time.sleep(max(0, start_time - time.monotonic()))
    start_time, count = time.process_time(), 0
    while (seconds := time.process_time() - start_time) < SECONDS_PER_VARIANT:
        count += len([call() for call in calls])
    return 2e-9 * count * rows.size * COLUMN_COUNT / seconds


if __name__ == "__main__":
    tiles = [(4, 2, 1), (4, 2, 2), (3, 2, 1), (5, 2, 2), (6, 1, 1)]
    variants = ["float32", "int16", *tiles, *([(5, 4, 1), (4, 4, 1)] if Target().register_count > 16 else [])]
    for process_count in 1, count_available_cores():
        rates = {}
        with multiprocessing.Pool(process_count) as pool:
            for variant in variants:
                results = pool.starmap(measure_rate, [(variant, time.monotonic() + 1)] * process_count, 1)
                rates[str(variant)] = round(float(np.mean(results)), 1)
        print(json.dumps({"cpu": Target().cpu, "process_count": process_count, **rates}), flush=True)
