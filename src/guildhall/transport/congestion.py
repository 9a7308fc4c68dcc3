"""Which peers get a longer idle timeout, because they are likely to be silent but alive. No I/O."""

import math
from collections import defaultdict, deque

# A congested peer's timeout is this multiple of the ordinary one. A longer silence is a failure, not a stall.
CONGESTED_TIMEOUT_FACTOR = 4
# A peer is congested while this many of its stalls have ended within the window. One stall may be a pause.
MIN_STALL_COUNT = 2
STALL_WINDOW_SECONDS = 60.0
# A recovery that commits nothing for this many timeouts is no longer a cause of stalls.
MAX_RECOVERY_TIMEOUT_COUNT = 10


class CongestionDetector:
    """Outlives connections. A stall is a silence beyond timeout_seconds that ends before the longer timeout.

    No timeout is extended while fewer than min_peer_count peers are congested, except during a recovery: the
    first step after a failure opens connections and fills caches, and a timeout would only repeat that work.
    """

    def __init__(self, timeout_seconds: float, min_peer_count: int = 1) -> None:
        self._max_extension_seconds = (CONGESTED_TIMEOUT_FACTOR - 1) * timeout_seconds
        self._timeout_seconds = timeout_seconds
        self.min_peer_count = min_peer_count
        self._recovery_deadline = -math.inf
        # A peer that has been silent since before this time may be the cause of the recovery.
        self._min_data_time = math.inf
        self._data_times: dict[str, float] = {}
        # By peer name: when its current silence exceeded timeout_seconds, and when its latest stalls ended.
        self._timeout_times: dict[str, float] = {}
        self._stall_times: defaultdict[str, deque[float]] = defaultdict(lambda: deque(maxlen=MIN_STALL_COUNT))

    def start_recovery(self, now: float) -> None:
        self._recovery_deadline = now + MAX_RECOVERY_TIMEOUT_COUNT * self._timeout_seconds
        self._min_data_time = now - self._timeout_seconds / 2

    def end_recovery(self) -> None:
        self._recovery_deadline = -math.inf

    def is_recovering(self, now: float) -> bool:
        return now < self._recovery_deadline

    def record_silence(self, name: str, now: float) -> None:
        """Note that the peer has sent nothing for at least timeout_seconds."""
        self._timeout_times.setdefault(name, now)

    def record_data(self, name: str, now: float) -> None:
        """Note that data has arrived from the peer, on the same connection or on a new one."""
        self._data_times[name] = now
        timeout_time = self._timeout_times.pop(name, None)
        if timeout_time is not None and now - timeout_time <= self._max_extension_seconds:
            self._stall_times[name].append(now)

    def get_timeout_factor(self, name: str, now: float) -> int:
        congested_names = [
            each
            for each, times in self._stall_times.items()
            if len(times) == MIN_STALL_COUNT and now - times[0] < STALL_WINDOW_SECONDS
        ]
        is_extended = name in congested_names and len(congested_names) >= self.min_peer_count
        is_extended |= self.is_recovering(now) and self._data_times.get(name, -math.inf) > self._min_data_time
        return CONGESTED_TIMEOUT_FACTOR if is_extended else 1
