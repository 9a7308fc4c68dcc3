"""Reports how far the payouts of sampled scoring are from those of direct scoring, by sampling design.

Direct scores of every step would take hours. Each step therefore keeps its own first-order scores and takes
the per-sample remainders of a random directly evaluated step of the window, for both methods.
"""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import typer

from experiments.results import Window, print_table, read_window
from guildhall.accounting.records import ScoringSubset
from guildhall.data.batch import IntArray
from guildhall.learning.sampling import IMPORTANCE_OFFSET, Floats, choose_subset, draw_subset

SUBSET_SIZES = (8, 16, 32, 48, 64)
# The signature of choose_subset: seed, step, losses, tasks, subset_size.
Design = Callable[[int, int, Floats, IntArray, int], ScoringSubset]


def rotate_subset(seed: int, step: int, losses: Floats, tasks: IntArray, subset_size: int) -> ScoringSubset:
    indexes = (step * subset_size + np.arange(subset_size)) % len(losses)
    return ScoringSubset(tuple(indexes.tolist()), (1 / subset_size,) * subset_size)


def create_design(compute_importances: Callable[[Floats], Floats], is_stratified: bool = True) -> Design:
    """compute_importances receives the probability of each sample's label."""

    def choose(seed: int, step: int, losses: Floats, tasks: IntArray, subset_size: int) -> ScoringSubset:
        importances = compute_importances(np.exp(-losses))
        importances += IMPORTANCE_OFFSET * importances.mean()
        generator = np.random.default_rng([seed, step])
        strata = tasks if is_stratified else np.zeros_like(tasks)
        return draw_subset(importances, strata, subset_size, generator)

    return choose


DESIGNS: dict[str, Design] = {
    "rotating": rotate_subset,
    "uniform": create_design(np.ones_like),
    "loss": create_design(lambda p: -np.log(p)),
    "1 - p": create_design(lambda p: 1 - p),
    "sqrt(1 - p)": create_design(lambda p: np.sqrt(1 - p)),
    "p (1 - p)": create_design(lambda p: p * (1 - p)),
    "p (1 - p), no strata": create_design(lambda p: p * (1 - p), is_stratified=False),
    "(p + 0.25) (1 - p): the product": choose_subset,
}


def print_report(run_directory: Path, step_range: str, step_count: int = 1000, trial_count: int = 2) -> None:
    """Settle step_count steps, repeating the steps of step_range (START:END) if it has fewer."""
    window = read_window(run_directory, step_range)
    print(f"Payout distance / RMS error of a score, from {len(window.direct_steps)} directly evaluated steps")
    rows = [
        [name, *(_measure_design(window, design, size, step_count, trial_count) for size in SUBSET_SIZES)]
        for name, design in DESIGNS.items()
    ]
    print_table(["Subset size", *map(str, SUBSET_SIZES)], rows)
    print("First order only:", _measure_design(window, lambda *_: ScoringSubset((), ()), 0, step_count, 1))


def _measure_design(
    window: Window, design: Design, subset_size: int, step_count: int, trial_count: int
) -> str:
    trials = [_run_trial(window, design, subset_size, step_count, seed) for seed in range(trial_count)]
    distance, relative_error = np.mean(trials, axis=0)
    return f"{distance:.3%} / {relative_error:.1%}"


def _run_trial(
    window: Window, design: Design, subset_size: int, step_count: int, seed: int
) -> tuple[float, float]:
    first_order_scores = window.observations["first_order_score"] * window.observations["is_applied"]
    direct = first_order_scores[np.arange(step_count) % len(window.steps)].astype(np.float64)
    sampled = direct.copy()
    for step, index in enumerate(
        np.random.default_rng(seed).integers(len(window.direct_steps), size=step_count)
    ):
        source = window.direct_steps[index]
        subset = design(seed, step, source.losses, window.validation_tasks, subset_size)
        direct[step] += source.mean_remainders
        sampled[step] += source.remainders[:, list(subset.indexes)] @ np.array(subset.sample_weights)
    distance = np.abs(_compute_shares(sampled) - _compute_shares(direct)).sum() / 2
    return float(distance), float(np.linalg.norm(sampled - direct) / np.linalg.norm(direct))


def _compute_shares(scores: Floats) -> Floats:
    weights = scores.sum(axis=0).clip(0)
    return np.asarray(weights / weights.sum())


if __name__ == "__main__":
    typer.run(print_report)
