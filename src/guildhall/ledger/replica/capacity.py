"""Decides from disk measurements whether a replica may store more, and projects when it will be full."""

from collections import deque

from guildhall.system.limits import get_limit_remedy

GROWTH_WINDOW_SECONDS = 60.0
# A failed write is reported for this long unless a write succeeds, because nothing may retry it.
WRITE_ERROR_SECONDS = 5.0

_DISK_REMEDY = "free disk space or replace the disk"
_RETENTION_REMEDY = "set a retention policy with `guildhall training retention keep_latest=N`"


class CapacityMonitor:
    """Times are seconds on a monotonic clock."""

    def __init__(self, name: str, max_storage_bytes: int | None, min_free_bytes: int) -> None:
        self.storage_bytes = 0
        self._name = name
        self._max_storage_bytes = max_storage_bytes
        self._min_free_bytes = min_free_bytes
        self._free_bytes = min_free_bytes
        self._samples: deque[tuple[float, int]] = deque()
        self._write_error: tuple[float, str, str] | None = None

    def add_measurement(self, now: float, storage_bytes: int, free_bytes: int) -> None:
        self.storage_bytes, self._free_bytes = storage_bytes, free_bytes
        self._samples.append((now, storage_bytes))
        while now - self._samples[0][0] > GROWTH_WINDOW_SECONDS:
            self._samples.popleft()

    def record_write_result(self, now: float, error: OSError | None) -> None:
        self._write_error = (now, str(error), get_limit_remedy(error) or _DISK_REMEDY) if error else None

    def get_limit_reason(self) -> str | None:
        """Return the limit that forbids further writes, with the remedy."""
        if self._max_storage_bytes is not None and self.storage_bytes >= self._max_storage_bytes:
            return (
                f"{self._name} has reached max_storage_bytes={self._max_storage_bytes}: "
                f"{_RETENTION_REMEDY}, or raise max_storage_bytes and restart the replica"
            )
        if self._free_bytes < self._min_free_bytes:
            return (
                f"the disk of {self._name} has less than min_free_bytes={self._min_free_bytes} free: "
                f"free disk space, or {_RETENTION_REMEDY}"
            )
        return None

    def get_pause_reason(self, now: float) -> str | None:
        if self._write_error and now - self._write_error[0] < WRITE_ERROR_SECONDS:
            _, message, remedy = self._write_error
            return f"{self._name} cannot write to its disk ({message}): {remedy}"
        return self.get_limit_reason()

    def estimate_seconds_until_full(self) -> float | None:
        """Extrapolate the recent growth. Returns None if the store did not grow."""
        if not self._samples or self.storage_bytes <= self._samples[0][1]:
            return None
        remaining_bytes = self._free_bytes - self._min_free_bytes
        if self._max_storage_bytes is not None:
            remaining_bytes = min(remaining_bytes, self._max_storage_bytes - self.storage_bytes)
        (start_time, start_bytes), (end_time, end_bytes) = self._samples[0], self._samples[-1]
        return max(0, remaining_bytes) * (end_time - start_time) / (end_bytes - start_bytes)
