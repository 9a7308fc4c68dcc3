"""Turns the errors of task groups into single exceptions, which the command line reports as one line."""

import contextlib
from collections.abc import Iterator


@contextlib.contextmanager
def raise_first_error() -> Iterator[None]:
    """Replace an ExceptionGroup, at any nesting depth, by its first exception."""
    try:
        yield
    except ExceptionGroup as group:
        error: Exception = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from None
