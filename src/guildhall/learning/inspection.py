"""Turns a step's sketches into the evidence columns of entries. No I/O; see journal/sample-inspection.md."""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control import ControlState
from guildhall.accounting.entries import Entries, Status, create_entries
from guildhall.accounting.standings import AGREEMENT_SCALE, EVIDENCE_COLUMNS, RECENCY_SCALE, Floats
from guildhall.data.batch import IntArray
from guildhall.formats.entries import count_used_samples
from guildhall.learning.class_statistics import TASK_COUNT, ClassStatistics, get_class_indexes
from guildhall.learning.duplicates import NOVELTY_WINDOW_STEPS, DuplicateIndex, Matches
from guildhall.learning.passes import PassTracker, Recurrences
from guildhall.learning.random_words import RandomWordDetector
from guildhall.learning.sketches import VALIDATION_INDEX, Sketches, TextSketches, decode_sketches

# A task's expected agreement covers about this many of its latest validation sketches.
AGREEMENT_HORIZON = 128
# This many sketches without agreement are added to them, so that a few cannot raise the expectation.
AGREEMENT_PRIOR_COUNT = 8
# A sample is fully novel at this multiple of the median age, which dips whenever most members start a pass.
FULL_NOVELTY_AGE_RATIO = 1.25
# A member's first evidence is withheld until it covers this many sketches, because fewer mislead by chance.
MIN_EVIDENCE_COUNT = 24
# Fewer suffice if their agreement is this many standard deviations of random labels below the expected one.
CONCLUSIVE_DEVIATION = 3


