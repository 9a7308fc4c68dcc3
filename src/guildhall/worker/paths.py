"""Chooses between split and local visits for one member, from their measured durations. No I/O."""

from collections import deque

HISTORY_LENGTH = 8
# A local visit moves more bytes and repeats the trunk's pass, so it must be faster by this much.
MIN_LOCAL_GAIN_SECONDS = 0.025
# One visit in this many measures the other path again, if that could change the choice.
TRIAL_INTERVAL = 64


class PathChooser:
    """Compares the shortest recent durations, because the others include the worker's own queueing."""

    def __init__(self) -> None:
        self._split_seconds: deque[float] = deque(maxlen=HISTORY_LENGTH)
        self._local_seconds: deque[float] = deque(maxlen=HISTORY_LENGTH)
        self._visit_count = 0

    def record_visit(self, duration_seconds: float, *, is_local: bool) -> None:
        (self._local_seconds if is_local else self._split_seconds).append(duration_seconds)

    def choose_local_visit(self, round_trip_seconds: float) -> bool:
        """Return whether the next visit is local. It can save at most round_trip_seconds."""
        if round_trip_seconds < MIN_LOCAL_GAIN_SECONDS or not self._split_seconds:
            return False
        if len(self._local_seconds) < HISTORY_LENGTH // 2:
            return True
        self._visit_count += 1
        local_seconds = min(self._local_seconds) + MIN_LOCAL_GAIN_SECONDS
        if local_seconds < 2 * round_trip_seconds:
            return True
        is_trial = self._visit_count % TRIAL_INTERVAL == 0
        return (local_seconds < min(self._split_seconds)) != is_trial
