"""Trains on CLINC150 past convergence, and reports where the product would have paused."""

from pathlib import Path

import numpy as np
import torch
import typer

from experiments.datasets import ClincSupply
from experiments.population import create_population
from experiments.scoring import Scorer
from experiments.strategies import Strategy
from experiments.trainer import Trainer
from experiments.unlabelled_text import TextSupply
from guildhall.accounting.control.events import ProfileEdited
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import ExcludeTask
from guildhall.accounting.steps.best_version import BestVersion
from guildhall.accounting.steps.convergence import Convergence
from guildhall.accounting.steps.held_out_loss import summarize_losses
from guildhall.accounting.steps.validation_draw import is_held_out_loss_due
from guildhall.data.held_out import MAX_HELD_OUT_SAMPLES
from guildhall.learning.evaluation import LossEvaluator
from guildhall.system.runtime import configure_allocator

MEMBER_COUNT = 8
# By scenario, the steps in which every member excludes the first task.
EXCLUSION_STEPS = {
    "plain": range(0),
    "small": range(0),
    "slow": range(0),
    "text": range(0),
    "no-data": range(1 << 32),
    "lost-task": range(60, 1 << 32),
    "late-task": range(800),
}

app = typer.Typer(add_completion=False)


@app.command("train")
def record_run(
    clinc_directory: Path, output_file: Path, scenario: str, seed: int = 1, step_count: int = 1600
) -> None:
    """Save each task's held-out loss at the versions at which the product measures it.

    "small" has a fifth of the data, "slow" a fifth of the learning rate, and "text" a masked-token task.
    """
    torch.set_num_threads(1)
    configure_allocator()
    kinds = ["labelled"] * MEMBER_COUNT
    if scenario == "text":
        kinds += ["clean"] * (MEMBER_COUNT // 2)
        supply: ClincSupply = TextSupply(seed, clinc_directory, kinds, minilm=False)
    else:
        supply = ClincSupply(seed, {}, clinc_directory, MEMBER_COUNT * (5 if scenario == "small" else 1))
    policy = TrainingPolicy(target_batch_size=256, learning_rate=0.0006 if scenario == "slow" else 0.003)
    members = [(kind, Strategy()) for kind in kinds]
    cooperative = create_population(members, supply, policy, PayRules()).cooperative
    trainer = Trainer(cooperative, Scorer(cooperative.validation, seed, [1], 2))
    samples = supply.held_out[supply.generator.permutation(len(supply.held_out))[:MAX_HELD_OUT_SAMPLES]]
    evaluator = LossEvaluator(cooperative.model, samples)
    versions, losses = [], []
    for step in range(step_count):
        rules = (ExcludeTask(supply.spec.tasks[0].name),) if step in EXCLUSION_STEPS[scenario] else ()
        for member in trainer.control.list_enrolled_members():
            if member.profile.rules != rules:
                trainer.apply_change(ProfileEdited(member.member_id, member.profile.version + 1, rules), step)
        trainer.run_step(step)
        if is_held_out_loss_due(trainer.control, step):
            sample_losses = evaluator.compute_sample_losses(trainer.weights)
            versions.append(step + 1)
            losses.append(summarize_losses(sample_losses, samples.tasks, len(supply.spec.tasks)).task_losses)
    counts = np.bincount(samples.tasks)
    np.savez(output_file, versions=versions, losses=losses, counts=counts, scenario=scenario)


@app.command("report")
def print_report(run_files: list[Path]) -> None:
    """Each loss is the mean over the samples of the labelled tasks that have data at the end of the run."""
    for path in run_files:
        run = np.load(path)
        scenario, versions = str(run["scenario"]), run["versions"].tolist()
        weights = run["counts"].astype(float)
        weights[0] *= versions[-1] not in EXCLUSION_STEPS[scenario]
        weights[-1] *= scenario != "text"
        means = np.average(run["losses"], axis=1, weights=weights)
        task_losses = [tuple(row) for row in run["losses"].tolist()]
        index, best_version = _find_pause(versions, task_losses, EXCLUSION_STEPS[scenario])
        outcome = "no pause" if index == len(versions) - 1 else f"pause at {versions[index]}"
        print(
            f"{path.stem}: {versions[-1]} steps, lowest {means.min():.3f} at {versions[means.argmin()]}, "
            f"best {means[versions.index(best_version)]:.3f} at {best_version}, "
            f"{outcome} with {means[index]:.3f}, lowest afterward {means[index:].min():.3f}"
        )


def _find_pause(
    versions: list[int], task_losses: list[tuple[float, ...]], exclusion_steps: range
) -> tuple[int, int]:
    """Return the index of the measurement after which training stays paused, and the best version then."""
    best = BestVersion(versions[0], task_losses[0], task_losses[0])
    convergence = Convergence.create_initial(versions[0], task_losses[0])
    for index in range(1, len(versions)):
        steps = range(versions[index - 1], versions[index])
        if exclusion_steps.start in steps:
            convergence = convergence.restrict_tasks({0})
        if exclusion_steps.stop in steps:
            convergence = convergence.resume_training(steps.start)
        best = best.add_measurement(versions[index], task_losses[index])
        convergence = convergence.add_measurement(versions[index], task_losses[index])
        if convergence.has_converged and exclusion_steps.stop not in range(steps.stop, versions[-1]):
            break
    return index, best.version


if __name__ == "__main__":
    app()
