"""The elementwise operators with transcendental functions that are accurate to float64 rounding."""

import math
from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.polynomial import chebyshev

from guildhall.backends.compilation.elementwise import (
    ELEMENTWISE_OPERATORS,
    clamp_value,
    compute_exp,
    compute_tanh_gelu_slope,
    evaluate_polynomial,
)
from guildhall.backends.compilation.ir import Expression, apply_operator

_EXP_SERIES = [1 / math.factorial(order) for order in range(16)]
# Beyond these, tanh and erf round to 1.
_TANH_LIMIT = 20
_ERFC_LIMIT = 6
# t = (2 * x - 3) / (x + 3) maps [0, _ERFC_LIMIT] to [-1, 1]. erfc(x) * exp(x * x) is a polynomial of this
# degree in t, to 1e-15.
_ERFC_DEGREE = 18


def _fit_erfc_polynomial() -> list[float]:
    nodes = chebyshev.chebpts1(8 * _ERFC_DEGREE)
    values = [math.erfc(x) * math.exp(x * x) for x in 3 * (1 + nodes) / (2 - nodes)]
    return [float(x) for x in chebyshev.cheb2poly(chebyshev.chebfit(nodes, values, _ERFC_DEGREE))]


_ERFC_POLYNOMIAL = _fit_erfc_polynomial()
_compute_exp = partial(compute_exp, polynomial=_EXP_SERIES[:13], dtype=np.float64)


def _compute_expm1(x: Expression) -> Expression:
    series = x * evaluate_polynomial(_EXP_SERIES[1:], x)
    return apply_operator("where", apply_operator("lt", x * x, 0.25), series, _compute_exp(x) - 1)


def _compute_tanh(x: Expression) -> Expression:
    growth = _compute_expm1(clamp_value(x, maximum=_TANH_LIMIT) * 2)
    return growth / (growth + 2)


def _compute_sigmoid(x: Expression) -> Expression:
    return 1 / (_compute_exp(x * -1) + 1)


def _compute_erfc(magnitude: Expression) -> Expression:
    bounded = clamp_value(magnitude, maximum=_ERFC_LIMIT)
    factor = evaluate_polynomial(_ERFC_POLYNOMIAL, (bounded * 2 - 3) / (bounded + 3))
    return factor * _compute_exp(magnitude * magnitude * -1)


def _compute_erf(x: Expression) -> Expression:
    negative_value = _compute_erfc(apply_operator("abs", x)) - 1
    return apply_operator("where", apply_operator("lt", x, 0), negative_value, negative_value * -1)


def _compute_gelu(x: Expression, approximate: str = "none") -> Expression:
    if approximate == "tanh":
        return x * _compute_sigmoid(x * (x * x * 0.044715 + 1) * math.sqrt(8 / math.pi))
    magnitude = apply_operator("abs", x)
    return clamp_value(x, 0) - magnitude * 0.5 * _compute_erfc(magnitude * math.sqrt(0.5))


def _differentiate_gelu(gradient: Expression, x: Expression, approximate: str = "none") -> Expression:
    if approximate == "tanh":
        return gradient * compute_tanh_gelu_slope(x, _compute_sigmoid)
    density = _compute_exp(x * x * -0.5) * math.sqrt(0.5 / math.pi)
    return gradient * (_compute_erf(x * math.sqrt(0.5)) * 0.5 + 0.5 + x * density)


FLOAT64_OPERATORS: dict[str, Callable[..., Expression]] = {
    **ELEMENTWISE_OPERATORS,
    "exp": _compute_exp,
    "expm1": _compute_expm1,
    "erf": _compute_erf,
    "tanh": _compute_tanh,
    "sigmoid": _compute_sigmoid,
    "silu": lambda x: x * _compute_sigmoid(x),
    "gelu": _compute_gelu,
    "gelu_backward": _differentiate_gelu,
}
