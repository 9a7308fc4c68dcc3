"""One step on the orchestrator: collects the shards' entries and scores, and drafts the record. No I/O."""

from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control.events import Event
from guildhall.accounting.control.pay_rules import LENGTH_SCALE
from guildhall.accounting.control.quotas import Allocation
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.entries import Entries, Reason, Status
from guildhall.accounting.pay.discounts import compute_size_discounts
from guildhall.accounting.records import CHECKPOINT_INTERVAL, StepRecord
from guildhall.accounting.steps.schedule import list_backlogs, write_backlogs
from guildhall.accounting.steps.skill_totals import SkillTotals, advance_skill_totals
from guildhall.accounting.steps.validation_draw import HALF_DIFFERENCE_DTYPE
from guildhall.errors import IntegrityError
from guildhall.formats.entries import ENTRY_DTYPE, create_entries, encode_entries, get_periods
from guildhall.formats.weights import Checkpoint, encode_checkpoint
from guildhall.learning.inspection import SampleInspector
from guildhall.learning.update import advance_planner_state
from guildhall.orchestrator.assignment import Shards
from guildhall.scheduling.durations import Floats, Integers, Visits
from guildhall.wire.step_messages import (
    HostResult,
    ShardProgress,
    ShardScores,
    ShardUpdate,
    StartStep,
    StepDraft,
)


@dataclass(frozen=True)
class PlannerState:
    """What planning needs to know about one model version, committed or speculative."""

    # Its second moment is empty.
    checkpoint: Checkpoint
    # The control state that the step which produced this version pinned.
    control: ControlState
    skill_totals: SkillTotals
    # Those of that step, by member index. A missing member has 0.
    period_exponents: bytes = b""
    # The next epoch starts from these, because a member's new worker must find its slow nodes again.
    shards: Shards = field(default_factory=dict)
    # The entries of that step.
    entries: Entries = field(default_factory=lambda: create_entries(0))

    def get_backlogs(self, member_count: int) -> Integers:
        return list_backlogs(self.entries, member_count)


@dataclass(frozen=True)
class Plan:
    """message has the fields that all workers share. The others are by member index; see StartStep."""

    message: StartStep
    reasons: bytes
    quotas: Integers
    # The part of the quota that is taken from the member's backlog.
    catch_up_counts: Integers
    discounts: Integers
    norm_discounts: Integers
    period_exponents: bytes
    local_flags: NDArray[np.bool_]
    visit_seconds: Floats
    round_trip_seconds: Floats
    # The probe samples that a node which sends shares evaluates within its visit.
    probe_counts: Integers
    relative_lengths: Integers
    visit_sizes: Integers
    allocation: Allocation


