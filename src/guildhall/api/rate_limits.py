"""Request rate limits of one server, per API token or client address. No I/O."""

from collections import OrderedDict
from collections.abc import Hashable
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
ANONYMOUS_LIMIT = RateLimit(20, 300)


class RateLimiter:
    """Token buckets. Evicting the least recently used bucket refills it."""

    def __init__(self) -> None:
        # The remaining requests, and the time at which they were counted.
        self._buckets: OrderedDict[Hashable, tuple[float, float]] = OrderedDict()

    def admit_request(self, caller: TokenIssued, kind: RequestKind, now: float) -> None:
        """Count one request at the monotonic time now, or raise RateLimitError."""
        limit = (STAFF_LIMITS if caller.member_id is None else MEMBER_LIMITS)[kind]
        self._count_request((caller.token_sha256, kind), limit, now, f"the token's {kind} requests")

    def admit_anonymous_request(self, address: str, now: float) -> None:
        description = f"the requests from address={address} without a valid token"
        self._count_request(address, ANONYMOUS_LIMIT, now, description)

    def _count_request(self, key: Hashable, limit: RateLimit, now: float, description: str) -> None:
        remaining, update_time = self._buckets.get(key, (limit.burst_size, now))
        remaining = min(limit.burst_size, remaining + (now - update_time) * limit.requests_per_second)
        if remaining < 1:
            raise RateLimitError(
                f"{description} exceeded requests_per_second={limit.requests_per_second} and "
                f"burst_size={limit.burst_size}"
            )
        self._buckets[key] = remaining - 1, now
        self._buckets.move_to_end(key)
        if len(self._buckets) > MAX_BUCKET_COUNT:
            self._buckets.popitem(last=False)
