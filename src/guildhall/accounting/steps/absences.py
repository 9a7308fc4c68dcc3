"""Which members have stopped training, and since when. No I/O."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Entries, Reason, Status

# By member index: the first step of a run of entries that continues up to the latest step.
Absences = Mapping[int, int]

# A member has stopped training once this many steps, half of the shortest plateau, have skipped or vetoed it.
LONG_ABSENCE_STEP_COUNT = 100
# The step was not meant to visit the member, so such an entry neither begins nor ends an absence.
UNSCHEDULED_REASONS = (Reason.NOT_DUE, Reason.PROFILE_COST, Reason.MODEL_CHANGE)


def advance_absences(absences: Absences, step: int, entries: Entries) -> Absences:
    """Return the absences after step. A member that excludes all samples of a visit has taken part."""
    is_skipped = (entries["status"] == Status.SKIPPED) & (entries["reason"] != Reason.ALL_EXCLUDED)
    skipped = entries[is_skipped]
    return _advance_runs(absences, step, skipped, ~np.isin(skipped["reason"], UNSCHEDULED_REASONS))


def advance_veto_runs(veto_runs: Absences, step: int, entries: Entries) -> Absences:
    """Return the runs of vetoes after step. An applied update ends one, and so does deny_all."""
    unapplied = entries[(entries["status"] != Status.APPLIED) & (entries["reason"] != Reason.DENY_ALL)]
    is_vetoed = (unapplied["status"] == Status.VETOED) | (unapplied["reason"] == Reason.ALL_EXCLUDED)
    return _advance_runs(veto_runs, step, unapplied, is_vetoed)


def list_stopped_members(absences: Absences, model_version: int) -> set[int]:
    return {index for index, step in absences.items() if model_version - step >= LONG_ABSENCE_STEP_COUNT}


def _advance_runs(runs: Absences, step: int, entries: Entries, can_begin: NDArray[np.bool_]) -> Absences:
    """entries are those that continue a run. The runs of all other members end."""
    pairs = zip(entries["member_index"].tolist(), can_begin.tolist(), strict=True)
    new_runs = {index: runs.get(index, step) for index, begins in pairs if begins or index in runs}
    # Replicas hold hundreds of consecutive states, which then share the table.
    return runs if new_runs == runs else new_runs
