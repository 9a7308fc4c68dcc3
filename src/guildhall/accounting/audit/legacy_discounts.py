"""The discounts of records before format version 5, for the audit. Stored ledgers fix every operation here.

journal/pay-limits.md and journal/protected-contributions.md explain the constants.
"""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import Allocation
from guildhall.accounting.entries import Entries, Reason
from guildhall.formats.entries import count_used_samples

Floats = NDArray[np.float64]

_EVIDENCE_COLUMNS = ("compared_count", "agreement_count", "expected_agreement", "recency")
_ROW_DTYPE = np.dtype(
    [(name, "f8") for name in ("squared_trunk_norm", "squared_encoder_norm", *_EVIDENCE_COLUMNS)]
    + [(name, "f8", 3) for name in ("norm_ratios", "novelty_deficits", "agreement_deficits")]
)


class LegacyDiscounts:
    def __init__(self) -> None:
        self._rows = np.zeros(0, _ROW_DTYPE)

    def replay_step(
        self, rules: PayRules | None, allocation: Allocation, entries: Entries, format_version: int
    ) -> dict[str, NDArray[np.int64]]:
        """Return the expected discount and norm_discount of the next step, which has entries."""
        discounts = other_discounts = allocation.size_discounts
        if rules:
            rows = _pad_rows(self._rows, allocation.member_indexes)[allocation.member_indexes]
            norm_factors = rules.max_norm_percent / (100 * rows["norm_ratios"][:, 0]).clip(
                rules.max_norm_percent
            )
            novelties = _apply_minimum(1 - rows["novelty_deficits"][:, 0], rules.min_novelty_percent)
            agreements = _apply_minimum(1 - rows["agreement_deficits"][:, 0], rules.min_agreement_percent)
            factors = np.stack([norm_factors * novelties, novelties]) * (2 * agreements - 1).clip(0)
            discounts, other_discounts = (
                np.floor(1000 * (1 - factors)).astype(np.int64).clip(discounts).clip(max=990)
            )
        has_norm_discount = (entries["is_protected"] > 0) & (format_version >= 4)
        self._add_step(entries, format_version)
        return {"discount": discounts, "norm_discount": (discounts - other_discounts) * has_norm_discount}

    def _add_step(self, entries: Entries, format_version: int) -> None:
        applied = entries.compress(entries["update_norm"] > 0)
        rows = self._rows = _pad_rows(self._rows, applied["member_index"])
        if len(applied):
            _add_entries(rows, applied, format_version)
        if format_version >= 4:
            _decay_idle_members(rows, entries)
        indexes = entries["member_index"][entries["member_index"] < len(rows)]
        novelty_sums = rows["compared_count"] - rows["recency"] / 256
        squared_ratios = _compare_with_median(
            rows["squared_encoder_norm"], rows["squared_trunk_norm"], indexes
        )
        if format_version >= 4:
            coverages = np.maximum(rows["squared_trunk_norm"], rows["squared_encoder_norm"] / 16)
            squared_ratios += (1 - squared_ratios) * (1 - coverages / 32).clip(0)
        latest_values = {
            "norm_ratios": np.sqrt(squared_ratios),
            "novelty_deficits": 1 - _compare_with_median(novelty_sums, rows["compared_count"], indexes),
            "agreement_deficits": 1 - _compute_agreement_ratios(rows),
        }
        for name, values in latest_values.items():
            rows[name] = np.column_stack([rows[name][:, 1:], values])


def _pad_rows(rows: NDArray[np.void], indexes: NDArray[np.integer]) -> NDArray[np.void]:
    missing_count = int(indexes.max()) + 1 - len(rows) if len(indexes) else 0
    return np.concatenate([rows, np.zeros(missing_count, _ROW_DTYPE)]) if missing_count > 0 else rows


def _apply_minimum(ratios: Floats, min_percent: int) -> Floats:
    return (100 * ratios / min_percent).clip(0, 1) if min_percent else np.ones_like(ratios)


def _decay_idle_members(rows: NDArray[np.void], entries: Entries) -> None:
    is_idle = (entries["reason"] == Reason.SMALL_GROUP) & (entries["sample_count"] == 0)
    is_idle &= entries["discount"] > 0
    indexes = entries["member_index"][is_idle & (entries["member_index"] < len(rows))]
    if not len(indexes):
        return
    for name in (*_EVIDENCE_COLUMNS, "recency"):
        rows[name][indexes] *= 31 / 32
    median_factors = 1 / np.square(rows["norm_ratios"][indexes, -1].clip(1))
    rows["squared_encoder_norm"][indexes] *= np.maximum(median_factors, 31 / 32)


def _add_entries(rows: NDArray[np.void], applied: Entries, format_version: int) -> None:
    indexes = applied["member_index"].astype(np.intp)
    sample_counts = count_used_samples(applied).clip(1).astype(np.float64)
    trunk_squares = np.square(applied["trunk_norm"], dtype=np.float64)
    encoder_squares = np.square(applied["update_norm"], dtype=np.float64) - trunk_squares
    encoder_squares *= encoder_squares > 1e-5 * trunk_squares
    is_protected, has_trunk = applied["is_protected"] > 0, trunk_squares > 0
    is_separate = is_protected & (format_version >= 4)
    kinds = [has_trunk, ~has_trunk & is_separate, ~has_trunk & ~is_separate]
    terms = {
        "squared_encoder_norm": _normalize_squares(encoder_squares, sample_counts, kinds),
        "squared_trunk_norm": np.where(
            has_trunk, _normalize_squares(trunk_squares, sample_counts, kinds), sample_counts
        ),
    }
    horizons = np.where(is_protected, 4000, 500)
    decay = horizons / (horizons + sample_counts)
    for name, values in terms.items():
        rows[name][indexes] = decay * rows[name][indexes] + values
    if is_protected.any():
        _calibrate_trunk_norms(rows, indexes[is_protected], sample_counts[is_protected])
    decay = 150 / (150 + applied["compared_count"].astype(np.float64))
    for name in _EVIDENCE_COLUMNS:
        rows[name][indexes] = decay * rows[name][indexes] + applied[name]


def _calibrate_trunk_norms(rows: NDArray[np.void], indexes: NDArray[np.intp], sample_counts: Floats) -> None:
    excesses = rows["squared_encoder_norm"][indexes] - rows["squared_trunk_norm"][indexes]
    rows["squared_trunk_norm"][indexes] += sample_counts * np.median(excesses / sample_counts).clip(0)


def _normalize_squares(squares: Floats, sample_counts: Floats, kinds: list[NDArray[np.bool_]]) -> Floats:
    normalized = np.zeros(len(squares))
    for is_of_kind in kinds:
        if (is_included := is_of_kind & (squares > 0)).any():
            normalized[is_included] = squares[is_included] / np.median((squares / sample_counts)[is_included])
    return normalized


def _compare_with_median(sums: Floats, counts: Floats, enrolled_indexes: NDArray[np.uint32]) -> Floats:
    ratios = np.ones(len(sums))
    if len(indexes := enrolled_indexes[sums[enrolled_indexes] > 0]):
        means = sums[indexes] / counts[indexes]
        ratios[indexes] = means / np.median(means)
    return ratios


def _compute_agreement_ratios(rows: NDArray[np.void]) -> Floats:
    agreement = 2 * rows["agreement_count"] - rows["compared_count"]
    margin = 1.5 * np.sqrt(rows["compared_count"] / 2)
    prior = 2 * margin - rows["expected_agreement"] / 16
    prior = prior.clip(0) * 2 + 1
    return np.asarray((agreement + margin + prior) / (rows["expected_agreement"] / 16 + prior))
