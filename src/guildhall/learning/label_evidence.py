"""Compares label products with those of the control visits. No I/O; see journal/label-test.md."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.entries import Entries, Status
from guildhall.accounting.steps.noise_floor import count_floor_samples
from guildhall.accounting.steps.standings import (
    HORIZON_SAMPLES,
    LABEL_COLUMNS,
    MAX_LABEL_SAMPLES,
    UNIT,
    LabelControls,
)
from guildhall.data.batch import IntArray
from guildhall.formats.entries import DISCOUNT_SCALE, count_used_samples
from guildhall.learning.sampling import Floats
from guildhall.learning.update import compute_max_norm, compute_noisy_max_norm

CONTROL_SAMPLE_COUNT = 8
# The controls' means and variances cover this many of the latest pairs, and are unused below the minimum.
CONTROL_PAIR_COUNT = 24
MIN_CONTROL_PAIR_COUNT = 8
# The gradients of wrong labels share a direction, so a large visit is clipped more than a control. Counting
# at most this many samples bounds the error of that estimate.
MAX_ALIGNED_SAMPLE_COUNT = 256
# With task heads, a task is tested once its controls differ by this many standard errors, and by this
# fraction of the noise of one sample. A smaller gap would take a large factor, and so drown the other tasks.
MIN_GAP_ERROR_COUNT = 3
MIN_GAP_FRACTION = 0.25
# With task heads, the horizon of samples below this weight grows in inverse proportion, up to this factor.
STRONG_SAMPLE_WEIGHT = 0.4
MAX_HORIZON_FACTOR = 12
# Bounds the fraction of wrong labels that one visit can show, in either direction.
MAX_FRACTION = 3
# Labels that the model has never learned have the product of wrong ones, but score higher. They count as
# correct while the score per sample exceeds that of random labels by this many standard deviations.
MIN_SCORE_EXCESS = 0.25
SCORE_HORIZON_SAMPLES = 128
# The score falls before the model has fully learned such labels, and a joiner has no earlier evidence that
# outweighs them. So this is subtracted from its fraction of wrong labels, and decays over that many samples.
JOINER_MARGIN = 0.3
JOINER_HORIZON_SAMPLES = 1000

_MEMBER_DTYPE = np.dtype(
    [(name, "f8") for name in (*LABEL_COLUMNS, "score_excess", "scored_count", "has_random_words")]
    + [("standing", "f8", 2), ("is_known", "?"), ("margin", "f8")]
)


class _Summary(NamedTuple):
    """The controls, clipped like each visit of a step. The last axis of each field is that of the visits."""

    # Of the true product, the random product and the random score, for one sample.
    means: Floats
    variances: Floats
    true_levels: Floats
    gaps: Floats
    gap_errors: Floats


class LabelTester:
    def __init__(self) -> None:
        # For the next steps' label direction. They give each tested task's head the same gap.
        self.head_factors: tuple[float, ...] = ()
        self._tested_tasks: set[int] = set()
        # By task index. A model without task heads has only index 0.
        self._controls: dict[int, list[LabelControls]] = {}
        # By member index. The label columns are those that write_evidence has not yet written.
        self._members = np.zeros(0, _MEMBER_DTYPE)

    def add_step(
        self,
        entries: Entries,
        controls: Iterable[LabelControls],
        limit_ratios: Floats,
        head_factors: Sequence[float] | None = None,
    ) -> None:
        """entries have their scores, and limit_ratios are their results of compute_limit_ratios.

        head_factors are those of the step's label direction, or None for a model without task heads.
        """
        for pair in controls:
            pairs = [*self._controls.get(pair.task_index, ()), pair]
            self._controls[pair.task_index] = pairs[-CONTROL_PAIR_COUNT:]
        is_applied = entries["status"] == Status.APPLIED
        if not is_applied.any():
            return
        applied = entries[is_applied]
        sample_counts = count_used_samples(applied).clip(1)
        summaries = {
            index: _summarize_controls(pairs, limit_ratios[is_applied], sample_counts)
            for index, pairs in self._controls.items()
            if len(pairs) >= MIN_CONTROL_PAIR_COUNT
        }
        new_indexes = applied["member_index"][~self._read_members(applied["member_index"])["is_known"]]
        self._members["is_known"][new_indexes] = True
        self._members["margin"][new_indexes] = JOINER_MARGIN * bool(summaries)
        # The controls lack a member's noise.
        noise_variances = UNIT**2 * applied["has_noise"].astype(np.float64)
        summary = summaries.get(0)
        if head_factors is not None:
            # The factors divide the gap among the heads. In return, a large visit's noise averages out.
            noise_fractions = MAX_LABEL_SAMPLES / sample_counts.clip(MAX_LABEL_SAMPLES)
            noise_variances *= noise_fractions
            self.head_factors = _choose_head_factors(summaries, noise_fractions)
            if not self._tested_tasks.issuperset(tasks := np.flatnonzero(head_factors).tolist()):
                # Until now, wrong targets of the new task counted as correct.
                self._tested_tasks.update(tasks)
                self._members["standing"][
                    self._members["standing"][:, 1] < self._members["standing"][:, 0] / 2
                ] = 0
            summary = _combine_heads(summaries, head_factors)
        if summary is None:
            return
        means, variances, true_levels, gaps, gap_errors = summary
        sample_weights = np.minimum(
            1, (gaps - gap_errors - 1).clip(0) ** 2 / (variances[0] + noise_variances + 1)
        )
        members = self._read_members(applied["member_index"])
        counts = sample_counts.clip(max=MAX_LABEL_SAMPLES)
        scores = applied["score"] / sample_counts / (1 - applied["discount"] / DISCOUNT_SCALE)
        excesses = ((scores - means[2]) / (np.sqrt(variances[2]) + 1)).clip(-MAX_FRACTION, MAX_FRACTION)
        for name, values in ("score_excess", counts * excesses), ("scored_count", counts):
            members[name] = members[name] * SCORE_HORIZON_SAMPLES / (SCORE_HORIZON_SAMPLES + counts) + values
        min_excesses = MIN_SCORE_EXCESS * members["scored_count"] + np.sqrt(members["scored_count"])
        max_fractions = MAX_FRACTION * (members["score_excess"] <= min_excesses)
        fractions = ((applied["label_product"] - true_levels) / gaps).clip(-MAX_FRACTION, max_fractions)
        fractions -= members["margin"]
        members["margin"] *= JOINER_HORIZON_SAMPLES / (JOINER_HORIZON_SAMPLES + counts)
        # Text has a product of 0, which would dilute the evidence of random words.
        weights = UNIT * sample_weights * counts * (members["has_random_words"] == 0)
        evidence = np.stack([weights, weights * fractions], axis=1)
        if head_factors is not None:
            evidence += _extend_horizon(members, evidence, counts, sample_weights)
        members["label_weight"] += evidence[:, 0]
        members["wrong_label_weight"] += evidence[:, 1]
        members["has_random_words"] = 0
        self._members[applied["member_index"]] = members

    def add_texts(
        self, member_indexes: IntArray, sample_counts: IntArray, is_random: NDArray[np.bool_]
    ) -> None:
        """Each sample of random words counts as a wrong label, and each other one as a correct label."""
        members, weights = (
            self._read_members(member_indexes),
            UNIT * sample_counts.clip(max=MAX_LABEL_SAMPLES),
        )
        members["has_random_words"] = is_random
        members["label_weight"] += weights
        members["wrong_label_weight"] += weights * is_random
        self._members[member_indexes] = members

    def write_evidence(self, entries: Entries) -> None:
        is_written = (entries["status"] == Status.APPLIED) & (entries["member_index"] < len(self._members))
        indexes = entries["member_index"][is_written]
        for name in LABEL_COLUMNS:
            entries[name][is_written] = self._members[name][indexes]
            self._members[name][indexes] = 0

    def _read_members(self, indexes: IntArray) -> NDArray[np.void]:
        if (missing_count := int(indexes.max(initial=0)) + 1 - len(self._members)) > 0:
            self._members = np.concatenate([self._members, np.zeros(missing_count, _MEMBER_DTYPE)])
        return self._members[indexes]


def _extend_horizon(
    members: NDArray[np.void], evidence: Floats, counts: NDArray[np.uint16], sample_weights: Floats
) -> Floats:
    """Return the evidence to write again as the standings forget it, because weak samples need more time.

    members["standing"] follows the standings' sums. After a failover, it lacks the earlier evidence.
    """
    forgotten = members["standing"] * (counts / (HORIZON_SAMPLES + counts))[:, None]
    renewed = (
        forgotten * (1 - (sample_weights / STRONG_SAMPLE_WEIGHT).clip(1 / MAX_HORIZON_FACTOR, 1))[:, None]
    )
    members["standing"] += evidence + renewed - forgotten
    return np.asarray(renewed)


def _summarize_controls(
    pairs: list[LabelControls], limit_ratios: Floats, sample_counts: NDArray[np.uint16]
) -> _Summary:
    controls = np.transpose(pairs)[:, None]
    visit_counts = sample_counts.clip(max=MAX_ALIGNED_SAMPLE_COUNT) / CONTROL_SAMPLE_COUNT
    growths = 1 + controls[5].mean().clip(0, 1) * (visit_counts - 1)
    random_limits = limit_ratios / np.sqrt(growths)
    limits = np.stack([limit_ratios, random_limits, random_limits])[:, :, None]
    values = controls[:3] / np.maximum(1, controls[[3, 4, 4]] / limits)
    means, variances = values.mean(2), CONTROL_SAMPLE_COUNT * values.var(2, ddof=1)
    # An underconfident model has a negative level, above which would be any data that it does not know.
    true_levels = means[0].clip(0)
    gap_errors = np.sqrt((variances[0] + variances[1]) / CONTROL_SAMPLE_COUNT / len(pairs))
    return _Summary(means, variances, true_levels, (means[1] - true_levels).clip(1), gap_errors)


def _choose_head_factors(summaries: dict[int, _Summary], noise_fractions: Floats) -> tuple[float, ...]:
    """The gaps are those of the median visit. A task that the model has not learned has none."""
    factors = np.zeros(max(summaries, default=-1) + 1)
    min_gap = MIN_GAP_FRACTION * UNIT * np.sqrt(np.median(noise_fractions))
    for index, summary in summaries.items():
        if (gap := np.median(summary.gaps)) > max(
            min_gap, MIN_GAP_ERROR_COUNT * np.median(summary.gap_errors)
        ):
            factors[index] = 1 / gap
    return tuple((factors / (np.linalg.norm(factors) or 1)).tolist())


def _combine_heads(summaries: dict[int, _Summary], head_factors: Sequence[float]) -> _Summary | None:
    """A member's task is unknown, so the level and the errors are those of the task that has the highest."""
    indexes = [index for index, factor in enumerate(head_factors) if factor and index in summaries]
    if not indexes:
        return None
    factors = np.array(head_factors)[indexes, None]
    means, variances, true_levels, gaps, gap_errors = map(
        np.array, zip(*(summaries[i] for i in indexes), strict=True)
    )
    # A member must improve the model, and outscore the random labels of every task.
    best_index = np.median(means[:, 2], axis=1).argmax()
    means[best_index, 2] = means[best_index, 2].clip(0)
    variances[best_index, :2] = (factors[:, None] ** 2 * variances[:, :2]).max(0)
    true_level = (factors * true_levels).max(0)
    gap = ((factors * (true_levels + gaps)).mean(0) - true_level).clip(1)
    return _Summary(means[best_index], variances[best_index], true_level, gap, (factors * gap_errors).max(0))


def compute_limit_ratios(entries: Entries, control: ControlState, learning_rate: float) -> Floats:
    """Return each entry's norm limit, relative to that of an update without noise."""
    sample_counts, rows = np.unique(count_used_samples(entries).clip(1), return_inverse=True)
    ratios = [
        compute_noisy_max_norm(learning_rate, 1, 1, count, count_floor_samples(control.manifest.model, count))
        / compute_max_norm(control.policy, 1, 1, count)
        for count in sample_counts.tolist()
    ]
    return np.where(entries["has_noise"], np.minimum(1, ratios)[rows], 1)
