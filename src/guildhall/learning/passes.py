"""Tells repeats and copies from the recurrences that a dataset's size or its earlier report explains.

A pass over a node's dataset contains each row once, and quotas already limit how often a pass starts.
See journal/sample-inspection.md.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control.state import ControlState, list_changed_members
from guildhall.accounting.entries import Entries, Status
from guildhall.data.batch import IntArray
from guildhall.learning.duplicates import Origins
from guildhall.learning.sampling import Floats
from guildhall.learning.sketches import SKETCHES_PER_STEP

# A dataset has fewer distinct rows than reported if this share of its sketches recurs within a pass or from
# another node. The share shrinks with the fraction of samples that are sketched, but false matches bound it.
MAX_DUPLICATE_SHARE = 0.5
FALSE_MATCH_SHARE = 0.08
# A new size or epoch reorders a dataset. Even with a new order in each step, fewer than EARLY_PASS_FRACTION
# of distinct rows recur within that fraction of a pass. MAX_EARLY_SHARE of them show a smaller dataset.
EARLY_PASS_FRACTION = 0.25
MAX_EARLY_SHARE = 0.5
# A dataset is a copy if this share of its sketches recurs from one member that reported its data earlier.
# Chance matches between honest members come from many members, and so do not add up to it.
MIN_COPY_SHARE = 0.3
# A member's share covers about this many of its latest sketches.
DUPLICATE_HORIZON = 1024
# This many sketches without a match are added to them, so that a few matches are no evidence.
DUPLICATE_PRIOR_COUNT = 32
# Large, so that the pass IDs of different epochs rarely coincide. They wrap around as 32-bit integers.
_EPOCH_STRIDE = 1_000_000_007

_MEMBER_DTYPE = np.dtype(
    [
        # Of the member's latest applied visit, which may span two passes.
        ("step", "<i8"),
        ("node_index", "<i4"),
        ("first_pass_id", "<i4"),
        ("last_pass_id", "<i4"),
        ("sample_start", "<u4"),
        # A row recurs early if its previous visit started fewer than this many samples before sample_start.
        ("early_distance", "<f8"),
        # The mean number of steps between two sketches of a row. Zero if unknown.
        ("expected_age", "<f8"),
        # The earlier supplier from which one of its rows last recurred.
        ("supplier_index", "<i4"),
        # Exponentially decaying sums over its sketches.
        ("sketch_count", "<f8"),
        ("duplicate_count", "<f8"),
        ("early_count", "<f8"),
        ("copy_count", "<f8"),
    ]
)


@dataclass(frozen=True)
class Recurrences:
    """Each field has one element per sketch."""

    # The row is one of the member's distinct rows, and recurs from an earlier pass or from a later supplier.
    is_explained: NDArray[np.bool_]
    # The row recurs from the same earlier supplier as MIN_COPY_SHARE of the member's rows.
    is_from_copied_dataset: NDArray[np.bool_]
    # In steps. Infinite for a recurrence that the reported size cannot explain.
    expected_ages: Floats


class PassTracker:
    def __init__(self) -> None:
        # By member index. The last row is never written, and stands for VALIDATION_INDEX and unknown members.
        self._members = np.zeros(1, _MEMBER_DTYPE)
        self._sketched_fraction = 1.0
        self._pass_id_offset = 0
        self._control: ControlState | None = None
        self._member_sizes = self._node_sizes = self._digest_sequences = np.zeros(0, np.int64)

    def start_epoch(self) -> None:
        """Each epoch has its own order of samples, so it starts a new pass over every dataset."""
        self._pass_id_offset += _EPOCH_STRIDE

    def record_visits(self, entries: Entries, control: ControlState, step: int) -> None:
        """Call this before the other methods in each step. control is the state that the step pinned."""
        if control is not self._control:
            self._read_sizes(control)
        batch_size = max(SKETCHES_PER_STEP, int(entries["sample_count"].sum(dtype=np.int64)))
        self._sketched_fraction = SKETCHES_PER_STEP / batch_size
        visits = entries.compress((entries["status"] == Status.APPLIED) & (entries["sample_count"] > 0))
        indexes = visits["member_index"]
        sizes = self._node_sizes[visits["node_index"]].clip(1)
        last_positions = visits["sample_start"] + visits["sample_count"] - 1
        members = self._members
        members["node_index"][indexes] = visits["node_index"]
        members["sample_start"][indexes] = visits["sample_start"]
        members["early_distance"][indexes] = EARLY_PASS_FRACTION * sizes - visits["sample_count"]
        # The position at which a pass ends identifies it, also when the dataset grows and is reordered.
        members["first_pass_id"][indexes] = (
            visits["sample_start"] // sizes + 1
        ) * sizes + self._pass_id_offset
        members["last_pass_id"][indexes] = (last_positions // sizes + 1) * sizes + self._pass_id_offset
        # A member need not have a visit in every step.
        intervals = (step - members["step"][indexes]).clip(1)
        sketches_per_step = self._sketched_fraction * visits["sample_count"] / intervals
        members["expected_age"][indexes] = self._member_sizes[indexes] / sketches_per_step
        members["step"][indexes] = step

    def get_origins(self, member_indexes: IntArray) -> Origins:
        rows = self._get_rows(member_indexes)
        return Origins(member_indexes, rows["node_index"], rows["first_pass_id"], rows["sample_start"])

    def explain_recurrences(
        self, member_indexes: IntArray, is_seen: NDArray[np.bool_], earlier: Origins
    ) -> Recurrences:
        """is_seen marks the sketches with an earlier observation, and earlier describes the latest one."""
        rows = self._get_rows(member_indexes)
        is_same_member = earlier.member_indexes == member_indexes
        is_same_node = is_same_member & (earlier.node_indexes == rows["node_index"])
        # A member without a recorded visit has no node index.
        has_nodes = (rows["step"] > 0) & (self._get_rows(earlier.member_indexes)["step"] > 0)
        is_shared = is_seen & ~is_same_member & has_nodes
        is_original, is_copy = np.zeros((2, len(rows)), np.bool_)
        own_nodes, other_nodes = rows["node_index"][is_shared], earlier.node_indexes[is_shared]
        is_original[is_shared] = self._is_earlier_supplier(own_nodes, other_nodes)
        is_copy[is_shared] = self._is_earlier_supplier(other_nodes, own_nodes)
        self._members["supplier_index"][member_indexes[is_copy]] = earlier.member_indexes[is_copy]
        is_copy &= earlier.member_indexes == rows["supplier_index"]
        is_new_pass = is_seen & is_same_node & (earlier.pass_ids != rows["last_pass_id"])
        is_expected = is_new_pass | is_original
        is_early = (
            is_seen & is_same_node & (rows["sample_start"] - earlier.sample_starts < rows["early_distance"])
        )
        self._add_counts(
            member_indexes, duplicate_count=is_seen & ~is_expected, early_count=is_early, copy_count=is_copy
        )
        sketch_counts = rows["sketch_count"] + DUPLICATE_PRIOR_COUNT
        max_share = max(FALSE_MATCH_SHARE, MAX_DUPLICATE_SHARE * self._sketched_fraction)
        is_distinct = rows["duplicate_count"] < max_share * sketch_counts
        is_distinct &= rows["early_count"] < MAX_EARLY_SHARE * sketch_counts
        has_expected_age = (rows["expected_age"] > 0) & np.where(is_same_node, is_new_pass, is_distinct)
        return Recurrences(
            is_expected & is_distinct,
            is_copy & (rows["copy_count"] >= MIN_COPY_SHARE * sketch_counts),
            np.where(has_expected_age, rows["expected_age"], np.inf),
        )

    def _is_earlier_supplier(self, nodes: IntArray, other_nodes: IntArray) -> NDArray[np.bool_]:
        """Return whether each of nodes reported its dataset before the corresponding one of other_nodes.

        An append changes the digest. An older node with a larger dataset may thus have had the shared rows
        first despite its later report, so neither node of such a pair is the earlier supplier.
        """
        is_reported_first = self._digest_sequences[nodes] < self._digest_sequences[other_nodes]
        may_have_grown = (other_nodes < nodes) & (self._node_sizes[other_nodes] > self._node_sizes[nodes])
        return np.asarray(is_reported_first & ~may_have_grown)

    def _add_counts(self, member_indexes: IntArray, **columns: NDArray[np.bool_]) -> None:
        members = self._members[:-1]
        is_known = (member_indexes >= 0) & (member_indexes < len(members))
        counts = np.bincount(member_indexes[is_known], minlength=len(members))
        decay = DUPLICATE_HORIZON / (DUPLICATE_HORIZON + counts)
        members["sketch_count"] = decay * members["sketch_count"] + counts
        for name, is_counted in columns.items():
            counts = np.bincount(member_indexes[is_known & is_counted], minlength=len(members))
            members[name] = decay * members[name] + counts

    def _get_rows(self, member_indexes: IntArray) -> NDArray[np.void]:
        return self._members.take(member_indexes.clip(max=len(self._members) - 1))

    def _read_sizes(self, control: ControlState) -> None:
        member_count = len(control.members)
        self._member_sizes = np.resize(self._member_sizes, member_count)
        self._node_sizes = np.resize(self._node_sizes, control.node_count)
        self._digest_sequences = np.resize(self._digest_sequences, control.node_count)
        for member in list_changed_members(self._control, control):
            self._member_sizes[member.index] = member.sample_count
            for node in member.nodes.values():
                self._node_sizes[node.index] = node.sample_count
                self._digest_sequences[node.index] = node.row_priority
        self._control = control
        if (missing_count := member_count + 1 - len(self._members)) > 0:
            self._members = np.concatenate([self._members, np.zeros(missing_count, _MEMBER_DTYPE)])
