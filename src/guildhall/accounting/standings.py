"""Each member's recent update norms, novelty and label agreement.

Standings read no scores, so they advance as soon as a step is reduced. Every
operation is elementwise and correctly rounded, or a median, so every machine computes the same bits.
"""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Entries, Reason
from guildhall.formats.entries import count_used_samples
from guildhall.formats.standings import FlatRows, copy_rows
from guildhall.formats.versions import RECORD_FORMAT

Floats = NDArray[np.float64]

EVIDENCE_COLUMNS = (
    "compared_count",
    "agreement_count",
    "expected_agreement",
    "recency",
    "repeat_count",
    "copy_count",
    "validation_count",
)
# A sample's novelty is 1 - recency / RECENCY_SCALE.
RECENCY_SCALE = 256
# The expected_agreement of a sample whose task's validation samples always agree.
AGREEMENT_SCALE = 16
# The agreement of a member counts as this many standard deviations higher than measured.
AGREEMENT_MARGIN = 1.5
# A relative difference of two squared float32 norms below this counts as zero.
NORM_ROUNDING_ERROR = 1e-5
# The sums of a standing cover about this many of the member's latest applied, or compared, samples.
NORM_HORIZON_SAMPLES = 500
EVIDENCE_HORIZON_SAMPLES = 150
# Samples with the median member's norms make up a standing that covers fewer than this many.
MIN_NORM_SAMPLES = 32
# The trunk sum measures that coverage. Clipping an inflated update shrinks its trunk part, so the encoder sum
# divided by this is a lower bound, which applies to a norm of more than four times the median.
ENCODER_COVERAGE_DIVISOR = 16
# A few hard samples dominate a converged model's norms, and a protected entry has no trunk part that cancels
# them. See journal/protected-contributions.md.
PROTECTED_NORM_HORIZON_SAMPLES = 4000
# The evidence against a member shrinks by this factor in each step that lacks a group to visit it in.
IDLE_DECAY = 31 / 32


def advance_standings(
    standings: FlatRows, entries: Entries, format_version: int = RECORD_FORMAT.version
) -> FlatRows:
    """Return the standings after the step that has entries, and whose record has format_version."""
    # Entries from version 0.1 have no norm, as its checkpoints have no standings.
    applied = entries.compress(entries["update_norm"] > 0)
    rows = copy_rows(standings, int(applied["member_index"][-1]) + 1 if len(applied) else 0)
    if len(applied):
        _add_entries(rows, applied, format_version)
    if format_version >= 4:
        _decay_idle_members(rows, entries)
    enrolled_indexes = entries["member_index"][entries["member_index"] < len(rows)]
    novelty_sums = rows["compared_count"] - rows["recency"] / RECENCY_SCALE
    trunk_sums = rows["squared_trunk_norm"]
    squared_ratios = _compare_with_median(rows["squared_encoder_norm"], trunk_sums, enrolled_indexes)
    if format_version >= 4:
        coverages = np.maximum(trunk_sums, rows["squared_encoder_norm"] / ENCODER_COVERAGE_DIVISOR)
        squared_ratios += (1 - squared_ratios) * (1 - coverages / MIN_NORM_SAMPLES).clip(0)
    latest_values = {
        "norm_ratios": np.sqrt(squared_ratios),
        "novelty_deficits": 1 - _compare_with_median(novelty_sums, rows["compared_count"], enrolled_indexes),
        "agreement_deficits": 1 - _compute_agreement_ratios(rows),
    }
    for name, values in latest_values.items():
        rows[name][:, :-1] = rows[name][:, 1:]
        rows[name][:, -1] = values
    return rows.view(np.float64)


