"""Reports how far the payouts of sampled scoring are from those of direct scoring, by subset size."""

from pathlib import Path

import numpy as np
import typer
from numpy.typing import NDArray

from experiments.results import Window, print_table, read_window
from guildhall.accounting.settlement import allocate_revenue
from guildhall.learning.sampling import Floats

REVENUE_CENTS = 10**12


def print_report(run_directory: Path, step_ranges: list[str]) -> None:
    """Settle each step range START:END. The run's largest subset size should be the whole validation set."""
    windows = [read_window(run_directory, step_range) for step_range in step_ranges]
    *sizes, reference_size = np.unique(windows[0].subset_sizes).tolist()
    print(f"Against subset_size={reference_size}: mean payout distance (worst draw), RMS error of a score")
    rows = ([str(size), *(_compare_payouts(window, size) for window in windows)] for size in sizes)
    print_table(["Subset size", *step_ranges], rows)


def _compare_payouts(window: Window, subset_size: int) -> str:
    scores = np.moveaxis(window.scores, -1, 0)
    direct, draws = scores[window.subset_sizes.argmax()], scores[window.subset_sizes == subset_size]
    distances = [np.abs(_compute_shares(draw) - _compute_shares(direct)).sum() / 2 for draw in draws]
    errors = [np.linalg.norm(draw - direct) / np.linalg.norm(direct) for draw in draws]
    return f"{np.mean(distances):.3%} ({max(distances):.3%}), {np.mean(errors):.1%}"


def _compute_shares(scores: NDArray[np.int64]) -> Floats:
    weights = {str(index): max(0, total) for index, total in enumerate(scores.sum(axis=0).tolist())}
    return np.array([cents / REVENUE_CENTS for cents in allocate_revenue(REVENUE_CENTS, weights).values()])


if __name__ == "__main__":
    typer.run(print_report)
