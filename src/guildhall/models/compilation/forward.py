"""The compiled forward pass of a whole model, verified against eager execution."""

import functools
import logging
import math

import numpy as np
import torch
from torch import Tensor

from guildhall.accounting.weights import Vector
from guildhall.data.batch import Batch
from guildhall.models.compilation.ir import UnsupportedModelError
from guildhall.models.compilation.program import BoundProgram, Program, compile_function
from guildhall.models.flat import FlatModel, create_inputs

logger = logging.getLogger(__name__)

# Rounding alone gives about 3e-7 for the stand-in and 2e-6 for a pretrained encoder with six layers.
MAX_RELATIVE_ERROR = 2e-5
_CHECK_SAMPLE_COUNT = 8


def preload_forward_programs(model: FlatModel) -> None:
    """Compile now, so that neither an event loop nor a process forked later has to."""
    for is_padded in False, True:
        get_forward_program(model, is_padded)


def bind_forward_program(model: FlatModel, batch: Batch) -> BoundProgram | None:
    """Return the program whose only output is the logits of batch, or None if it should run eagerly."""
    inputs = list_inputs(batch)
    program = get_forward_program(model, len(inputs) > 1)
    # A block takes the same time however few of its lanes hold a sample.
    if program is None or 2 * len(batch) < program.lane_count:
        return None
    return program.bind(*(tensor.numpy() for tensor in inputs))


@functools.lru_cache(maxsize=8)
def get_forward_program(model: FlatModel, is_padded: bool) -> Program | None:
    try:
        return _compile_verified_program(model, is_padded)
    except UnsupportedModelError as error:
        logger.warning("the model runs eagerly for is_padded=%s: %s", is_padded, error)
        return None


def _compile_verified_program(model: FlatModel, is_padded: bool) -> Program:
    def compute_logits(weights: Tensor, tokens: Tensor, mask: Tensor | None = None) -> list[Tensor]:
        encoder, trunk = model._get_parts(weights.dtype)
        return [trunk.run_forward(weights, (encoder.run_forward(weights, (tokens, mask), None),), None)]

    inputs = list_inputs(create_check_batch(model, is_padded))
    program = compile_function(compute_logits, torch.tensor(model.initial_weights), [x[:1] for x in inputs])
    weights = perturb_weights(model)
    [logits] = program.bind(*(tensor.numpy() for tensor in inputs)).run(weights)
    expected = compute_logits(torch.from_numpy(weights), *inputs)[0].numpy()
    error = np.linalg.norm(logits - expected) / np.linalg.norm(expected)
    if not error <= MAX_RELATIVE_ERROR:
        raise UnsupportedModelError(f"the compiled logits have relative_error={error:.1e}")
    return program


def list_inputs(batch: Batch) -> list[Tensor]:
    """Return tokens, followed by mask if batch is padded."""
    return [tensor for tensor in create_inputs(batch) if tensor is not None]


def create_check_batch(model: FlatModel, is_padded: bool) -> Batch:
    length = model.spec.sequence_length
    shape = (_CHECK_SAMPLE_COUNT, length)
    tokens = np.random.default_rng(0).integers(model.spec.vocabulary_size, size=shape, dtype=np.int32)
    lengths = np.linspace(1 if is_padded else length, length, _CHECK_SAMPLE_COUNT, dtype=np.int32)
    return Batch(tokens, lengths, tasks=np.zeros_like(lengths), labels=np.zeros_like(lengths))


def perturb_weights(model: FlatModel) -> Vector:
    """Return the initial weights plus noise, so that no parameter is zero or has its captured value."""
    random = np.random.default_rng(0)
    shapes = model.parameter_shapes.values()
    noise = [random.normal(0, 0.2 * math.prod(shape[1:]) ** -0.5, shape).ravel() for shape in shapes]
    return model.initial_weights + np.concatenate(noise, dtype=np.float32)
