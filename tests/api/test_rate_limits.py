import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from guildhall.accounting.control.events import TokenIssued
from guildhall.api import rate_limits
from guildhall.api.rate_limits import (
    BULK_BURST_CPU_SECONDS_PER_MEMBER,
    MEMBER_LIMITS,
    QueueFullError,
    RequestQueues,
)
from guildhall.errors import NotFoundError, RateLimitError
from guildhall.ledger.request_cost import add_cost
from tests.support.coroutines import run_async

CALLER = TokenIssued("a" * 64, "member", "member-000")
LIMIT = MEMBER_LIMITS["read"]


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(rate_limits, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


async def run_request(queues, cost_seconds, caller=CALLER, kind="read"):
    async with queues.get_queue(caller, kind).run_request(max_wait_seconds=0):
        add_cost(cost_seconds)


@run_async
async def test_expensive_request_is_repaid_before_the_next_one_runs(clock):
    queues = RequestQueues()
    await run_request(queues, 0)
    clock.now = 3600
    await run_request(queues, LIMIT.burst_cpu_seconds + 10 * LIMIT.cpu_seconds_per_second)
    clock.now += 9.9
    with pytest.raises(RateLimitError, match="member_id='member-000' exceed cpu_seconds_per_second"):
        await run_request(queues, 0)
    clock.now += 0.2
    await run_request(queues, 0)


@run_async
async def test_throttling_applies_to_all_tokens_of_a_member_and_to_no_other_member_or_kind():
    queues = RequestQueues()
    await run_request(queues, 100)
    for role in "member", "enrollment":
        with pytest.raises(RateLimitError):
            await run_request(queues, 0, TokenIssued("b" * 64, role, CALLER.member_id))
    await run_request(queues, 0, TokenIssued("c" * 64, "member", "member-001"))
    await run_request(queues, 0, kind="edit")


@run_async
async def test_failed_request_is_charged_for_the_tasks_that_outlive_it():
    async def load_value():
        add_cost(100)

    queue = RequestQueues().get_queue(CALLER, "read")
    with pytest.raises(NotFoundError):
        async with queue.run_request(0):
            task = asyncio.create_task(load_value())
            raise NotFoundError
    await task
    assert queue.is_throttled


@run_async
async def test_concurrent_requests_cannot_all_start_before_the_first_is_charged():
    async def run_slow_request():
        async with queue.run_request(0):
            await asyncio.sleep(0)
            add_cost(100)

    queue = RequestQueues().get_queue(CALLER, "read")
    outcomes = await asyncio.gather(*(run_slow_request() for _ in range(64)), return_exceptions=True)
    assert outcomes.count(None) == LIMIT.max_running_count


def test_pending_requests_are_bounded():
    queue = RequestQueues().get_queue(CALLER, "read")
    for _ in range(2):
        with contextlib.ExitStack() as stack:
            for _ in range(LIMIT.max_pending_count):
                stack.enter_context(queue.admit_request())
            with pytest.raises(QueueFullError):
                stack.enter_context(queue.admit_request())


@run_async
async def test_burst_of_bulk_requests_grows_with_the_cooperative():
    member_counts = [4]
    queues = RequestQueues(lambda: member_counts[-1])
    async with queues.get_queue(CALLER, "bulk").run_request(max_wait_seconds=0):
        add_cost(1000)
    assert queues.get_queue(CALLER, "bulk").is_throttled
    member_counts.append(round(1001 / BULK_BURST_CPU_SECONDS_PER_MEMBER))
    assert not queues.get_queue(CALLER, "bulk").is_throttled
