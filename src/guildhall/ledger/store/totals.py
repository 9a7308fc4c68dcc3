"""The totals of a prefix of the chain, which replay without the control state."""

import msgspec
import numpy as np

from guildhall.accounting.entries import Entries
from guildhall.accounting.pay.month_totals import Boundary
from guildhall.accounting.pay.weighted_totals import WeightedTotals
from guildhall.accounting.records import GENESIS_STEP, StepRecord
from guildhall.accounting.steps.balances import decode_balances, encode_balances

# Snapshots of earlier releases lack some or all of the weighted totals, so their records must add none.
FIRST_FORMAT_WITH_WEIGHTED_TOTALS = 6


class StoredTotals(msgspec.Struct, frozen=True, kw_only=True):
    """The form of a Boundary in snapshots and responses."""

    balances: bytes
    entry_counts: list[int]
    weighted_totals: list[list[int]] = []
    first_weighted_step: int = 0

    @classmethod
    def from_boundary(cls, totals: Boundary) -> "StoredTotals":
        return StoredTotals(
            balances=encode_balances(totals.balances),
            entry_counts=totals.entry_counts.tolist(),
            weighted_totals=totals.weighted_totals.list_rows(),
            first_weighted_step=totals.first_weighted_step,
        )

    def to_boundary(self) -> Boundary:
        return Boundary(
            decode_balances(self.balances),
            np.array(self.entry_counts, np.int64),
            WeightedTotals.create_from_rows(self.weighted_totals),
            self.first_weighted_step,
        )


def advance_totals(totals: Boundary, record: StepRecord, entries: Entries) -> Boundary:
    totals = totals.add_entries(entries, record.batch_size)
    if record.step == GENESIS_STEP or record.format_version < FIRST_FORMAT_WITH_WEIGHTED_TOTALS:
        return omit_weighted_totals(totals, record.model_version)
    return totals


def omit_weighted_totals(totals: Boundary, model_version: int) -> Boundary:
    return totals._replace(weighted_totals=WeightedTotals.create_empty(), first_weighted_step=model_version)
