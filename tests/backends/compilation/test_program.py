import contextlib
import mmap
import multiprocessing
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from guildhall.backends.compilation.capture import capture_graph
from guildhall.backends.compilation.ir import UnsupportedModelError
from guildhall.backends.compilation.native import Target
from guildhall.backends.compilation.program import Program, compile_function
from guildhall.backends.passes import run_eagerly
from guildhall.errors import InvalidInputError
from tests.support.centralized import compute_relative_error

# Not a multiple of any lane count.
SAMPLE_COUNT = 19
SAMPLES = torch.randn(SAMPLE_COUNT, 6, 10, generator=torch.Generator().manual_seed(0))
WEIGHTS = torch.randn(10, 10, generator=torch.Generator().manual_seed(1)) / 3


def apply_layer(create_layer):
    torch.manual_seed(0)
    layer = create_layer().eval().requires_grad_(False)
    return lambda w, x: layer(x @ w)[0] if isinstance(layer, nn.RNNBase) else layer(x @ w)


def compute_attention(w, x, **options):
    heads = (x @ w).unflatten(2, (2, 5)).transpose(1, 2)
    return functional.scaled_dot_product_attention(heads, heads.tanh(), heads + 1, **options)


def mutate_views(w, x):
    states = x @ w
    original, view = states * 2, states[:, 1:3]
    states[:, 2, ::2] = 5
    view.relu_()
    return original + states + view.sum(1, keepdim=True)


def add_to_row(w, x):
    states = x * w[0, 0]
    states[:, 1] += w.flatten()[1:11]
    return states


def mutate_constant(w, x):
    offset = torch.ones(10)
    states = x + offset
    offset *= 3
    return states * offset.add_(w[0])


