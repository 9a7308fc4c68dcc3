import pytest

from guildhall.api.overload import MAX_REFUSAL_DELAY_SECONDS, MAX_REFUSALS_PER_SECOND, RefusalPacer


def test_refusals_are_spread_out_up_to_the_longest_delay_and_only_during_a_flood():
    pacer = RefusalPacer()
    delays = [pacer.reserve_delay(now=0.0) for _ in range(20 * MAX_REFUSALS_PER_SECOND)]
    assert delays[0] == 1
    assert delays[2 * MAX_REFUSALS_PER_SECOND] == pytest.approx(3)
    assert max(delays) == MAX_REFUSAL_DELAY_SECONDS
    assert pacer.reserve_delay(now=MAX_REFUSAL_DELAY_SECONDS) == 1
