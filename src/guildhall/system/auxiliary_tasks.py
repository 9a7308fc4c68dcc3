"""Background work whose failure must not end its process, which also serves requests."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

RESTART_DELAY_SECONDS = 2.0

logger = logging.getLogger(__name__)


async def run_auxiliary_task(run_task: Callable[[], Awaitable[object]]) -> None:
    """Call run_task again after any exception, until it returns or is cancelled.

    run_task must be safe to repeat, so it may keep no state that an exception leaves inconsistent.
    """
    while True:
        try:
            await run_task()
            return
        except Exception:
            logger.exception("%r failed, and restarts in %s s", run_task, RESTART_DELAY_SECONDS)
        await asyncio.sleep(RESTART_DELAY_SECONDS)
