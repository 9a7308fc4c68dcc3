"""Turns a step's sketches into the evidence columns of entries. No I/O; see journal/sample-inspection.md."""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Entries, Status, create_entries
from guildhall.accounting.standings import AGREEMENT_SCALE, EVIDENCE_COLUMNS, RECENCY_SCALE
from guildhall.data.batch import IntArray
from guildhall.learning.class_statistics import TASK_COUNT, ClassStatistics, get_class_indexes
from guildhall.learning.duplicates import NOVELTY_WINDOW_STEPS, DuplicateIndex, Matches
from guildhall.learning.sketches import SKETCH_DTYPE, VALIDATION_INDEX

# A task's expected agreement covers about this many of its latest validation sketches.
AGREEMENT_HORIZON = 128
# This many sketches without agreement are added to them, so that a few cannot raise the expectation.
AGREEMENT_PRIOR_COUNT = 8
# A sample is fully novel at this multiple of the median age. Where all members repeat their rows, a longer
# window would let the few missed matches outweigh all others.
FULL_NOVELTY_AGE_RATIO = 4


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

    def add_validation_sketches(self, data: bytes) -> None:
        """data is a result of sketch_validation_samples. It takes effect with the next add_sketches."""
        self._validation_data += data

    def add_sketches(self, data: bytes) -> None:
        """data concatenates the sketches of one step's applied updates."""
        self._step_count += 1
        data += self._validation_data
        self._validation_data = b""
        if not data:
            return
        sketches = np.frombuffer(data, SKETCH_DTYPE)
        class_indexes = get_class_indexes(sketches["task"], sketches["label"])
        # Of equal samples in one step, the last is the original. A shuffle favors no member.
        order = self._generator.permutation(len(sketches))
        order = order[np.argsort(class_indexes[order].astype(np.int16), kind="stable")]
        sketches, class_indexes = sketches.take(order), class_indexes[order]
        member_indexes = sketches["member_index"]
        is_member = member_indexes != VALIDATION_INDEX
        agrees = self._statistics.check_labels(sketches, self._generator)
        residuals = self._statistics.add_sketches(sketches, class_indexes)
        matches = self._index.match_samples(
            residuals, self._statistics.whitening, class_indexes, member_indexes, self._step_count
        )
        is_seen = (matches.ages < NOVELTY_WINDOW_STEPS) & ~matches.is_validation
        is_copy = is_seen & (matches.member_indexes != member_indexes) & is_member
        columns = {
            "compared_count": is_member,
            "agreement_count": agrees,
            "expected_agreement": self._estimate_agreement(sketches["task"] % TASK_COUNT, agrees, ~is_member),
            "recency": _compute_recencies(matches),
            "repeat_count": is_seen & ~is_copy,
            "copy_count": is_copy,
            "validation_count": matches.is_validation,
        }
        if (missing_count := int(member_indexes.max()) + 1 - len(self._evidence)) > 0:
            self._evidence = np.concatenate([self._evidence, create_entries(missing_count)])
        for name, values in columns.items():
            column = self._evidence[name]
            column += np.bincount(member_indexes[is_member], values[is_member], len(column)).astype(
                column.dtype
            )
        self._evidence["copied_member_index"][member_indexes[is_copy]] = matches.member_indexes[is_copy]

    def revert_steps(self, step_count: int) -> None:
        """Forget the samples of the latest step_count steps, at most MAX_REVERTED_STEPS.

        Those samples are drawn again and must not count as repeats. The moving averages keep them.
        """
        if step_count:
            self._step_count -= step_count
            self._index.revert_steps(self._step_count + 1)
            self._evidence = create_entries(0)

    def write_evidence(self, entries: Entries) -> None:
        """Move the pending evidence about each applied member to its entry."""
        is_written = (entries["status"] == Status.APPLIED) & (entries["member_index"] < len(self._evidence))
        indexes = entries["member_index"][is_written]
        for name in *EVIDENCE_COLUMNS, "copied_member_index":
            entries[name][is_written] = self._evidence[name][indexes]
            self._evidence[name][indexes] = 0

    def _estimate_agreement(
        self, tasks: IntArray, agrees: NDArray[np.bool_], is_validation: NDArray[np.bool_]
    ) -> NDArray[np.float64]:
        """Return the agreement beyond chance that the validation samples of each sketch's task reach."""
        counts = np.bincount(tasks, is_validation, TASK_COUNT)
        sums = 2 * np.bincount(tasks, agrees & is_validation, TASK_COUNT) - counts
        decay = AGREEMENT_HORIZON / (AGREEMENT_HORIZON + counts)
        self._agreement_sums = decay * self._agreement_sums + sums
        self._validation_counts = decay * self._validation_counts + counts
        means = self._agreement_sums.clip(0) / (self._validation_counts + AGREEMENT_PRIOR_COUNT)
        return np.asarray(AGREEMENT_SCALE * means[tasks])


def _compute_recencies(matches: Matches) -> NDArray[np.float64]:
    """Novelty is proportional to the age, so a row's novelties have the same sum however often it is sent."""
    full_age = min(FULL_NOVELTY_AGE_RATIO * max(1.0, float(np.median(matches.ages))), NOVELTY_WINDOW_STEPS)
    novelties = RECENCY_SCALE * matches.ages / full_age * ~matches.is_validation
    # The lower bound keeps the median novelty positive.
    return np.asarray(RECENCY_SCALE - novelties.clip(1, RECENCY_SCALE))
