"""The leader needs several visits to learn a longer route. See journal/step-deadline.md."""

import pytest

from guildhall.testing.simulator.run import run_seed


# Another processor's rounding can change a verdict, and with it the seed's order of events.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the timeouts still follow the earlier route")
def test_member_whose_round_trip_has_just_grown_tenfold_misses_no_step():
    assert run_seed(7000507).violation is None
