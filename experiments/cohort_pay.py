"""Prints what the members of each cohort earned in a benchmark run, relative to those of the first cohort."""

from pathlib import Path

import numpy as np
import typer

from guildhall.formats.entries import get_periods
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.recording.run_directory import RunDirectory


def print_cohort_pay(output_directory: Path, start_step: int = 0, end_step: int = 1000) -> None:
    """output_directory is that of `guildhall bench`."""
    evidence = Evidence.load(RunDirectory(output_directory))
    entries = evidence.ledger.entries[start_step:end_step]
    if len(entries) < end_step - start_step:
        raise typer.BadParameter(f"the run has {len(evidence.ledger.entries)} steps; {end_step=}")
    cohorts = evidence.workload.get_member_cohorts()
    names = np.array([cohorts[member_id].name for member_id in evidence.ledger.member_ids])
    net_scores = entries["score"].sum(axis=0)
    percentages = 100 * net_scores / net_scores[names == names[0]].mean()
    for name in dict.fromkeys(names):
        is_included = names == name
        print(
            f"{name}: {percentages[is_included].mean():.1f}%, "
            f"standard deviation {percentages[is_included].std():.1f}, "
            f"median period {np.median(get_periods(entries[:, is_included])):.0f}"
        )


if __name__ == "__main__":
    typer.run(print_cohort_pay)
