"""What a projected rule costs its holders, what it still teaches, and what happens if all members hold it."""

from typing import Annotated

import numpy as np
import torch
import typer
from msgspec.structs import replace

from experiments.cooperative import Cooperative, create_cooperative
from experiments.pay_report import settle_last_month
from experiments.scoring import Scorer
from experiments.strategic_agents import predict_labels
from experiments.task_rules import TASK, TASK_INDEX
from experiments.trainer import Trainer
from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS, Entries, Status
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain, Rules
from guildhall.accounting.steps.convergence import Convergence
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.system.runtime import configure_allocator
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.spec import Cohort, RuleMix, Workload

PROFILES: dict[str, Rules] = {
    "none": (),
    "exclude": (ExcludeTask(TASK),),
    "plain": (MaxSkillGain(TASK),),
    "projected": (MaxSkillGain(TASK, is_projected=True),),
    "three-projected": tuple(MaxSkillGain(task.name, is_projected=True) for task in SYNTHETIC_TASKS[-3:]),
}
HELD_OUT_SAMPLE_COUNT = 4096
HELD_OUT_INTERVAL = 16
REPORT_INTERVAL = 10 * HELD_OUT_INTERVAL


def run_experiment(
    seed: int,
    profiles: Annotated[list[str], typer.Argument(help=f"Dealt in turn, from {list(PROFILES)}.")],
    member_count: int = 24,
    quota: int = 16,
    step_count: int = 640,
) -> None:
    """Every member has data of every task. Pay is relative to the first profile, with all steps as one month.

    late_pay is that of the second half as a month of its own. The run ends where the product would pause.
    """
    torch.set_num_threads(1)
    configure_allocator()
    names = np.resize(profiles, member_count)
    cooperative = _create_cooperative(seed, names.tolist(), quota)
    held_out = create_validation_set(cooperative.model.spec, seed + 1, HELD_OUT_SAMPLE_COUNT)
    evaluator, is_task = LossEvaluator(cooperative.model, held_out), held_out.tasks == TASK_INDEX
    trainer = Trainer(cooperative, Scorer(cooperative.validation, seed, [4]))

    def measure_losses() -> tuple[float, ...]:
        sums = np.bincount(held_out.tasks, evaluator.compute_sample_losses(trainer.weights))
        return tuple((sums / np.bincount(held_out.tasks)).tolist())

    convergence, entries = Convergence.create_initial(0, measure_losses()), []
    for version in range(1, step_count + 1):
        entries.append(trainer.run_step(version - 1).entries)
        if version % HELD_OUT_INTERVAL == 0:
            convergence = convergence.add_measurement(version, measure_losses())
        if version % REPORT_INTERVAL == 0 or version == step_count or convergence.has_converged:
            is_correct = predict_labels(cooperative.model, trainer.weights, held_out) == held_out.labels
            print(
                f"{version=} is_paused={convergence.has_converged} others={is_correct[~is_task].mean():.1%} "
                f"task={is_correct[is_task].mean():.1%} task_loss={convergence.latest_losses[TASK_INDEX]:.2f}"
            )
            _print_profiles(trainer, np.array(entries), names.tolist())
        if convergence.has_converged:
            break


def _create_cooperative(seed: int, profile_names: list[str], quota: int) -> Cooperative:
    # Equal sizes give equal quotas.
    cohort = Cohort(
        member_count=len(profile_names),
        nodes_per_member=1,
        max_node_gigabytes=20,
        task_weights=(1.0,) * len(SYNTHETIC_TASKS),
    )
    policy = TrainingPolicy(target_batch_size=quota * len(profile_names), probe_sample_budget=1024)
    spec = create_cluster_spec(
        Workload(seed=seed, cohorts=(cohort,), policy=policy, rules=RuleMix(probe_sample_count=256))
    )
    pairs = zip(spec.members, profile_names, strict=True)
    members = tuple(replace(member, rules=PROFILES[name]) for member, name in pairs)
    return create_cooperative(replace(spec, members=members))


def _print_profiles(trainer: Trainer, entries: Entries, names: list[str]) -> None:
    end, middle = len(entries), len(entries) // 2
    amounts, late_amounts = (
        settle_last_month(entries, months, "smoothed", trainer.control.pay_rules)
        for months in ([(0, end)], [(0, middle), (middle, end)])
    )
    is_first = np.array(names) == names[0]
    for name in dict.fromkeys(names):
        is_holder = np.array(names) == name
        pay, late_pay = (
            each[is_holder].mean() / (each[is_first].mean() or np.nan) for each in (amounts, late_amounts)
        )
        own = entries[:, is_holder]
        score = own["score"].mean() / (entries[:, is_first]["score"].mean() or np.nan)
        leakage = own["skill_gains"][..., 0].sum(axis=0).mean() / SCORE_UNITS_PER_LOSS
        print(
            f"  {name}: passed={np.mean(own['status'] == Status.APPLIED):.0%} {pay=:.0%} {late_pay=:.0%} "
            f"{score=:.0%} discount={own['discount'].mean() / 1000:.1%} {leakage=:+.4f}",
            flush=True,
        )


if __name__ == "__main__":
    typer.run(run_experiment)
