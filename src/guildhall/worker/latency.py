"""Hedging delays and deadlines, derived from each member's recent reply latencies."""

from collections import defaultdict, deque
from statistics import median_low

HISTORY_LENGTH = 9
# A request is hedged once it is clearly slower than its member's median, and exceeds the member's round trip
# by more than this quantile of the worker's latest exchanges do. That covers the queueing within every step.
RECENT_EXCHANGE_COUNT = 256
HEDGE_QUANTILE = 0.95
HEDGE_FACTOR = 1.25
HEDGE_MARGIN_SECONDS = 0.005
INITIAL_HEDGE_QUANTILE_SECONDS = 0.1
# Bounds the quantile relative to the typical latency. A start-up, pause or partition makes many replies late
# at once, which would otherwise disable hedging until they leave the history.
MAX_QUANTILE_RATIO = 6.0
DEADLINE_FACTOR = 4.0
# A member's history counts up to this much above the typical member's, which bounds how far one member can
# delay the others. The ratio matters for large models, whose latency is proportional to the quota.
MAX_EXCESS_LATENCY_SECONDS = 0.5
MAX_EXCESS_RATIO = 2.0
# A node that is merely computing answers a ping within this time, or within one typical visit.
PING_TIMEOUT_SECONDS = 0.4
# A request to a node that answers no ping either fails after this many typical visits.
MIN_DEADLINE_FACTOR = 2.0
# Stands in for the typical visit in a cluster's first step, until half of the worker's members have answered.
UNMEASURED_VISIT_SECONDS = 30.0
# Until a worker has its own history, it hedges after this many typical visits.
INITIAL_HEDGE_FACTOR = 3.0


class LatencyTracker:
    """All durations cover one request and its reply; a visit consists of two such exchanges."""

    def __init__(self, min_deadline_seconds: float, max_deadline_seconds: float) -> None:
        self._min_deadline_seconds = min_deadline_seconds
        self._max_deadline_seconds = max_deadline_seconds
        self._histories: defaultdict[str, deque[float]] = defaultdict(lambda: deque(maxlen=HISTORY_LENGTH))
        self._medians: dict[str, float] = {}
        self._round_trips: defaultdict[str, deque[float]] = defaultdict(lambda: deque(maxlen=HISTORY_LENGTH))
        self._min_round_trips: dict[str, float] = {}
        self._typical_seconds: float | None = None
        self._recent_latencies: deque[float] = deque(maxlen=RECENT_EXCHANGE_COUNT)
        self._quantile_seconds = INITIAL_HEDGE_QUANTILE_SECONDS
        # The cluster's typical visit, or 0 if it is unknown. Unlike _typical_seconds, no shard can skew it.
        self._visit_seconds = 0.0
        self._awaited_count = 0

    @property
    def is_measured(self) -> bool:
        return self._typical_seconds is not None

    @property
    def min_deadline_seconds(self) -> float:
        return max(self._min_deadline_seconds, MIN_DEADLINE_FACTOR * self._visit_seconds)

    @property
    def ping_timeout_seconds(self) -> float:
        return max(PING_TIMEOUT_SECONDS, self._visit_seconds)

    def start_step(self, typical_visit_seconds: float, awaited_count: int) -> None:
        """A new leader sends typical_visit_seconds=0, which keeps its predecessor's value."""
        self._visit_seconds = typical_visit_seconds or self._visit_seconds
        self._awaited_count = awaited_count

    def record_latency(self, member_id: str, latency_seconds: float) -> None:
        history = self._histories[member_id]
        history.append(latency_seconds)
        self._recent_latencies.append(max(0.0, latency_seconds - self.get_round_trip(member_id)))
        self._medians[member_id] = median_low(history)
        if latency_seconds < self.get_round_trip(member_id):
            self.record_round_trip(member_id, latency_seconds)

    def record_round_trip(self, member_id: str, round_trip_seconds: float) -> None:
        history = self._round_trips[member_id]
        history.append(round_trip_seconds)
        # The median of the exchanges bounds it, in case only a slow node has answered pings.
        self._min_round_trips[member_id] = min(*history, self._medians.get(member_id, 0.0))

    def get_round_trip(self, member_id: str) -> float:
        """Return the seconds that an exchange with the member takes without any computation, or 0."""
        return self._min_round_trips.get(member_id, 0.0)

    def update_typical_latency(self) -> None:
        if self._medians:
            self._typical_seconds = median_low(self._medians.values())
            latencies = sorted(self._recent_latencies)
            limit_seconds = max(MAX_QUANTILE_RATIO * self._typical_seconds, INITIAL_HEDGE_QUANTILE_SECONDS)
            self._quantile_seconds = min(latencies[int(HEDGE_QUANTILE * (len(latencies) - 1))], limit_seconds)

    def get_hedge_delay(self, member_id: str) -> float:
        """Return the seconds after which an unanswered request is repeated on a sibling node."""
        if self._typical_seconds is None:
            return max(INITIAL_HEDGE_QUANTILE_SECONDS, INITIAL_HEDGE_FACTOR * self._estimate_visit_seconds())
        queued_seconds = self.get_round_trip(member_id) + self._quantile_seconds
        expected_seconds = max(self._medians.get(member_id, 0.0), queued_seconds)
        return min(HEDGE_FACTOR * expected_seconds + HEDGE_MARGIN_SECONDS, self.get_deadline(member_id))

    def get_deadline(self, member_id: str) -> float:
        """Return the seconds after which an unanswered request fails."""
        if self._is_first_step_of_cluster():
            return max(self._max_deadline_seconds, DEADLINE_FACTOR * self._estimate_visit_seconds())
        typical_seconds = self._typical_seconds or self._visit_seconds
        excess_seconds = max(0.0, self._medians.get(member_id, float("inf")) - typical_seconds)
        max_excess_seconds = max(MAX_EXCESS_LATENCY_SECONDS, MAX_EXCESS_RATIO * self._visit_seconds)
        deadline = DEADLINE_FACTOR * (typical_seconds + min(excess_seconds, max_excess_seconds))
        bounded_seconds = min(max(deadline, self._min_deadline_seconds), self._max_deadline_seconds)
        return max(bounded_seconds, DEADLINE_FACTOR * self._visit_seconds)

    def get_silence_timeout(self) -> float:
        """Return the seconds after which a request fails if its node does not answer a ping either."""
        return self._max_deadline_seconds if self._is_first_step_of_cluster() else self.min_deadline_seconds

    def _is_first_step_of_cluster(self) -> bool:
        return not self.is_measured and not self._visit_seconds

    def _estimate_visit_seconds(self) -> float:
        if self._visit_seconds:
            return self._visit_seconds
        rank = max(0, self._awaited_count - 1) // 2
        return sorted(self._medians.values())[rank] if rank < len(self._medians) else UNMEASURED_VISIT_SECONDS
