"""When a request to a node is hedged, and when a step closes without it. See journal/step-deadline.md.

A visit that waits for a core is slow, but the others keep finishing meanwhile. A node that has stopped also
leaves a ping unanswered. So a node counts as stopped once the step has lasted its expected duration, and for
some time neither its pong has arrived nor another visit has finished. That time has two lengths:

| Length | Follows | Applies |
| --- | --- | --- |
| Grace period | The step's other visits | If the leader finds less than 1% of the step's visits overdue |
| Silence timeout | The typical visit, and the longest recent delay of any pong | Always |

A grace period may skip a healthy node, and a silence timeout should never. A request also ends with its own
timeout, which min_deadline_seconds bounds from below, and a visit's attempts share one deadline.

A ping waits behind the data on a slow link, so a node that is transferring data is not silent, and its
timeout counts from its latest data. See journal/slow-links.md.
"""

import math
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from guildhall.scheduling.durations import MAX_ROUND_TRIP_SECONDS
from guildhall.wire.step_messages import StartStep

# A step closes after the grace period without at most one of this many visits, including those of
# COUNTED_STEP_COUNT earlier steps.
VISITS_PER_OVERDUE_VISIT = 110
COUNTED_STEP_COUNT = 2
# The grace period is this many times one visit's share of the time. Nodes then cost the same fraction of the
# time in a cooperative of any size, because their failures are in proportion to their number.
GRACE_VISIT_COUNT = 150
# A node that has missed a step only briefly is not overdue in this many visits, so jitter costs it few.
EXEMPT_VISIT_COUNT = 48
# A worker pings its last visits, which are the inverse of this of all.
TAIL_DIVISOR = 8
# Among those, a node fails after this many silence timeouts if the others answer pings while they compute.
TAIL_SILENCE_COUNT = 2
# In expected visits. A split visit has two requests, so each takes about half of one.
LOCAL_HEDGE_FACTOR = 1.25
SPLIT_HEDGE_FACTOR = 1.0
HEDGE_MARGIN_SECONDS = 0.005
# A ping precedes the request if the round trip is this fraction of the visit, or if the node is protected.
MIN_LINK_FRACTION = 0.2
# Its answer may take this many of the node's shortest pings, and this quantile of the recent delays of such
# answers. A needless hedge costs one visit, and a late one delays all of them.
PONG_HEDGE_FACTOR = 1.25
PONG_DELAY_QUANTILE = 0.97
PONG_HISTORY_LENGTH = 128
# A node that has answered it is probably queued, and a hedge would lengthen the queue.
RESPONSIVE_HEDGE_FACTOR = 2.0
# A request fails once it exceeds the expected visit by min_deadline_seconds, and by this many typical visits
# of its size.
TIMEOUT_FACTOR = 3.0
# Stands in for the round trip of a member without an estimate.
UNKNOWN_ROUND_TRIP_SECONDS = 0.25
MIN_TOLERANCE_SECONDS = 0.1
MAX_RECOVERY_SECONDS = 1.0
REQUEST_PING_INTERVAL_SECONDS = 0.25
# A ping may wait for the transfer of a request, and its answer for that of a reply.
SILENCE_ROUND_TRIP_COUNT = 2
# A request may take this multiple of its member's ReplyDuration.
REPLY_DURATION_FACTOR = 1.5
# A visit whose transfer progresses may take this multiple. The whole model is as large as five deltas.
TRANSFER_DURATION_FACTOR = 5.0
# Both extend max_deadline_seconds by at most this multiple of it, to stay within the leader's stall timeout.
MAX_EXTENSION_FACTOR = 2.0


class ReplyDuration(NamedTuple):
    # For which the node computed.
    busy_seconds: float = 0.0
    # From the request to the reply, or 0 if no transfer was slow enough to report its progress.
    transfer_seconds: float = 0.0


