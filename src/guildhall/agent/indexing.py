"""The child process that keeps an agent's index up to date. It does not import PyTorch."""

import asyncio
import contextlib
import fcntl
import logging
import math
import os
import pickle
import sys
import time

from guildhall.config import AgentConfig, FileSource
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.changes import ChangeDetector, DatasetChangedError
from guildhall.data.index.cleanup import erase_removed_text, lock_directory
from guildhall.data.index.indexer import Indexer, choose_process_count
from guildhall.data.index.report import create_progress_reporter, describe_usage, list_problems
from guildhall.errors import GuildhallError
from guildhall.system.runtime import configure_process, exit_with_parent

POLL_INTERVAL_SECONDS = 2.0
# Added to the interval, so that listing many files takes a small share of a core.
POLL_SECONDS_PER_FILE = 0.0005
MAX_GROWTH_INTERVAL_SECONDS = 3600.0
RESTART_DELAY_SECONDS = 10.0
CLEANUP_INTERVAL_SECONDS = 3600.0
NICENESS = 5

logger = logging.getLogger("guildhall.agent.indexing")


class GrowthSchedule:
    """Limits how often new rows are indexed, because each new size is a permanent event in the ledger.

    The interval doubles while the data keeps growing. An occasional append is indexed at once.
    """

    def __init__(self) -> None:
        self._growth_time = -math.inf
        self._interval_seconds = POLL_INTERVAL_SECONDS

    def is_due(self, now: float) -> bool:
        return now - self._growth_time >= self._interval_seconds

    def record_growth(self, now: float) -> None:
        if now - self._growth_time > 2 * MAX_GROWTH_INTERVAL_SECONDS:
            self._interval_seconds = POLL_INTERVAL_SECONDS
        else:
            self._interval_seconds = min(2 * self._interval_seconds, MAX_GROWTH_INTERVAL_SECONDS)
        self._growth_time = now


async def supervise_indexer(config: AgentConfig, source: FileSource, index_name: str) -> None:
    """Keep the indexing process running until cancelled. A new one resumes at the last commit."""
    while True:
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-P", "-m", __name__, stdin=asyncio.subprocess.PIPE
        )
        try:
            await process.communicate(pickle.dumps((config, source, index_name, os.getpid())))
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        logger.error("the indexing process exited with returncode=%s", process.returncode)
        await asyncio.sleep(RESTART_DELAY_SECONDS)


def _run_indexer(config: AgentConfig, source: FileSource, index_name: str, parent_pid: int) -> None:
    exit_with_parent(parent_pid)
    configure_process(config.name)
    os.nice(NICENESS)
    try:
        catalog = Catalog(
            source.paths,
            config.model,
            config.data_directory,
            dialect=source.dialect,
            name=index_name,
            node_id=config.name,
        )
        catalog.create_directory()
        with lock_directory(catalog.directory, fcntl.LOCK_SH):
            _poll_files(catalog)
    except (GuildhallError, OSError) as error:
        logger.error("%s", error)
        sys.exit(1)


def _poll_files(catalog: Catalog) -> None:
    report_progress = create_progress_reporter(logger.info)
    detector = ChangeDetector()

    def check_progress(catalog: Catalog) -> None:
        """End a long pass over an index that the agent no longer serves."""
        report_progress(catalog)
        if catalog.sample_count and time.monotonic() >= detector.next_check_time:
            detector.require_current_files(catalog, catalog.files, catalog.segments)

    indexer = Indexer(catalog, choose_process_count(), check_progress)
    schedule = GrowthSchedule()
    cleanup_time = -math.inf
    logged_version = None
    logged_problems: list[str] = []
    while True:
        generation = catalog.generation
        had_samples = catalog.sample_count > 0
        try:
            indexer.update_index(include_growth=schedule.is_due(time.monotonic()))
        except DatasetChangedError:
            continue
        if catalog.generation != generation or not had_samples:
            # A rewrite may still be in progress, and its remainder must not inherit the delay of appends.
            schedule = GrowthSchedule()
        if (version := (catalog.generation, catalog.committed_bytes)) != logged_version:
            # A commit that was not due follows from new metadata, which must not lengthen the interval.
            if schedule.is_due(time.monotonic()):
                schedule.record_growth(time.monotonic())
            logger.log(logging.INFO if catalog.sample_count else logging.ERROR, "%s", describe_usage(catalog))
            problems = list_problems(catalog)
            for problem in problems:
                if problem not in logged_problems:
                    logger.warning("%s", problem)
            logged_version = version
            logged_problems = problems
        if catalog.generation != generation or time.monotonic() - cleanup_time >= CLEANUP_INTERVAL_SECONDS:
            erase_removed_text(catalog.directory.parent, catalog.spec, catalog.paths, catalog.directory)
            cleanup_time = time.monotonic()
        time.sleep(POLL_INTERVAL_SECONDS + POLL_SECONDS_PER_FILE * len(catalog.files))


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        _run_indexer(*pickle.load(sys.stdin.buffer))