FUNCTIONS = {
    "identity": lambda w, x: x,
    "product_of_weights": lambda w, x: x @ (w @ w.T / w.square().sum()),
    "product_of_samples": lambda w, x: torch.einsum("bik,kl,bjl->bij", x, w, x),
    "product_with_prime_sizes": lambda w, x: x.flatten(1)[:, :58].view(-1, 29, 2) @ w.view(2, 50)[:, :37],
    "cached_prefix": lambda w, x: (x @ WEIGHTS).tanh() @ w + x,
    "reshaped_transpose": lambda w, x: (x @ w).mT.reshape(-1, 4, 15)[:, 1:, 2::3] + 1,
    "overlapping_windows": lambda w, x: (x @ w).unfold(2, 3, 2).sum(3),
    "concatenation": lambda w, x: torch.stack([torch.cat([x, x @ w], 2), x.repeat(1, 1, 2)], 1),
    "padding": lambda w, x: functional.pad(x @ w, (1, 0, 0, 2), value=3),
    "constant_indexes": lambda w, x: x[torch.arange(len(x))[:, None], torch.arange(3) * 2, torch.arange(3)],
    "last_token": lambda w, x: (x @ w)[torch.arange(len(x)), (x[:, :, 0] > 1).sum(1) - 1],
    "gathered_token": lambda w, x: (x @ w).gather(1, (x[:, :5, :7] > 0).sum(1, keepdim=True)),
    "relative_positions": lambda w, x: w[torch.arange(6)[:, None] - torch.arange(6)].sum(2) @ x,
    "rolled_and_flipped": lambda w, x: (x @ w).roll(2, 1) + (x * w[0]).flip(2),
    "embedding_bag": lambda w, x: (
        functional.embedding_bag((x > 0).sum(2), WEIGHTS.repeat(2, 1), padding_idx=5) @ w
    ),
    "text_convolution": lambda w, x: functional.conv2d(
        (x @ w)[:, None], w[:9].view(3, 1, 3, 10), padding=(1, 0)
    ),
    "minimum": lambda w, x: (x @ w).min(1).values + (x * w[0]).amin(1),
    "negative_power": lambda w, x: ((x @ w).square() + 1) ** -0.5,
    "grouped_attention": lambda w, x: functional.scaled_dot_product_attention(
        (x @ w).view(-1, 4, 3, 5), *[(x * w[0]).view(-1, 2, 6, 5)] * 2, enable_gqa=True
    ),
    "mean_of_product": lambda w, x: (x - (x.relu() @ w + w[0]) / 3).mean(1),
    "weighted_sum_of_product": lambda w, x: (x @ w * x[:, :, :1]).sum(1),
    "gated_sum_of_product": lambda w, x: (x @ w * x).sum(1),
    "sum_of_product_over_both_axes": lambda w, x: (x @ w).sum((1, 2)),
    "sum_of_nonlinear_function": lambda w, x: (x @ w).relu().sum(1),
    "sum_of_squared_product": lambda w, x: (x @ w).square().sum(1),
    "sum_of_broadcast": lambda w, x: x[:, :1].expand(-1, 4, -1).sum(1),
    "maximum_with_index": lambda w, x: torch.add(*(x @ w).max(1)),
    "standard_deviation": lambda w, x: x.std(1) + x.var(1, correction=0),
    "normalize": lambda w, x: functional.normalize(x @ w, dim=2),
    "softmax": lambda w, x: x.masked_fill(x < -1.5, -torch.inf).softmax(2) + x.log_softmax(1),
    "booleans": lambda w, x: ((x > 0) & ~(x >= 1) | (x > 1).any(1, True) | (x < 1).all(2, True)).float(),
    "attention": compute_attention,
    "causal_attention": lambda w, x: compute_attention(w, x, is_causal=True, scale=0.7),
    "fully_masked_attention": lambda w, x: compute_attention(w, x, attn_mask=x[:, None, :, :6] > 1),
    "single_head_attention": lambda w, x: functional.scaled_dot_product_attention(x @ w, x, x),
    "mutated_views": mutate_views,
    "mutated_row": add_to_row,
    "mutated_constant": mutate_constant,
    "convolution": apply_layer(lambda: nn.Conv1d(6, 4, 3, stride=2, padding=2, dilation=2, groups=2)),
    "dilated_convolution": lambda w, x: functional.conv1d(
        x @ w, w[:4, :9].view(4, 3, 3), w[9, :4], 1, 1, 2, 2
    ),
    "position_table": lambda w, x: x + functional.embedding(torch.arange(6), w[:6], padding_idx=2),
    "depthwise_convolution": apply_layer(lambda: nn.Conv1d(6, 6, 5, padding="same", groups=6, bias=False)),
    "max_pooling": apply_layer(lambda: nn.MaxPool1d(3, 2, 1)),
    "adaptive_max_pooling": apply_layer(lambda: nn.AdaptiveMaxPool1d(2)),
    "adaptive_mean_pooling": apply_layer(lambda: nn.AdaptiveAvgPool1d(1)),
    "layer_norm": apply_layer(lambda: nn.LayerNorm((6, 10))),
    "rms_norm": apply_layer(lambda: nn.RMSNorm(10)),
    "group_norm": apply_layer(lambda: nn.GroupNorm(2, 6)),
    "tanh_gelu": apply_layer(lambda: nn.GELU("tanh")),
    "gru": apply_layer(lambda: nn.GRU(10, 4, batch_first=True)),
    "lstm": apply_layer(lambda: nn.LSTM(10, 4, batch_first=True, bidirectional=True)),
    "lstm_without_biases": apply_layer(lambda: nn.LSTM(10, 4, batch_first=True, bias=False)),
    **{
        layer.__name__: apply_layer(layer)
        for layer in (
            nn.GLU,
            nn.SiLU,
            nn.LeakyReLU,
            nn.PReLU,
            nn.ELU,
            nn.Hardswish,
            nn.ReLU6,
            nn.Mish,
            nn.LogSigmoid,
        )
    },
}
# These do not depend on w, or their backward operators are not supported.
FORWARD_ONLY_FUNCTIONS = {
    "convolution",
    "overlapping_windows",
    "identity",
    "constant_indexes",
    "sum_of_broadcast",
    "standard_deviation",
    "softmax",
    "booleans",
}


def run_compiled(function, samples=SAMPLES, lane_count=None):
    """Capture with other weights and samples than those of the run."""
    examples = [torch.ones_like(samples[:1])]
    weights = WEIGHTS.to(samples.dtype)
    program = compile_function(lambda w, x: [function(w, x)], weights + 1, examples, lane_count=lane_count)
    return program.bind(samples.numpy()).run(weights.numpy())[0]


@pytest.mark.parametrize("name", FUNCTIONS)
@pytest.mark.parametrize("lane_count", [None, 1])
def test_compiled_function_matches_eager_execution(name, lane_count):
    expected = FUNCTIONS[name](WEIGHTS, SAMPLES).numpy()
    np.testing.assert_allclose(
        run_compiled(FUNCTIONS[name], lane_count=lane_count), expected, rtol=1e-5, atol=1e-5, strict=True
    )


@pytest.mark.parametrize("name", sorted(FUNCTIONS.keys() - FORWARD_ONLY_FUNCTIONS))
@pytest.mark.parametrize("lane_count", [None, 1])
def test_compiled_gradient_matches_autograd(name, lane_count):
    def compute_gradient(w, x):
        return [torch.autograd.grad(FUNCTIONS[name](w.requires_grad_(), x).tanh().sum(), w)]

    program = compile_function(compute_gradient, WEIGHTS + 1, [torch.ones_like(SAMPLES[:1])], lane_count)
    [gradient] = program.bind(SAMPLES.numpy()).run(WEIGHTS.numpy())
    [expected] = run_eagerly(compute_gradient, WEIGHTS.numpy(), [SAMPLES.numpy()])
    assert compute_relative_error(gradient, expected) < 1e-5


