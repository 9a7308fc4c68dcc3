"""Keeps a worker's share of its host's scorer processes running."""

import asyncio
import logging
import math
import multiprocessing
import os
from collections.abc import Mapping
from pathlib import Path

from guildhall.models.flat import FlatModel
from guildhall.scoring.pipes import Priority
from guildhall.scoring.scorer import WarmUp, run_scorer
from guildhall.system.child_processes import wait_unless_stopped
from guildhall.system.computation_runner import ComputationRunner

RESTART_DELAY_SECONDS = 0.2
START_RETRY_SECONDS = 1.0
_BACKGROUND_NAME = "background scorer"

logger = logging.getLogger(__name__)


async def supervise_scorers(
    model: FlatModel,
    job_pipes: Mapping[Priority, int],
    path_prefix: Path,
    scorer_count: int,
    runner: ComputationRunner,
    warm_up: WarmUp,
) -> None:
    """Run until cancelled. Half of the scorers, rounded up, have each scheduling priority.

    There are two kinds because a process cannot raise its own priority again.
    runner must own the only other thread of this process that runs a model. path_prefix is that of job_pipes.
    """
    kinds = [False, True] * math.ceil(scorer_count / 2)
    await asyncio.gather(
        *(
            _supervise_scorer(model, job_pipes, path_prefix, is_background, runner, warm_up)
            for is_background in kinds
        )
    )


def list_background_pids() -> list[int | None]:
    return [child.pid for child in multiprocessing.active_children() if child.name == _BACKGROUND_NAME]


async def _supervise_scorer(
    model: FlatModel,
    job_pipes: Mapping[Priority, int],
    path_prefix: Path,
    is_background: bool,
    runner: ComputationRunner,
    warm_up: WarmUp,
) -> None:
    loop = asyncio.get_running_loop()
    priorities = [Priority.BACKGROUND] if is_background else [Priority.URGENT, Priority.NORMAL]
    pipes = [job_pipes[priority] for priority in priorities]
    arguments = model, pipes, path_prefix, is_background, os.getpid(), warm_up
    while True:
        process = multiprocessing.get_context("fork").Process(target=run_scorer, args=arguments, daemon=True)
        process.name = _BACKGROUND_NAME if is_background else "scorer"
        try:
            # A child inherits the locks and swapped parameters of a running computation, but not its thread.
            async with runner.pause_thread():
                process.start()
        except OSError as error:
            logger.error("cannot start a scorer: %s", error)
            await asyncio.sleep(START_RETRY_SECONDS)
            continue
        has_exited = asyncio.Event()
        loop.add_reader(process.sentinel, has_exited.set)
        try:
            await wait_unless_stopped(process.pid, has_exited)
        finally:
            loop.remove_reader(process.sentinel)
            process.kill()
        logger.warning("replacing scorer pid=%s, which exited or was stopped", process.pid)
        await asyncio.sleep(RESTART_DELAY_SECONDS)
