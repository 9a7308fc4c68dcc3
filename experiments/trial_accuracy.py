"""Compares a trial's estimate with what the same rule costs a twin member that holds it, in a cluster."""

import random
import tempfile
import time
from pathlib import Path

import typer
from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain, MaxTotalSkillGain, Rule
from guildhall.client import Client
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import ClusterSpec, MemberSpec, SkillSpec, SyntheticProbe, create_synthetic_spec
from guildhall.config import Disclosure, SyntheticSource
from guildhall.data.synthetic import SYNTHETIC_TASKS

TASK = SYNTHETIC_TASKS[0].name
RULES: dict[str, Rule] = {
    "exclusion": ExcludeTask(TASK),
    "plain": MaxSkillGain("known"),
    "total": MaxTotalSkillGain("known"),
    "projected": MaxSkillGain("known", is_projected=True),
    "projected-task": MaxSkillGain(TASK, is_projected=True),
    "projected-own": MaxSkillGain("own", is_projected=True),
}
REVENUE_CENTS = 10**6
FIRST_STEP = 20


def create_spec(seed: int, is_protected: bool, step_seconds: float) -> ClusterSpec:
    generator, members = random.Random(seed), []
    for name, rule in RULES.items():
        task_weights = tuple(0.3 + generator.expovariate(1.0) for _ in SYNTHETIC_TASKS)
        for role, rules in ("holder", (rule,)), ("trial", ()):
            node = SyntheticSource(
                seed=generator.getrandbits(62), sample_count=10**7, task_weights=task_weights
            )
            disclosure = Disclosure.PROTECTED if is_protected else None
            members.append(
                MemberSpec(member_id=f"{name}-{role}", nodes=(node,), rules=rules, disclosure=disclosure)
            )
    probe = SyntheticProbe(task_index=0, seed=seed, sample_count=128)
    skills = (
        SkillSpec(name=name, probe=probe, has_own_labels=name == "own") for name in ("known", TASK, "own")
    )
    spec = create_synthetic_spec(0, 1, seed, worker_count=1, orchestrator_count=1, api_count=1)
    return replace(
        spec,
        members=tuple(members),
        skills=tuple(skills),
        policy=TrainingPolicy(pause_on_convergence=False),
        overrides={
            "agent": {"allow_trials": True},
            "orchestrator": {"min_step_interval_seconds": step_seconds},
        },
    )


def wait_for_version(client: Client, model_version: int) -> None:
    while client.get_status().model_version < model_version:
        time.sleep(0.1)


def main(seed: int = 0, is_protected: bool = False, step_count: int = 150, step_seconds: float = 0.3) -> None:
    spec = create_spec(seed, is_protected, step_seconds)
    with tempfile.TemporaryDirectory() as directory, LocalCluster.create(Path(directory), spec) as cluster:
        cluster.start()
        auditor, steps = cluster.create_client("auditor"), (FIRST_STEP, FIRST_STEP + step_count)
        wait_for_version(auditor, steps[0])
        for name, rule in RULES.items():
            cluster.create_client(f"{name}-trial").start_trial(f"{name}-trial", [rule], update_count=200)
        wait_for_version(auditor, steps[1])
        amounts = auditor.preview_settlement(auditor.get_status().open_month, REVENUE_CENTS).amounts
        print("Rule, updates, and percent in the trial/for the holder: vetoes, forgone credit, forgone pay")
        for name in RULES:
            holder_id, trial_id = f"{name}-holder", f"{name}-trial"
            report, entries = auditor.get_trial(trial_id), list(auditor.iterate_entries(holder_id, *steps))
            free_credit = sum(entry.score for entry in auditor.iterate_entries(trial_id, *steps))
            pairs = [
                (report.veto_fraction, sum(entry.status == "vetoed" for entry in entries) / len(entries)),
                (
                    report.forgone_credit / report.earned_credit,
                    1 - sum(e.score for e in entries) / free_credit,
                ),
                (report.forgone_pay_fraction, 1 - amounts.get(holder_id, 0) / amounts[trial_id]),
            ]
            print(name, report.evaluated_count, *(f"{100 * (a or 0):.0f}/{100 * b:.0f}" for a, b in pairs))


if __name__ == "__main__":
    typer.run(main)