class SampleInspector:
    """Its state is a cache: a new inspector finds fewer repeats and expects less agreement for a while.

    Call add_sketches for each reduced step, and revert_steps for those that are then aborted. write_evidence
    may follow at any time, with the entries of a later step, so no step needs to wait for a lookup.
    """

    def __init__(self) -> None:
        self._statistics = ClassStatistics()
        self._index = DuplicateIndex()
        self._generator = np.random.default_rng(0)
        self._step_count = 0
        self._validation_data = b""
        # By task: the validation sketches' agreements minus disagreements, and their number.
        self._agreement_sums = np.zeros(TASK_COUNT)
        self._validation_counts = np.zeros(TASK_COUNT)
        # By member index: the columns that write_evidence has not yet written.
        self._evidence = create_entries(0)
        # By member index: 1 if its next untested label counts as agreeing, otherwise 0.
        self._unpaired_counts = np.zeros(0, np.int64)
        # By member index: whether it has ever had enough pending evidence.
        self._has_min_evidence = np.zeros(0, np.bool_)
        self._passes = PassTracker()
        self._random_words = RandomWordDetector()

    def add_validation_sketches(self, data: bytes) -> None:
        """data is a result of sketch_validation_samples. It takes effect with the next add_sketches."""
        self._validation_data += data

    def add_sketches(
        self, data: bytes, entries: Entries | None = None, control: ControlState | None = None
    ) -> None:
        """data concatenates the sketches of one step's applied updates.

        Without that step's entries and control state, a second pass over a dataset counts as repeats.
        """
        self._step_count += 1
        if entries is not None and control is not None:
            self._passes.record_visits(entries, control, self._step_count)
        sketches, texts = decode_sketches(data + self._validation_data)
        self._validation_data = b""
        if len(texts):
            self._inspect_texts(texts, create_entries(0) if entries is None else entries)
        if len(sketches):
            self._inspect_labelled_samples(sketches)

    def _inspect_texts(self, texts: TextSketches, entries: Entries) -> None:
        """A sample of random words counts as a random label in a task whose labels always agree."""
        is_member = texts["member_index"] != VALIDATION_INDEX
        self._random_words.add_references(texts[~is_member], self._step_count)
        is_random = self._random_words.check_visits(texts[is_member], self._step_count)
        indexes, text_counts = texts["member_index"][is_member], texts["label"][is_member]
        # Only new evidence ends a discount. Where no label supplies it, text counts as untested labels.
        # Counting all text would dilute the evidence on a member's labelled samples.
        discounted = entries[entries["discount"] > 0]
        sample_counts = dict(zip(discounted["member_index"], count_used_samples(discounted), strict=True))
        is_counted = is_random | (text_counts == [sample_counts.get(index, 0) for index in indexes])
        self._add_members(int(indexes.max(initial=-1)) + 1)
        self._add_untested_labels(indexes.repeat(text_counts * is_counted))
        self._evidence["compared_count"][indexes] += (text_counts * is_counted).astype(np.uint16)
        expected_agreements = AGREEMENT_SCALE * text_counts * is_random
        self._evidence["expected_agreement"][indexes] += expected_agreements.astype(np.uint32)

    def _inspect_labelled_samples(self, sketches: Sketches) -> None:
        class_indexes = get_class_indexes(sketches["task"], sketches["label"])
        # Of equal samples in one step, the last is the original. A shuffle favors no member.
        order = self._generator.permutation(len(sketches))
        order = order[np.argsort(class_indexes[order].astype(np.int16), kind="stable")]
        sketches, class_indexes = sketches.take(order), class_indexes[order]
        member_indexes = sketches["member_index"]
        is_member = member_indexes != VALIDATION_INDEX
        self._add_members(int(member_indexes.max()) + 1)
        signs = self._statistics.check_labels(sketches, self._generator)
        residuals = self._statistics.add_sketches(sketches, class_indexes)
        origins = self._passes.get_origins(member_indexes)
        matches = self._index.match_samples(
            residuals, self._statistics.whitening, class_indexes, origins, self._step_count
        )
        is_seen = (matches.ages < NOVELTY_WINDOW_STEPS) & ~matches.is_validation
        recurrences = self._passes.explain_recurrences(member_indexes, is_seen, matches.origins)
        self._index.keep_earlier_observations(recurrences.is_from_copied_dataset, matches)
        is_duplicate = is_seen & ~recurrences.is_explained & is_member
        is_copy = is_duplicate & (matches.origins.member_indexes != member_indexes)
        columns = {
            "compared_count": is_member,
            "agreement_count": signs > 0,
            "expected_agreement": self._estimate_agreement(sketches["task"] % TASK_COUNT, signs, ~is_member),
            "recency": _compute_recencies(matches, member_indexes, recurrences),
            "repeat_count": is_duplicate & ~is_copy,
            "copy_count": is_copy,
            "validation_count": matches.is_validation,
        }
        self._add_untested_labels(member_indexes[is_member & (signs == 0)])
        for name, values in columns.items():
            column = self._evidence[name]
            column += np.bincount(member_indexes[is_member], values[is_member], len(column)).astype(
                column.dtype
            )
        self._evidence["copied_member_index"][member_indexes[is_copy]] = matches.origins.member_indexes[
            is_copy
        ]

    def revert_steps(self, step_count: int) -> None:
        """Start an epoch, and forget the samples of the latest step_count steps, at most MAX_REVERTED_STEPS.

        Those samples earned nothing, so they must not count as repeats. The moving averages keep them.
        """
        self._passes.start_epoch()
        if step_count:
            self._step_count -= step_count
            self._index.revert_steps(self._step_count + 1)
            # Evidence that is still withheld stays, or frequent aborts would withhold it for good.
            self._evidence[self._has_min_evidence] = 0

    def write_evidence(self, entries: Entries) -> None:
        """Move the pending evidence about each applied member to its entry."""
        is_written = (entries["status"] == Status.APPLIED) & (entries["member_index"] < len(self._evidence))
        self._has_min_evidence |= _is_sufficient(self._evidence)
        is_written[is_written] = self._has_min_evidence[entries["member_index"][is_written]]
        indexes = entries["member_index"][is_written]
        for name in *EVIDENCE_COLUMNS, "copied_member_index":
            entries[name][is_written] = self._evidence[name][indexes]
            self._evidence[name][indexes] = 0

    def _add_members(self, member_count: int) -> None:
        if (missing_count := member_count - len(self._evidence)) > 0:
            self._evidence = np.concatenate([self._evidence, create_entries(missing_count)])
            self._unpaired_counts = np.pad(self._unpaired_counts, (0, missing_count), constant_values=1)
            self._has_min_evidence = np.pad(self._has_min_evidence, (0, missing_count))

    def _add_untested_labels(self, member_indexes: IntArray) -> None:
        """Every second untested label of a member agrees, which equals chance without its variance."""
        counts = self._unpaired_counts + np.bincount(member_indexes, minlength=len(self._evidence))
        self._evidence["agreement_count"] += (counts // 2).astype(np.uint16)
        self._unpaired_counts = counts % 2

    def _estimate_agreement(self, tasks: IntArray, signs: Floats, is_validation: NDArray[np.bool_]) -> Floats:
        """Return the agreement beyond chance of the validation samples of each tested sketch's task."""
        is_tested = signs != 0
        counts = np.bincount(tasks, is_tested & is_validation, TASK_COUNT)
        sums = np.bincount(tasks, signs * is_validation, TASK_COUNT)
        decay = AGREEMENT_HORIZON / (AGREEMENT_HORIZON + counts)
        self._agreement_sums = decay * self._agreement_sums + sums
        self._validation_counts = decay * self._validation_counts + counts
        means = self._agreement_sums.clip(0) / (self._validation_counts + AGREEMENT_PRIOR_COUNT)
        return np.asarray(AGREEMENT_SCALE * means[tasks] * is_tested)


def _is_sufficient(evidence: Entries) -> NDArray[np.bool_]:
    counts = evidence["compared_count"].astype(np.float64)
    agreements = 2.0 * evidence["agreement_count"] - counts
    shortfalls = evidence["expected_agreement"] / AGREEMENT_SCALE - agreements
    return np.asarray((counts >= MIN_EVIDENCE_COUNT) | (shortfalls > CONCLUSIVE_DEVIATION * np.sqrt(counts)))


def _compute_recencies(matches: Matches, member_indexes: IntArray, recurrences: Recurrences) -> Floats:
    """Novelty is proportional to the age, so a row's novelties have the same sum however often it is sent."""
    # Each member has one vote, so that a large visit cannot set the median.
    _, rows, counts = np.unique(member_indexes, return_inverse=True, return_counts=True)
    median_age = np.quantile(matches.ages, 0.5, weights=1 / counts[rows], method="inverted_cdf")
    full_age = min(FULL_NOVELTY_AGE_RATIO * median_age, NOVELTY_WINDOW_STEPS)
    full_ages = np.minimum(full_age, recurrences.expected_ages).clip(1)
    novelties = RECENCY_SCALE * matches.ages / full_ages
    novelties[matches.is_validation | recurrences.is_from_copied_dataset] = 0
    novelties[recurrences.is_explained] = RECENCY_SCALE
    # The lower bound keeps the median novelty positive.
    return np.asarray(RECENCY_SCALE - novelties.clip(1, RECENCY_SCALE))