class Timers(NamedTuple):
    expected_seconds: float
    # The part of it that is spent between the hosts. Infinite if it is unknown.
    round_trip_seconds: float
    hedge_seconds: float
    timeout_seconds: float
    # For the answer to a ping. Infinite if timeout_seconds would expire first.
    silence_seconds: float
    # A node whose request has failed is not visited until it answers a ping within this time.
    readmission_seconds: float
    # A node is avoided while its pings take this much longer than a sibling's.
    tolerance_seconds: float
    # For the answer to a ping that precedes its request, at any distance. It also extends silence_seconds for
    # a node whose last failure was brief.
    long_silence_seconds: float
    typical_seconds: float
    # Transfers extend a visit up to this.
    max_visit_seconds: float
    # See ReplyDuration.
    transfer_seconds: float

    @property
    def recovery_seconds(self) -> float:
        """A member is skipped for its failed nodes only once they have had this time to answer a ping."""
        seconds = min(self.typical_seconds / TAIL_DIVISOR, MAX_RECOVERY_SECONDS)
        return seconds if seconds >= MIN_TOLERANCE_SECONDS else 0.0

    @property
    def repeated_silence_seconds(self) -> float:
        """Replaces silence_seconds if the node's previous pong has exceeded that."""
        return REQUEST_PING_INTERVAL_SECONDS + SILENCE_ROUND_TRIP_COUNT * self.round_trip_seconds

    @property
    def ping_interval_seconds(self) -> float:
        return REQUEST_PING_INTERVAL_SECONDS if self.silence_seconds < math.inf else math.inf

    @property
    def is_distance_unknown(self) -> bool:
        return self.round_trip_seconds == math.inf

    @property
    def is_link_bound(self) -> bool:
        return MIN_LINK_FRACTION * self.expected_seconds < self.round_trip_seconds < math.inf

    def compute_stall_seconds(self, elapsed_seconds: float) -> float:
        """Return the longest interval without data in a transfer that has progressed for elapsed_seconds.

        TCP doubles its timeout with each consecutive loss, and a longer transfer has longer series of them.
        """
        return max(self.readmission_seconds, min(elapsed_seconds, self.long_silence_seconds))


class PongDelays:
    """By how much the pings ahead of a worker's requests exceed their nodes' shortest pings."""

    def __init__(self) -> None:
        self._history: deque[float] = deque(maxlen=PONG_HISTORY_LENGTH)
        self._max_seconds = math.inf

    def record_delay(self, seconds: float) -> None:
        self._history.append(seconds)

    def start_step(self) -> None:
        if len(self._history) * (1 - PONG_DELAY_QUANTILE) >= 1:
            self._max_seconds = sorted(self._history)[int(PONG_DELAY_QUANTILE * len(self._history))]

    def compute_hedge_seconds(self, least_ping_seconds: float) -> float:
        return PONG_HEDGE_FACTOR * least_ping_seconds + self._max_seconds + HEDGE_MARGIN_SECONDS


@dataclass
class StepProgress:
    """Of one worker's visits in one step."""

    start_time: float = math.inf
    finish_time: float = -math.inf
    # Of the latest visit whose node answered no ping promptly. A silent node may then be queued too.
    silent_finish_time: float = -math.inf
    # Both are set once only the last visits are running, if the step can close early.
    tail_time: float = math.inf
    grace_seconds: float = math.inf
    is_closed: bool = False


