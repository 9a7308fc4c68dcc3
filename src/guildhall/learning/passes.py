"""Tells repeats from the recurrences that a dataset's reported size explains.

A pass over a node's dataset contains each row once, and quotas already limit how often a pass starts.
See journal/sample-inspection.md.
"""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control import ControlState
from guildhall.accounting.entries import Entries, Status
from guildhall.accounting.standings import Floats
from guildhall.data.batch import IntArray
from guildhall.learning.duplicates import Origins
from guildhall.learning.sketches import SKETCHES_PER_STEP

# A dataset has fewer distinct rows than reported if this share of its sketches recurs within a pass or from
# another node. The share shrinks with the fraction of samples that are sketched, but false matches bound it.
MAX_DUPLICATE_SHARE = 0.5
FALSE_MATCH_SHARE = 0.08
# A member's share covers about this many of its latest sketches.
DUPLICATE_HORIZON = 1024
# This many sketches without a match are added to them, so that a few matches are no evidence.
DUPLICATE_PRIOR_COUNT = 32

_MEMBER_DTYPE = np.dtype(
    [
        # Of the member's latest applied visit, which may span two passes.
        ("step", "<i8"),
        ("node_index", "<i4"),
        ("first_pass_id", "<i4"),
        ("last_pass_id", "<i4"),
        # The mean number of steps between two sketches of a row. Zero if unknown.
        ("expected_age", "<f8"),
        # Exponentially decaying sums over its sketches.
        ("sketch_count", "<f8"),
        ("duplicate_count", "<f8"),
    ]
)


class PassTracker:
    def __init__(self) -> None:
        # By member index. The last row is never written, and stands for VALIDATION_INDEX and unknown members.
        self._members = np.zeros(1, _MEMBER_DTYPE)
        self._sketched_fraction = 1.0
        self._control_sequence = -1
        self._member_sizes = self._node_sizes = np.zeros(0, np.int64)

    def record_visits(self, entries: Entries, control: ControlState, step: int) -> None:
        """Call this before the other methods in each step. control is the state that the step pinned."""
        if control.sequence != self._control_sequence:
            self._read_sizes(control)
        batch_size = max(SKETCHES_PER_STEP, int(entries["sample_count"].sum(dtype=np.int64)))
        self._sketched_fraction = SKETCHES_PER_STEP / batch_size
        visits = entries.compress((entries["status"] == Status.APPLIED) & (entries["sample_count"] > 0))
        indexes = visits["member_index"]
        sizes = self._node_sizes[visits["node_index"]].clip(1)
        last_positions = visits["sample_start"] + visits["sample_count"] - 1
        members = self._members
        members["node_index"][indexes] = visits["node_index"]
        # The position at which a pass ends identifies it, also when the dataset grows and is reordered.
        members["first_pass_id"][indexes] = (visits["sample_start"] // sizes + 1) * sizes
        members["last_pass_id"][indexes] = (last_positions // sizes + 1) * sizes
        # A member need not have a visit in every step.
        intervals = (step - members["step"][indexes]).clip(1)
        sketches_per_step = self._sketched_fraction * visits["sample_count"] / intervals
        members["expected_age"][indexes] = self._member_sizes[indexes] / sketches_per_step
        members["step"][indexes] = step

    def get_origins(self, member_indexes: IntArray) -> Origins:
        rows = self._get_rows(member_indexes)
        return Origins(member_indexes, rows["node_index"], rows["first_pass_id"])

    def explain_recurrences(
        self, member_indexes: IntArray, is_seen: NDArray[np.bool_], earlier: Origins
    ) -> tuple[NDArray[np.bool_], Floats]:
        """Return whether each sketch belongs to a new pass over distinct rows, and its expected age in steps.

        is_seen marks the sketches that have an earlier sighting, and earlier describes the latest one.
        The expected age is infinite for a recurrence that the reported size cannot explain.
        """
        rows = self._get_rows(member_indexes)
        is_same_node = (earlier.member_indexes == member_indexes) & (
            earlier.node_indexes == rows["node_index"]
        )
        is_new_pass = is_seen & is_same_node & (earlier.pass_ids != rows["last_pass_id"])
        self._count_duplicates(member_indexes, is_seen & ~is_new_pass)
        shares = rows["duplicate_count"] / (rows["sketch_count"] + DUPLICATE_PRIOR_COUNT)
        is_distinct = shares < max(FALSE_MATCH_SHARE, MAX_DUPLICATE_SHARE * self._sketched_fraction)
        has_expected_age = (rows["expected_age"] > 0) & np.where(is_same_node, is_new_pass, is_distinct)
        return is_new_pass & is_distinct, np.where(has_expected_age, rows["expected_age"], np.inf)

    def _count_duplicates(self, member_indexes: IntArray, is_duplicate: NDArray[np.bool_]) -> None:
        members = self._members[:-1]
        is_known = (member_indexes >= 0) & (member_indexes < len(members))
        counts = np.bincount(member_indexes[is_known], minlength=len(members))
        duplicate_counts = np.bincount(member_indexes[is_known & is_duplicate], minlength=len(members))
        decay = DUPLICATE_HORIZON / (DUPLICATE_HORIZON + counts)
        members["sketch_count"] = decay * members["sketch_count"] + counts
        members["duplicate_count"] = decay * members["duplicate_count"] + duplicate_counts

    def _get_rows(self, member_indexes: IntArray) -> NDArray[np.void]:
        return self._members.take(member_indexes.clip(max=len(self._members) - 1))

    def _read_sizes(self, control: ControlState) -> None:
        self._control_sequence = control.sequence
        members = control.members.values()
        self._member_sizes = np.array([member.sample_count for member in members], np.int64)
        node_sizes = {node.index: node.sample_count for member in members for node in member.nodes.values()}
        self._node_sizes = np.zeros(max(node_sizes, default=-1) + 1, np.int64)
        self._node_sizes[list(node_sizes)] = list(node_sizes.values())
        if (missing_count := len(members) + 1 - len(self._members)) > 0:
            self._members = np.concatenate([self._members, np.zeros(missing_count, _MEMBER_DTYPE)])
