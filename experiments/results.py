"""The output directory of experiments.train, and the formatting that the reports share."""

import functools
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import typer
from numpy.typing import NDArray

from guildhall.data.batch import Indexes, IntArray
from guildhall.learning.sampling import Floats


@dataclass(frozen=True)
class DirectStep:
    step: int
    losses: Floats
    remainders: Floats

    @functools.cached_property
    def mean_remainders(self) -> Floats:
        return np.asarray(self.remainders.mean(axis=1))


@dataclass(frozen=True)
class Window:
    """Consecutive steps of a run, over which pay is netted as over a month."""

    steps: Indexes
    # Shape [step_count, member_count].
    observations: NDArray[np.void]
    validation_losses: Floats
    direct_steps: list[DirectStep]
    cohort_names: NDArray[np.str_]
    quotas: Indexes
    rule_counts: Indexes
    validation_tasks: IntArray


def read_window(directory: Path, step_range: str) -> Window:
    """Return the steps of step_range, which has the form START:END with END exclusive."""
    start_step, end_step = map(int, step_range.split(":"))
    parts = [np.load(path) for path in sorted(directory.glob("steps-*.npz"))]
    steps = np.concatenate([part["steps"] for part in parts])
    is_selected = (start_step <= steps) & (steps < end_step)
    if is_selected.sum() != end_step - start_step:
        raise typer.BadParameter(f"{step_range=} is outside the run's steps {steps[0]}:{steps[-1] + 1}")
    direct_parts = (np.load(path) for path in sorted(directory.glob("direct-*.npz")))
    return Window(
        direct_steps=[DirectStep(**part) for part in direct_parts if start_step <= part["step"] < end_step],
        **{name: np.concatenate([part[name] for part in parts])[is_selected] for name in parts[0]},
        **np.load(directory / "cooperative.npz"),
    )


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    """Print a Markdown table."""
    for row in header, ["---"] * len(header), *rows:
        print(f"| {' | '.join(row)} |")
