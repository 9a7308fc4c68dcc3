"""The choice of a process's backend."""

import functools
import os
from collections.abc import Callable

from guildhall.backends.compiled import CompiledBackend
from guildhall.backends.eager import EagerBackend
from guildhall.backends.interface import Backend, FloatArray
from guildhall.backends.label_losses import LabelLosses
from guildhall.backends.post_norm.backend import PostNormBackend
from guildhall.backends.task_heads import TaskHeadBackend, TaskHeadLosses
from guildhall.data.batch import Batch
from guildhall.errors import InvalidInputError
from guildhall.models.flat import FlatModel
from guildhall.models.post_norm import PostNormEncoder


def _create_compiled_backend(model: FlatModel) -> Backend:
    return (PostNormBackend if isinstance(model.module.encoder, PostNormEncoder) else CompiledBackend)(model)


# An environment variable, because commands that read no configuration file also run models.
BACKEND_VARIABLE = "GUILDHALL_BACKEND"
# "eager" needs no compilation and no executable memory. It is not the default because a small model's passes
# take 2 to 5 times as long. Select it if the compiler fails on a machine, or to rule it out as the cause of a
# result; see journal/compiler-checks.md.
BACKENDS: dict[str, Callable[[FlatModel], Backend]] = {
    "compiled": _create_compiled_backend,
    "eager": EagerBackend,
}


@functools.lru_cache(maxsize=4)
def get_backend(model: FlatModel) -> Backend:
    name = os.environ.get(BACKEND_VARIABLE) or "compiled"
    if name not in BACKENDS:
        raise InvalidInputError(f"{BACKEND_VARIABLE}={name!r} is not in {list(BACKENDS)}")
    if model.spec.has_task_heads:
        return TaskHeadBackend(model, permits_kernels=name == "compiled")
    return BACKENDS[name](model)


def bind_losses(model: FlatModel, batch: Batch, sample_weights: FloatArray) -> LabelLosses | TaskHeadLosses:
    """Return a BatchLosses. batch must be a completed set."""
    if isinstance(backend := get_backend(model), TaskHeadBackend):
        return TaskHeadLosses(backend, model, batch, sample_weights)
    return LabelLosses(model.spec, batch, backend.bind_batch(batch, sample_weights))
