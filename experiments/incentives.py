"""Reports each group's pay per sample, relative to clean members without rules."""

from pathlib import Path

import numpy as np
import typer

from experiments.results import Window, print_table, read_window
from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS


def print_report(run_directory: Path, step_ranges: list[str]) -> None:
    """Print one column for each step range START:END, from the scores on the run's largest subset."""
    columns = [_summarize_window(read_window(run_directory, step_range)) for step_range in step_ranges]
    print("Pay per sample (net score per sample, members paid)")
    print_table(
        ["Steps", *step_ranges], ([name, *(column[name] for column in columns)] for name in columns[0])
    )


def _summarize_window(window: Window) -> dict[str, str]:
    scores = window.scores[..., window.subset_sizes.argmax()] / SCORE_UNITS_PER_LOSS
    net_scores = scores.mean(axis=0) / window.quotas
    clean_pay = net_scores[(window.cohort_names == "clean") & (window.rule_counts == 0)].clip(0).mean()
    rows = {}
    for cohort_name, rule_count in sorted(set(zip(window.cohort_names, window.rule_counts, strict=True))):
        ratios = net_scores[(window.cohort_names == cohort_name) & (window.rule_counts == rule_count)]
        ratios /= clean_pay
        rows[f"{cohort_name}, rule_count={rule_count}"] = (
            f"{ratios.clip(0).mean():.0%} ({ratios.mean():.0%}, {(ratios > 0).sum()}/{len(ratios)})"
        )
    return rows | {
        "clean score per sample": f"{clean_pay:.1e}",
        "mean validation loss": f"{window.validation_losses.mean():.3f}",
        "applied per step": f"{window.is_applied.sum(axis=1).mean():.0f}",
        "score magnitude, 1st percentile": f"{np.percentile(np.abs(scores[window.is_applied]), 1):.1e}",
    }


if __name__ == "__main__":
    typer.run(print_report)
