"""Which members miss steps against their will. A plateau without them says nothing of their data. No I/O."""

from collections.abc import Collection, Container, Iterable

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from guildhall.accounting.control import ControlState
from guildhall.accounting.entries import Entries, Reason, Status
from guildhall.accounting.months import Month

# A member that returns after missing this many steps, half of the shortest plateau, resumes training.
LONG_ABSENCE_STEP_COUNT = 100
# A connected member that fails in this many steps after the convergence is not awaited until it reconnects.
MAX_FAILURE_COUNT = 32
# Once most members have been missing at this many ends of months, they may have left for good.
OUTAGE_TIMEOUT_MONTH_COUNT = 2


def _create_reason_table(reasons: Iterable[Reason]) -> NDArray[np.bool_]:
    return np.isin(np.arange(256), list(reasons))


_IS_UNAVAILABLE = _create_reason_table(
    (Reason.ABSENT, Reason.UNRESPONSIVE, Reason.UNCONFIRMED, Reason.UNREVIEWED, Reason.NO_CUSTODIAN)
)
_IS_FAILURE = _create_reason_table(
    (Reason.LATE, Reason.SLOW_NODES, Reason.NODE_ERROR, Reason.RULE_ERROR, Reason.SMALL_GROUP)
)
# Such an entry neither begins nor ends an absence.
_IS_UNSCHEDULED = _create_reason_table(
    (Reason.NOT_DUE, Reason.PROFILE_COST, Reason.SLOW_NODES, Reason.SMALL_NODES, Reason.MODEL_CHANGE)
)
_IS_ABSTENTION = _create_reason_table((Reason.DENY_ALL, Reason.NO_DATA))


class Absence(Struct, frozen=True, array_like=True):
    first_step: int
    # The steps since the convergence in which the member was connected, but failed.
    failure_count: int = 0

    def is_long(self, model_version: int) -> bool:
        return model_version - self.first_step >= LONG_ABSENCE_STEP_COUNT


class Attendance(Struct, frozen=True):
    # By member index.
    absences: dict[int, Absence] = {}
    # The steps with an applied update since most members last took part.
    minority_step_count: int = 0
    # The first of the consecutive steps, up to the last one, that at least half of the members missed.
    outage_step: int | None = None

    def add_entries(
        self, step: int, control: ControlState, entries: Entries, has_converged: bool
    ) -> "Attendance":
        indexes, reasons = entries["member_index"], entries["reason"]
        is_missed = (_IS_UNAVAILABLE[reasons] | _IS_FAILURE[reasons]) & ~_IS_UNSCHEDULED[reasons]
        if len(empty_rows := np.flatnonzero(reasons == Reason.NO_DATA)):
            members = list(control.members.values())
            is_missed[empty_rows] = [
                members[index].has_reported_data for index in indexes[empty_rows].tolist()
            ]
        if self.absences:
            is_missed |= _IS_UNSCHEDULED[reasons] & np.isin(indexes, list(self.absences))
        absences = {}
        failures = _IS_FAILURE[reasons[is_missed]].tolist()
        for index, has_failed in zip(indexes[is_missed].tolist(), failures, strict=True):
            absence = self.absences.get(index) or Absence(step)
            absences[index] = Absence(
                absence.first_step, absence.failure_count + has_failed if has_converged else 0
            )
        minority_step_count, outage_step = 0, None
        if absences and 2 * len(absences) >= np.count_nonzero(is_missed | ~_IS_ABSTENTION[reasons]):
            minority_step_count = self.minority_step_count + bool((entries["status"] == Status.APPLIED).any())
            outage_step = step if self.outage_step is None else self.outage_step
        # Replicas hold hundreds of consecutive states, which then share the table.
        absences = self.absences if absences == self.absences else absences
        return Attendance(absences, minority_step_count, outage_step)

    def list_timed_out_members(self, months: Collection[Month]) -> set[int]:
        """Return the indexes of the members that have missed the current outage for its whole timeout.

        The calendar measures the outage, because it follows a majority of the replicas' clocks.
        """
        if self.outage_step is None or len(months) < OUTAGE_TIMEOUT_MONTH_COUNT:
            return set()
        start_step = sorted(month.start_step for month in months)[-OUTAGE_TIMEOUT_MONTH_COUNT]
        return {
            index
            for index, absence in self.absences.items()
            if max(self.outage_step, absence.first_step) < start_step
        }

    def list_outage_members(self) -> set[int]:
        """Return the indexes of the members that miss the outage, but had no long absence before it."""
        if self.outage_step is None:
            return set()
        return {index for index, absence in self.absences.items() if not absence.is_long(self.outage_step)}

    def list_present_members(self, entries: Entries) -> set[int]:
        """Return the indexes of the members that take part, including those that are not due."""
        indexes = set(entries["member_index"][~_IS_ABSTENTION[entries["reason"]]].tolist())
        return indexes - self.absences.keys()

    def has_returned_member(self, previous: "Attendance", step: int, entries: Entries) -> bool:
        """Return whether a member takes part in step after a long absence. self includes step's entries."""
        ended_indexes = previous.absences.keys() - self.absences.keys()
        indexes = {index for index in ended_indexes if previous.absences[index].is_long(step)}
        return bool(indexes) and not indexes.isdisjoint(self.list_present_members(entries))

    def list_awaited_members(self, model_version: int, reconnected_indexes: Container[int]) -> set[int]:
        """Return the indexes of the members whose connection ends a pause on convergence."""
        return {
            index
            for index, absence in self.absences.items()
            if absence.is_long(model_version)
            and (absence.failure_count < MAX_FAILURE_COUNT or index in reconnected_indexes)
        }
