"""Reports the payout distance between sampled and direct scoring, and between validation pools."""

import itertools
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import typer
from numpy.typing import NDArray

from experiments.results import Window, print_table, read_window
from guildhall.accounting.pool_sensitivity import compute_payout_distance

# Shape [step_count, member_count].
Scores = NDArray[np.int64]


def print_report(run_directory: Path, step_ranges: list[str]) -> None:
    """Settle each step range START:END. The run's largest subset size should be the whole draw."""
    windows = [read_window(run_directory, step_range) for step_range in step_ranges]
    *sizes, reference_size = np.unique(windows[0].subset_sizes).tolist()
    print(f"Against subset_size={reference_size}: mean payout distance (worst), RMS error of a score")
    rows = [[str(size), *(_compare_subsets(window, size) for window in windows)] for size in sizes]
    if windows[0].scores.shape[-1] > len(windows[0].subset_sizes):
        rows.append(["Another pool", *map(_compare_pools, windows)])
    print_table(["Subset size", *step_ranges], rows)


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
