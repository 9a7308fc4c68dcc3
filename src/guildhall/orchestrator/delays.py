"""Limits the time for which one member makes the others wait. No I/O. See journal/warm-up-and-deadlines.md.

Each member has a debt: the seconds for which steps waited only for it, which time repays at MAX_DELAY_SHARE.
"""

import logging

import numpy as np
from numpy.typing import NDArray

MAX_DELAY_SHARE = 0.03
# A delay below this, or below a typical visit, is scheduling noise.
MIN_DELAY_SECONDS = 0.05
# A visit is slow if it exceeds this many typical visits, and one by two intercontinental round trips.
SLOW_VISIT_FACTOR = 4.0
NETWORK_ALLOWANCE_SECONDS = 0.7
# A member with a larger debt is suspended.
MAX_DEBT_SECONDS = 4.0
# Until a debt is this close to the limit, no delay adds more. A start-up or one outage thus suspends nobody.
MAX_INITIAL_CHARGE_SECONDS = 0.5

logger = logging.getLogger(__name__)


class DelayBudget:
    """Outlives epochs. Its arrays are indexed by member index."""

    def __init__(self) -> None:
        # The median of the members' latest visits, or 0 if it is unknown.
        self.typical_visit_seconds = 0.0
        self._latest_visit_seconds = np.zeros(0)
        self._debts = np.zeros(0)
        self._repayment_time: float | None = None

    def record_step(
        self,
        member_indexes: NDArray[np.integer],
        visit_seconds: NDArray[np.float64],
        wait_seconds: NDArray[np.float64],
        now: float,
    ) -> None:
        """The arrays have one element per entry; see ShardUpdate."""
        if (added_count := int(member_indexes.max(initial=0)) + 1 - len(self._debts)) > 0:
            self._debts = np.pad(self._debts, (0, added_count))
            self._latest_visit_seconds = np.pad(self._latest_visit_seconds, (0, added_count))
        if self._repayment_time is not None:
            # The bound keeps very long delays from repaying their own charge.
            repaid_seconds = min(
                MAX_DELAY_SHARE * (now - self._repayment_time), MAX_INITIAL_CHARGE_SECONDS / 2
            )
            self._debts = np.maximum(0, self._debts - repaid_seconds)
        self._repayment_time = now
        # A visit that timed out has no duration of its own.
        durations = np.where(visit_seconds > 0, visit_seconds, wait_seconds)
        self._record_durations(member_indexes[durations > 0], durations[durations > 0])

        is_slow = durations > self._get_slow_visit_seconds()
        is_suspect = is_slow | (wait_seconds == wait_seconds.max(initial=0))
        if not durations[~is_suspect].any():
            return
        delays = wait_seconds - wait_seconds[~is_suspect].max()
        is_delay = delays > max(MIN_DELAY_SECONDS, self.typical_visit_seconds)
        debts = self._debts[member_indexes]
        is_near_limit = debts > MAX_DEBT_SECONDS - MAX_INITIAL_CHARGE_SECONDS
        delays = np.where(is_near_limit, delays, delays.clip(max=MAX_INITIAL_CHARGE_SECONDS))
        # Only slow visits can raise a debt above the limit.
        ceilings = np.where(is_slow, np.inf, np.maximum(debts, MAX_DEBT_SECONDS / 2))
        self._debts[member_indexes] = np.minimum(debts + delays * is_delay, ceilings)
        is_newly_suspended = (debts <= MAX_DEBT_SECONDS) & (self._debts[member_indexes] > MAX_DEBT_SECONDS)
        for index in member_indexes[is_newly_suspended]:
            duration_seconds = (self._debts[index] - MAX_DEBT_SECONDS) / MAX_DELAY_SHARE
            logger.warning(
                "member_index=%d keeps delaying steps; skipping it for %.0f s", index, duration_seconds
            )

    def list_erratic_members(self) -> list[int]:
        """Return the members that often delay steps, so that their lag must cover their longest visits."""
        return list(map(int, np.flatnonzero(self._debts > MAX_DEBT_SECONDS / 4)))

    def list_suspended_members(self) -> frozenset[int]:
        return frozenset(np.flatnonzero(self._debts > MAX_DEBT_SECONDS).tolist())

    def _record_durations(self, member_indexes: NDArray[np.integer], durations: NDArray[np.float64]) -> None:
        self._latest_visit_seconds[member_indexes] = durations
        if len(measured := np.sort(self._latest_visit_seconds[self._latest_visit_seconds > 0])):
            self.typical_visit_seconds = float(measured[(len(measured) - 1) // 2])

    def _get_slow_visit_seconds(self) -> float:
        typical_seconds = self.typical_visit_seconds
        return max(SLOW_VISIT_FACTOR * typical_seconds, typical_seconds + NETWORK_ALLOWANCE_SECONDS)
