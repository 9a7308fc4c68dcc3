"""Which members have stopped training, and since when. No I/O."""

from collections.abc import Mapping

import numpy as np

from guildhall.accounting.entries import Entries, Reason, Status

# By member index: the first of the consecutive steps, up to the latest one, that skipped the member.
Absences = Mapping[int, int]

# A member has stopped training once this many steps, half of the shortest plateau, have skipped it.
LONG_ABSENCE_STEP_COUNT = 100
# The step was not meant to visit the member, so such an entry neither begins nor ends an absence.
UNSCHEDULED_REASONS = (Reason.NOT_DUE, Reason.PROFILE_COST, Reason.MODEL_CHANGE)


def advance_absences(absences: Absences, step: int, entries: Entries) -> Absences:
    """Return the absences after step. A member that excludes all samples of a visit has taken part."""
    skipped = entries[(entries["status"] == Status.SKIPPED) & (entries["reason"] != Reason.ALL_EXCLUDED)]
    is_scheduled = ~np.isin(skipped["reason"], UNSCHEDULED_REASONS)
    new_absences = {
        index: absences.get(index, step)
        for index, was_scheduled in zip(skipped["member_index"].tolist(), is_scheduled.tolist(), strict=True)
        if was_scheduled or index in absences
    }
    # Replicas hold hundreds of consecutive states, which then share the table.
    return absences if new_absences == absences else new_absences


def list_stopped_members(absences: Absences, model_version: int) -> set[int]:
    return {index for index, step in absences.items() if model_version - step >= LONG_ABSENCE_STEP_COUNT}
