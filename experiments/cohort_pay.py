"""Prints what the members of each cohort earned in a benchmark run, relative to those of the first cohort."""

from pathlib import Path

import numpy as np
import typer

from experiments.pay_report import settle_last_month
from guildhall.accounting.control.pay_rules import PayRules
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
    batch_sizes = [record.batch_size for record in evidence.ledger.steps]
    months = [(start_step, end_step)]
    amounts = settle_last_month(evidence.ledger.entries, months, "smoothed", PayRules(), batch_sizes)
    measures = {
        "net score": entries["score"].sum(axis=0),
        "settlement weight": amounts,
    }
    for name in dict.fromkeys(names):
        is_included = names == name
        print(f"{name}: median period {np.median(get_periods(entries[:, is_included])):.0f}")
        for measure, values in measures.items():
            percentages = 100 * values[is_included] / values[names == names[0]].mean()
            print(f"  {measure} {percentages.mean():.1f}%, standard deviation {percentages.std():.1f}")


if __name__ == "__main__":
    typer.run(print_cohort_pay)
