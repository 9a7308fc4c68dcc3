"""The schedule on which a fast computation is compared with a more trustworthy one on real inputs."""

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar

_deferred_checks: ContextVar[list[Callable[[], None]] | None] = ContextVar("deferred_checks", default=None)


@contextlib.contextmanager
def defer_checks() -> Iterator[None]:
    """Run the deferrable checks that become due within the block at its end."""
    checks: list[Callable[[], None]] = []
    token = _deferred_checks.set(checks)
    try:
        yield
    finally:
        _deferred_checks.reset(token)
        for run_check in checks:
            run_check()


class PeriodicCheck:
    """Is due before the first run, and then after every interval runs."""

    def __init__(self, interval: int, *, is_deferrable: bool = False) -> None:
        """The inputs of a deferrable check must not change within defer_checks."""
        self._is_deferrable = is_deferrable
        self._interval = interval
        self._remaining_run_count = 0
        self._has_passed = False

    def approve_run(self, run_check: Callable[[], bool]) -> bool:
        """Call run_check if it is due, and return its latest result. Only one after a pass is deferred."""

        def record_result() -> None:
            self._has_passed = run_check()

        if self._remaining_run_count <= 0:
            deferred_checks = _deferred_checks.get()
            if self._is_deferrable and self._has_passed and deferred_checks is not None:
                deferred_checks.append(record_result)
            else:
                record_result()
            self._remaining_run_count = self._interval
        self._remaining_run_count -= 1
        return self._has_passed
