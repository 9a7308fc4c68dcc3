"""Keeps a worker's share of its host's scorer processes running."""

import asyncio
import logging
import math
import multiprocessing
import os
from collections.abc import Mapping

from guildhall.models.flat import FlatModel
from guildhall.scoring.pipes import Priority
from guildhall.scoring.scorer import run_scorer

RESTART_DELAY_SECONDS = 0.2

logger = logging.getLogger(__name__)


async def supervise_scorers(model: FlatModel, job_pipes: Mapping[Priority, int], scorer_count: int) -> None:
    """Run until cancelled. Half of the scorers, rounded up, have each scheduling priority.

    There are two kinds because a process cannot raise its own priority again.
    """
    kinds = [False, True] * math.ceil(scorer_count / 2)
    await asyncio.gather(*(_supervise_scorer(model, job_pipes, is_background) for is_background in kinds))


async def _supervise_scorer(model: FlatModel, job_pipes: Mapping[Priority, int], is_background: bool) -> None:
    loop = asyncio.get_running_loop()
    priorities = [Priority.BACKGROUND] if is_background else [Priority.URGENT, Priority.NORMAL]
    arguments = model, [job_pipes[priority] for priority in priorities], is_background, os.getpid()
    while True:
        process = multiprocessing.get_context("fork").Process(target=run_scorer, args=arguments, daemon=True)
        process.start()
        has_exited = asyncio.Event()
        loop.add_reader(process.sentinel, has_exited.set)
        try:
            await has_exited.wait()
        finally:
            loop.remove_reader(process.sentinel)
            process.kill()
        logger.warning("replacing scorer pid=%s, which exited", process.pid)
        await asyncio.sleep(RESTART_DELAY_SECONDS)
