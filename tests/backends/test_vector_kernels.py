import llvmlite.binding as llvm
import numpy as np
import pytest

from guildhall.backends.compilation.native import Target
from guildhall.backends.vector_kernels import (
    Input,
    Output,
    Scalar,
    Segments,
    Table,
    VectorKernel,
    define_kernel,
)


def create_target(has_avx2_only):
    if not has_avx2_only:
        return None
    if "+avx2" not in llvm.get_host_cpu_features().flatten().split(","):
        pytest.skip("this processor has no AVX2")
    return Target(cpu="haswell", features="+avx,+avx2")


@define_kernel(Output(np.float32), Input(np.float32), Scalar(np.float32))
def scale_values(block, values, factors, rate):
    values.store(products := values.load() * factors.load() * rate + 1)
    block.add_to_sum(products.astype(np.float64), group_count=4)
    block.add_to_sum(products * products)
    block.add_to_sum(products.view(np.uint32))


@define_kernel(Input(np.uint16), Table(np.float32, 4), Output(np.int8), Output(np.uint32, is_per_block=True))
def look_up_values(block, indexes, table, levels, maxima):
    values = table.gather(indexes.load())
    values = (values < 0).select((2 - values).sqrt().rint(), (100 / values).minimum(90).floor())
    levels.store(-values.astype(np.int8) + (block.get_indexes() & 7).astype(np.int8))
    maxima.store(indexes.load().astype(np.uint32).reduce_maximum())


@pytest.mark.parametrize("has_avx2_only", [False, True])
def test_kernel_equals_numpy_and_stays_within_its_arrays(has_avx2_only):
    kernel = VectorKernel(scale_values.function, scale_values.parameters, target=create_target(has_avx2_only))
    for length in (0, 1, 63, 64, 65, 1000):
        memory, factors = np.random.default_rng(length).normal(size=(2, length + 70)).astype(np.float32)
        expected = memory.copy()
        expected[:length] = products = (memory * factors * np.float32(0.3) + 1)[:length]

        *sums, squares, checksum = kernel(memory[:length], factors[:length].tobytes(), 0.3)

        assert memory.tobytes() == expected.tobytes()
        assert sums == pytest.approx([products[index::4].sum(dtype=np.float64) for index in range(4)], 1e-12)
        assert squares == pytest.approx(np.square(products, dtype=np.float64).sum(), 1e-6)
        assert checksum == products.view(np.uint32).sum(dtype=np.int64)


@pytest.mark.parametrize("has_avx2_only", [False, True])
def test_blocks_end_at_segments(has_avx2_only):
    kernel = VectorKernel(
        look_up_values.function, look_up_values.parameters, 16, create_target(has_avx2_only)
    )
    generator = np.random.default_rng(0)
    indexes, table = (
        generator.integers(0, 65536, 56, np.uint16),
        generator.normal(0, 9, 16).astype(np.float32),
    )
    levels, maxima = np.zeros(56, np.int8), np.zeros(5, np.uint32)

    kernel(indexes, table, levels, maxima, segments=Segments([3, 0, 32, 21], 16))

    values = table[indexes % 16]
    values = np.where(values < 0, np.rint(np.sqrt(abs(2 - values))), np.floor(np.minimum(100 / values, 90)))
    assert levels.tolist() == (np.arange(56) % 8 - values).tolist()
    assert maxima.tolist() == np.maximum.reduceat(indexes, [0, 3, 19, 35, 51]).tolist()


@pytest.mark.parametrize(
    ("values", "factors", "message"),
    [
        (np.ones(8, np.float32), np.ones(7, np.float32), "factors has 28 bytes"),
        (np.ones(8, np.float32), np.ones(8, np.int32), "dtype=int32"),
        (np.ones(16, np.float32)[::2], np.ones(8, np.float32), "contiguous"),
        (np.frombuffer(bytes(32), np.float32), np.ones(8, np.float32), "read-only"),
        (bytearray(33), bytes(33), "values has 33 bytes"),
    ],
)
def test_invalid_array_is_refused(values, factors, message):
    with pytest.raises(ValueError, match=message):
        scale_values(values, factors, 1)
