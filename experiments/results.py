"""The output directory of experiments.train, and the formatting that the reports share."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import typer
from numpy.typing import NDArray

from guildhall.data.batch import Indexes
from guildhall.learning.sampling import Floats


@dataclass(frozen=True)
class Window:
    """Consecutive steps of a run, over which pay is netted as over a month."""

    steps: Indexes
    validation_losses: Floats
    # Shape [step_count, member_count].
    is_applied: NDArray[np.bool_]
    # Shape [step_count, member_count, score_count]: one score per subset size, then one per further pool.
    scores: NDArray[np.int64]
    subset_sizes: Indexes


def read_window(directory: Path, step_range: str) -> Window:
    """Return the steps of step_range, which has the form START:END with END exclusive."""
    start_step, end_step = map(int, step_range.split(":"))
    parts = [dict(np.load(path)) for path in sorted(directory.glob("steps-*.npz"))]
    steps = np.concatenate([part["steps"] for part in parts])
    is_selected = (start_step <= steps) & (steps < end_step)
    if is_selected.sum() != end_step - start_step:
        raise typer.BadParameter(f"{step_range=} is outside the run's steps {steps[0]}:{steps[-1] + 1}")
    return Window(
        **{name: np.concatenate([part[name] for part in parts])[is_selected] for name in parts[0]},
        **np.load(directory / "run.npz"),
    )


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    """Print a Markdown table."""
    for row in header, ["---"] * len(header), *rows:
        print(f"| {' | '.join(row)} |")
