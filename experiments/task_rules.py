"""What a rule about one task does to the model if every member holds it, and to the pay of a few holders."""

from typing import Annotated, get_args

import numpy as np
import torch
import typer
from msgspec.structs import replace
from numpy.typing import NDArray

from experiments.cooperative import Cooperative, create_cooperative
from experiments.pay_report import settle_last_month
from experiments.scoring import Scorer
from experiments.strategic_agents import predict_labels
from experiments.trainer import Trainer
from guildhall.accounting.control.pay_rules import SettlementRule
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain, MaxTotalSkillGain, Rules
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.system.runtime import configure_allocator
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.spec import Cohort, RuleMix, Workload

TASK = "insurance-risk"
TASK_INDEX = [task.name for task in SYNTHETIC_TASKS].index(TASK)
PROFILES: dict[str, Rules] = {
    "none": (),
    "exclude": (ExcludeTask(TASK),),
    "total": (MaxTotalSkillGain(TASK),),
    "per-update": (MaxSkillGain(TASK),),
}
SAMPLES_PER_MEMBER = 10
HELD_OUT_SAMPLE_COUNT = 8192
REPORT_INTERVAL = 200


def run_experiment(
    seed: int,
    shared_profile: Annotated[str | None, typer.Option(help=f"One of {list(PROFILES)}.")] = None,
    member_count: int = 40,
    step_count: int = 1000,
) -> None:
    """With shared_profile, every member holds it. Otherwise each profile has 15% of the members, who have no
    data of the task. Pay is relative to the remaining members, if all steps so far are one month.
    """
    torch.set_num_threads(1)
    configure_allocator()
    workload = _create_workload(seed, member_count, has_holder_cohorts=shared_profile is None)
    cohort_names = np.array([cohort.name for cohort in workload.get_member_cohorts().values()])
    cooperative = _create_cooperative(workload, [shared_profile or name for name in cohort_names])
    held_out = create_validation_set(cooperative.model.spec, seed + 1, HELD_OUT_SAMPLE_COUNT)
    is_task = held_out.tasks == TASK_INDEX
    trainer = Trainer(cooperative, Scorer(cooperative.validation, seed, [32]))
    entries = []
    for step in range(step_count):
        entries.append(trainer.run_step(step).entries)
        if (step + 1) % REPORT_INTERVAL == 0 or step + 1 == step_count:
            is_correct = predict_labels(cooperative.model, trainer.weights, held_out) == held_out.labels
            accuracies = f"task={is_correct[is_task].mean():.1%} others={is_correct[~is_task].mean():.1%}"
            print(f"step={step + 1} accuracy: {accuracies}")
            for rule in get_args(SettlementRule):
                amounts = settle_last_month(
                    np.array(entries), [(0, step + 1)], rule, trainer.control.pay_rules
                )
                print(f"  {rule} pay: {_describe_pay(amounts, cohort_names)}", flush=True)


def _create_workload(seed: int, member_count: int, has_holder_cohorts: bool) -> Workload:
    # Equal sizes give equal quotas.
    clean = Cohort(name="clean", member_count=member_count, nodes_per_member=1, max_node_gigabytes=20)
    cohorts = [clean]
    if has_holder_cohorts:
        other_tasks = tuple(float(task.name != TASK) for task in SYNTHETIC_TASKS)
        holder = replace(clean, member_count=member_count * 15 // 100, task_weights=other_tasks)
        clean_count = member_count - len(PROFILES) * holder.member_count
        cohorts = [
            replace(clean, member_count=clean_count, task_weights=(1.0,) * len(SYNTHETIC_TASKS)),
            *(replace(holder, name=name) for name in PROFILES),
        ]
    return Workload(
        seed=seed,
        cohorts=tuple(cohorts),
        validation_sample_count=65536,
        policy=TrainingPolicy(target_batch_size=SAMPLES_PER_MEMBER * member_count),
        rules=RuleMix(probe_sample_count=256),
    )


def _create_cooperative(workload: Workload, profile_names: list[str]) -> Cooperative:
    spec = create_cluster_spec(workload)
    members = (
        replace(member, rules=PROFILES.get(name, ()))
        for member, name in zip(spec.members, profile_names, strict=True)
    )
    return create_cooperative(replace(spec, members=tuple(members)))


def _describe_pay(amounts: NDArray[np.int64], cohort_names: NDArray[np.str_]) -> str:
    pay = {name: amounts[cohort_names == name].mean() for name in dict.fromkeys(cohort_names)}
    return " ".join(f"{name}={amount / pay['clean']:.0%}" for name, amount in pay.items())


if __name__ == "__main__":
    typer.run(run_experiment)
