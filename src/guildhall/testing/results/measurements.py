"""Throughput and latency of a run, on the clock of its clients."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from guildhall.formats.entries import count_used_samples
from guildhall.schemas import ProfileReceipt
from guildhall.testing.checks.evidence import Evidence, Times
from guildhall.testing.checks.profiles import find_last_step_below_version
from guildhall.testing.checks.progress import HEALTHY_AFTER_SECONDS, Participation
from guildhall.testing.recording.history import FaultRecord, Operation, list_outcomes
from guildhall.testing.results.loss_target import LossTargetResult, measure_loss_target

SECONDS_PER_MONTH = 30 * 86400


class FaultImpact(Struct, frozen=True, kw_only=True):
    """Covers the time from the start of fault until HEALTHY_AFTER_SECONDS after its end."""

    fault: FaultRecord
    commit_gap_seconds: float
    complete_step_gap_seconds: float
    read_p99_ms: float
    edit_p99_ms: float


class Measurements(Struct, frozen=True, kw_only=True):
    duration_seconds: float
    counted_step_count: int
    steps_per_second: float
    applied_per_step: float
    applied_samples_per_step: float
    commit_gap_p99_seconds: float
    commit_gap_max_seconds: float
    complete_step_gap_max_seconds: float
    # None if no visit was measured, as on a deployment.
    download_bytes_per_visit: float | None
    upload_bytes_per_visit: float | None
    download_bytes_per_member_month: float | None
    upload_bytes_per_member_month: float | None
    read_count: int
    edit_count: int
    unanswered_count: int
    read_p99_ms: float
    edit_p99_ms: float
    # From an edit's acknowledgement to the last commit under an older profile.
    edit_effect_p99_seconds: float
    max_steps_in_flight: int
    initial_loss: float
    final_loss: float
    loss_target: LossTargetResult
    fault_impacts: list[FaultImpact]


def measure_run(evidence: Evidence, counted_steps: NDArray[np.intp]) -> Measurements:
    ledger, start_time, end_time = evidence.ledger, evidence.interval.start_time, evidence.interval.end_time
    applied_times, complete_times = _list_applied_times(evidence), _list_complete_times(evidence)
    gaps = _list_gaps(applied_times, start_time, end_time)
    applied_entries = ledger.entries[counted_steps][ledger.is_applied[counted_steps]]
    links = evidence.interval.usage.links
    member_months = len(evidence.workload.get_member_cohorts()) * (end_time - start_time) / SECONDS_PER_MONTH
    reads, edits = _list_outcomes(evidence)
    first_step = evidence.workload.preloaded_step_count
    losses = ledger.validation_losses[first_step + 1 :]
    commit_times = evidence.commit_times[first_step:].tolist()
    return Measurements(
        duration_seconds=end_time - start_time,
        counted_step_count=len(counted_steps),
        steps_per_second=len(counted_steps) / (end_time - start_time),
        applied_per_step=len(applied_entries) / max(1, len(counted_steps)),
        applied_samples_per_step=int(count_used_samples(applied_entries).sum()) / max(1, len(counted_steps)),
        commit_gap_p99_seconds=_compute_p99(gaps),
        commit_gap_max_seconds=float(gaps.max()),
        complete_step_gap_max_seconds=float(_list_gaps(complete_times, start_time, end_time).max()),
        download_bytes_per_visit=links.download_bytes / links.visit_count if links.visit_count else None,
        upload_bytes_per_visit=links.upload_bytes / links.visit_count if links.visit_count else None,
        download_bytes_per_member_month=links.download_bytes / member_months if links.visit_count else None,
        upload_bytes_per_member_month=links.upload_bytes / member_months if links.visit_count else None,
        read_count=len(reads),
        edit_count=len(edits),
        unanswered_count=sum(not operation.is_final for operation in reads + edits),
        read_p99_ms=_compute_latency_p99_ms(reads, start_time, end_time),
        edit_p99_ms=_compute_latency_p99_ms(edits, start_time, end_time),
        edit_effect_p99_seconds=_compute_p99(
            [_measure_edit_effect(evidence, edit) for edit in edits if edit.is_success]
        ),
        max_steps_in_flight=max(status.steps_in_flight for _, status in evidence.statuses),
        initial_loss=ledger.validation_losses[0],
        final_loss=ledger.validation_losses[-1],
        loss_target=measure_loss_target(losses, commit_times, evidence.interval),
        fault_impacts=[
            _measure_fault(fault, applied_times, complete_times, reads, edits) for fault in evidence.faults
        ],
    )


def _measure_fault(
    fault: FaultRecord,
    applied_times: Times,
    complete_times: Times,
    reads: Sequence[Operation],
    edits: Sequence[Operation],
) -> FaultImpact:
    window = fault.start_time, fault.end_time + HEALTHY_AFTER_SECONDS
    return FaultImpact(
        fault=fault,
        commit_gap_seconds=float(_list_gaps(applied_times, *window).max(initial=0.0)),
        complete_step_gap_seconds=float(_list_gaps(complete_times, *window).max(initial=0.0)),
        read_p99_ms=_compute_latency_p99_ms(reads, *window),
        edit_p99_ms=_compute_latency_p99_ms(edits, *window),
    )


def _list_applied_times(evidence: Evidence) -> Times:
    """Return the ascending bounds of the gaps between commits with applied updates."""
    commit_times = evidence.commit_times[evidence.ledger.is_applied.any(axis=1)]
    times = np.unique([*commit_times[np.isfinite(commit_times)], evidence.operations[0].invocation_time])
    if times[-1] < evidence.interval.end_time:
        times = np.append(times, evidence.interval.end_time)
    return times


def _list_complete_times(evidence: Evidence) -> Times:
    """Return the ascending bounds of the gaps between complete steps.

    The first gap starts at the warm-up's last commit, and the last one ends with the recording.
    """
    commit_times, interval = evidence.commit_times, evidence.interval
    first_time = commit_times[commit_times <= interval.start_time].max(
        initial=evidence.operations[0].invocation_time
    )
    last_time = commit_times[np.isfinite(commit_times)].max(initial=interval.end_time)
    steps = Participation(evidence, end_time=last_time).list_complete_steps()
    return np.unique([first_time, *commit_times[steps], last_time])


def _list_gaps(times: Times, start_time: float, end_time: float) -> Times:
    """Return the whole length of each gap between consecutive times that overlaps the window."""
    return np.asarray(np.diff(times)[(times[1:] > start_time) & (times[:-1] < end_time)])


def _list_outcomes(evidence: Evidence) -> tuple[list[Operation], list[Operation]]:
    """Return the attempt that ended each open-loop read, and each open-loop edit."""
    outcomes = list_outcomes(evidence.operations)
    reads = [outcome for outcome in outcomes if outcome.request.kind != "edit"]
    return reads, [outcome for outcome in outcomes if outcome.request.kind == "edit"]


def _compute_latency_p99_ms(attempts: Sequence[Operation], start_time: float, end_time: float) -> float:
    """A request without an answer counts with the time until its client stopped retrying."""
    return 1000 * _compute_p99(
        [
            attempt.response_time - attempt.scheduled_time
            for attempt in attempts
            if attempt.scheduled_time and start_time <= attempt.scheduled_time <= end_time
        ]
    )


def _measure_edit_effect(evidence: Evidence, edit: Operation) -> float:
    version = edit.decode_response(ProfileReceipt).version
    step = find_last_step_below_version(evidence.ledger, edit.request.member_id, version)
    return max(0.0, float(evidence.commit_times[step]) - edit.response_time) if step >= 0 else 0.0


def _compute_p99(values: Sequence[float] | Times) -> float:
    return float(np.quantile(values, 0.99, method="inverted_cdf")) if len(values) else 0.0
