"""Settles step ranges of runs of experiments.pay, and reports each strategy's pay relative to clean data."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer
from numpy.typing import NDArray

from experiments.results import print_table
from experiments.strategies import STRATEGIES
from guildhall.accounting.control.pay_rules import PayRules, SettlementRule, get_verified_data
from guildhall.accounting.entries import Entries
from guildhall.accounting.pay.month_totals import Boundary, compute_month_totals
from guildhall.accounting.pay.month_values import ModelTasks
from guildhall.accounting.pay.settlement import settle_totals
from guildhall.accounting.pay.valuation import RULE_VERSION

# The experiments train several classification tasks, and their runs store no losses by task.
LEARNED_TASKS = ModelTasks(has_heads=False, suspicions={"first": 0, "second": 0})
REVENUE_CENTS = 10**12


def print_report(
    step_ranges: str,
    run_files: list[Path],
    rule: Annotated[SettlementRule, typer.Option(help="The settlement rule.")] = "smoothed",
    per_sample: Annotated[bool, typer.Option(help="Divide each amount by the month's samples.")] = False,
) -> None:
    """step_ranges has the form 0:500,500:1000, with one range per month. An empty range is a paused month.

    Each cell has one percentage per run.
    """
    headers = step_ranges.split(",")
    months = [(int(start), int(end)) for start, end in (header.split(":") for header in headers)]
    columns = [
        [_summarize_month(path, months[: index + 1], rule, per_sample) for path in run_files]
        for index in range(len(months))
    ]
    names = dict.fromkeys(name for run in columns[0] for name in run)
    rows = (
        [name, *(", ".join(run.get(name, "-") for run in column) for column in columns)] for name in names
    )
    print_table(["Steps", *headers], rows)


def settle_last_month(
    entries: Entries,
    months: list[tuple[int, int]],
    rule: SettlementRule,
    rules: PayRules | None,
    batch_sizes: Sequence[int] | None = None,
    rule_version: int = RULE_VERSION,
    model_tasks: ModelTasks = LEARNED_TASKS,
) -> NDArray[np.int64]:
    """Return the amounts by member index. months are step ranges.

    entries has one row per step and one column per member, and its cells outside a membership are blank.
    The default of batch_sizes is each step's visited samples, which is right if no member is absent.
    """
    is_enrolled = (entries["status"] > 0) | (entries["reason"] > 0)
    sizes = entries["sample_count"].sum(axis=1) if batch_sizes is None else batch_sizes
    boundaries = [Boundary.create_empty()]
    for step in range(months[-1][1]):
        boundaries.append(boundaries[-1].add_entries(entries[step][is_enrolled[step]], int(sizes[step])))
    member_ids = [str(index) for index in range(entries.shape[1])]
    history = [
        compute_month_totals(str(start), start, end, member_ids, boundaries[start], boundaries[end])
        for start, end in reversed(months)
    ]
    max_rate_percent = rules.max_rate_percent if rules else None
    terms = rule, max_rate_percent, (), rule_version, get_verified_data(rules), model_tasks
    amounts = settle_totals(history, REVENUE_CENTS, *terms).amounts
    return np.array([amounts.get(member_id, 0) for member_id in member_ids])


def _summarize_month(
    run_file: Path, months: list[tuple[int, int]], rule: SettlementRule, per_sample: bool
) -> dict[str, str]:
    """Settle the last of months."""
    run = dict(np.load(run_file))
    start_step, end_step = months[-1]
    if not 0 <= start_step <= end_step <= len(run["entries"]):
        raise typer.BadParameter(
            f"{start_step}:{end_step} is outside the {len(run['entries'])} steps of {run_file}"
        )
    rules = msgspec.json.decode(str(run["pay_rules"]), type=PayRules | None)
    names = run["names"]
    amounts = settle_last_month(run["entries"], months, rule, rules, run.get("batch_sizes"))
    if not amounts.any():
        return {}
    if per_sample:
        amounts = amounts // run["entries"]["sample_count"][start_step:end_step].sum(axis=0, dtype=int).clip(
            1
        )
    percentages = 100 * amounts / amounts[names == "clean"].mean()
    summary = {}
    for name in dict.fromkeys(names.tolist()):
        shares = percentages[names == name]
        is_summed = name in STRATEGIES and STRATEGIES[name].shares_dataset
        summary[name + ", together" * is_summed] = f"{shares.sum() if is_summed else shares.mean():.0f}"
        if is_summed:
            summary[f"{name}, the first"] = f"{shares[0]:.0f}"
    # The mean over the range's last three evaluations is less noisy than one.
    accuracy = run["metrics"][run["metrics"][:, 0] < end_step, 2][-3:].mean()
    return summary | {
        "standard deviation among clean": f"{percentages[names == 'clean'].std():.0f}",
        "held-out accuracy": f"{100 * accuracy:.2f}",
    }


if __name__ == "__main__":
    typer.run(print_report)
