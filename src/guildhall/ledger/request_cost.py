"""Attributes CPU time, in any process, to the request that caused it."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass


@dataclass
class RequestCost:
    cpu_seconds: float = 0.0


_current_cost: ContextVar[RequestCost | None] = ContextVar("request_cost", default=None)


@contextlib.contextmanager
def measure_cost() -> Iterator[RequestCost]:
    """Sum the add_cost calls of the block, including those of the tasks that it starts."""
    cost = RequestCost()
    token = _current_cost.set(cost)
    try:
        yield cost
    finally:
        _current_cost.reset(token)


def add_cost(cpu_seconds: float) -> None:
    """Has no effect outside measure_cost."""
    if cost := _current_cost.get():
        cost.cpu_seconds += cpu_seconds
