"""Request rate limits per API token and server. No I/O."""

from collections import OrderedDict
from typing import Literal, NamedTuple

from guildhall.accounting.events import TokenIssued
from guildhall.errors import RateLimitError

# A bulk request transfers a model or a dataset, or runs many ledger operations.
RequestKind = Literal["read", "write", "bulk"]
MAX_BUCKET_COUNT = 16384


class RateLimit(NamedTuple):
    requests_per_second: int
    burst_size: int


MEMBER_LIMITS: dict[RequestKind, RateLimit] = {
    "read": RateLimit(1000, 2000),
    "write": RateLimit(50, 300),
    "bulk": RateLimit(50, 200),
}
STAFF_LIMITS: dict[RequestKind, RateLimit] = {
    "read": RateLimit(10000, 20000),
    "write": RateLimit(1000, 5000),
    "bulk": RateLimit(500, 1000),
}


class RateLimiter:
    """A token bucket for each API token and kind. Evicting the least recently used bucket refills it."""

    def __init__(self) -> None:
        # The remaining requests, and the time at which they were counted.
        self._buckets: OrderedDict[tuple[str, RequestKind], tuple[float, float]] = OrderedDict()

    def admit_request(self, caller: TokenIssued, kind: RequestKind, now: float) -> None:
        """Count one request at the monotonic time now, or raise RateLimitError."""
        limit = (STAFF_LIMITS if caller.member_id is None else MEMBER_LIMITS)[kind]
        key = caller.token_sha256, kind
        remaining, update_time = self._buckets.get(key, (limit.burst_size, now))
        remaining = min(limit.burst_size, remaining + (now - update_time) * limit.requests_per_second)
        if remaining < 1:
            raise RateLimitError(
                f"the token exceeded requests_per_second={limit.requests_per_second} and "
                f"burst_size={limit.burst_size} for {kind} requests"
            )
        self._buckets[key] = remaining - 1, now
        self._buckets.move_to_end(key)
        if len(self._buckets) > MAX_BUCKET_COUNT:
            self._buckets.popitem(last=False)