def scale_by_length(sample_counts: Integers, relative_lengths: Integers) -> Integers:
    """Return the samples of the default length that take as long."""
    return np.asarray(-(-sample_counts * relative_lengths // LENGTH_SCALE))


@dataclass(frozen=True)
class Pin:
    """The result of a begin transaction. events lead from the parent step's control state to control."""

    revision: int
    events: tuple[Event, ...]
    control: ControlState
    unix_time: float


class PendingStep:
    """The record_ methods ignore duplicates, and raise IntegrityError if a result contradicts the plan.

    Call order: record_update for each worker, reduce_shards, then create_draft once is_scored. A worker's
    record_scores may precede reduce_shards, because another worker's ShardUpdate can be delayed.
    """

    def __init__(self, plan: Plan, pin: Pin, shards: Shards, backends: Iterable[str]) -> None:
        self.plan = plan
        self.key = plan.message.key
        # These two are set by reduce_shards.
        self.result: PlannerState | None = None
        self.entries = create_entries(0)
        self._message = plan.message
        self._pin = pin
        self._shards = shards
        self._backends = tuple(sorted(set(backends)))
        self._progress: dict[str, ShardProgress] = {}
        self._updates: dict[str, ShardUpdate] = {}
        self._scores: dict[str, ShardScores] = {}
        self._host_results: list[HostResult] = []

    @property
    def has_all_entries(self) -> bool:
        return len(self._updates) == len(self._shards)

    @property
    def is_scored(self) -> bool:
        return len(self._scores) == len(self._shards)

    @property
    def awaited_workers(self) -> set[str]:
        """The workers whose results the step needs next."""
        return self._shards.keys() - (self._scores if self.has_all_entries else self._updates)

    def count_results(self) -> int:
        """Each worker sends two."""
        return len(self._updates) + len(self._scores)

    def record_progress(self, name: str, message: ShardProgress) -> tuple[int, int]:
        """Return the numbers of completed and of overdue visits, or zeros until all workers have reported."""
        self._progress[name] = message
        reports = self._progress.values() if len(self._progress) == len(self._shards) else ()
        return sum(each.completed_count for each in reports), sum(each.overdue_count for each in reports)

    def record_update(self, name: str, message: ShardUpdate) -> None:
        if len(message.entries) != (expected_size := len(self._shards[name]) * ENTRY_DTYPE.itemsize):
            raise IntegrityError(f"entries have {len(message.entries)} bytes; expected {expected_size}")
        self._updates.setdefault(name, message)

    def record_scores(self, name: str, message: ShardScores) -> None:
        if name in self._scores:
            return
        if name not in self._updates:
            raise IntegrityError("ShardScores arrived before ShardUpdate")
        entries = np.frombuffer(self._updates[name].entries, ENTRY_DTYPE)
        member_indexes = entries["member_index"][entries["status"] == Status.APPLIED].tolist()
        if not sorted(message.scores) == sorted(message.half_differences) == member_indexes:
            raise IntegrityError(
                f"scores cover the members {sorted(message.scores)}; expected {member_indexes}"
            )
        if result := message.host_result:
            if self._host_results and _identify_result(result) != _identify_result(self._host_results[0]):
                raise IntegrityError(
                    f"its weights_sha256={result.weights_sha256}, draw or subset differs from another host's"
                )
            self._host_results.append(result)
        self._scores[name] = message

    def reduce_shards(self, parent: PlannerState, inspector: SampleInspector) -> Visits:
        """Set entries and result, and return the measured visits."""
        updates = [self._updates[name] for name in self._shards]
        # np.concatenate compares the fields of every pair of arrays, which takes longer than the copy.
        entries = np.frombuffer(bytearray().join(update.entries for update in updates), ENTRY_DTYPE)
        entries["worker_index"] = np.repeat(np.arange(len(updates)), list(map(len, self._shards.values())))
        order = np.argsort(entries["member_index"])
        self.entries = entries.take(order)
        control = self._pin.control
        inspector.write_evidence(self.entries)
        self.entries["size_discount"] = compute_size_discounts(self.plan.allocation, self.entries)
        step_quotas, indexes = self.plan.quotas - self.plan.catch_up_counts, self.entries["member_index"]
        backlogs = parent.get_backlogs(len(step_quotas))[indexes]
        write_backlogs(self.entries, backlogs, step_quotas[indexes])
        self.result = PlannerState(
            advance_planner_state(parent.checkpoint, self.entries),
            control,
            advance_skill_totals(parent.skill_totals, control, self.entries),
            self.plan.period_exponents,
            self._shards,
            self.entries,
        )
        visit_seconds = np.array([seconds for update in updates for seconds in update.visit_seconds])
        round_trips = np.array([seconds for update in updates for seconds in update.round_trip_seconds])
        near_indexes = [index for update in updates for index in update.near_node_indexes]
        transfer_indexes = [index for update in updates for index in update.transfer_node_indexes]
        rows = np.flatnonzero(visit_seconds)
        member_indexes = entries["member_index"][rows].astype(np.int64)
        return Visits(
            member_indexes=member_indexes,
            worker_indexes=entries["worker_index"][rows].astype(np.int64),
            periods=get_periods(entries)[rows],
            quotas=self._count_processed_samples(entries)[rows],
            visit_seconds=visit_seconds[rows],
            round_trip_seconds=round_trips[rows],
            round_trip_counts=np.where(self.plan.local_flags[member_indexes], 1, 2),
            node_indexes=entries["node_index"][rows].astype(np.int64),
            has_update=(entries["is_protected"][rows] == 0) | (entries["status"][rows] == Status.APPLIED),
            has_near_ping=np.isin(entries["node_index"][rows], near_indexes),
            has_transfer=np.isin(entries["node_index"][rows], transfer_indexes),
            pong_delay_seconds=max(update.pong_delay_seconds for update in updates),
        )

    def _count_processed_samples(self, entries: Entries) -> Integers:
        """A node that sends shares also evaluates its member's probes within the visit."""
        indexes = entries["member_index"]
        counts = scale_by_length(
            self.plan.quotas[indexes] - entries["excluded_count"], self.plan.relative_lengths[indexes]
        )
        # A late entry does not name its node.
        may_send_shares = (entries["is_protected"] > 0) | (entries["reason"] == Reason.LATE)
        return np.asarray(counts + self.plan.probe_counts[indexes] * (may_send_shares & (counts > 0)))

    def get_sketches(self) -> bytes:
        return b"".join(self._updates[name].sketches for name in self._shards)

    def report_scores(self, inspector: SampleInspector) -> None:
        """Call this after write_scores."""
        inspector.add_validation_sketches(b"".join(each.validation_sketches for each in self._host_results))
        controls = (pair for result in self._host_results for pair in result.label_controls)
        inspector.add_scores(
            self.entries, controls, self._pin.control, self._message.learning_rate, self._message.head_factors
        )

    def write_scores(self) -> None:
        """Complete entries. Call this once is_scored, before create_draft."""
        scores = sorted(item for message in self._scores.values() for item in message.scores.items())
        self.entries["score"][self.entries["status"] == Status.APPLIED] = [score for _, score in scores]

    def create_draft(self, checkpoint: Checkpoint) -> StepDraft:
        control = self._pin.control
        draw = self._message.validation_draw
        differences = sorted(
            item for message in self._scores.values() for item in message.half_differences.items()
        )
        loss = next((result.held_out_loss for result in self._host_results if result.held_out_loss), None)
        supplied_tasks = {index for update in self._updates.values() for index in update.supplied_tasks}
        record = StepRecord(
            step=self.key.step,
            parent_hash="",
            epoch=self.key.epoch,
            begin_revision=self._pin.revision,
            control_sequence=control.sequence,
            events=self._pin.events,
            timestamp=self._pin.unix_time,
            head_factors=self._message.head_factors,
            has_rotated_quotas=self._message.has_rotated_quotas,
            batch_size=self._message.batch_size,
            learning_rate=self._message.learning_rate,
            scoring=control.policy.scoring,
            validation_set=control.validation_set,
            validation_draw=draw,
            drawn_rows=self._host_results[0].drawn_rows,
            scoring_subset=self._host_results[0].scoring_subset,
            half_differences=np.array(
                [value for _, value in differences if draw], HALF_DIFFERENCE_DTYPE
            ).tobytes(),
            validation_loss=loss.mean if loss else None,
            task_losses=loss.task_losses if loss else (),
            task_metrics=loss.task_metrics if loss else (),
            untrained_losses=loss.untrained_losses if loss else (),
            weights_sha256=self._host_results[0].weights_sha256,
            checkpoint_sha256=None,
            unsupplied_tasks=tuple(sorted(set(range(len(control.manifest.model.tasks))) - supplied_tasks)),
            workers=tuple(self._shards),
            backends=self._backends,
            supplementary_noise=tuple(
                noise for update in self._updates.values() for noise in update.supplementary_noise
            ),
            entries=encode_entries(self.entries),
        )
        has_checkpoint = record.model_version % CHECKPOINT_INTERVAL == 0
        return StepDraft(record, encode_checkpoint(checkpoint) if has_checkpoint else None)


def _identify_result(result: HostResult) -> tuple[object, ...]:
    """The subset's weights may differ between processors in their last bit."""
    subset_indexes = result.scoring_subset.indexes if result.scoring_subset else ()
    return result.weights_sha256, result.drawn_rows, subset_indexes
