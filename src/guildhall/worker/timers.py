"""The two timers of a request to a node: after the first it is hedged, and after the second it fails. No I/O.

Both scale with the leader's estimate of the visit's duration, so they hold for any model, and the timeout
also with the visit's size. With a slow model, a step would then wait seconds for each absent node. So a node
is pinged during a long request, which also fails once the node is silent.
"""

import math
from typing import NamedTuple

from guildhall.formats.wire.step_messages import StartStep

# In expected visits. A split visit has two requests, so each takes about half of one.
LOCAL_HEDGE_FACTOR = 1.25
SPLIT_HEDGE_FACTOR = 1.0
HEDGE_MARGIN_SECONDS = 0.005
# A request fails once it exceeds the expected visit by min_deadline_seconds, and by this many typical visits
# of its size.
TIMEOUT_FACTOR = 3.0
# Stands in for the round trip of a member without an estimate.
UNKNOWN_ROUND_TRIP_SECONDS = 0.25
# A new leader has no estimates. Its first step hedges a member of period 1 after this many typical visits.
TAKEOVER_HEDGE_FACTOR = 2.0
MIN_TOLERANCE_SECONDS = 0.1
REQUEST_PING_INTERVAL_SECONDS = 0.25
# A ping may wait for the transfer of a request, and its answer for that of a reply.
SILENCE_ROUND_TRIP_COUNT = 2


class Timers(NamedTuple):
    hedge_seconds: float
    timeout_seconds: float
    # For the answer to a ping. Infinite, and no ping is sent, if timeout_seconds would expire first.
    silence_seconds: float
    # A node is avoided while its pings take this much longer than a sibling's.
    tolerance_seconds: float

    @property
    def ping_interval_seconds(self) -> float:
        return REQUEST_PING_INTERVAL_SECONDS if self.silence_seconds < math.inf else math.inf


class TimerSettings:
    """Outlives epochs, because a new leader has no estimates.

    sample_seconds bounds the time that one core needs for a sample. In a cluster's first step, the whole
    batch at that speed stands in for the typical visit, until record_half_of_visits replaces it.
    """

    def __init__(
        self, min_deadline_seconds: float, max_deadline_seconds: float, sample_seconds: float
    ) -> None:
        self.is_measured = False
        self._min_deadline_seconds = min_deadline_seconds
        self._max_deadline_seconds = max_deadline_seconds
        self._sample_seconds = sample_seconds
        self._typical_seconds = 0.0
        self._typical_size = math.inf
        self._is_takeover = False

    def start_step(self, plan: StartStep) -> None:
        self.is_measured |= plan.typical_visit_seconds > 0
        self._is_takeover = self.is_measured and not plan.typical_visit_seconds
        if self.is_measured:
            self._typical_seconds = plan.typical_visit_seconds or self._typical_seconds
            self._typical_size = plan.typical_visit_size or self._typical_size
        else:
            self._typical_seconds = plan.batch_size * self._sample_seconds

    def record_half_of_visits(self, elapsed_seconds: float) -> None:
        """Call this if not is_measured, when half of the worker's visits of the step have finished."""
        self._typical_seconds = elapsed_seconds

    def compute_timers(
        self, expected_seconds: float, round_trip_seconds: float, size: int, *, is_local: bool, period: int
    ) -> Timers:
        """The first three are the member's visit_seconds, round_trip_seconds and visit_sizes in StartStep."""
        typical_seconds = self._typical_seconds
        size_factor = max(1.0, size / self._typical_size)
        scaled_seconds = size_factor * typical_seconds
        expected_seconds = expected_seconds or typical_seconds + UNKNOWN_ROUND_TRIP_SECONDS
        hedge_factor = LOCAL_HEDGE_FACTOR if is_local else SPLIT_HEDGE_FACTOR
        timeout_seconds = max(self._max_deadline_seconds, (1 + TIMEOUT_FACTOR) * scaled_seconds)
        if self.is_measured:
            slack_seconds = max(self._min_deadline_seconds, TIMEOUT_FACTOR * scaled_seconds)
            timeout_seconds = min(timeout_seconds, expected_seconds + slack_seconds)
        hedge_seconds = hedge_factor * expected_seconds + HEDGE_MARGIN_SECONDS
        if self._is_takeover and period == 1:
            hedge_seconds = min(hedge_seconds, TAKEOVER_HEDGE_FACTOR * typical_seconds + HEDGE_MARGIN_SECONDS)
        transfer_seconds = SILENCE_ROUND_TRIP_COUNT * size_factor * round_trip_seconds
        silence_seconds = self._min_deadline_seconds + transfer_seconds
        if REQUEST_PING_INTERVAL_SECONDS + silence_seconds >= timeout_seconds:
            silence_seconds = math.inf
        tolerance_seconds = 2 * typical_seconds + MIN_TOLERANCE_SECONDS
        return Timers(
            min(hedge_seconds, timeout_seconds), timeout_seconds, silence_seconds, tolerance_seconds
        )
