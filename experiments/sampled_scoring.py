"""Reports the payout distance between sampled and direct scoring, and between validation pools."""

import itertools
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from numpy.typing import NDArray

from experiments.results import Window, print_table, read_window
from guildhall.accounting.pay.pool_sensitivity import compute_payout_distance
from guildhall.learning.sampling import Floats

# Shape [step_count, member_count].
Scores = NDArray[np.int64]


def print_report(
    run_directory: Path,
    step_ranges: list[str],
    month_steps: Annotated[int, typer.Option(help="Extrapolate each range to this many steps.")] = 0,
) -> None:
    """Settle each step range START:END. The run's largest subset size should be the whole draw."""
    windows = [read_window(run_directory, step_range) for step_range in step_ranges]
    if month_steps:
        _print_month_errors(windows, step_ranges, month_steps)
        return
    *sizes, reference_size = np.unique(windows[0].subset_sizes).tolist()
    print(f"Against subset_size={reference_size}: mean payout distance (worst), RMS error of a score")
    rows = [[str(size), *(_compare_subsets(window, size) for window in windows)] for size in sizes]
    if windows[0].scores.shape[-1] > len(windows[0].subset_sizes):
        rows.append(["Another pool", *map(_compare_pools, windows)])
    print_table(["Subset size", *step_ranges], rows)


def _print_month_errors(windows: Sequence[Window], step_ranges: Sequence[str], month_steps: int) -> None:
    """The run needs --repeat-pool, and a pool count of at least 2."""
    subset_sizes = windows[0].subset_sizes
    print(f"Expected payout distance to direct scores on the whole pool, over {month_steps} such steps")
    rows = [
        [str(size), *(f"{_estimate_month_error(window, size, month_steps):.4%}" for window in windows)]
        for size in np.unique(subset_sizes)
    ]
    print_table(["Subset size", *step_ranges], rows)


def _estimate_month_error(window: Window, subset_size: int, month_steps: int) -> float:
    """Both estimators are unbiased, so the variance of a score against the pool's is all of its error."""
    scores = np.moveaxis(window.scores, -1, 0).astype(np.float64)
    direct = scores[window.subset_sizes.argmax()]
    is_scored = direct.any(axis=0)
    totals = scores[0][:, is_scored].sum(axis=0)
    # Only paid members contribute errors, and an error in proportion to their scores changes no share.
    is_paid = totals > 0
    shares = totals[is_paid] / totals[is_paid].sum()

    def sum_variances(differences: Floats) -> Floats:
        errors = differences[:, is_scored][:, is_paid]
        return np.asarray(((errors - np.outer(errors.sum(axis=1), shares)) ** 2).sum(axis=0))

    # The last column repeats the first with an independent draw and subset.
    first_variances = sum_variances(scores[-1] - scores[0]) / 2
    draw_variances = (first_variances - sum_variances(scores[0] - direct)).clip(min=0)
    columns = np.flatnonzero(window.subset_sizes == subset_size)
    subset_variances = np.mean([sum_variances(scores[column] - direct) for column in columns], axis=0)
    mean_absolute_errors = np.sqrt(2 / np.pi * (draw_variances + subset_variances))
    distance = mean_absolute_errors.sum() / 2 / totals[is_paid].sum()
    return float(distance * np.sqrt(len(window.steps) / month_steps))


def _compare_subsets(window: Window, subset_size: int) -> str:
    scores = np.moveaxis(window.scores, -1, 0)
    direct = scores[window.subset_sizes.argmax()]
    columns = np.flatnonzero(window.subset_sizes == subset_size)
    is_scored = direct.any(axis=0)
    return _describe_pairs([(direct, scores[column] * is_scored) for column in columns])


def _compare_pools(window: Window) -> str:
    scores = np.moveaxis(window.scores, -1, 0)
    pools = [scores[0], *scores[len(window.subset_sizes) :]]
    return _describe_pairs(list(itertools.combinations(pools, 2)))


def _describe_pairs(pairs: Sequence[tuple[Scores, Scores]]) -> str:
    distances = [compute_payout_distance(first.sum(axis=0), second.sum(axis=0)) for first, second in pairs]
    errors = [np.linalg.norm(second - first) / np.linalg.norm(first) for first, second in pairs]
    return f"{np.mean(distances):.3%} ({max(distances):.3%}), {np.mean(errors):.1%}"


if __name__ == "__main__":
    typer.run(print_report)
