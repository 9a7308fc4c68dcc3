"""The elementwise operators with transcendental functions that are accurate to float64 rounding."""

import math
from collections.abc import Callable, Sequence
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
from guildhall.backends.compilation.ir import Constant, Expression, apply_operator

_EXP_SERIES = [1 / math.factorial(order) for order in range(16)]
# Beyond these, tanh and erf round to 1.
_TANH_LIMIT = 20
_ERFC_LIMIT = 6
# t = (2 * x - 3) / (x + 3) maps [0, _ERFC_LIMIT] to [-1, 1]. erfc(x) * exp(x * x) is a polynomial of this
# degree in t, to 1e-15.
_ERFC_DEGREE = 18
# Minimax coefficients in ascending order, for x >= 0. Each ratio r(x) is raised to the 16th power, which
# replaces an exponential. normal_cdf(-x) = r(x) ** 16 / 2, with an error of 2e-17 in GELU:
_TAIL_NUMERATOR = (
    *(1, 0.37539876073315154, 0.09211832774095245, 0.00013494343783108383),
    *(-0.0008926275812083545, -0.000170015455251828, 2.3867217645513378e-05, -7.345577769388672e-07),
)
_TAIL_DENOMINATOR = (
    *(1, 0.4252665457833299, 0.13197639832872057, 0.01594750323021714),
    *(0.002331239955226018, 0.00014587015534234395, 2.907399139341235e-05, -2.280961726028276e-07),
    *(2.4676980549526113e-07, -6.381590074234385e-09, 7.855958493174332e-10),
)
# gelu'(-x) = (1 - x / _SLOPE_ROOT) * r(x) ** 16 / 2, with an error of 3e-16:
_SLOPE_NUMERATOR = (
    *(1, 0.5967847070460305, 0.15064611153101634, 0.003945720601924337),
    *(-0.0022775472638223975, -0.0001697303677066668, 3.117291691648585e-05, -9.788287376875513e-07),
)
_SLOPE_DENOMINATOR = (
    *(1, 0.6133855277549645, 0.18497740017331601, 0.023808951433491446),
    *(0.002823920068335514, 0.0002980940948021894, 2.8926896065731344e-05, 9.060841758316941e-07),
    *(2.719209406906964e-07, -5.535968267038877e-09, 1.1022843180443856e-09),
)
_SLOPE_ROOT = 0.7517915246935645
_SQUARING_COUNT = 4
# Keeps the polynomials finite. Both powers underflow to 0 here.
_MAX_MAGNITUDE = 1e9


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


def _evaluate_rational_power(
    numerator: Sequence[float], denominator: Sequence[float], x: Expression
) -> Expression:
    power = evaluate_polynomial(numerator, x) / evaluate_polynomial(denominator, x)
    for _ in range(_SQUARING_COUNT):
        power = power * power
    return power


def _compute_gelu(x: Expression, approximate: str = "none") -> Expression:
    if approximate == "tanh":
        return x * _compute_sigmoid(x * (x * x * 0.044715 + 1) * math.sqrt(8 / math.pi))
    magnitude = clamp_value(apply_operator("abs", x), maximum=_MAX_MAGNITUDE)
    power = _evaluate_rational_power(_TAIL_NUMERATOR, _TAIL_DENOMINATOR, magnitude)
    return clamp_value(x, 0) - magnitude * 0.5 * power


def _differentiate_gelu(gradient: Expression, x: Expression, approximate: str = "none") -> Expression:
    if approximate == "tanh":
        return gradient * compute_tanh_gelu_slope(x, _compute_sigmoid)
    magnitude = clamp_value(apply_operator("abs", x), maximum=_MAX_MAGNITUDE)
    power = _evaluate_rational_power(_SLOPE_NUMERATOR, _SLOPE_DENOMINATOR, magnitude)
    left_slope = (magnitude * (-0.5 / _SLOPE_ROOT) + 0.5) * power
    return gradient * apply_operator(
        "where", apply_operator("lt", x, 0), left_slope, Constant(1) - left_slope
    )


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
