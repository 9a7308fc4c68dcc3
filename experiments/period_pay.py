"""What members with periods or missed visits earn beside identical ones. See journal/period-pay.md."""

from contextlib import closing
from pathlib import Path
from typing import Annotated

import numpy as np
import torch
import typer
from msgspec.structs import replace
from numpy.typing import NDArray

from experiments.cooperative import Cooperative, create_workload_cooperative
from experiments.datasets import ClincSupply
from experiments.pay_report import settle_last_month
from experiments.population import create_population
from experiments.results import print_table
from experiments.scoring import Scorer
from experiments.strategies import Strategy
from experiments.trainer import Trainer
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import allocate_batch
from guildhall.accounting.entries import Entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.schedule import (
    Integers,
    compute_max_catch_up,
    compute_step_quotas,
    write_backlogs,
)
from guildhall.config import load_config
from guildhall.data.sources import Dataset
from guildhall.learning.sampling import Floats
from guildhall.scheduling import planning
from guildhall.system.runtime import configure_allocator
from guildhall.testing.workload.spec import Workload

SAVE_INTERVAL = 100
# The loss target counts as reached when the mean of this many consecutive steps is below it.
LOSS_WINDOW_STEPS = 5
LATE_FRACTION = 0.05
NEARBY = "nearby"
NO_CATCH_UP = "late without catch-up"

app = typer.Typer()


class CohortSupply(ClincSupply):
    """Divides the rows among the workload's members in proportion to their cohort's min_node_gigabytes."""

    def __init__(self, workload: Workload, directory: Path) -> None:
        sizes = np.array([cohort.min_node_gigabytes for cohort in workload.get_member_cohorts().values()])
        unit_counts = np.rint(sizes / sizes.min()).astype(int).tolist()
        super().__init__(workload.seed, workload.model_options, directory, sum(unit_counts))
        self._row_counts = iter([count * self._rows_per_member for count in unit_counts])

    def draw_dataset(self, task_weights: list[float], row_factor: int = 1) -> Dataset:
        self._rows_per_member = next(self._row_counts)
        return super().draw_dataset(task_weights, row_factor)


@app.command("train")
def run_training(
    workload_file: Path,
    output_file: Path,
    periods: Annotated[
        list[int] | None, typer.Argument(help="Of the first members; the policy bounds them.")
    ] = None,
    clinc_directory: Annotated[Path | None, typer.Option(help="Train on this real text.")] = None,
    seed: int = 1,
    step_count: int = 1000,
    late_count: Annotated[
        int, typer.Option(help="This many members miss visits and catch up, and as many only miss them.")
    ] = 0,
    protected: Annotated[bool, typer.Option(help="Whether all members are protected.")] = False,
) -> None:
    """Rewrite output_file every 100 steps. The first cohort's further members are the nearby ones."""
    torch.set_num_threads(1)
    configure_allocator()
    workload = replace(load_config(workload_file, Workload), seed=seed)
    periods = periods or []
    cohort_size = workload.cohorts[0].member_count
    if len(periods) + 2 * late_count >= cohort_size or any(
        period < 1 or period.bit_count() > 1 for period in periods
    ):
        raise typer.BadParameter(f"{periods=} must be fewer than {cohort_size=} powers of two")
    cooperative = _create_cooperative(workload, clinc_directory)
    policy = workload.policy
    scorer = Scorer(cooperative.validation, seed, [policy.scoring_subset_size], policy.validation_draw_size)
    allocation = allocate_batch(cooperative.control)
    quotas = np.array([*allocation.quotas.values()])
    member_periods = np.array(periods + [1] * (len(quotas) - len(periods)))
    groups = [f"period {period}" if period > 1 else NEARBY for period in member_periods[:cohort_size]]
    late_rows = np.arange(2 * late_count) + len(periods)
    groups[len(periods) : len(periods) + 2 * late_count] = ["late"] * late_count + [NO_CATCH_UP] * late_count
    member_ids, backlogs = np.array(list(allocation.quotas)), np.zeros_like(quotas)
    results, generator = [], np.random.default_rng(seed)
    with closing(Trainer(cooperative, scorer)) as trainer:
        trainer.protected_ids = set(allocation.quotas if protected else ())
        for step in range(step_count):
            step_periods = limit_periods(member_periods, policy, quotas, step)
            trainer.periods = dict(zip(allocation.quotas, step_periods.tolist(), strict=True))
            step_quotas = compute_step_quotas(allocation.rotate_quotas(step), step_periods, step)
            counts = np.minimum(backlogs, compute_max_catch_up(step_quotas)) * np.isin(
                range(len(quotas)), late_rows[:late_count]
            )
            trainer.catch_up_counts = dict(zip(allocation.quotas, counts.tolist(), strict=True))
            trainer.late_ids = set(member_ids[late_rows[generator.random(len(late_rows)) < LATE_FRACTION]])
            results.append(trainer.run_step(step))
            write_backlogs(results[-1].entries, backlogs, step_quotas)
            backlogs = results[-1].entries["backlog"].astype(np.int64)
            if (step + 1) % SAVE_INTERVAL == 0 or step + 1 == step_count:
                print(f"{step=} validation_loss={results[-1].validation_loss:.4f}", flush=True)
                np.savez(
                    output_file,
                    entries=[result.entries for result in results],
                    losses=[result.validation_loss for result in results],
                    groups=groups,
                )


