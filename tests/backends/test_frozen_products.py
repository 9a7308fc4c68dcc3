"""The product kernel in place of PyTorch's, for frozen matrices."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from guildhall.backends.frozen_products import FrozenProductMode, create_frozen_products

FUNCTIONS = {
    "linear": lambda rows, weight, bias: functional.linear(rows, weight, bias),
    "no_bias": lambda rows, weight, _: functional.linear(rows, weight, None),
    "addmm": lambda rows, weight, bias: torch.addmm(bias, rows[0], weight),
}


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("name", FUNCTIONS)
def test_outputs_and_gradients_equal_pytorchs(name, dtype):
    """2,101 is no multiple of a panel's width, and the backward pass needs two blocks for it."""
    generator = np.random.default_rng(0)
    shapes = (2, 7, 33), (33, 2101) if name == "addmm" else (2101, 33), 2101
    rows, *tensors = (torch.tensor(generator.standard_normal(x, np.float32).astype(dtype)) for x in shapes)
    arguments = rows.requires_grad_(), *(nn.Parameter(each, requires_grad=False) for each in tensors)

    with FrozenProductMode(create_frozen_products(dtype)):
        outputs = FUNCTIONS[name](*arguments)

    assert "FrozenProduct" in outputs.grad_fn.next_functions[0][0].name()
    actual, expected = (
        [each, *torch.autograd.grad(each.square().mean(), rows)]
        for each in (outputs, FUNCTIONS[name](*arguments))
    )
    torch.testing.assert_close(actual, expected)


def test_weights_of_a_step_are_not_cached():
    rows, weight = torch.ones(1, 256), torch.ones(256, 256)

    with FrozenProductMode(create_frozen_products(np.float32)):
        functional.linear(rows, weight, None)
        outputs = functional.linear(rows, weight.zero_(), None)

    assert not outputs.any()
