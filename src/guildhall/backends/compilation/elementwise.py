"""Elementwise ATen operators as expressions. Transcendental functions are accurate to float32 rounding."""

import math
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from guildhall.backends.compilation.ir import (
    Constant,
    Expression,
    Operand,
    UnsupportedModelError,
    apply_operator,
)

# Minimax coefficients in ascending order. exp(x) for |x| <= log(2) / 2, with a relative error of 3e-9:
_EXP_POLYNOMIAL = (1, 1, 0.4999999344, 0.1666652045, 0.04166838993, 0.008368738429, 0.001381457016)
# (normal_cdf(x) - 0.5) / x as a rational function of x * x for |x| <= _CDF_LIMIT, with an error of 7e-9:
_CDF_NUMERATOR = (0.3989422346, 0.03385298649, 4.677280808e-3, 1.688290391e-4, 6.352130939e-6, 2.274907257e-8)
_CDF_DENOMINATOR = (1, 0.2515227713, 0.02864606445, 1.88446386e-3, 7.364853052e-5, 1.197496375e-6)
_CDF_LIMIT = 5.5
# (gelu'(x) - 0.5) / x likewise for |x| <= _SLOPE_LIMIT, with an error of 4e-9:
_SLOPE_NUMERATOR = (
    *(0.7978845312, -0.0223711287, 0.01385733522, 2.027335756e-4),
    *(3.409190399e-5, 9.225363417e-7, 1.704642241e-8),
)
_SLOPE_DENOMINATOR = (
    *(1, 0.3052949098, 0.04413363901, 3.97151472e-3),
    *(2.453247432e-4, 1.030776208e-5, 3.389805962e-7, 1.314772206e-9),
)
_SLOPE_LIMIT = 6.0
# normal_cdf(-x) = (p(0) / p(x)) ** 32 / 2 for x >= 0, with an error of 2e-7 in GELU:
_TAIL_POLYNOMIAL = (0.875, 0.02181695375, 8.975636124e-3, 1.217120555e-3, -7.019442985e-5, 1.740629446e-5)
_TAIL_SQUARING_COUNT = 5
# Has 9 significant bits, so that its product with an exponent is exact.
_LOG_2_HIGH = 0.693359375


def evaluate_polynomial(coefficients: Sequence[float], x: Expression) -> Expression:
    result: Expression = Constant(coefficients[-1])
    for coefficient in reversed(coefficients[:-1]):
        result = result * x + coefficient
    return result


def clamp_value(x: Expression, minimum: Operand | None = None, maximum: Operand | None = None) -> Expression:
    x = x if minimum is None else apply_operator("clamp_min", x, minimum)
    return x if maximum is None else apply_operator("clamp_max", x, maximum)


def compute_exp(x: Expression, polynomial: Sequence[float], dtype: type[np.floating]) -> Expression:
    """polynomial approximates exp(x) for |x| <= log(2) / 2."""
    limits = np.finfo(dtype)
    bias = limits.maxexp - 1
    # The bounds give the lowest and highest biased exponent, so the results beyond them are 0 and infinity.
    x = clamp_value(x, -bias * math.log(2), limits.maxexp * math.log(2))
    # Adding this rounds to an integer, whose biased exponent is then in the low bits of the sum.
    rounding_offset = 1.5 * 2**limits.nmant + bias
    rounded = x * math.log2(math.e) + rounding_offset
    exponent = rounded - rounding_offset
    remainder = x - exponent * _LOG_2_HIGH - exponent * (math.log(2) - _LOG_2_HIGH)
    return evaluate_polynomial(polynomial, remainder) * apply_operator("shift_to_exponent", rounded)


_compute_exp = partial(compute_exp, polynomial=_EXP_POLYNOMIAL, dtype=np.float32)


def _compute_expm1(x: Expression) -> Expression:
    series = x * evaluate_polynomial([1 / math.factorial(order) for order in range(1, 9)], x)
    return apply_operator("where", apply_operator("lt", x * x, 0.25), series, _compute_exp(x) - 1)


def _compute_log1p(x: Expression) -> Expression:
    """The second term corrects the rounding error of x + 1."""
    bounded = clamp_value(x, -0.5, 1)
    return apply_operator("log", x + 1) + (bounded - (bounded + 1 - 1)) / (bounded + 1)


def _evaluate_odd_rational(
    numerator: Sequence[float], denominator: Sequence[float], limit: float, x: Expression
) -> Expression:
    x = clamp_value(x, -limit, limit)
    square = x * x
    return x * (evaluate_polynomial(numerator, square) / evaluate_polynomial(denominator, square))


_compute_centered_cdf = partial(_evaluate_odd_rational, _CDF_NUMERATOR, _CDF_DENOMINATOR, _CDF_LIMIT)


