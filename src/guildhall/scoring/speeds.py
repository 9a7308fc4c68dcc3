"""Keeps a scorer from taking jobs while it is much slower than its host's others.

Its jobs would each delay a step, however few it takes. See journal/slow-processes.md.
"""

import contextlib
import logging
import math
import os
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

# A scorer's row is its pid modulo this. Two scorers that share a row only hide one measurement.
ROW_COUNT = 1024
# The monotonic time until which the speed counts, and the share of a core that the scorer's jobs got.
ROW_TYPE = np.dtype([("end_time", "f8"), ("speed", "f8")])
# The speed is an average over this much time in jobs, and is compared at this interval.
WINDOW_SECONDS = 1.0
CHECK_INTERVAL_SECONDS = 0.25
# A slow scorer has less than this share of the others' median speed, so at most half of them are slow.
MIN_SPEED_SHARE = 0.25
PAUSE_SECONDS = 2.0
# Spans the usual periods of CPU quotas.
TRIAL_SECONDS = 0.25

logger = logging.getLogger(__name__)


def open_speed_table(path: Path) -> np.ndarray:
    """Return the rows of all scorers that pass this path. They must have one scheduling priority."""
    try:
        with path.open("a+b") as file:
            os.posix_fallocate(file.fileno(), 0, ROW_COUNT * ROW_TYPE.itemsize)
            return np.memmap(file, ROW_TYPE, "r+")
    except OSError as error:
        logger.warning("this scorer cannot compare its speed with the others: %s", error)
        return np.zeros(ROW_COUNT, ROW_TYPE)


class SpeedMonitor:
    def __init__(self, table: np.ndarray) -> None:
        self._table = table
        self._row_index = os.getpid() % ROW_COUNT
        self._cpu_seconds = self._wall_seconds = 0.0
        self._check_time = -math.inf

    @contextlib.contextmanager
    def measure_job(self) -> Iterator[None]:
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        yield
        now = time.monotonic()
        decay = math.exp((start_time - now) / WINDOW_SECONDS)
        self._cpu_seconds = decay * self._cpu_seconds + time.process_time() - start_cpu_seconds
        self._wall_seconds = decay * self._wall_seconds + now - start_time
        self._table[self._row_index] = now + max(PAUSE_SECONDS, now - start_time), self._get_speed()

    def pause_while_slow(self) -> None:
        """Block until a trial computation is fast, or until the others have stopped running jobs."""
        if time.monotonic() < self._check_time or self._wall_seconds < WINDOW_SECONDS / 2:
            return
        self._check_time = time.monotonic() + CHECK_INTERVAL_SECONDS
        if self._is_slow():
            logger.warning("scorer pid=%d takes no jobs: it has speed=%.2f", os.getpid(), self._get_speed())
        while self._is_slow():
            self._table[self._row_index] = 0, 0
            time.sleep(PAUSE_SECONDS)
            self._cpu_seconds = self._wall_seconds = 0.0
            with self.measure_job():
                end_time = time.monotonic() + TRIAL_SECONDS
                while time.monotonic() < end_time:
                    pass

    def _get_speed(self) -> float:
        return self._cpu_seconds / self._wall_seconds

    def _is_slow(self) -> bool:
        rows = np.delete(self._table, self._row_index)
        speeds = np.sort(rows["speed"][rows["end_time"] > time.monotonic()])
        return bool(len(speeds) and self._get_speed() < MIN_SPEED_SHARE * speeds[len(speeds) // 2])
