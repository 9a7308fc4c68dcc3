"""Each member's recent update norms, novelty and label agreement.

Standings read no scores, so they advance as soon as a step is reduced. All arithmetic is on integers.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Entries
from guildhall.formats.entries import count_used_samples
from guildhall.formats.standings import FlatRows, copy_rows

Integers = NDArray[np.int64]

# Earlier records leave the standings empty; see accounting.audit.legacy_discounts.
FIRST_RECORD_FORMAT = 5
# Sums, ratios and label weights are multiples of 1 / UNIT.
UNIT = 1000
REPEAT_COLUMNS = ("compared_count", "recency", "repeat_count", "copy_count", "validation_count")
LABEL_COLUMNS = ("label_weight", "wrong_label_weight")
# A sample's novelty is 1 - recency / RECENCY_SCALE.
RECENCY_SCALE = 256
# The sums cover about this many of the member's latest applied samples, or compared ones for repeats.
HORIZON_SAMPLES = 500
REPEAT_HORIZON_SAMPLES = 150
# A few hard samples dominate a converged model's norms, and a protected entry has no trunk part that cancels
# them. See journal/protected-contributions.md.
PROTECTED_NORM_HORIZON_SAMPLES = 4000
# The samples of a visit share the errors of its step, so its label evidence counts as at most this many.
MAX_LABEL_SAMPLES = 32
# Correct labels of this weight are added to a member's, so that chance causes no discount.
LABEL_PRIOR_SAMPLES = 24
# Samples with the median member's norms make up a standing that covers fewer than this many.
MIN_NORM_SAMPLES = 32
# The trunk sum measures that coverage. Clipping an inflated update shrinks its trunk part, so the encoder sum
# divided by this is a lower bound, which applies to a norm of more than four times the median.
ENCODER_COVERAGE_DIVISOR = 16
# A difference of two squared float32 norms below 1 / this of them is a rounding error.
NORM_PRECISION = 100_000
# These keep every product within int64.
NORM_BITS = 30
MAX_TERM = 1 << 36


class LabelControls(NamedTuple):
    """The updates of one pair of control visits. A score is of first order."""

    # Per sample.
    true_product: float
    random_product: float
    random_score: float
    # Relative to the norm limit of an update without noise.
    true_norm: float
    random_norm: float
    # Of two visits with random labels. Only a model with task heads measures it.
    random_cosine: float = 1 / 17
    # With task heads, the samples have this task, and the products are with the direction of its head alone.
    task_index: int = 0


def advance_standings(standings: FlatRows, entries: Entries) -> FlatRows:
    """Return the standings after the step that has entries."""
    applied = entries.compress(entries["update_norm"] > 0)
    rows = copy_rows(standings, int(applied["member_index"][-1]) + 1 if len(applied) else 0)
    if len(applied):
        _add_entries(rows, applied)
    enrolled_indexes = entries["member_index"][entries["member_index"] < len(rows)]
    novelty_sums = rows["compared_count"] - rows["recency"] // RECENCY_SCALE
    squares = np.maximum(
        _compare_norms(rows["squared_encoder_norm"], rows["squared_trunk_norm"], enrolled_indexes),
        _compare_norms(rows["squared_protected_norm"], rows["protected_count"], enrolled_indexes),
    )
    latest_values = {
        "norm_ratios": [math.isqrt(square) or UNIT for square in squares.tolist()],
        "novelty_deficits": UNIT
        - _compare_with_median(novelty_sums, rows["compared_count"], enrolled_indexes),
        "agreement_deficits": UNIT
        * rows["wrong_label_weight"]
        // (rows["label_weight"] + UNIT * LABEL_PRIOR_SAMPLES),
    }
    for name, values in latest_values.items():
        rows[name][:, :-1] = rows[name][:, 1:]
        rows[name][:, -1] = values
    return rows.view(np.int64)


def _add_entries(rows: NDArray[np.void], applied: Entries) -> None:
    indexes = applied["member_index"].astype(np.intp)

    def add_terms(name: str, terms: Integers, counts: Integers, horizon: Integers | int) -> None:
        rows[name][indexes] = rows[name][indexes] * horizon // (horizon + counts) + terms

    # Only an invalid entry has no samples. A checker may replay one before it reports it.
    sample_counts = count_used_samples(applied).clip(1).astype(np.int64)
    horizons = np.where(applied["is_protected"], PROTECTED_NORM_HORIZON_SAMPLES, HORIZON_SAMPLES)
    for name, terms in _compute_norm_terms(applied, sample_counts).items():
        add_terms(name, terms, sample_counts, horizons)
    for name in LABEL_COLUMNS:
        add_terms(name, applied[name], sample_counts.clip(max=MAX_LABEL_SAMPLES), HORIZON_SAMPLES)
    compared_counts = applied["compared_count"].astype(np.int64)
    for name in REPEAT_COLUMNS:
        add_terms(name, UNIT * applied[name].astype(np.int64), compared_counts, REPEAT_HORIZON_SAMPLES)
    has_copy = applied["copy_count"] > 0
    rows["copied_member_index"][indexes[has_copy]] = applied["copied_member_index"][has_copy]


def _compute_norm_terms(applied: Entries, sample_counts: Integers) -> dict[str, Integers]:
    """Hard or rare data enlarges both parts of an update, but a node can scale only the encoder's.

    Unlabelled text and protected updates have no trunk part, and count as data of median difficulty.
    """
    norms = np.stack([applied["update_norm"], applied["trunk_norm"]])
    # A multiplication by a power of two is exact.
    squares, trunk_squares = np.square(np.ldexp(norms, NORM_BITS - np.frexp(norms.max())[1]).astype(np.int64))
    encoder_squares = squares - trunk_squares
    encoder_squares *= encoder_squares > trunk_squares // NORM_PRECISION
    has_trunk, is_protected = applied["trunk_norm"] > 0, applied["is_protected"] > 0
    is_text = ~has_trunk & ~is_protected
    split_terms, text_terms, protected_terms = (
        _normalize_squares(encoder_squares * is_of_kind, sample_counts)
        for is_of_kind in (has_trunk, is_text, is_protected)
    )
    return {
        "squared_encoder_norm": split_terms + text_terms,
        "squared_trunk_norm": _normalize_squares(trunk_squares, sample_counts)
        + UNIT * sample_counts * is_text,
        "squared_protected_norm": protected_terms,
        "protected_count": UNIT * sample_counts * is_protected,
    }


def _normalize_squares(squares: Integers, sample_counts: Integers) -> Integers:
    """Norms shrink as the model converges, so each is relative to the step's median per sample."""
    median = _compute_median((squares // sample_counts)[squares > 0])
    return np.minimum(squares // max(1, median // UNIT), MAX_TERM)


def _compare_norms(sums: Integers, counts: Integers, enrolled_indexes: NDArray[np.uint32]) -> Integers:
    """Return squared ratios, as multiples of 1 / UNIT**2."""
    coverages = np.maximum(counts, sums // ENCODER_COVERAGE_DIVISOR) // MIN_NORM_SAMPLES
    ratios = _compare_with_median(sums, counts, enrolled_indexes)
    return np.asarray((UNIT * UNIT + (ratios - UNIT) * coverages.clip(max=UNIT)) * (sums > 0))


def _compare_with_median(sums: Integers, counts: Integers, enrolled_indexes: NDArray[np.uint32]) -> Integers:
    ratios = np.full(len(sums), UNIT)
    indexes = enrolled_indexes[sums[enrolled_indexes] > 0]
    means = (UNIT * sums[indexes] // counts[indexes].clip(1)).clip(1, MAX_TERM)
    ratios[indexes] = UNIT * means // _compute_median(means)
    return ratios


def _compute_median(values: Integers) -> int:
    """Return the floor of the median, or 1 without values."""
    return int(np.sort(values)[[(len(values) - 1) // 2, len(values) // 2]].sum()) // 2 if len(values) else 1