def _compute_tanh(x: Expression) -> Expression:
    square = x * x
    # The Taylor series avoids the cancellation of the closed form near 0.
    series = x * evaluate_polynomial((1, -1 / 3, 2 / 15, -17 / 315, 62 / 2835), square)
    closed_form = -2 / (_compute_exp(x * 2) + 1) + 1
    return apply_operator("where", apply_operator("lt", square, 0.09), series, closed_form)


def _compute_sigmoid(x: Expression) -> Expression:
    return 1 / (_compute_exp(x * -1) + 1)


def _compute_gelu(x: Expression, approximate: str = "none") -> Expression:
    if approximate == "tanh":
        return x * _compute_sigmoid(x * (x * x * 0.044715 + 1) * math.sqrt(8 / math.pi))
    # Pooling averages the rounding errors of a matrix over its tokens.
    if len(x.axes) > 1:
        return _compute_gelu_from_tail(x)
    return clamp_value(x, -_CDF_LIMIT) * (_compute_centered_cdf(x) + 0.5)


def _compute_gelu_from_tail(x: Expression) -> Expression:
    """Needs half the constants of the rational function, but has a larger rounding error near 0."""
    magnitude = apply_operator("abs", x)
    power, scale = evaluate_polynomial(_TAIL_POLYNOMIAL, magnitude), _TAIL_POLYNOMIAL[0]
    for _ in range(_TAIL_SQUARING_COUNT):
        power, scale = power * power, scale * scale
    return clamp_value(x, 0) - magnitude / power * (scale / 2)


def compute_tanh_gelu_slope(x: Expression, compute_sigmoid: Callable[[Expression], Expression]) -> Expression:
    rate = math.sqrt(8 / math.pi)
    gate = compute_sigmoid(x * (x * x * 0.044715 + 1) * rate)
    return gate * (x * (gate * -1 + 1) * (x * x * (3 * 0.044715) + 1) * rate + 1)


def _differentiate_gelu(gradient: Expression, x: Expression, approximate: str = "none") -> Expression:
    """One rational function takes half the operations of the distribution function and the density."""
    if approximate == "tanh":
        return gradient * compute_tanh_gelu_slope(x, _compute_sigmoid)
    return gradient * (_evaluate_odd_rational(_SLOPE_NUMERATOR, _SLOPE_DENOMINATOR, _SLOPE_LIMIT, x) + 0.5)


def _compute_power(x: Expression, exponent: Expression) -> Expression:
    if exponent == Constant(0.5):
        return apply_operator("sqrt", x)
    if isinstance(exponent, Constant) and exponent.value < 0:
        return 1 / _compute_power(x, Constant(-exponent.value))
    if not isinstance(exponent, Constant) or 2 * exponent.value not in range(1, 17):
        raise UnsupportedModelError("pow requires a constant exponent that is a multiple of 0.5, up to 8")
    return x if exponent.value == 1 else x * _compute_power(x, Constant(exponent.value - 1))


# The operators that the code generator implements directly.
_PRIMITIVES = ("div", "maximum", "minimum", "clamp_min", "clamp_max", "where", "abs", "sqrt", "log")
_COMPARISONS = ("eq", "ne", "lt", "le", "gt", "ge")

# Each function has the signature of the ATen operator, with expressions for tensors and numbers.
ELEMENTWISE_OPERATORS: dict[str, Callable[..., Expression]] = {
    **{name: partial(apply_operator, name) for name in _PRIMITIVES + _COMPARISONS},
    "add": lambda x, y, alpha=1: x + y * alpha,
    "sub": lambda x, y, alpha=1: x - y * alpha,
    "rsub": lambda x, y, alpha=1: y - x * alpha,
    "mul": lambda x, y: x * y,
    "neg": lambda x: x * -1,
    "reciprocal": lambda x: 1 / x,
    "rsqrt": lambda x: 1 / apply_operator("sqrt", x),
    "pow": _compute_power,
    "exp": _compute_exp,
    "expm1": _compute_expm1,
    "log1p": _compute_log1p,
    "erf": lambda x: _compute_centered_cdf(x * math.sqrt(2)) * 2,
    "tanh": _compute_tanh,
    "sigmoid": _compute_sigmoid,
    "silu": lambda x: x * _compute_sigmoid(x),
    "gelu": _compute_gelu,
    "gelu_backward": _differentiate_gelu,
    "relu": lambda x: clamp_value(x, 0),
    "clamp": clamp_value,
    "masked_fill": lambda x, mask, value: apply_operator("where", mask, value, x),
    "clone": lambda x, **_: x,
    "_to_copy": lambda x, **_: x,
    "copy": lambda _, source, non_blocking=False: source,
    "fill": lambda _, value: value,
    **dict.fromkeys(("logical_not", "bitwise_not"), lambda x: apply_operator("eq", x, 0)),
    **dict.fromkeys(("logical_and", "bitwise_and"), lambda x, y: apply_operator("where", x, y, 0)),
    **dict.fromkeys(("logical_or", "bitwise_or"), lambda x, y: apply_operator("where", x, 1, y)),
}
