"""Compares the workers' model code with each other, for a ledger that records no precise_output."""

import itertools
from collections.abc import Mapping

from guildhall.accounting.manifest import PRECISE_OUTPUT_TOLERANCE, is_same_output
from guildhall.wire.step_messages import WorkerStatus


def describe_code_mismatch(statuses: Mapping[str, WorkerStatus]) -> str | None:
    """Name two workers with different model code, if there are any."""
    names = {status.precise_output: name for name, status in statuses.items()}
    for first, second in itertools.combinations(names, 2):
        if not is_same_output(first, second, PRECISE_OUTPUT_TOLERANCE):
            return (
                f"workers {names[first]!r} and {names[second]!r} have different model code, and the "
                "ledger records no precise_output to choose between them; stop the one that has changed"
            )
    return None
