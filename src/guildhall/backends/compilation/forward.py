"""The compiled forward pass of a whole model, verified against eager execution."""

import functools

import numpy as np
from torch import Tensor

from guildhall.backends.compilation.program import Program
from guildhall.backends.compilation.verification import (
    compile_verified_program,
    create_check_batch,
    perturb_weights,
)
from guildhall.backends.passes import compute_logits
from guildhall.data.batch import Batch
from guildhall.models.flat import FlatModel, create_inputs


@functools.lru_cache(maxsize=12)
def get_forward_program(model: FlatModel, is_padded: bool, dtype: type[np.floating]) -> Program | None:
    """Return (tokens, mask) -> logits, without mask unless is_padded. None means eager execution."""
    return compile_verified_program(
        f"{dtype.__name__} loss with {is_padded=}",
        functools.partial(compute_logits, model),
        perturb_weights(model).astype(dtype),
        list_inputs(create_check_batch(model, is_padded)),
    )


@functools.lru_cache(maxsize=4)
def get_small_batch_program(model: FlatModel) -> Program | None:
    """Return (tokens, mask) -> float64 logits, for batches that would leave SIMD lanes empty."""
    return compile_verified_program(
        "float64 loss of a small batch",
        functools.partial(compute_logits, model),
        perturb_weights(model).astype(np.float64),
        list_inputs(create_check_batch(model, is_padded=True)),
        lane_count=1,
    )


def list_inputs(batch: Batch) -> list[Tensor]:
    """Return tokens, followed by mask if batch is padded."""
    return [tensor for tensor in create_inputs(batch) if tensor is not None]
