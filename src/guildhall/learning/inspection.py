"""The orchestrator's only interface to the tests for repeats, wrong labels and random words. No I/O.

Their results reach the discounts as the evidence columns of entries. See journal/sample-inspection.md.
"""

from collections.abc import Iterable

import numpy as np

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.entries import Entries, Status, create_entries
from guildhall.accounting.steps.standings import RECENCY_SCALE, REPEAT_COLUMNS, LabelControls
from guildhall.data.batch import IntArray
from guildhall.learning.class_statistics import ClassStatistics, get_class_indexes
from guildhall.learning.duplicates import NOVELTY_WINDOW_STEPS, DuplicateIndex, Matches
from guildhall.learning.label_evidence import LabelTester, compute_limit_ratios
from guildhall.learning.passes import PassTracker, Recurrences
from guildhall.learning.random_words import RandomWordDetector
from guildhall.learning.sampling import Floats
from guildhall.learning.sketches import VALIDATION_INDEX, Sketches, TextSketches, decode_sketches

# A sample is fully novel at this multiple of the median age, which dips whenever most members start a pass.
FULL_NOVELTY_AGE_RATIO = 1.25
# A member's first evidence is withheld until it covers this many sketches, because fewer mislead by chance.
MIN_EVIDENCE_COUNT = 24


class SampleInspector:
    """Its state is a cache: a new inspector finds fewer repeats for a while.

    Call add_sketches for each reduced step, add_scores for each scored one, and revert_steps for those that
    are then aborted. write_evidence may follow at any time, with the entries of a later step.
    """

    def __init__(self) -> None:
        self._statistics = ClassStatistics()
        self._index = DuplicateIndex()
        self._generator = np.random.default_rng(0)
        self._step_count = 0
        self._validation_data = b""
        # By member index: the columns that write_evidence has not yet written.
        self._evidence = create_entries(0)
        # By member index: whether it has ever had enough pending evidence.
        self._has_min_evidence = np.zeros(0, np.bool_)
        self._passes = PassTracker()
        self._random_words = RandomWordDetector()
        self._labels = LabelTester()

    @property
    def head_factors(self) -> tuple[float, ...]:
        return self._labels.head_factors

    def allocate_memory(self) -> None:
        """Call this on a new inspector, to take the page faults of its first add_sketches now."""
        self._index.clear_tables()

    def add_scores(
        self,
        entries: Entries,
        controls: Iterable[LabelControls],
        control: ControlState,
        learning_rate: float,
        head_factors: tuple[float, ...] = (),
    ) -> None:
        """head_factors are those with which the step was planned."""
        limit_ratios = compute_limit_ratios(entries, control, learning_rate)
        self._labels.add_step(
            entries, controls, limit_ratios, head_factors if control.manifest.model.has_task_heads else None
        )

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
        is_member = texts["member_index"] != VALIDATION_INDEX
        self._random_words.add_references(texts[~is_member], self._step_count)
        is_random = self._random_words.check_visits(texts[is_member], self._step_count)
        indexes, text_counts = texts["member_index"][is_member], texts["label"][is_member]
        # A cooperative without labelled tasks has no other evidence that could end a discount.
        is_counted = is_random | np.isin(indexes, entries["member_index"][entries["discount"] > 0])
        self._labels.add_texts(indexes, text_counts * is_counted, is_random)

    def _inspect_labelled_samples(self, sketches: Sketches) -> None:
        class_indexes = get_class_indexes(sketches["task"], sketches["label"])
        # Of equal samples in one step, the last is the original. A shuffle favors no member.
        order = self._generator.permutation(len(sketches))
        order = order[np.argsort(class_indexes[order].astype(np.int16), kind="stable")]
        sketches, class_indexes = sketches.take(order), class_indexes[order]
        member_indexes = sketches["member_index"]
        is_member = member_indexes != VALIDATION_INDEX
        self._add_members(int(member_indexes.max()) + 1)
        residuals = self._statistics.add_sketches(sketches, class_indexes)
        origins = self._passes.get_origins(member_indexes)
        matches = self._index.match_samples(
            residuals,
            self._statistics.whitening,
            class_indexes,
            sketches["text_hash"],
            origins,
            self._step_count,
        )
        is_seen = (matches.ages < NOVELTY_WINDOW_STEPS) & ~matches.is_validation
        recurrences = self._passes.explain_recurrences(member_indexes, is_seen, matches.origins)
        self._index.keep_earlier_observations(recurrences.is_from_copied_dataset, matches)
        is_duplicate = is_seen & ~recurrences.is_explained & is_member
        is_copy = is_duplicate & (matches.origins.member_indexes != member_indexes)
        columns = {
            "compared_count": is_member,
            "recency": _compute_recencies(matches, member_indexes, recurrences),
            "repeat_count": is_duplicate & ~is_copy,
            "copy_count": is_copy,
            "validation_count": matches.is_validation,
        }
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
        self._labels.write_evidence(entries)
        is_written = (entries["status"] == Status.APPLIED) & (entries["member_index"] < len(self._evidence))
        self._has_min_evidence |= self._evidence["compared_count"] >= MIN_EVIDENCE_COUNT
        is_written[is_written] = self._has_min_evidence[entries["member_index"][is_written]]
        indexes = entries["member_index"][is_written]
        for name in *REPEAT_COLUMNS, "copied_member_index":
            entries[name][is_written] = self._evidence[name][indexes]
            self._evidence[name][indexes] = 0

    def _add_members(self, member_count: int) -> None:
        if (missing_count := member_count - len(self._evidence)) > 0:
            self._evidence = np.concatenate([self._evidence, create_entries(missing_count)])
            self._has_min_evidence = np.pad(self._has_min_evidence, (0, missing_count))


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
