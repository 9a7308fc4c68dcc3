import numpy as np
import pytest
import torch

from guildhall.backends.compilation.capture import capture_graph
from guildhall.backends.compilation.grouping import group_products
from guildhall.backends.compilation.native import Target
from guildhall.backends.compilation.schedule import create_schedule, has_group_axis
from guildhall.backends.compilation.stages import split_stages
from guildhall.backends.compilation.summed_programs import SummedProgram
from guildhall.backends.passes import backpropagate_gradient, run_eagerly
from tests.support.centralized import compute_relative_error

# Not a multiple of any vector size.
WIDTH = 51
WEIGHTS = torch.randn(2 * WIDTH * WIDTH + WIDTH, generator=torch.Generator().manual_seed(0)) / 7
TARGETS = {"host": {}, "avx2": {"cpu": "haswell", "features": "+avx,+avx2,+fma"}}


def differentiate_layers(weights, rows, vector):
    """Has products over rows, products of a vector that read an input and write an output, and a bias."""
    parameters = first, second, bias = weights.requires_grad_().split([WIDTH * WIDTH, WIDTH * WIDTH, WIDTH])
    first, second = first.view(WIDTH, WIDTH), second.view(WIDTH, WIDTH)
    pooled = (rows @ first + bias).tanh().mean(1)
    outputs = (pooled + vector @ second).tanh() @ second.T
    return [outputs, backpropagate_gradient(outputs, outputs.detach(), parameters)]


def create_samples(sample_count, row_count=6):
    generator = torch.Generator().manual_seed(1)
    return [torch.randn(sample_count, *shape, generator=generator) for shape in ([row_count, WIDTH], [WIDTH])]


@pytest.mark.parametrize("target", TARGETS)
@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
def test_every_sample_count_matches_eager_execution(target, dtype):
    weights = WEIGHTS.to(dtype)
    graph = capture_graph(differentiate_layers, weights, [x.to(dtype) for x in create_samples(1)])
    program = SummedProgram(graph, Target(1, dtype=graph.dtype, **TARGETS[target]))
    for sample_count in 1, 2, 3, 4, 5, 8, 11, 131:
        samples = [x.to(dtype).numpy() for x in create_samples(sample_count)]
        results = program.run_once(weights.numpy(), samples, 0)
        expected_results = run_eagerly(differentiate_layers, weights.numpy(), samples)
        for result, expected in zip(results, expected_results, strict=True):
            assert compute_relative_error(result, expected) < 50 * np.finfo(graph.dtype).eps


def test_output_of_a_sample_does_not_depend_on_its_group():
    program = SummedProgram(capture_graph(differentiate_layers, WEIGHTS, create_samples(1)), Target(1))
    samples = [x.numpy() for x in create_samples(7)]
    expected = program.run_once(WEIGHTS.numpy(), samples, 0)[0][2:]
    samples[0][1] = np.nan
    assert (program.run_once(WEIGHTS.numpy(), samples, 0)[0][2:] == expected).all()
    assert (program.run_once(WEIGHTS.numpy(), [x[2:] for x in samples], 0)[0] == expected).all()


@pytest.mark.parametrize(("row_count", "is_grouped"), [(6, True), (2000, False)])
def test_products_are_grouped_unless_that_stores_more_than_it_saves(row_count, is_grouped):
    graph = capture_graph(differentiate_layers, WEIGHTS, create_samples(1, row_count))
    external = [graph.weights, *graph.samples, *graph.output_shapes]
    kernels = group_products(split_stages(graph, 16, is_single_sample=True).main, external, 16)
    assert any(map(has_group_axis, kernels)) == is_grouped
    assert create_schedule(kernels, external, 1, has_sample_axis=False).group_size == (4 if is_grouped else 1)
