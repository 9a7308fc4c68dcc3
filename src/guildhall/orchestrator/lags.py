"""Which members' visits start before their step, so that it need not wait for them. No I/O.

See journal/late-members.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.manifest import TrainingPolicy

HISTORY_LENGTH = 12
# Longer durations include queueing behind the step's other visits, which a lag would not avoid.
DURATION_QUANTILE = 0.25
# A visit that takes longer than this fraction of a step delays it.
MAX_STEP_FRACTION = 0.3
# A member lags only if it is this much slower than the slowest one for which the step must wait anyway.
MIN_DURATION_RATIO = 1.2
LATE_START_MARGIN = 0.15
MIN_GAIN_SECONDS = 0.015


class LagPlan(NamedTuple):
    """See StartStep."""

    lags: bytes
    spare_stale_share: float


class LagPlanner:
    """Outlives epochs. Its arrays are indexed by member index."""

    def __init__(self) -> None:
        # Each member's latest visit durations, padded with infinity.
        self._durations = np.zeros((0, HISTORY_LENGTH))
        self._visit_counts = np.zeros(0, np.int64)

    def record_visits(self, member_indexes: NDArray[np.integer], visit_seconds: NDArray[np.float64]) -> None:
        """A duration of 0 stands for no visit."""
        indexes = member_indexes[visit_seconds > 0]
        self._add_members(int(member_indexes.max(initial=0)) + 1)
        self._durations[indexes, self._visit_counts[indexes] % HISTORY_LENGTH] = visit_seconds[
            visit_seconds > 0
        ]
        self._visit_counts[indexes] += 1

    def plan_lags(
        self,
        quotas: NDArray[np.int64],
        policy: TrainingPolicy,
        step_seconds: float | None,
        erratic_indexes: Sequence[int] = (),
        allows_early_visits: bool = False,
    ) -> LagPlan:
        """Give the policy's stale share to the slowest members. step_seconds is None if it is unknown.

        The members in erratic_indexes count with their longest recent visit.
        """
        if not policy.max_staleness:
            return LagPlan(bytes(len(quotas)), 0.0)
        durations = np.where(quotas > 0, self._estimate_durations(len(quotas), erratic_indexes), 0.0)
        stale_limit = int(policy.max_stale_share * quotas.sum())
        order = np.argsort(-durations, kind="stable")
        fresh_indexes = order[np.cumsum(quotas[order]) > stale_limit]
        awaited_seconds = durations[fresh_indexes].max(initial=0.0)
        min_seconds = MIN_DURATION_RATIO * awaited_seconds + MIN_GAIN_SECONDS
        step_counts = durations / (step_seconds or min_seconds)
        # A visit that starts at the end of a step has that much less time.
        margin = LATE_START_MARGIN if allows_early_visits else -MAX_STEP_FRACTION
        lags = np.where(step_counts > MAX_STEP_FRACTION, np.ceil(step_counts + margin), 0)
        lags = np.where(durations > min_seconds, lags.clip(0, policy.max_staleness), 0)
        stale_count = int(quotas[lags > 0].sum())
        spare_share = (stale_limit - stale_count) / max(1, int(quotas.sum()) - stale_count)
        return LagPlan(lags.astype(np.uint8).tobytes(), spare_share)

    def _estimate_durations(self, member_count: int, erratic_indexes: Sequence[int]) -> NDArray[np.float64]:
        self._add_members(member_count)
        counts = self._visit_counts[:member_count].clip(max=HISTORY_LENGTH)
        ranks = (DURATION_QUANTILE * counts).astype(np.intp)
        for index in erratic_indexes:
            ranks[index] = counts[index] - 1
        return np.where(counts, np.sort(self._durations)[np.arange(member_count), ranks], 0.0)

    def _add_members(self, member_count: int) -> None:
        if (added_count := member_count - len(self._visit_counts)) > 0:
            self._visit_counts = np.pad(self._visit_counts, (0, added_count))
            self._durations = np.pad(self._durations, ((0, added_count), (0, 0)), constant_values=np.inf)
