"""Decides when steps close early instead of waiting for a timeout. No I/O. See journal/step-deadline.md.

A short deadline also skips a healthy member that is briefly delayed, which then loses that step's samples. It
is therefore used only while several members keep stopping, so that most timeouts are waited for in vain.
"""

import numpy as np

from guildhall.accounting.entries import Entries, Reason

# A member has stopped once it has missed this many consecutive steps. A brief delay misses fewer, so the
# members that a short deadline skips do not keep it short.
MIN_MISSED_STEP_COUNT = 4
# Steps close early while this many members have stopped within the window. One member cannot cause that.
MIN_STRAGGLER_COUNT = 4
WINDOW_STEP_COUNT = 256


class StragglerHistory:
    """Outlives epochs. Both tables are by member index."""

    def __init__(self) -> None:
        self._missed_step_counts: dict[int, int] = {}
        self._stop_steps: dict[int, int] = {}

    @property
    def are_stragglers_frequent(self) -> bool:
        return len(self._stop_steps) >= MIN_STRAGGLER_COUNT

    def record_step(self, step: int, entries: Entries) -> None:
        is_missed = np.isin(entries["reason"], (Reason.LATE, Reason.UNRESPONSIVE))
        counts = self._missed_step_counts = {
            index: self._missed_step_counts.get(index, 0) + 1
            for index in entries["member_index"][is_missed].tolist()
        }
        self._stop_steps = {
            index: stop_step
            for index, stop_step in self._stop_steps.items()
            if step - stop_step < WINDOW_STEP_COUNT
        } | {index: step for index, count in counts.items() if count == MIN_MISSED_STEP_COUNT}