def limit_periods(periods: Integers, policy: TrainingPolicy, quotas: Integers, step: int) -> Integers:
    """Return the periods that a cluster has reached in step, if its members need periods from step 0 on."""
    # A period doubles only in a step that it divides.
    max_periods = planning.limit_periods(policy, quotas, step).clip(max=max(1, step))
    return np.asarray(np.minimum(periods, 1 << np.log2(max_periods).astype(np.int64)), np.int64)


def _create_cooperative(workload: Workload, clinc_directory: Path | None) -> Cooperative:
    if clinc_directory is None:
        return create_workload_cooperative(workload)
    members = [("clean", Strategy())] * len(workload.get_member_cohorts())
    supply = CohortSupply(workload, clinc_directory)
    return create_population(members, supply, workload.policy, PayRules()).cooperative


@app.command("report")
def print_report(step_ranges: str, run_files: list[Path], loss_target: float = 0.25) -> None:
    """step_ranges has the form 0:1000,300:1300. A cell has one percentage per run."""
    runs = [dict(np.load(path)) for path in run_files]
    headers = step_ranges.split(",")
    columns = [
        [_summarize_steps(run["entries"], run["groups"], *map(int, header.split(":"))) for run in runs]
        for header in headers
    ]
    rows = (
        [name, *(", ".join(run.get(name, "-") for run in column) for column in columns)]
        for name in dict.fromkeys(name for column in columns for run in column for name in run)
    )
    print_table(["Steps", *headers], rows)
    step_counts = [_find_target_step(run["losses"], loss_target) for run in runs]
    print(f"\nSteps to {loss_target=}: {', '.join(str(count or '-') for count in step_counts)}")


def _find_target_step(losses: Floats, loss_target: float) -> int | None:
    steps = range(LOSS_WINDOW_STEPS, len(losses) + 1)
    return next(
        (end - 1 for end in steps if losses[end - LOSS_WINDOW_STEPS : end].mean() <= loss_target), None
    )


def _summarize_steps(
    entries: Entries, groups: NDArray[np.str_], start_step: int, end_step: int
) -> dict[str, str]:
    if not 0 <= start_step < end_step <= len(entries):
        raise typer.BadParameter(f"{start_step}:{end_step} is outside a run of {len(entries)} steps")
    window = entries[start_step:end_step]
    measures = {
        "net score": window["score"].sum(axis=0),
        "settlement weight": settle_last_month(entries, [(start_step, end_step)], "smoothed", PayRules()),
    }
    summary = {}
    for name, values in measures.items():
        cohort_values = values[: len(groups)]
        # A ratio to a total that is not positive has no meaning.
        if (nearby_mean := cohort_values[groups == NEARBY].mean()) > 0:
            percentages = 100 * cohort_values / nearby_mean
            for group in dict.fromkeys(groups[groups != NEARBY]):
                summary[f"{name}, {group}"] = f"{percentages[groups == group].mean():.0f}"
            summary[f"{name}, standard deviation among nearby"] = f"{percentages[groups == NEARBY].std():.0f}"
    return summary


if __name__ == "__main__":
    app()
