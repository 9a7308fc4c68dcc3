"""Conditions beyond safety for a valid run: healthy members take part, and the model learns."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Reason, Status
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.workload.stragglers import StragglerSchedule

HEALTHY_AFTER_SECONDS = 5.0
MIN_MEMBER_FRACTION = 0.99
MIN_STEP_FRACTION = 0.95
# These follow from the member's profile, so they count as vetoes do.
PROFILE_SKIP_REASONS = (Reason.PROFILE_COST, Reason.ALL_EXCLUDED)
LOSS_TARGET_VERSION = 120

Mask = NDArray[np.bool_]


class Participation:
    """Arrays have a row for each of steps, the steps that committed in the timed interval."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        ledger, interval, commit_times = evidence.ledger, evidence.interval, evidence.commit_times
        self.steps = np.flatnonzero(
            (interval.start_time < commit_times) & (commit_times <= interval.end_time)
        )
        # A fault in this window can affect the step.
        self._start_times = (
            np.maximum(evidence.earliest_begin_times[self.steps], evidence.operations[0].invocation_time)
            - HEALTHY_AFTER_SECONDS
        )
        self._end_times = commit_times[self.steps]
        self._is_healthy = self._compute_health() & (ledger.entry_counts[self.steps] > 0)
        entries = ledger.entries[self.steps]
        is_own_choice = np.isin(entries["reason"], PROFILE_SKIP_REASONS)
        self._is_missed = self._is_healthy & (entries["status"] == Status.SKIPPED) & ~is_own_choice
        self._is_complete = self._compute_fractions(slice(None), axis=1) >= MIN_MEMBER_FRACTION
        self._has_fault = np.zeros(len(self.steps), bool)
        for fault in evidence.faults:
            self._has_fault |= self._select_overlapping(fault.start_time, fault.end_time)
        self.counted_steps = self.steps[self._is_complete & ledger.is_applied[self.steps].any(axis=1)]

    def find_shortfalls(self) -> Iterator[str]:
        """An incomplete step during a scheduled fault is only uncounted; any other invalidates the run."""
        ledger = self._evidence.ledger
        if not len(self.counted_steps):
            yield "no step with applied updates was counted"
        for row in np.flatnonzero(~self._is_complete & ~self._has_fault):
            reasons = ledger.entries["reason"][self.steps[row], self._is_missed[row]]
            yield (
                f"step={self.steps[row]} skipped {len(reasons)} of {self._is_healthy[row].sum()} "
                f"healthy members as {', '.join(Reason(reason).name.lower() for reason in set(reasons))}"
            )
        fractions = self._compute_fractions(self._is_complete | ~self._has_fault, axis=0)
        for index in np.flatnonzero(fractions < MIN_STEP_FRACTION):
            yield f"member_id={ledger.member_ids[index]} took part in {fractions[index]:.1%} of steps"

    def _compute_fractions(self, rows: slice | Mask, axis: int) -> NDArray[np.float64]:
        """Return the fraction of healthy entries that are applied or vetoed, along axis."""
        healthy_counts = np.maximum(self._is_healthy[rows].sum(axis), 1)
        return np.asarray((healthy_counts - self._is_missed[rows].sum(axis)) / healthy_counts)

    def _compute_health(self) -> Mask:
        ledger = self._evidence.ledger
        cohorts = self._evidence.workload.get_member_cohorts()
        is_healthy = np.zeros((len(self.steps), len(ledger.member_ids)), bool)
        for member_id, node_id in ledger.nodes:
            cohort = cohorts.get(member_id)
            if cohort and cohort.is_healthy and not cohort.invalid_reply_fraction:
                member_health = is_healthy[:, ledger.member_indexes[member_id]]
                schedule = StragglerSchedule(self._evidence.workload, node_id)
                for row in np.flatnonzero(~member_health & ~self._select_injected(node_id)):
                    member_health[row] = not schedule.has_fault(self._start_times[row], self._end_times[row])
        for admission in self._evidence.select_operations("admit"):
            # Workers refuse a member's agents until it is admitted, which counts as a fault of the workload.
            is_joining = self._select_overlapping(admission.invocation_time, admission.response_time)
            is_healthy[is_joining, ledger.member_indexes[admission.request.member_id]] = False
        return is_healthy

    def _select_injected(self, node_id: str) -> Mask:
        is_injected = np.zeros(len(self.steps), bool)
        for fault in self._evidence.faults:
            if node_id in fault.targets:
                is_injected |= self._select_overlapping(fault.start_time, fault.end_time)
        return is_injected

    def _select_overlapping(self, start_time: float, end_time: float) -> Mask:
        return np.asarray((self._start_times <= end_time) & (start_time <= self._end_times))


def find_learning_shortfalls(evidence: Evidence) -> Iterator[str]:
    if not evidence.workload.requires_learning:
        return
    losses = evidence.ledger.validation_losses[evidence.workload.preloaded_step_count :]
    if not losses[-1] < losses[0]:
        yield f"validation_loss went from {losses[0]:.4f} to {losses[-1]:.4f}"
    limit = evidence.workload.max_loss_at_step_120
    if len(losses) > LOSS_TARGET_VERSION and not losses[LOSS_TARGET_VERSION] < limit:
        yield f"validation_loss={losses[LOSS_TARGET_VERSION]:.4f} at step {LOSS_TARGET_VERSION}; {limit=}"
