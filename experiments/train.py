"""Trains the experimental cooperative and writes every member's observations for the reports."""

import time
from contextlib import closing
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import torch
import typer

from experiments.cooperative import Cooperative, create_cohorts
from experiments.trainer import StepResult, Trainer
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.weights import Vector
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.update import create_second_moment

SAVE_INTERVAL = 50


def run_training(
    output_directory: Path,
    end_step: int = 2000,
    policy: Annotated[str, typer.Option(help="Fields of the training policy, as a JSON object.")] = "{}",
    state_file: Annotated[Path | None, typer.Option(help="Start from another run's state-*.npz.")] = None,
    direct_interval: Annotated[int, typer.Option(help="Steps between direct evaluations.")] = 75,
    model_factory: str = "standin",
    noisy_member_count: Annotated[int, typer.Option(min=1, max=100)] = 40,
    random_member_count: Annotated[int, typer.Option(min=1, max=100)] = 10,
    seed: int = 1,
    process_count: int = 8,
) -> None:
    """Write a run into output_directory, which must not exist."""
    # A process that forks after using PyTorch's thread pool can deadlock.
    torch.set_num_threads(1)
    output_directory.mkdir(parents=True)
    cohorts = create_cohorts(noisy_member_count, random_member_count)
    cooperative = Cooperative(seed, msgspec.json.decode(policy, type=TrainingPolicy), model_factory, cohorts)
    _save_members(output_directory, cooperative)
    start_step, weights, second_moment = _load_state(cooperative, state_file)
    results: list[StepResult] = []
    start_time = time.monotonic()
    with closing(Trainer(cooperative, start_step, weights, second_moment, process_count)) as trainer:
        for step in range(start_step, end_step):
            result = trainer.run_step(is_direct=step % direct_interval == direct_interval // 2)
            results.append(result)
            if result.remainders is not None:
                path = output_directory / f"direct-{step:07d}.npz"
                np.savez(path, step=step, remainders=result.remainders, losses=result.losses)
            if len(results) == SAVE_INTERVAL or step + 1 == end_step:
                _save_steps(output_directory, step + 1, trainer, results)
                loss = np.mean([result.losses for result in results])
                print(f"{step=} {loss=:.4f} seconds={time.monotonic() - start_time:.0f}", flush=True)
                results.clear()


def _load_state(cooperative: Cooperative, state_file: Path | None) -> tuple[int, Vector, Vector]:
    if state_file:
        state = np.load(state_file)
        return int(state["step"]), state["weights"], state["second_moment"]
    weights = cooperative.model.initial_weights
    _, gradient = LossEvaluator(cooperative.model, cooperative.validation_set).compute_gradient(weights)
    return 0, weights, create_second_moment(gradient)


def _save_members(directory: Path, cooperative: Cooperative) -> None:
    np.savez(
        directory / "cooperative.npz",
        cohort_names=[member.cohort_name for member in cooperative.members],
        quotas=[member.quota for member in cooperative.members],
        rule_counts=[len(member.probe_indexes) for member in cooperative.members],
        validation_tasks=cooperative.validation_set.tasks,
    )


def _save_steps(directory: Path, end_step: int, trainer: Trainer, results: list[StepResult]) -> None:
    np.savez(
        directory / f"state-{end_step:07d}.npz",
        step=end_step,
        weights=trainer.weights,
        second_moment=trainer.second_moment,
    )
    np.savez(
        directory / f"steps-{end_step:07d}.npz",
        steps=np.arange(end_step - len(results), end_step),
        observations=np.stack([result.observations for result in results]),
        validation_losses=[result.losses.mean() for result in results],
    )


if __name__ == "__main__":
    typer.run(run_training)
