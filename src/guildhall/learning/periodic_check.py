"""The schedule on which a compiled program is compared with eager execution on real inputs."""

import logging
from collections.abc import Callable

logger = logging.getLogger(__name__)


class PeriodicCheck:
    """Is due before the first run, and then after runs with a total cost of interval. A failure is final."""

    def __init__(self, name: str, interval: int) -> None:
        self._name = name
        self._interval = interval
        self._remaining_cost = 0
        self._has_failed = False

    def approve_run(self, cost: int, verify_program: Callable[[], bool]) -> bool:
        """Return whether the compiled program may run. Calls verify_program if the check is due."""
        if self._remaining_cost <= 0 and not self._has_failed:
            if not verify_program():
                self._has_failed = True
                logger.warning("the model runs eagerly for the %s: results differ on real inputs", self._name)
            self._remaining_cost = self._interval
        self._remaining_cost -= cost
        return not self._has_failed
