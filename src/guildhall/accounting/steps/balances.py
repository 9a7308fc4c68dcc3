"""The nondecreasing totals of each member over a prefix of the ledger."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Entries, Status
from guildhall.errors import IntegrityError
from guildhall.formats.balances import decode_totals, encode_totals
from guildhall.formats.entries import DISCOUNT_SCALE, compute_sample_discounts, count_used_samples


@dataclass(frozen=True, eq=False)
class Balances:
    """Sums of positive scores (credit) and of the magnitudes of negative ones (penalty), by member index.

    Members beyond the end of the arrays have no entries yet.
    """

    credit: NDArray[np.int64]
    penalty: NDArray[np.int64]
    # The samples of applied updates, each counted DISCOUNT_SCALE minus its sample discount times.
    sample_count: NDArray[np.int64]
    # The same for vetoed updates.
    vetoed_sample_count: NDArray[np.int64]

    @classmethod
    def create_empty(cls) -> "Balances":
        return cls(*np.zeros((4, 0), np.int64))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Balances) and encode_balances(self) == encode_balances(other)

    def get_totals(self, member_index: int) -> tuple[int, int]:
        """Return (credit, penalty)."""
        if member_index >= len(self.credit):
            return 0, 0
        return int(self.credit[member_index]), int(self.penalty[member_index])

    def get_sample_counts(self, member_index: int) -> NDArray[np.int64]:
        """Return [sample_count, vetoed_sample_count]."""
        if member_index >= len(self.credit):
            return np.zeros(2, np.int64)
        return np.array([self.sample_count[member_index], self.vetoed_sample_count[member_index]])

    def add_entries(self, entries: Entries) -> "Balances":
        """Return the balances after the entries of one step. Raises IntegrityError on int64 overflow."""
        if len(entries) == 0:
            return self
        indexes, scores = entries["member_index"], entries["score"]
        totals = np.zeros((4, max(len(self.credit), int(indexes.max()) + 1)), np.int64)
        totals[:, : len(self.credit)] = self.credit, self.penalty, self.sample_count, self.vetoed_sample_count
        totals[0, indexes] += np.maximum(scores, 0)
        totals[1, indexes] -= np.minimum(scores, 0)
        counts = count_used_samples(entries) * (DISCOUNT_SCALE - compute_sample_discounts(entries))
        # Snapshots from version 0.1 lack the sample counts, so its entries must add none.
        counts[entries["is_migrated"] > 0] = 0
        totals[2, indexes] += counts * (entries["status"] == Status.APPLIED)
        totals[3, indexes] += counts * (entries["status"] == Status.VETOED)
        if totals.min() < 0:
            raise IntegrityError(f"the balance of member_index={totals.min(axis=0).argmin()} overflows int64")
        return Balances(*totals)


def encode_balances(balances: Balances) -> bytes:
    return encode_totals(
        balances.credit, balances.penalty, balances.sample_count, balances.vetoed_sample_count
    )


def decode_balances(data: bytes) -> Balances:
    return Balances(*decode_totals(data))