class TimerSettings:
    """Outlives epochs, and uses the previous leader's estimates until a new leader has its own.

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
        # The current plan, followed by the last one with estimates of an earlier epoch.
        self._plans: list[StartStep] = []

    def start_step(self, plan: StartStep) -> None:
        earlier_plans = [each for each in self._plans if each.key.epoch != plan.key.epoch]
        self._plans = [plan, *[each for each in earlier_plans if each.typical_visit_seconds][:1]]
        self.is_measured |= plan.typical_visit_seconds > 0
        if self.is_measured:
            self._typical_seconds = plan.typical_visit_seconds or self._typical_seconds
            self._typical_size = plan.typical_visit_size or self._typical_size
        else:
            self._typical_seconds = plan.batch_size * self._sample_seconds

    def record_half_of_visits(self, elapsed_seconds: float) -> None:
        """Call this if not is_measured, when half of the worker's visits of the step have finished."""
        self._typical_seconds = elapsed_seconds

    def compute_grace_seconds(self, elapsed_seconds: float) -> float:
        """elapsed_seconds is the time that all but the last visits of this worker took."""
        return self._plans[0].grace_fraction * max(elapsed_seconds, self._typical_seconds)

    def compute_timers(
        self, member_index: int, *, is_local: bool, reply_duration: ReplyDuration | None = None
    ) -> Timers:
        typical_seconds, plan = self._typical_seconds, self._plans[0]
        expected_seconds, round_trip_seconds = next(
            (
                (each.visit_seconds[member_index], each.round_trip_seconds[member_index])
                for each in self._plans
                if each.visit_seconds.get(member_index)
            ),
            (typical_seconds + UNKNOWN_ROUND_TRIP_SECONDS, math.inf),
        )
        size_factor = max(1.0, plan.visit_sizes[member_index] / self._typical_size)
        scaled_seconds = size_factor * typical_seconds
        timeout_seconds = max(self._max_deadline_seconds, (1 + TIMEOUT_FACTOR) * scaled_seconds)
        reply_duration = reply_duration or ReplyDuration()
        limit_seconds = timeout_seconds + MAX_EXTENSION_FACTOR * self._max_deadline_seconds
        # No step waits longer for a member that would miss the limit too.
        extended_busy_seconds, extended_transfer_seconds = (
            min(factor * seconds, limit_seconds) if seconds < limit_seconds else 0.0
            for factor, seconds in (
                (REPLY_DURATION_FACTOR, reply_duration.busy_seconds),
                (TRANSFER_DURATION_FACTOR, reply_duration.transfer_seconds),
            )
        )
        max_visit_seconds = max(timeout_seconds, extended_busy_seconds, extended_transfer_seconds)
        timeout_seconds = max(timeout_seconds, extended_busy_seconds)
        if self.is_measured:
            slack_seconds = max(
                self._min_deadline_seconds, TIMEOUT_FACTOR * scaled_seconds, extended_busy_seconds
            )
            timeout_seconds = min(timeout_seconds, expected_seconds + slack_seconds)
        hedge_factor = LOCAL_HEDGE_FACTOR if is_local else SPLIT_HEDGE_FACTOR
        transfer_seconds = SILENCE_ROUND_TRIP_COUNT * size_factor * round_trip_seconds
        readmission_seconds = self._min_deadline_seconds + (
            transfer_seconds if transfer_seconds < math.inf else 0
        )
        silence_seconds = max(plan.silence_seconds, plan.silence_fraction * self._min_deadline_seconds)
        silence_seconds = min(silence_seconds, self._min_deadline_seconds) + transfer_seconds
        if REQUEST_PING_INTERVAL_SECONDS + silence_seconds >= timeout_seconds:
            silence_seconds = math.inf
        return Timers(
            expected_seconds,
            round_trip_seconds,
            min(hedge_factor * expected_seconds + HEDGE_MARGIN_SECONDS, timeout_seconds),
            timeout_seconds,
            silence_seconds,
            min(readmission_seconds, timeout_seconds),
            2 * typical_seconds + MIN_TOLERANCE_SECONDS,
            MAX_ROUND_TRIP_SECONDS + MIN_TOLERANCE_SECONDS + max(self._min_deadline_seconds, typical_seconds),
            typical_seconds,
            max_visit_seconds,
            reply_duration.transfer_seconds,
        )


def compute_grace_fraction(visit_count: int) -> float:
    return GRACE_VISIT_COUNT / visit_count if visit_count > VISITS_PER_OVERDUE_VISIT else 0.0


class StepCloser:
    """The leader's part. A node that was only paused can also miss the next steps, so those count it too."""

    def __init__(self) -> None:
        # By step, the visits without which it closed.
        self._counts: dict[int, int] = {}

    def can_close_step(self, step: int, completed_count: int, overdue_count: int) -> bool:
        self._counts = {key: self._counts.get(key, 0) for key in range(step - COUNTED_STEP_COUNT, step)}
        if (overdue_count + sum(self._counts.values())) * VISITS_PER_OVERDUE_VISIT > completed_count:
            return False
        self._counts[step] = overdue_count
        return True
