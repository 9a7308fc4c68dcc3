"""When the next step may begin: pipeline depth and step rate. No I/O."""

import math
from collections import deque

from guildhall.config import OrchestratorConfig
from guildhall.orchestrator.step import Plan

# Depth delays profile edits and increases the cost of a rollback, so it is limited to this much work.
TARGET_LATENCY_SECONDS = 1.5
# One step is scored while the next is traversed; with fewer, scorers are idle during every traversal.
MIN_UNSCORED_STEPS = 2
# Scored steps that may wait for the ledger without counting toward MIN_UNSCORED_STEPS.
MAX_COMMITTING_STEPS = 2
# Limits the rate of steps that are aborted or apply no update.
UNPRODUCTIVE_INTERVAL_SECONDS = 0.2
RATE_WINDOW_SIZE = 12
# The stall timeout is a multiple of the longest recent interval between two results of any workers.
STALL_FACTOR = 10.0
MIN_STALL_TIMEOUT_SECONDS = 60.0
UNMEASURED_STALL_TIMEOUT_SECONDS = 300.0


class Pacer:
    """Outlives epochs, so that repeated aborts obey the rate limit too."""

    def __init__(self, config: OrchestratorConfig) -> None:
        # A plan is sent while at most this many earlier steps are unreduced. It covers the plan's transit.
        self.max_steps_ahead = 2 if config.topology.spans_regions else 1
        self._config = config
        self._begin_time = -math.inf
        self._is_productive = False
        self._completion_times: deque[float] = deque(maxlen=RATE_WINDOW_SIZE)
        # The longest interval between results before each recent completion, and since the last one.
        self._result_intervals = deque([0.0], maxlen=RATE_WINDOW_SIZE)
        self._consecutive_stall_count = 0

    @property
    def stall_timeout_seconds(self) -> float:
        """A connected worker with outstanding results has failed if no result arrives for this long."""
        is_measured = len(self._result_intervals) > 1
        min_seconds = MIN_STALL_TIMEOUT_SECONDS if is_measured else UNMEASURED_STALL_TIMEOUT_SECONDS
        timeout_seconds = max(min_seconds, STALL_FACTOR * max(self._result_intervals))
        return timeout_seconds * (1 << self._consecutive_stall_count)

    def record_result_interval(self, interval_seconds: float) -> None:
        self._result_intervals[-1] = max(self._result_intervals[-1], interval_seconds)

    def record_plan(self, plan: Plan) -> None:
        """After a large increase of the quotas, the next result takes much longer than the recent ones."""
        if plan.message.typical_visit_size:
            size_factor = int(plan.visit_sizes.max()) / plan.message.typical_visit_size
            self.record_result_interval(size_factor * plan.message.typical_visit_seconds)

    def record_begin(self, now: float) -> None:
        self._begin_time = now

    def record_reduction(self, *, is_productive: bool) -> None:
        """Note that a step has all of its entries, and whether it applied an update."""
        self._is_productive = is_productive

    def record_abort(self) -> None:
        """Return to the minimum depth: later traversals would preempt the scoring of the first new step."""
        self._is_productive = False
        self._completion_times.clear()

    def record_completion(self, now: float) -> None:
        self._completion_times.append(now)
        self._result_intervals.append(0.0)
        self._consecutive_stall_count = 0

    def record_stall(self) -> None:
        """Double the timeout, so that a model whose steps take longer than it still trains."""
        self._consecutive_stall_count += 1

    def get_next_begin_time(self) -> float:
        interval_seconds = 0.0 if self._is_productive else UNPRODUCTIVE_INTERVAL_SECONDS
        return self._begin_time + max(interval_seconds, self._config.min_step_interval_seconds)

    def has_capacity(self, unreduced_count: int, unscored_count: int, scored_count: int) -> bool:
        """Return whether another step may begin. unscored_count includes unreduced_count."""
        steps_in_flight = unscored_count + scored_count
        latency_depth = self._get_latency_depth()
        spans_regions = self._config.topology.spans_regions
        # Beginning a step before its parent is reduced delays edits by that long, so it needs short steps.
        max_unreduced_count = 0
        if spans_regions or steps_in_flight < latency_depth:
            max_unreduced_count = self.max_steps_ahead + 1
        min_depth = (
            MIN_UNSCORED_STEPS
            + spans_regions * self.max_steps_ahead
            + min(scored_count, MAX_COMMITTING_STEPS)
        )
        depth = min(
            max(latency_depth, min_depth, self._config.min_steps_in_flight), self._config.max_steps_in_flight
        )
        return unreduced_count <= max_unreduced_count and steps_in_flight < depth

    def _get_latency_depth(self) -> int:
        """Apply Little's law: depth is latency times the rate at which steps complete."""
        times = self._completion_times
        if len(times) < RATE_WINDOW_SIZE or times[-1] == times[0]:
            return 0
        return int(TARGET_LATENCY_SECONDS * (len(times) - 1) / (times[-1] - times[0]))
