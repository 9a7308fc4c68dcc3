"""What each member supplied in one month: the only input from the entries that a settlement needs."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Entries
from guildhall.accounting.pay.rate_limit import SampleCounts
from guildhall.accounting.pay.weighted_totals import CooperativeTotals, MemberTotals, WeightedTotals
from guildhall.accounting.steps.balances import Balances


class Boundary(NamedTuple):
    """The totals of all steps below a model version."""

    balances: Balances
    # By member index.
    entry_counts: NDArray[np.int64]
    weighted_totals: WeightedTotals
    # weighted_totals omits the earlier steps.
    first_weighted_step: int = 0

    @classmethod
    def create_empty(cls) -> "Boundary":
        return cls(Balances.create_empty(), np.zeros(0, np.int64), WeightedTotals.create_empty())

    def add_entries(self, entries: Entries, batch_size: int) -> "Boundary":
        entry_counts = np.bincount(entries["member_index"], minlength=len(self.entry_counts))
        entry_counts[: len(self.entry_counts)] += self.entry_counts
        return Boundary(
            self.balances.add_entries(entries),
            entry_counts,
            self.weighted_totals.add_step(entries, batch_size),
            self.first_weighted_step,
        )


@dataclass(frozen=True)
class MonthTotals:
    """The totals of steps [start_step, end_step), for every member with an entry before end_step."""

    month: str
    start_step: int
    end_step: int
    # The sum of applied_count over all earlier months.
    earlier_applied_count: int
    cooperative: CooperativeTotals
    # All by member_id. A net score is credit - penalty, and can be negative.
    members: dict[str, MemberTotals]
    net_scores: dict[str, int]
    sample_counts: dict[str, SampleCounts]
    # The number of steps in which the member was enrolled.
    entry_counts: dict[str, int]
    # credit + penalty.
    absolute_scores: dict[str, int] = field(default_factory=dict)

    @property
    def average_quota(self) -> int:
        """In thousandths of a sample. The month must have applied samples."""
        return self.cooperative.enrollment // self.cooperative.weight

    @property
    def step_count(self) -> int:
        """The steps with applied samples, as far as one member was enrolled in them."""
        return max(member.step_count for member in self.members.values())

    @property
    def applied_count(self) -> int:
        return sum(counts.applied for counts in self.sample_counts.values())


def compute_month_totals(
    month: str, start_step: int, end_step: int, member_ids: Sequence[str], start: Boundary, end: Boundary
) -> MonthTotals:
    """start and end are the boundaries at start_step and end_step. member_ids is in index order."""
    member_ids = member_ids[: len(end.balances.credit)]

    def subtract_counters(first: NDArray[np.int64], last: NDArray[np.int64]) -> dict[str, int]:
        first, last = (np.pad(each, (0, len(member_ids)))[: len(member_ids)] for each in (first, last))
        return dict(zip(member_ids, (last - first).tolist(), strict=True))

    first, last = start.balances, end.balances
    applied = subtract_counters(first.sample_count, last.sample_count)
    vetoed = subtract_counters(first.vetoed_sample_count, last.vetoed_sample_count)
    weighted = WeightedTotals.create_empty(len(member_ids)) + end.weighted_totals - start.weighted_totals
    return MonthTotals(
        month,
        start_step,
        end_step,
        earlier_applied_count=sum(first.sample_count.tolist()),
        cooperative=CooperativeTotals(*weighted.cooperative.tolist()),
        members=dict(zip(member_ids, map(MemberTotals._make, weighted.members.T.tolist()), strict=True)),
        net_scores=subtract_counters(first.credit - first.penalty, last.credit - last.penalty),
        sample_counts={key: SampleCounts(applied[key], vetoed[key]) for key in member_ids},
        entry_counts=subtract_counters(start.entry_counts, end.entry_counts),
        absolute_scores=subtract_counters(first.credit + first.penalty, last.credit + last.penalty),
    )
