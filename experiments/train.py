"""Trains a workload's cooperative and writes every member's scores for the reports."""

import time
from contextlib import closing
from pathlib import Path
from typing import Annotated

import numpy as np
import torch
import typer

from experiments.cooperative import create_workload_cooperative
from experiments.scoring import Scorer
from experiments.trainer import Trainer
from guildhall.accounting.entries import Status
from guildhall.config import load_config
from guildhall.data.hashing import derive_seed
from guildhall.data.synthetic import create_validation_set
from guildhall.formats.weights import decode_checkpoint, encode_checkpoint
from guildhall.system.runtime import configure_allocator
from guildhall.testing.workload.spec import Workload

SAVE_INTERVAL = 50


def run_training(
    workload_file: Path,
    output_directory: Path,
    subset_sizes: Annotated[list[int], typer.Argument(help="Repeat a size for independent draws.")],
    end_step: int = 2000,
    state_file: Annotated[Path | None, typer.Option(help="Start from another run's state-*.npz.")] = None,
    process_count: int = 8,
    pool_count: Annotated[int, typer.Option(help="Further pools use the first subset size.")] = 1,
    repeat_pool: Annotated[bool, typer.Option(help="Further pools are the first, with other draws.")] = False,
    member_stride: Annotated[int, typer.Option(help="Further subset sizes score every Nth member.")] = 1,
) -> None:
    """Write a run into output_directory, which must not exist."""
    # A process that forks after using PyTorch's thread pool can deadlock.
    torch.set_num_threads(1)
    configure_allocator()
    workload = load_config(workload_file, Workload)
    cooperative = create_workload_cooperative(workload)
    output_directory.mkdir(parents=True)
    np.savez(output_directory / "run.npz", subset_sizes=subset_sizes)
    other_pools = [
        cooperative.validation.batch
        if repeat_pool
        else create_validation_set(
            cooperative.model.spec,
            derive_seed("pool", workload.seed, index),
            workload.validation_sample_count,
        )
        for index in range(1, pool_count)
    ]
    draw_size = workload.policy.validation_draw_size
    scorer = Scorer(
        cooperative.validation, workload.seed, subset_sizes, draw_size, other_pools, member_stride
    )
    with closing(Trainer(cooperative, scorer, process_count)) as trainer:
        start_step = _load_state(trainer, state_file) if state_file else 0
        for step in range(start_step, end_step, SAVE_INTERVAL):
            _run_steps(trainer, range(step, min(step + SAVE_INTERVAL, end_step)), output_directory)


def _load_state(trainer: Trainer, state_file: Path) -> int:
    """Return the next step."""
    state = np.load(state_file)
    trainer.weights = state["weights"]
    trainer.checkpoint = decode_checkpoint(state["checkpoint"].tobytes())
    return int(state["step"])


def _run_steps(trainer: Trainer, steps: range, output_directory: Path) -> None:
    start_time = time.monotonic()
    results = [trainer.run_step(step) for step in steps]
    np.savez(
        output_directory / f"state-{steps.stop:07d}.npz",
        step=steps.stop,
        weights=trainer.weights,
        checkpoint=np.frombuffer(encode_checkpoint(trainer.checkpoint), np.uint8),
    )
    np.savez(
        output_directory / f"steps-{steps.stop:07d}.npz",
        steps=steps,
        validation_losses=[result.validation_loss for result in results],
        is_applied=[result.entries["status"] == Status.APPLIED for result in results],
        scores=[result.scores for result in results],
    )
    seconds = time.monotonic() - start_time
    print(f"step={steps.stop} loss={results[-1].validation_loss:.4f} {seconds=:.0f}", flush=True)


if __name__ == "__main__":
    typer.run(run_training)
