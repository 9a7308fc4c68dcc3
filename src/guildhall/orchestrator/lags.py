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
MAX_STEP_FRACTION = 0.4
# A member lags only if it is this much slower than the slowest one for which the step must wait anyway.
MIN_DURATION_RATIO = 1.2
MIN_GAIN_SECONDS = 0.015
# With fewer equally fast members, a step takes as long as one visit, however many of them started early.
MIN_MEMBERS_FOR_EARLY_VISITS = 64
# Even, so that the turn which a member loses by changing its half is returned when it changes back.
REGROUPING_INTERVAL_STEPS = 16
FIRST_REGROUPING_STEP = 4

Integers = NDArray[np.int64]
Floats = NDArray[np.float64]


class LagPlan(NamedTuple):
    """See StartStep."""

    lags: bytes
    early_visit_counts: bytes
    spare_stale_share: float


class LagPlanner:
    """Outlives epochs. Its arrays are indexed by member index."""

    def __init__(self) -> None:
        # Each member's latest visit durations, padded with infinity.
        self._durations = np.zeros((0, HISTORY_LENGTH))
        self._visit_counts = np.zeros(0, np.int64)
        self._is_slow = np.zeros(0, bool)
        self._is_alternating = False
        # Of the previous plan.
        self._early_counts = np.zeros(0, np.int64)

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
        step: int,
        quotas: Integers,
        policy: TrainingPolicy,
        step_seconds: float | None,
        erratic_indexes: Sequence[int] = (),
    ) -> LagPlan:
        """Call this once for each step, in order. step_seconds is None if it is unknown.

        The members in erratic_indexes count with their longest recent visit.
        """
        stale_limit = int(policy.max_stale_share * quotas.sum()) if policy.max_staleness else 0
        durations = np.where(quotas > 0, self._estimate_durations(len(quotas), erratic_indexes), 0.0)
        lags = early_counts = np.zeros_like(quotas)
        if policy.max_staleness > 1:
            lags = early_counts = _plan_constant_lags(durations, quotas, stale_limit, step_seconds, policy)
        if not lags.any():
            lags = np.pad(self._early_counts, (0, len(quotas)))[: len(quotas)].clip(max=1)
            lags *= quotas[lags > 0].sum() <= stale_limit
            early_counts = self._select_group(step + 1, durations, quotas, stale_limit)
        self._early_counts = early_counts
        stale_count = int(quotas[lags > 0].sum())
        spare_share = (stale_limit - stale_count) / max(1, int(quotas.sum()) - stale_count)
        return LagPlan(lags.astype(np.uint8).tobytes(), early_counts.astype(np.uint8).tobytes(), spare_share)

    def _select_group(self, step: int, durations: Floats, quotas: Integers, stale_limit: int) -> Integers:
        """Return 1 for each member that lags in step. The slower and the faster half alternate.

        A stale gradient has a much lower score, so only equal turns give equal pay. With the slow members in
        one half, only every second step waits for them.
        """
        if len(self._is_slow) != len(quotas) or step % REGROUPING_INTERVAL_STEPS == FIRST_REGROUPING_STEP:
            order = np.argsort(-durations, kind="stable")
            self._is_slow = np.zeros(len(quotas), bool)
            self._is_slow[order] = 2 * np.cumsum(quotas[order]) - quotas[order] <= quotas.sum()
            has_slow_member = durations.max(initial=0) > _get_slow_threshold(durations[~self._is_slow])
            self._is_alternating = (
                has_slow_member or int(np.count_nonzero(quotas)) >= MIN_MEMBERS_FOR_EARLY_VISITS
            )
        if max(quotas[self._is_slow].sum(), quotas[~self._is_slow].sum()) > stale_limit or not stale_limit:
            return np.zeros_like(quotas)
        return np.asarray((self._is_slow == (step % 2 == 0)) & self._is_alternating, np.int64)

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


def _plan_constant_lags(
    durations: Floats, quotas: Integers, stale_limit: int, step_seconds: float | None, policy: TrainingPolicy
) -> Integers:
    """Give the stale samples to the slowest members, each with the lag at which no step waits for it."""
    order = np.argsort(-durations, kind="stable")
    min_seconds = _get_slow_threshold(durations[order[np.cumsum(quotas[order]) > stale_limit]])
    lags = np.ceil(durations / (step_seconds or min_seconds) - MAX_STEP_FRACTION)
    return np.where(durations > min_seconds, lags.clip(0, policy.max_staleness), 0).astype(np.int64)


def _get_slow_threshold(awaited_durations: Floats) -> float:
    return MIN_DURATION_RATIO * float(awaited_durations.max(initial=0.0)) + MIN_GAIN_SECONDS
