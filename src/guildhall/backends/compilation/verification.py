"""Compilation of a model's functions, with a check of each program against eager execution."""

import logging
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from guildhall.backends.compilation.capture import TensorFunction
from guildhall.backends.compilation.ir import UnsupportedModelError
from guildhall.backends.compilation.program import Program, compile_function
from guildhall.data.batch import Batch
from guildhall.data.synthetic import create_validation_set
from guildhall.formats.weights import Vector
from guildhall.models.flat import FlatModel

logger = logging.getLogger(__name__)

# Rounding alone gives about 3e-7 for the stand-in and 2e-6 for a pretrained encoder with six layers.
MAX_RELATIVE_ERROR = 2e-5
CHECK_SAMPLE_COUNT = 8


def compile_verified_program(
    name: str,
    function: TensorFunction,
    weights: Vector,
    samples: Sequence[Tensor],
    lane_count: int | None = None,
) -> Program | None:
    """Return function compiled, or None if that is impossible or differs from function(weights, *samples)."""
    try:
        # Other weights than those of the check, which thereby detects a captured value.
        program = compile_function(function, torch.tensor(weights / 2), [x[:1] for x in samples], lane_count)
        arrays = [tensor.numpy() for tensor in samples]
        results = program.bind(*arrays).run(weights)
        for result, expected in zip(results, run_eagerly(function, weights, arrays), strict=True):
            error, norm = np.linalg.norm(result - expected), np.linalg.norm(expected)
            if not error <= MAX_RELATIVE_ERROR * norm:
                raise UnsupportedModelError(f"the compiled result has relative_error={error / norm:.1e}")
    except Exception as reason:
        # Any pass can fail on an unusual model, for example with RecursionError.
        logger.warning("the model runs eagerly for the %s: %r", name, reason)
        return None
    return program


def run_eagerly(function: TensorFunction, weights: Vector, samples: Sequence[NDArray[Any]]) -> list[Vector]:
    """Return what the program of function would return."""
    outputs = function(*map(torch.tensor, (weights, *samples)))
    tensors = [x if isinstance(x, Tensor) else torch.cat([part.flatten() for part in x]) for x in outputs]
    return [tensor.detach().numpy() for tensor in tensors]


def create_check_batch(model: FlatModel, is_padded: bool) -> Batch:
    """Return samples of several tasks. Frequent and special tokens have the lowest and highest indexes."""
    spec, length = model.spec, model.spec.sequence_length
    batch = create_validation_set(spec, 0, CHECK_SAMPLE_COUNT)
    batch.tokens[-1] = np.arange(length) % spec.vocabulary_size
    batch.tokens[-2] = spec.vocabulary_size - 1 - batch.tokens[-1]
    batch.lengths[:] = np.linspace(1 if is_padded else length, length, CHECK_SAMPLE_COUNT)
    batch.tokens[~batch.create_mask()] = 0
    return batch


def perturb_weights(model: FlatModel) -> Vector:
    """Return the initial weights plus noise, so that no parameter is zero or has its captured value."""
    random = np.random.default_rng(0)
    shapes = model.parameter_shapes.values()
    noise = [random.normal(0, 0.2 * math.prod(shape[1:]) ** -0.5, shape).ravel() for shape in shapes]
    return model.initial_weights + np.concatenate(noise, dtype=np.float32)
