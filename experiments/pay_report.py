"""Settles step ranges of runs of experiments.pay, and reports each strategy's pay relative to clean data."""

import functools
from pathlib import Path

import msgspec
import numpy as np
import typer

from experiments.population import FIRST_MONTH
from experiments.results import print_table
from experiments.strategies import STRATEGIES
from guildhall.accounting.balances import Balances
from guildhall.accounting.months import Month
from guildhall.accounting.pay_rules import PayRules
from guildhall.accounting.settlement import settle_balances

REVENUE_CENTS = 10**12


def print_report(step_ranges: str, run_files: list[Path]) -> None:
    """step_ranges has the form 0:500,1000:1500. Each cell has one percentage per run."""
    headers = step_ranges.split(",")
    columns = [
        [_summarize_steps(path, *map(int, header.split(":"))) for path in run_files] for header in headers
    ]
    names = dict.fromkeys(name for run in columns[0] for name in run)
    rows = (
        [name, *(", ".join(run.get(name, "-") for run in column) for column in columns)] for name in names
    )
    print_table(["Steps", *headers], rows)


def _summarize_steps(run_file: Path, start_step: int, end_step: int) -> dict[str, str]:
    run = dict(np.load(run_file))
    if not 0 <= start_step < end_step <= len(run["entries"]):
        raise typer.BadParameter(
            f"{start_step}:{end_step} is outside the {len(run['entries'])} steps of {run_file}"
        )
    rules = msgspec.json.decode(str(run["pay_rules"]), type=PayRules | None)
    names = run["names"]
    member_ids = [str(index) for index in range(len(names))]
    start = Balances.create_empty()
    end = functools.reduce(Balances.add_entries, run["entries"][start_step:end_step], start)
    max_rate_percent = rules.max_rate_percent if rules else None
    month = Month(FIRST_MONTH, start_step)
    settlement = settle_balances(month, end_step, REVENUE_CENTS, member_ids, (start, end), max_rate_percent)
    amounts = np.array([settlement.amounts[member_id] for member_id in member_ids])
    percentages = 100 * amounts / amounts[names == "clean"].mean()
    summary = {}
    for name in dict.fromkeys(names.tolist()):
        shares = percentages[names == name]
        is_summed = name in STRATEGIES and STRATEGIES[name].shares_dataset
        summary[name + ", together" * is_summed] = f"{shares.sum() if is_summed else shares.mean():.0f}"
    # The mean over the range's last three evaluations is less noisy than one.
    accuracy = run["metrics"][run["metrics"][:, 0] < end_step, 2][-3:].mean()
    return summary | {
        "standard deviation among clean": f"{percentages[names == 'clean'].std():.0f}",
        "held-out accuracy": f"{100 * accuracy:.2f}",
    }


if __name__ == "__main__":
    typer.run(print_report)
