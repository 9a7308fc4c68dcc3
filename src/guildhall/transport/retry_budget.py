"""Keeps a client's retries from multiplying the load of servers that are already overloaded."""

RETRIES_PER_REQUEST = 0.2
MAX_SAVED_RETRIES = 100.0
# The servers' Retry-After.
UNBUDGETED_RETRY_DELAY_SECONDS = 1.0


class RetryBudget:
    """Shared by all requests of a client. A race between threads miscounts at most one retry each."""

    def __init__(self) -> None:
        self._balance = MAX_SAVED_RETRIES

    def record_request(self) -> None:
        self._balance = min(MAX_SAVED_RETRIES, self._balance + RETRIES_PER_REQUEST)

    def reserve_retry(self) -> float:
        """Return the minimum delay in seconds before a retry or hedge."""
        if self._balance < 1:
            return UNBUDGETED_RETRY_DELAY_SECONDS
        self._balance -= 1
        return 0.0
