import asyncio

import pytest

from guildhall.api.overload import (
    MAX_REFUSAL_DELAY_SECONDS,
    MAX_REFUSALS_PER_SECOND,
    MAX_WAITING_READS,
    OverloadError,
    ReadAdmission,
    RefusalPacer,
)
from tests.support.coroutines import run_async


def test_refusals_are_spread_out_up_to_the_longest_delay_and_only_during_a_flood():
    pacer = RefusalPacer()
    delays = [pacer.reserve_delay(now=0.0) for _ in range(20 * MAX_REFUSALS_PER_SECOND)]
    assert delays[0] == 1
    assert delays[2 * MAX_REFUSALS_PER_SECOND] == pytest.approx(3)
    assert max(delays) == MAX_REFUSAL_DELAY_SECONDS
    assert pacer.reserve_delay(now=MAX_REFUSAL_DELAY_SECONDS) == 1


@run_async
async def test_flood_does_not_refuse_another_members_only_read():
    is_available = asyncio.Event()
    admission = ReadAdmission(is_available.wait)
    # Each flooding member has 4 pending reads.
    pending_counts = [*(1 + index % 4 for index in range(MAX_WAITING_READS)), 1, 2]
    reads = asyncio.gather(*map(admission.read_view, pending_counts), return_exceptions=True)
    await asyncio.sleep(0)
    is_available.set()
    assert [isinstance(result, OverloadError) for result in (await reads)[-2:]] == [False, True]
