"""Reports each group's pay per sample, relative to clean members without rules."""

from pathlib import Path

import numpy as np
import typer
from numpy.typing import NDArray

from experiments.cooperative import PROBE_NAMES
from experiments.results import Window, print_table, read_window
from guildhall.learning.sampling import Floats

# (cohort, rule type, own probe). Each rule has limit 0.
RULE_STRATEGIES = (
    ("random", "max_skill_loss", "real-256"),
    ("random", "max_skill_loss", "real-64"),
    ("random", "max_skill_loss", "random-64"),
    ("random", "max_skill_gain", "random-64"),
    ("random", "max_skill_gain", "wrong-64"),
    ("clean", "max_skill_loss", "real-256"),
)


def print_report(run_directory: Path, step_ranges: list[str]) -> None:
    """Print one column for each step range START:END. Parentheses give the share of members that are paid."""
    columns = [_summarize_window(read_window(run_directory, step_range)) for step_range in step_ranges]
    print_table(
        ["Steps", *step_ranges], ([name, *(column[name] for column in columns)] for name in columns[0])
    )


def _summarize_window(window: Window) -> dict[str, str]:
    groups = _compute_group_pay(window)
    reference_pay = groups["clean, 0 rules"].mean()
    applied = window.observations[window.observations["is_applied"]]
    return {
        name: f"{pay.mean() / reference_pay:.0%} ({(pay > 0).mean():.0%})" for name, pay in groups.items()
    } | {
        "clean pay per sample": f"{reference_pay:.1e}",
        "mean validation loss": f"{window.validation_losses.mean():.3f}",
        "applied per step": f"{len(applied) / len(window.steps):.0f}",
        "RMS error against direct scores": _compare_with_direct_scores(window),
        "score magnitude: p1, median": _format_percentiles(np.abs(applied["score"])),
        "update norm: p1, median": _format_percentiles(applied["norm"]),
    }


def _compute_group_pay(window: Window) -> dict[str, Floats]:
    """Return the pay per sample of each group's members.

    Only the clean cohort is large enough to split by its actual rules. The other groups get what a member
    would earn on the same models by changing its rules alone.
    """
    observations = window.observations

    def compute_pay(is_member: NDArray[np.bool_], is_applied: NDArray[np.bool_] | bool) -> Floats:
        net_scores = (observations["score"] * is_applied).sum(axis=0, dtype=np.float64)
        return np.asarray(net_scores.clip(0) / window.quotas / len(window.steps))[is_member]

    groups = {
        f"clean, {rule_count} rules": compute_pay(
            (window.cohort_names == "clean") & (window.rule_counts == rule_count), observations["is_applied"]
        )
        for rule_count in np.unique(window.rule_counts)
    }
    for cohort_name in sorted(set(window.cohort_names) - {"clean"}):
        groups[cohort_name] = compute_pay(window.cohort_names == cohort_name, True)
    for cohort_name, rule_type, probe_name in RULE_STRATEGIES:
        gains = observations["probe_gains"][..., PROBE_NAMES.index(probe_name)]
        groups[f"{cohort_name}, {rule_type} on {probe_name}"] = compute_pay(
            window.cohort_names == cohort_name, gains >= 0 if rule_type == "max_skill_loss" else gains <= 0
        )
    return groups


def _compare_with_direct_scores(window: Window) -> str:
    if not window.direct_steps:
        return "no direct step"
    rows = window.observations[[direct.step - window.steps[0] for direct in window.direct_steps]]
    direct_scores = rows["first_order_score"] + [direct.mean_remainders for direct in window.direct_steps]
    expected, actual = direct_scores[rows["is_applied"]], rows["score"][rows["is_applied"]]
    return f"{np.linalg.norm(actual - expected) / np.linalg.norm(expected):.1%} ({len(rows)} steps)"


def _format_percentiles(values: Floats) -> str:
    return ", ".join(f"{value:.1e}" for value in np.percentile(values, [1, 50]))


if __name__ == "__main__":
    typer.run(print_report)
