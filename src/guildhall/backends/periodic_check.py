"""The schedule on which a fast computation is compared with a more trustworthy one on real inputs."""

from collections.abc import Callable


class PeriodicCheck:
    """Is due before the first run, and then after every interval runs."""

    def __init__(self, interval: int) -> None:
        self._interval = interval
        self._remaining_run_count = 0
        self._has_passed = False

    def approve_run(self, run_check: Callable[[], bool]) -> bool:
        """Call run_check if it is due, and return its latest result."""
        if self._remaining_run_count <= 0:
            self._has_passed = run_check()
            self._remaining_run_count = self._interval
        self._remaining_run_count -= 1
        return self._has_passed