def _decay_idle_members(rows: NDArray[np.void], entries: Entries) -> None:
    """Discounts can keep a group below its minimum, and then no applied entry could ever lower them."""
    is_idle = (entries["reason"] == Reason.SMALL_GROUP) & (entries["sample_count"] == 0)
    is_idle &= entries["discount"] > 0
    indexes = entries["member_index"][is_idle & (entries["member_index"] < len(rows))]
    if not len(indexes):
        return
    # Novelty is a ratio of recency to compared_count, so recency shrinks twice.
    for name in (*EVIDENCE_COLUMNS, "recency"):
        rows[name][indexes] *= IDLE_DECAY
    # A norm that fell below the median would lower it, and so raise every other member's ratio.
    median_factors = 1 / np.square(rows["norm_ratios"][indexes, -1].clip(1))
    rows["squared_encoder_norm"][indexes] *= np.maximum(median_factors, IDLE_DECAY)


def _add_entries(rows: NDArray[np.void], applied: Entries, format_version: int) -> None:
    indexes = applied["member_index"].astype(np.intp)
    # Only an invalid entry has no samples. A checker may replay one before it reports it.
    sample_counts = count_used_samples(applied).clip(1).astype(np.float64)
    trunk_squares = np.square(applied["trunk_norm"], dtype=np.float64)
    encoder_squares = np.square(applied["update_norm"], dtype=np.float64) - trunk_squares
    encoder_squares *= encoder_squares > NORM_ROUNDING_ERROR * trunk_squares
    is_protected, has_trunk = applied["is_protected"] > 0, trunk_squares > 0
    # Unlabelled text has no trunk part either, but other norms than protected labelled rows.
    is_separate = is_protected & (format_version >= 4)
    kinds = [has_trunk, ~has_trunk & is_separate, ~has_trunk & ~is_separate]
    # Hard or rare data enlarges both parts of an update, but a node can scale only the encoder's. Without a
    # trunk part, a member is compared as if its data were of median difficulty.
    terms = {
        "squared_encoder_norm": _normalize_squares(encoder_squares, sample_counts, kinds),
        "squared_trunk_norm": np.where(
            has_trunk,
            _normalize_squares(trunk_squares, sample_counts, kinds),
            sample_counts,
        ),
    }
    # Released ledgers have unprotected entries without a trunk part, whose discounts must stay reproducible.
    horizons = np.where(is_protected, PROTECTED_NORM_HORIZON_SAMPLES, NORM_HORIZON_SAMPLES)
    decay = horizons / (horizons + sample_counts)
    for name, values in terms.items():
        rows[name][indexes] = decay * rows[name][indexes] + values
    if is_protected.any():
        _calibrate_trunk_norms(rows, indexes[is_protected], sample_counts[is_protected])
    decay = EVIDENCE_HORIZON_SAMPLES / (
        EVIDENCE_HORIZON_SAMPLES + applied["compared_count"].astype(np.float64)
    )
    for name in EVIDENCE_COLUMNS:
        rows[name][indexes] = decay * rows[name][indexes] + applied[name]
    has_copy = applied["copy_count"] > 0
    rows["copied_member_index"][indexes[has_copy]] = applied["copied_member_index"][has_copy]


def _calibrate_trunk_norms(rows: NDArray[np.void], indexes: NDArray[np.intp], sample_counts: Floats) -> None:
    """Add to squared_trunk_norm of rows[indexes] the amount per sample that lowers their median ratio to 1.

    A converged model's squared norms have a mean of several times their median. That factor cancels in the
    ratio of a member with a trunk part, and would otherwise remain in these members' ratios.
    """
    excesses = rows["squared_encoder_norm"][indexes] - rows["squared_trunk_norm"][indexes]
    rows["squared_trunk_norm"][indexes] += sample_counts * np.median(excesses / sample_counts).clip(0)


def _normalize_squares(squares: Floats, sample_counts: Floats, kinds: list[NDArray[np.bool_]]) -> Floats:
    """Norms shrink as the model converges, so each is relative to the step's median for its kind of visit."""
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
    # An exponentially weighted sum of random signs has a variance of half its total weight.
    margin = AGREEMENT_MARGIN * np.sqrt(rows["compared_count"] / 2)
    # Without enough expected agreement to test against, the ratio stays near 1.
    prior = 2 * margin - rows["expected_agreement"] / AGREEMENT_SCALE
    prior = prior.clip(0) * 2 + 1
    return np.asarray((agreement + margin + prior) / (rows["expected_agreement"] / AGREEMENT_SCALE + prior))
