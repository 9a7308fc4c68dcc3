import pytest
import torch
from torch.nn import functional

from guildhall.backends.compilation import tabulation
from guildhall.backends.compilation.program import compile_function
from guildhall.backends.compilation.verification import run_eagerly
from tests.support.centralized import compute_relative_error

# No size is a multiple of a lane count or of ROWS_PER_BLOCK.
WIDTH = 37
GENERATOR = torch.Generator().manual_seed(0)
TOKENS = torch.randint(61, (19, 6), generator=GENERATOR)
EMBEDDINGS = torch.randn(61, WIDTH, generator=GENERATOR)
WEIGHTS = torch.randn(61, WIDTH, generator=GENERATOR) / 6


def embed_tokens(tokens):
    return functional.embedding(tokens, EMBEDDINGS)


# Each function of (weights, tokens), with its expected table count.
FUNCTIONS = {
    "frozen_table": (lambda w, x: embed_tokens(x) @ w.T, 1),
    "trainable_table": (lambda w, x: functional.embedding(x, w) @ w.T, 1),
    "layer_norm": (lambda w, x: functional.layer_norm(embed_tokens(x) + w[:6], [WIDTH], w[6], w[7]) @ w.T, 1),
    "two_lookups": (lambda w, x: (embed_tokens(x[:, 1:]) * 2 - embed_tokens(x)[:, :-1]) @ w.T, 2),
    "one_token": (lambda w, x: embed_tokens(x[:, 2]) @ w.T, 1),
    "pooled_activation": (lambda w, x: (embed_tokens(x) @ w.T).relu().mean(1), 1),
    "strided_columns": (lambda w, x: (embed_tokens(x) @ w.T)[:, :, ::2], 1),
    "padded_convolution": (
        lambda w, x: functional.conv1d(embed_tokens(x).mT, w.unfold(0, 3, 1), padding=1),
        3,
    ),
    "gathered_states": (
        lambda w, x: (
            embed_tokens(x).tanh().repeat(1, 11, 1).gather(1, x[:, :, None].expand(-1, -1, WIDTH)) @ w.T
        ),
        0,
    ),
    "nonlinear_operand": (lambda w, x: (embed_tokens(x) + embed_tokens(x).tanh()) @ w.T, 0),
    "factor_per_position": (lambda w, x: (embed_tokens(x) * w[:6]) @ w.T, 0),
    "computed_indexes": (lambda w, x: embed_tokens(60 - x) @ w.T, 0),
    "narrow_product": (lambda w, x: embed_tokens(x) @ w[:8].T, 0),
}


def check_program(function, lane_count, expected_table_count):
    def compute_outputs(weights, tokens):
        return [function(weights, tokens)]

    program = compile_function(compute_outputs, WEIGHTS, [TOKENS[:1]], lane_count)
    assert len(program.tables.blocks) == expected_table_count
    bound_program = program.bind(TOKENS.numpy())
    for weights in WEIGHTS.numpy(), WEIGHTS.flip(0).numpy():
        (expected,) = run_eagerly(compute_outputs, weights, [TOKENS.numpy()])
        assert compute_relative_error(bound_program.run(weights)[0], expected) < 1e-6


@pytest.mark.parametrize("lane_count", [4, 8, 16])
@pytest.mark.parametrize("name", FUNCTIONS)
def test_only_linear_products_are_tabulated_and_results_match_eager(name, lane_count):
    function, expected_table_count = FUNCTIONS[name]
    check_program(function, lane_count, expected_table_count)


def test_product_above_the_column_limit_is_not_tabulated(monkeypatch):
    monkeypatch.setattr(tabulation, "MAX_TABLE_COLUMNS", len(WEIGHTS))
    check_program(FUNCTIONS["two_lookups"][0], lane_count=None, expected_table_count=0)
