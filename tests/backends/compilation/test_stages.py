import pytest
import torch
from torch.nn import functional

from guildhall.backends.compilation.capture import capture_graph
from guildhall.backends.compilation.ir import count_iterations, list_reductions
from guildhall.backends.compilation.stages import MAX_CACHED_ELEMENTS, split_stages
from guildhall.backends.compilation.tail import BLOCKS_PER_GROUP
from guildhall.models.split import pool_tokens

TOKEN_COUNT = 8
VECTOR_SIZE = 16


def capture_stages(function, *samples):
    graph = capture_graph(lambda *inputs: [function(*inputs)], torch.ones(6, 4), samples)
    return split_stages(graph, VECTOR_SIZE, is_single_sample=False)


def list_kernels(stages):
    return stages.main + (stages.tail.kernels if stages.tail else [])


def test_elementwise_operators_are_fused_into_the_product():
    stages = capture_stages(lambda w, x: functional.gelu(x @ w + w[0]).mT * 2, torch.ones(1, TOKEN_COUNT, 6))
    assert len(list_kernels(stages)) == 1


@pytest.mark.parametrize("is_padded", [False, True])
def test_pooling_is_moved_before_the_product(is_padded):
    samples = torch.ones(1, TOKEN_COUNT, 6), torch.ones(1, TOKEN_COUNT, dtype=torch.bool)
    stages = capture_stages(
        lambda w, x, mask: pool_tokens(x @ w + w[0], mask if is_padded else None), *samples
    )
    sums = [node for kernel in list_kernels(stages) for node in list_reductions(kernel.value)]
    assert max(count_iterations(node.body.axes) for node in sums) == TOKEN_COUNT * 6 * BLOCKS_PER_GROUP


def test_gradient_of_pooling_needs_no_product_per_token():
    def compute_gradient(w, x, mask):
        pooled = pool_tokens((x * w[:, 0]).tanh() @ w, mask)
        return [torch.autograd.grad(pooled.tanh().sum(), w)]

    samples = torch.ones(1, TOKEN_COUNT, 6), torch.ones(1, TOKEN_COUNT, dtype=torch.bool)
    graph = capture_graph(compute_gradient, torch.ones(6, 4, requires_grad=True), samples)
    stages = split_stages(graph, VECTOR_SIZE, is_single_sample=False)
    sums = [node for kernel in stages.main for node in list_reductions(kernel.value)]
    assert max(count_iterations(node.body.axes) for node in sums) == TOKEN_COUNT * 6


def test_rows_of_temporary_buffers_are_padded_and_small_kernels_form_the_tail():
    stages = capture_stages(lambda w, x: (x * w[0, 0]).softmax(2).amax(2) @ w, torch.ones(1, 6, 256))
    assert [stride for _, stride in stages.main[0].output.strides] == [258, 1]
    assert stages.tail.kernels[-1].output.buffer.size == 4 * BLOCKS_PER_GROUP


def test_products_with_one_matrix_share_its_transposed_copy():
    graph = capture_graph(lambda w, x: [x @ w.T @ w.T @ w.T], torch.ones(32, 32), [torch.ones(1, 9, 32)])
    kernels = split_stages(graph, VECTOR_SIZE, is_single_sample=True).main
    assert sum(not kernel.output.buffer.is_per_sample for kernel in kernels) == 1


@pytest.mark.parametrize(("width", "expected_sizes"), [(6, [TOKEN_COUNT * 6]), (MAX_CACHED_ELEMENTS, [])])
def test_frozen_lookup_is_cached_up_to_the_size_limit(width, expected_sizes):
    table, tokens = torch.ones(3, width), torch.ones(1, TOKEN_COUNT, dtype=torch.int64)
    stages = capture_stages(lambda w, x: functional.embedding(x, table) * w[0, 0], tokens)
    assert [buffer.size for buffer in stages.cached_buffers] == expected_sizes
