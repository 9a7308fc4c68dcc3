"""Shares one server's capacity among members by the CPU time that their requests cause."""

import asyncio
import contextlib
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Literal, NamedTuple

from guildhall.accounting.control.events import TokenIssued
from guildhall.errors import RateLimitError
from guildhall.ledger.request_cost import attribute_cost

# See Traits.kind.
RequestKind = Literal["read", "edit", "write", "bulk"]

MAX_ADDRESS_COUNT = 16384
ANONYMOUS_REQUESTS_PER_SECOND = 20
ANONYMOUS_BURST_SIZE = 300


class CostLimit(NamedTuple):
    cpu_seconds_per_second: float
    burst_cpu_seconds: float
    # A cost is known only afterward, so this bounds the negative balance as well as the concurrent work.
    max_running_count: int
    # Includes the requests that wait, and those whose response is being sent.
    max_pending_count: int


MEMBER_LIMITS: dict[RequestKind, CostLimit] = {
    "read": CostLimit(0.15, 0.3, max_running_count=4, max_pending_count=64),
    "edit": CostLimit(0.15, 2.0, max_running_count=4, max_pending_count=64),
    "write": CostLimit(0.03, 1.0, max_running_count=4, max_pending_count=64),
    "bulk": CostLimit(0.1, 0.3, max_running_count=1, max_pending_count=16),
}
# A preview, a breakdown and an explanation compute every member's amount or standing. Bulk requests may
# therefore have a burst of this much per member of the cooperative, which suffices for one of each.
BULK_BURST_CPU_SECONDS_PER_MEMBER = 0.001
STAFF_LIMITS: dict[RequestKind, CostLimit] = {
    "read": CostLimit(0.5, 10.0, max_running_count=16, max_pending_count=256),
    "edit": MEMBER_LIMITS["edit"],
    "write": CostLimit(3.0, 20.0, max_running_count=128, max_pending_count=1024),
    "bulk": CostLimit(0.5, 10.0, max_running_count=4, max_pending_count=32),
}


class QueueFullError(RateLimitError):
    """The request was refused without waiting."""


class TokenBucket:
    """Refills at rate per second up to capacity. The balance may become negative."""

    def __init__(self, rate: float, capacity: float) -> None:
        self._rate = rate
        self._capacity = capacity
        self._balance = capacity
        self._update_time = time.monotonic()

    def get_balance(self) -> float:
        return min(self._capacity, self._balance + (time.monotonic() - self._update_time) * self._rate)

    def raise_capacity(self, capacity: float) -> None:
        """Credit the increase. A lower capacity has no effect."""
        if (increase := capacity - self._capacity) > 0:
            self.withdraw_amount(-increase)
            self._capacity = capacity

    def withdraw_amount(self, amount: float) -> None:
        self._balance = self.get_balance() - amount
        self._update_time = time.monotonic()


class RequestQueue:
    """The requests of one kind from one member, with any of its tokens, or from one staff role."""

    def __init__(self, description: str, limit: CostLimit) -> None:
        self._description = description
        self._limit = limit
        self._bucket = TokenBucket(limit.cpu_seconds_per_second, limit.burst_cpu_seconds)
        self._running_slots = asyncio.Semaphore(limit.max_running_count)
        # Without it, all running slots would start together each time the balance reaches zero.
        self._throttle_lock = asyncio.Lock()
        self.pending_count = 0

    @property
    def is_throttled(self) -> bool:
        return self._bucket.get_balance() < 0

    def raise_burst(self, cpu_seconds: float) -> None:
        self._bucket.raise_capacity(cpu_seconds)

    @contextlib.contextmanager
    def admit_request(self) -> Iterator[None]:
        """Count a request as pending during the block, or raise QueueFullError."""
        if self.pending_count >= self._limit.max_pending_count:
            raise QueueFullError(
                f"{self._description} exceed max_pending_count={self._limit.max_pending_count}"
            )
        self.pending_count += 1
        try:
            yield
        finally:
            self.pending_count -= 1

    @contextlib.asynccontextmanager
    async def run_request(self, max_wait_seconds: float) -> AsyncIterator[None]:
        """Wait for a slot and for a nonnegative balance, then charge the block's add_cost calls.

        Raises RateLimitError if the balance is still negative after max_wait_seconds.
        """
        deadline = time.monotonic() + max_wait_seconds
        async with (
            self._running_slots,
            self._throttle_lock if self.is_throttled else contextlib.nullcontext(),
        ):
            await self._wait_for_balance(deadline)
            with attribute_cost(self._bucket.withdraw_amount):
                yield

    async def _wait_for_balance(self, deadline: float) -> None:
        rate = self._limit.cpu_seconds_per_second
        while (balance := self._bucket.get_balance()) < 0:
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                raise RateLimitError(
                    f"{self._description} exceed cpu_seconds_per_second={rate}; send fewer or smaller ones"
                )
            # uvloop rounds a sleep below 1 ms to zero.
            await asyncio.sleep(min(-balance / rate, remaining_seconds) + 0.001)


class RequestQueues:
    def __init__(self, count_members: Callable[[], int] = lambda: 0) -> None:
        self._count_members = count_members
        self._queues: dict[tuple[str, RequestKind], RequestQueue] = {}

    def get_queue(self, caller: TokenIssued, kind: RequestKind) -> RequestQueue:
        owner = f"member_id={caller.member_id!r}" if caller.member_id else f"role={caller.role}"
        if (owner, kind) not in self._queues:
            limits = MEMBER_LIMITS if caller.member_id else STAFF_LIMITS
            self._queues[owner, kind] = RequestQueue(f"the {kind} requests of {owner}", limits[kind])
        queue = self._queues[owner, kind]
        if kind == "bulk":
            queue.raise_burst(BULK_BURST_CPU_SECONDS_PER_MEMBER * self._count_members())
        return queue


class AddressLimiter:
    """Limits the requests without a valid token. Evicting the least recently used bucket refills it."""

    def __init__(self) -> None:
        self._buckets: OrderedDict[str, TokenBucket] = OrderedDict()

    def admit_request(self, address: str) -> None:
        if address not in self._buckets:
            self._buckets[address] = TokenBucket(ANONYMOUS_REQUESTS_PER_SECOND, ANONYMOUS_BURST_SIZE)
        self._buckets.move_to_end(address)
        if len(self._buckets) > MAX_ADDRESS_COUNT:
            self._buckets.popitem(last=False)
        if self._buckets[address].get_balance() < 1:
            raise RateLimitError(
                f"the requests from address={address} without a valid token exceed "
                f"requests_per_second={ANONYMOUS_REQUESTS_PER_SECOND} and burst_size={ANONYMOUS_BURST_SIZE}"
            )
        self._buckets[address].withdraw_amount(1)