@pytest.mark.parametrize("width", [1, 17, 37, 1100])
def test_vector_along_a_tensor_axis_covers_its_remainder(width):
    samples = torch.randn(3, 2, width, generator=torch.Generator().manual_seed(0))
    actual = run_compiled(lambda w, x: x.softmax(2), samples, lane_count=1)
    np.testing.assert_allclose(actual, samples.softmax(2), rtol=1e-5)


@pytest.mark.parametrize("lane_count", [4, 8])
def test_result_does_not_depend_on_the_lane_count(lane_count):
    expected = run_compiled(compute_attention)
    np.testing.assert_allclose(run_compiled(compute_attention, lane_count=lane_count), expected, atol=1e-6)


@pytest.mark.parametrize(
    ("function", "absolute_tolerance"),
    [
        (torch.exp, 1e-37),
        (torch.tanh, 0),
        (torch.expm1, 0),
        (torch.log1p, 0),
        (torch.sigmoid, 1e-37),
        (torch.erf, 5e-7),
        (functional.gelu, 1.5e-6),
        (lambda x: torch.ops.aten.gelu_backward(torch.ones_like(x), x), 3e-7),
        (lambda x: functional.gelu(x[:, None] * torch.ones(2, 2)), 7e-7),
    ],
)
def test_transcendental_function_is_accurate_over_its_domain(function, absolute_tolerance):
    extremes = torch.tensor([0, 1e-20, -1e-6, 100, -100, 1e30, -1e30, torch.nan])
    samples = torch.cat([torch.linspace(-8, 8, 20001), torch.linspace(-87, 87, 2001), extremes])[:, None]
    actual, expected = run_compiled(lambda w, x: function(x), samples), function(samples.double()).float()
    np.testing.assert_allclose(actual, expected, rtol=5e-7, atol=absolute_tolerance)


@pytest.mark.parametrize(
    ("function", "absolute_tolerance"),
    [
        *((function, 0) for function in (torch.exp, torch.tanh, torch.expm1, torch.log1p, torch.sigmoid)),
        (functional.silu, 0),
        (torch.erf, 2e-15),
        (functional.gelu, 2e-15),
        (lambda x: torch.ops.aten.gelu_backward(torch.ones_like(x), x), 2e-15),
        (nn.GELU("tanh"), 2e-15),
    ],
)
def test_float64_transcendental_function_is_accurate_over_its_domain(function, absolute_tolerance):
    extremes = [0, 1e-20, -1e-6, 1000, -1000, 1e200, -1e200, np.nan]
    samples = torch.tensor(np.r_[-8:8:20001j, -87:87:2001j, extremes])[:, None]
    actual = run_compiled(lambda w, x: function(x), samples)
    np.testing.assert_allclose(actual, function(samples), rtol=4e-15, atol=absolute_tolerance)


def test_compilation_succeeds_in_a_fragmented_address_space():
    def compile_between_mappings():
        # Small mappings fill the existing gaps. The new gaps hold one page each, and are 3 GiB apart.
        sizes = [mmap.PAGESIZE] * 100_000 + [3 * 2**30 + mmap.PAGESIZE, mmap.PAGESIZE] * 50
        mappings = [mmap.mmap(-1, size, mmap.MAP_PRIVATE, prot=0) for size in sizes]
        for page in mappings[-99::2]:
            page.close()
        run_compiled(lambda w, x: x * 3 + 5)

    process = multiprocessing.get_context("fork").Process(target=compile_between_mappings)
    process.start()
    process.join()
    assert process.exitcode == 0


@pytest.mark.parametrize(("cpu", "features"), [("haswell", "+avx,+avx2,+fma"), ("x86-64", "+sse2")])
@pytest.mark.parametrize("lane_count", [None, 1])
def test_code_for_an_older_cpu_matches_eager_execution(cpu, features, lane_count):
    if not set(features.split(",")) <= set(Target().features.split(",")):
        pytest.skip(f"this CPU lacks {features}")

    def encode_tokens(w, tokens):
        return [functional.gelu(compute_attention(w, functional.embedding(tokens, w)))]

    tokens = SAMPLES.argmax(2)
    graph = capture_graph(encode_tokens, WEIGHTS, [tokens[:1]])
    [actual] = Program(graph, Target(lane_count, cpu, features)).bind(tokens.numpy()).run(WEIGHTS.numpy())
    np.testing.assert_allclose(actual, encode_tokens(WEIGHTS, tokens)[0], atol=2e-6)


