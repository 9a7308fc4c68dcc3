"""A connection's first upload is slow, and a member that mostly vetoes has few later ones."""

import numpy as np
import pytest

from guildhall.scheduling.durations import MIN_DISTANT_SECONDS, DurationEstimate, Visits

ONES = np.ones(4, np.int64)
SLOW_START = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the latest uploads give the distance"
)


@pytest.mark.parametrize("first_upload_seconds", [0.045, pytest.param(0.2, marks=SLOW_START)])
def test_first_uploads_of_its_nodes_do_not_make_a_nearby_member_distant(first_upload_seconds):
    estimate = DurationEstimate()
    estimate.add_members(4)
    for step in range(48):
        has_update = np.array([step % 16 == 0, True, True, True])
        round_trips = np.array([first_upload_seconds if has_update[0] else 0.03, 0.045, 0.045, 0.045])
        node_indexes = np.array([4 + step // 16, 1, 2, 3])
        visits = Visits(
            np.arange(4),
            0 * ONES,
            ONES,
            32 * ONES,
            round_trips + 0.01,
            round_trips,
            1,
            node_indexes,
            has_update,
        )
        estimate.record_step(visits, 0.06)

    assert estimate.round_trip_seconds[0] < MIN_DISTANT_SECONDS
