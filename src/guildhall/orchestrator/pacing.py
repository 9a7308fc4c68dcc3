"""When the next step may begin: pipeline depth and step rate. No I/O."""

import math
from collections import deque

from guildhall.config import OrchestratorConfig

# Depth delays profile edits and increases the cost of a rollback, so it is limited to this much work.
TARGET_LATENCY_SECONDS = 1.5
# One step is scored while the next is traversed; with fewer, scorers are idle during every traversal.
MIN_UNSCORED_STEPS = 2
# Scored steps that may wait for the ledger without counting toward MIN_UNSCORED_STEPS.
MAX_COMMITTING_STEPS = 2
# Limits the rate of steps that are aborted or apply no update.
UNPRODUCTIVE_INTERVAL_SECONDS = 0.2
RATE_WINDOW_SIZE = 12
INITIAL_STALL_TIMEOUT_SECONDS = 60.0


class Pacer:
    """Outlives epochs, so that repeated aborts obey the rate limit too."""

    def __init__(self, config: OrchestratorConfig) -> None:
        # A connected worker with outstanding results has failed if it sends none for this long.
        self.stall_timeout_seconds = INITIAL_STALL_TIMEOUT_SECONDS
        self._config = config
        self._begin_time = -math.inf
        self._is_productive = False
        self._completion_times: deque[float] = deque(maxlen=RATE_WINDOW_SIZE)

    def record_begin(self, now: float) -> None:
        self._begin_time = now

    def record_outcome(self, *, is_productive: bool) -> None:
        """Note whether a step applied an update."""
        self._is_productive = is_productive

    def record_abort(self) -> None:
        """Return to the minimum depth: later traversals would preempt the scoring of the first new step."""
        self._is_productive = False
        self._completion_times.clear()

    def record_completion(self, now: float) -> None:
        self._completion_times.append(now)

    def record_stall(self) -> None:
        """Double the timeout, so that a model whose steps take longer than it still trains."""
        self.stall_timeout_seconds *= 2

    def get_next_begin_time(self) -> float:
        interval_seconds = 0.0 if self._is_productive else UNPRODUCTIVE_INTERVAL_SECONDS
        return self._begin_time + max(interval_seconds, self._config.min_step_interval_seconds)

    def get_depth_limit(self, scored_count: int, max_staleness: int) -> int:
        """Return how many steps may be in flight, of which scored_count only wait to be committed."""
        # Across regions, one more step is in its begin transaction.
        unscored_count = MIN_UNSCORED_STEPS + max_staleness + self._config.topology.spans_regions
        depth = max(self._get_latency_depth(), unscored_count + min(scored_count, MAX_COMMITTING_STEPS))
        return min(max(depth, self._config.min_steps_in_flight), self._config.max_steps_in_flight)

    def can_begin_early(self, steps_in_flight: int) -> bool:
        """Return whether a step may begin during its parent's traversal, which delays edits by that long."""
        return self._config.topology.spans_regions or steps_in_flight < self._get_latency_depth()

    def _get_latency_depth(self) -> int:
        """Apply Little's law: depth is latency times the rate at which steps complete."""
        times = self._completion_times
        if len(times) < RATE_WINDOW_SIZE or times[-1] == times[0]:
            return 0
        return int(TARGET_LATENCY_SECONDS * (len(times) - 1) / (times[-1] - times[0]))
