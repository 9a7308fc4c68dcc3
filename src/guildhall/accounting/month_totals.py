"""What each member supplied in one month: the only input from the entries that a settlement needs."""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.balances import Balances
from guildhall.accounting.entries import Entries, Status
from guildhall.accounting.rate_limit import SampleCounts


def count_idle_entries(counts: NDArray[np.int64], entries: Entries) -> NDArray[np.int64]:
    """Return counts, which is by member index, after a step. A step is idle if it adds no applied sample."""
    if ((entries["status"] == Status.APPLIED) & (entries["is_migrated"] == 0)).any():
        return counts
    return _count_entries(counts, entries)


def _count_entries(counts: NDArray[np.int64], entries: Entries) -> NDArray[np.int64]:
    next_counts = np.bincount(entries["member_index"], minlength=len(counts))
    next_counts[: len(counts)] += counts
    return next_counts


class Boundary(NamedTuple):
    """The totals of all steps below a model version. The counts are by member index."""

    balances: Balances
    entry_counts: NDArray[np.int64]
    idle_entry_counts: NDArray[np.int64]

    @classmethod
    def create_empty(cls) -> "Boundary":
        return cls(Balances.create_empty(), *np.zeros((2, 0), np.int64))

    def add_entries(self, entries: Entries) -> "Boundary":
        return Boundary(
            self.balances.add_entries(entries),
            _count_entries(self.entry_counts, entries),
            count_idle_entries(self.idle_entry_counts, entries),
        )

    def get_member_totals(self, index: int) -> tuple[int, ...]:
        """Return the net score, the applied and vetoed sample counts, and the entry and idle counts."""
        credit, penalty = self.balances.get_totals(index)
        applied_count, vetoed_count = self.balances.get_sample_counts(index).tolist()
        counters = self.entry_counts, self.idle_entry_counts
        entry_counts = (int(counts[index]) if index < len(counts) else 0 for counts in counters)
        return credit - penalty, applied_count, vetoed_count, *entry_counts


@dataclass(frozen=True)
class MonthTotals:
    """The totals of steps [start_step, end_step), for every member with an entry before end_step."""

    month: str
    start_step: int
    end_step: int
    # All by member_id. A net score is credit - penalty, and can be negative.
    net_scores: dict[str, int]
    sample_counts: dict[str, SampleCounts]
    # The number of steps in which the member was enrolled.
    entry_counts: dict[str, int]
    # The sum of applied_count over all earlier months.
    earlier_applied_count: int
    # The part of entry_counts in which nobody could earn; see count_idle_entries.
    idle_entry_counts: dict[str, int] = field(default_factory=dict)

    @property
    def applied_count(self) -> int:
        return sum(counts.applied for counts in self.sample_counts.values())


def compute_month_totals(
    month: str, start_step: int, end_step: int, member_ids: list[str], start: Boundary, end: Boundary
) -> MonthTotals:
    """start and end are the boundaries at start_step and end_step. member_ids is in index order."""
    earlier_count = sum(start.get_member_totals(index)[1] for index in range(len(start.balances.credit)))
    totals = MonthTotals(month, start_step, end_step, {}, {}, {}, earlier_count)
    for index, member_id in enumerate(member_ids[: len(end.balances.credit)]):
        pairs = zip(start.get_member_totals(index), end.get_member_totals(index), strict=True)
        net_score, applied_count, vetoed_count, entry_count, idle_count = (
            last - first for first, last in pairs
        )
        totals.net_scores[member_id] = net_score
        totals.sample_counts[member_id] = SampleCounts(applied_count, vetoed_count)
        totals.entry_counts[member_id] = entry_count
        totals.idle_entry_counts[member_id] = idle_count
    return totals
