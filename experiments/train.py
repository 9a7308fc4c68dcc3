"""Trains a workload's cooperative and writes every member's scores for the reports."""

import time
from contextlib import closing
from pathlib import Path
from typing import Annotated

import numpy as np
import torch
import typer

from experiments.cooperative import Cooperative
from experiments.trainer import Trainer
from guildhall.config import load_config
from guildhall.formats.weights import Vector
from guildhall.learning.update import create_second_moment
from guildhall.runtime import configure_allocator
from guildhall.testing.workload.spec import Workload

SAVE_INTERVAL = 50


def run_training(
    workload_file: Path,
    output_directory: Path,
    subset_sizes: Annotated[list[int], typer.Argument(help="Repeat a size for independent draws.")],
    end_step: int = 2000,
    state_file: Annotated[Path | None, typer.Option(help="Start from another run's state-*.npz.")] = None,
    process_count: int = 8,
) -> None:
    """Write a run into output_directory, which must not exist."""
    # A process that forks after using PyTorch's thread pool can deadlock.
    torch.set_num_threads(1)
    configure_allocator()
    cooperative = Cooperative(load_config(workload_file, Workload))
    output_directory.mkdir(parents=True)
    np.savez(
        output_directory / "run.npz",
        subset_sizes=subset_sizes,
        cohort_names=[member.cohort_name for member in cooperative.members],
        quotas=[member.quota for member in cooperative.members],
        rule_counts=[len(member.rules) for member in cooperative.members],
    )
    with closing(Trainer(cooperative, subset_sizes, process_count)) as trainer:
        start_step, trainer.weights[:], trainer.second_moment[:] = _load_state(cooperative, state_file)
        for step in range(start_step, end_step, SAVE_INTERVAL):
            _run_steps(trainer, range(step, min(step + SAVE_INTERVAL, end_step)), output_directory)


def _load_state(cooperative: Cooperative, state_file: Path | None) -> tuple[int, Vector, Vector]:
    if state_file:
        state = np.load(state_file)
        return int(state["step"]), state["weights"], state["second_moment"]
    weights = cooperative.model.initial_weights
    return 0, weights, create_second_moment(cooperative.validation.compute_gradient(weights)[1])


def _run_steps(trainer: Trainer, steps: range, output_directory: Path) -> None:
    start_time = time.monotonic()
    losses, is_applied, scores = zip(*map(trainer.run_step, steps), strict=True)
    np.savez(
        output_directory / f"state-{steps.stop:07d}.npz",
        step=steps.stop,
        weights=trainer.weights,
        second_moment=trainer.second_moment,
    )
    np.savez(
        output_directory / f"steps-{steps.stop:07d}.npz",
        steps=steps,
        validation_losses=losses,
        is_applied=is_applied,
        scores=scores,
    )
    seconds = time.monotonic() - start_time
    print(f"step={steps.stop} loss={np.mean(losses):.4f} {seconds=:.0f}", flush=True)


if __name__ == "__main__":
    typer.run(run_training)
