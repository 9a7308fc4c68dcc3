"""The compiled forward pass of a whole model, verified against eager execution."""

import functools

import torch
from torch import Tensor

from guildhall.backends.compilation.program import BoundProgram, Program
from guildhall.backends.compilation.verification import (
    compile_verified_program,
    create_check_batch,
    perturb_weights,
)
from guildhall.data.batch import Batch
from guildhall.models.flat import FlatModel, create_inputs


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
    @torch.no_grad()
    def compute_logits(weights: Tensor, tokens: Tensor, mask: Tensor | None = None) -> list[Tensor]:
        return [model.compute_logits(model.split_weights(weights), tokens, mask)]

    inputs = list_inputs(create_check_batch(model, is_padded))
    return compile_verified_program(f"loss with {is_padded=}", compute_logits, perturb_weights(model), inputs)


def list_inputs(batch: Batch) -> list[Tensor]:
    """Return tokens, followed by mask if batch is padded."""
    return [tensor for tensor in create_inputs(batch) if tensor is not None]
