"""Passes the leader's measurements to the standbys, so that a new leader has estimates. No I/O.

Without one, a step waits for the whole timeout of a member that has stopped, instead of closing early.
"""

from typing import Any

import numpy as np

from guildhall.scheduling.durations import DurationEstimate, Visits
from guildhall.wire.step_messages import MeasuredVisits

# The arrays of Visits. Their types in the message are narrower than those in memory.
_VISIT_DTYPE = np.dtype(
    [
        ("member_indexes", "<u4"),
        ("worker_indexes", "<u2"),
        ("periods", "<u4"),
        ("quotas", "<u4"),
        ("visit_seconds", "<f4"),
        ("round_trip_seconds", "<f4"),
        ("round_trip_counts", "u1"),
        ("node_indexes", "<i4"),
        ("has_update", "?"),
        ("has_near_ping", "?"),
        ("has_transfer", "?"),
    ]
)
_MEMORY_DTYPES = {"u": np.int64, "i": np.int64, "f": np.float64, "b": np.bool_}


def encode_visits(visits: Visits, step_seconds: float | None) -> MeasuredVisits:
    """The arguments are those of DurationEstimate.record_step."""
    rows = np.empty(len(visits.member_indexes), _VISIT_DTYPE)
    for name in _VISIT_DTYPE.names or ():
        rows[name] = getattr(visits, name)
    return MeasuredVisits(rows.tobytes(), visits.pong_delay_seconds, step_seconds)


def replay_visits(message: MeasuredVisits, estimate: DurationEstimate) -> None:
    rows = np.frombuffer(message.rows, _VISIT_DTYPE)
    columns: dict[str, Any] = {
        name: rows[name].astype(_MEMORY_DTYPES[rows[name].dtype.kind]) for name in rows.dtype.names or ()
    }
    visits = Visits(**columns, pong_delay_seconds=message.pong_delay_seconds)
    estimate.add_members(int(visits.member_indexes.max(initial=-1)) + 1)
    estimate.record_step(visits, message.step_seconds)