def test_nan_propagates_within_its_sample_only():
    samples = SAMPLES.clone()
    samples[3, 2, 0] = torch.nan
    result = run_compiled(lambda w, x: (x @ w).relu().amax((1, 2)), samples)
    assert np.flatnonzero(np.isnan(result)).tolist() == [3]


@pytest.mark.parametrize("lane_count", [None, 1])
def test_summed_output_counts_each_sample_once(lane_count):
    program = compile_function(lambda w, x: [[x[0].T @ x[0] + w]], WEIGHTS, [SAMPLES[:1]], lane_count)
    [total] = program.bind(SAMPLES.numpy()).run(WEIGHTS.numpy())
    np.testing.assert_allclose(total, (SAMPLES.mT @ SAMPLES + WEIGHTS).sum(0).flatten(), atol=1e-4)


@pytest.mark.parametrize("lane_count", [None, 1, 2, 4, 8])
@pytest.mark.parametrize(("row_count", "column_count"), [(7, 4), (13, 64), (32, 37)])
def test_summed_product_counts_each_element_of_partial_tiles_once(row_count, column_count, lane_count):
    def sum_products(w, x):
        left, right = x[0].split([row_count, column_count], 1)
        return [[left.T @ right * w[0, 0], left[:1].T * right[:1] + 1]]

    generator = torch.Generator().manual_seed(0)
    samples = torch.randn(SAMPLE_COUNT, 8, row_count + column_count, generator=generator)
    program = compile_function(sum_products, WEIGHTS, [samples[:1]], lane_count)
    [total] = program.bind(samples.numpy()).run(WEIGHTS.numpy())
    terms = [run_eagerly(sum_products, WEIGHTS.numpy(), [x[None]])[0] for x in samples.numpy()]
    np.testing.assert_allclose(total, sum(terms), atol=1e-4)


def apply_long_chain(w, x):
    for _ in range(400):
        x = x * 0.99 + 0.01
    return x


def test_long_chain_of_operators_is_compiled():
    np.testing.assert_allclose(run_compiled(apply_long_chain), apply_long_chain(WEIGHTS, SAMPLES), atol=1e-5)


def branch_and_catch_errors(w, x):
    try:
        return -x if x.sum() > 1000 else x
    except Exception:
        return x


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (branch_and_catch_errors, "_local_scalar_dense"),
        (lambda w, x: torch.tensor(np.from_dlpack(x)), "__dlpack__"),
        (lambda w, x: ((x > 0).byte() - 1).float(), "dtype=torch.uint8"),
        (lambda w, x: (x > 0).sum(1, dtype=torch.bool).float(), "dtype=torch.bool"),
        (lambda w, x: x if x.sum() > 0 else -x, "_local_scalar_dense"),
        (lambda w, x: torch.tensor(x.tolist()), "tolist"),
        (lambda w, x: torch.from_numpy(x.numpy()), "numpy"),
        (lambda w, x: torch.randn_like(x), "is random"),
        (lambda w, x: x.double().float(), "dtype=torch.float64"),
        (lambda w, x: x.long().float(), "dtype=torch.int64"),
        (lambda w, x: x.squeeze(), "for one sample"),
        (lambda w, x: x.sort(1).values, "sort"),
        (lambda w, x: x[x > 0].sum() + x, "variable shape"),
        (lambda w, x: x * torch.tensor([w.max()]), "function=tensor"),
        (lambda w, x: x * torch.FloatTensor([w.max()]), "is not supported"),
        (lambda w, x: x * torch.LongTensor([(w > 0).sum()]), "capture failed"),
        (lambda w, x: (x.view(torch.int32) > 100).float(), "reinterprets bits"),
        (lambda w, x: ((x > 0).long() + 2**25 == 2**25).float(), "magnitude=33554433"),
    ],
)
def test_unsupported_function_is_refused(function, message):
    with pytest.raises(UnsupportedModelError, match=message):
        run_compiled(function)


def test_arrays_of_another_size_are_refused():
    program = compile_function(lambda w, x: [x @ w], WEIGHTS, [SAMPLES[:1]])
    with pytest.raises(InvalidInputError, match=r"shape=\(19, 5, 10\)"):
        program.bind(SAMPLES[:, 1:].numpy())
    with pytest.raises(InvalidInputError, match="weights has size=90"):
        program.bind(SAMPLES.numpy()).run(WEIGHTS[1:].numpy())


def test_concurrent_compilations_do_not_overlap():
    barrier = threading.Barrier(2, timeout=0.5)

    def multiply_after_barrier(w, x):
        with contextlib.suppress(threading.BrokenBarrierError):
            barrier.wait()
        return [x @ w]

    with ThreadPoolExecutor(2) as executor:
        list(
            executor.map(lambda x: compile_function(multiply_after_barrier, WEIGHTS, [x]), SAMPLES[:2, None])
        )
    assert barrier.broken
    assert not torch.compiler.is_compiling()
