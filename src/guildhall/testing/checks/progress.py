"""Conditions beyond safety for a valid run: healthy members take part, and the model learns."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Reason, Status
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.workload.network import AgentLink
from guildhall.testing.workload.stragglers import StragglerSchedule

HEALTHY_AFTER_SECONDS = 5.0
MIN_MEMBER_FRACTION = 0.99
MIN_STEP_FRACTION = 0.95
MIN_QUOTA_FRACTION = 0.95
# Of each disclosure. It defines a reported gap, and no condition of validity.
MIN_DISCLOSURE_FRACTION = 0.9
# A member with a shorter round trip must be due in every step.
MIN_DISTANT_SECONDS = 0.05
# Per parameter, each way. A model delta and one probe's gradient together are about as large as a share.
SHARE_BYTES = 2
CODEC_BYTES = {"int8": 1, "float32": 4}
# These follow from the member's profile, so they count as vetoes do.
PROFILE_SKIP_REASONS = (Reason.PROFILE_COST, Reason.ALL_EXCLUDED)
LOSS_TARGET_VERSION = 120

Mask = NDArray[np.bool_]


class Participation:
    """Arrays have a row for each of steps, the steps that committed in the timed interval.

    end_time replaces the end of that interval.
    """

    def __init__(self, evidence: Evidence, end_time: float | None = None) -> None:
        self._evidence = evidence
        ledger, interval, commit_times = evidence.ledger, evidence.interval, evidence.commit_times
        self.steps = np.flatnonzero(
            (interval.start_time < commit_times) & (commit_times <= (end_time or interval.end_time))
        )
        # A fault in this window can affect the step.
        self._start_times = (
            np.maximum(evidence.earliest_begin_times[self.steps], evidence.operations[0].invocation_time)
            - HEALTHY_AFTER_SECONDS
        )
        self._end_times = commit_times[self.steps]
        entries = ledger.entries[self.steps]
        self._periods = 2 ** entries["period_exponent"].astype(np.int64)
        is_due = self.steps[:, np.newaxis] % self._periods == 0
        self._is_healthy = self._compute_health() & (ledger.entry_counts[self.steps] > 0)
        self._is_expected = self._is_healthy & is_due
        is_own_choice = np.isin(entries["reason"], PROFILE_SKIP_REASONS)
        self._is_missed = self._is_expected & (entries["status"] == Status.SKIPPED) & ~is_own_choice
        self._is_countable = self._compute_fractions(slice(None), axis=1) >= MIN_MEMBER_FRACTION
        self._has_fault = np.zeros(len(self.steps), bool)
        for fault in evidence.faults:
            self._has_fault |= self._select_overlapping(fault.start_time, fault.end_time)
        self.counted_steps = self.steps[self._is_countable & ledger.is_applied[self.steps].any(axis=1)]

    def list_complete_steps(self) -> NDArray[np.intp]:
        """Return the steps that served MIN_DISCLOSURE_FRACTION of each disclosure's healthy, due members.

        A step that applied and vetoed nothing is incomplete. A disclosure whose healthy members are not due
        keeps its previous result, so that periods cannot hide its outage.
        """
        ledger, cohorts = self._evidence.ledger, self._evidence.workload.get_member_cohorts()
        is_protected = np.isin(ledger.member_ids, [name for name in cohorts if cohorts[name].is_protected])
        statuses = ledger.entries["status"][self.steps]
        is_complete = np.isin(statuses, (Status.APPLIED, Status.VETOED)).any(axis=1)
        for members in is_protected, ~is_protected:
            expected_counts = self._is_expected[:, members].sum(axis=1)
            served_counts = expected_counts - self._is_missed[:, members].sum(axis=1)
            is_served = served_counts >= MIN_DISCLOSURE_FRACTION * expected_counts
            for row in np.flatnonzero(self._is_healthy[:, members].any(axis=1) & (expected_counts == 0)):
                is_served[row] = row == 0 or is_served[row - 1]
            is_complete &= is_served
        return np.asarray(self.steps[is_complete])

    def find_shortfalls(self) -> Iterator[str]:
        """A step below MIN_MEMBER_FRACTION invalidates the run. During a fault, it is only uncounted."""
        ledger = self._evidence.ledger
        if not len(self.counted_steps):
            yield "no step with applied updates was counted"
        for row in np.flatnonzero(~self._is_countable & ~self._has_fault):
            reasons = ledger.entries["reason"][self.steps[row], self._is_missed[row]]
            yield (
                f"step={self.steps[row]} skipped {len(reasons)} of {self._is_expected[row].sum()} "
                f"healthy members as {', '.join(Reason(reason).name.lower() for reason in set(reasons))}"
            )
        rows = self._is_countable | ~self._has_fault
        fractions = self._compute_fractions(rows, axis=0)
        for index in np.flatnonzero(fractions < MIN_STEP_FRACTION):
            yield f"member_id={ledger.member_ids[index]} took part in {fractions[index]:.1%} of steps"
        yield from self._find_period_shortfalls(rows)

    def _find_period_shortfalls(self, rows: Mask) -> Iterator[str]:
        """check_paths_follow_the_quotas confirms that a visit supplies the quota of its whole period."""
        ledger = self._evidence.ledger
        periods = (self._periods * self._is_expected)[rows]
        for index in np.flatnonzero((periods > 1).any(axis=0)):
            member_id = ledger.member_ids[index]
            fraction = 1 - periods[self._is_missed[rows, index], index].sum() / periods[:, index].sum()
            if fraction < MIN_QUOTA_FRACTION:
                yield f"member_id={member_id} supplied {fraction:.1%} of its quota"
            if (round_trip_seconds := self._estimate_round_trip(member_id)) < MIN_DISTANT_SECONDS:
                period = int(periods[:, index].max())
                yield f"member_id={member_id} has {period=} at {round_trip_seconds=:.3f}"

    def _estimate_round_trip(self, member_id: str) -> float:
        """Return the seconds that the member's link adds to a visit that moves the parameters both ways."""
        workload = self._evidence.workload
        if (cohort := workload.get_member_cohorts()[member_id]).region:
            # The workload does not state the distance between regions.
            return math.inf
        element_bytes = SHARE_BYTES if cohort.is_protected else CODEC_BYTES[workload.policy.visit_codec]
        byte_count = element_bytes * self._evidence.ledger.creation.manifest.parameter_count
        link_seconds = AgentLink(workload, member_id, node_id="").compute_mean_delay(byte_count)
        return link_seconds + 2 * self._measure_proxy_delay()

    def _measure_proxy_delay(self) -> float:
        """Return the longest delay that the partitions' proxies sustained for a second, in each direction.

        They share the event loop of the traffic, so they are as late as its first attempts.
        """
        if not self._evidence.workload.has_partitions:
            return 0.0
        delays: defaultdict[int, dict[int, float]] = defaultdict(dict)
        for operation in sorted(self._evidence.operations, key=lambda operation: operation.invocation_time):
            if start_time := operation.scheduled_time:
                delays[int(start_time)].setdefault(
                    operation.request_id, operation.invocation_time - start_time
                )
        return max((statistics.median_low(second.values()) for second in delays.values()), default=0.0)

    def _compute_fractions(self, rows: slice | Mask, axis: int) -> NDArray[np.float64]:
        """Return the fraction of healthy, due entries that are applied or vetoed, along axis."""
        healthy_counts = np.maximum(self._is_expected[rows].sum(axis), 1)
        return np.asarray((healthy_counts - self._is_missed[rows].sum(axis)) / healthy_counts)

    def _compute_health(self) -> Mask:
        ledger = self._evidence.ledger
        cohorts = self._evidence.workload.get_member_cohorts()
        is_healthy = np.zeros((len(self.steps), len(ledger.member_ids)), bool)
        for member_id, node_id in ledger.nodes:
            cohort = cohorts.get(member_id)
            if cohort and not cohort.invalid_reply_fraction:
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
