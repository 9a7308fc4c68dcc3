"""The steps in flight during one epoch. No I/O and no tensors: each handler returns the messages to send.

A step is begun, started, reduced, scored and committed. Its plan is sent while its parent is still being
traversed, so workers proceed from one model to the next without the orchestrator. An epoch begins each step
at most once, so when a step cannot be completed, it and all later steps are dropped, the earlier ones are
committed, and the driver continues in a new epoch.
"""

import logging
import random
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from guildhall.accounting.control.events import Event
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.records import Head
from guildhall.accounting.steps.absences import list_stopped_members
from guildhall.accounting.steps.progress import Progress, describe_convergence
from guildhall.errors import IntegrityError
from guildhall.orchestrator.assignment import Shards
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.noise_plans import choose_session_key
from guildhall.orchestrator.pacing import Pacer
from guildhall.orchestrator.plans import Planner, build_assignments, divide_plan
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.standby import encode_visits
from guildhall.orchestrator.step import PendingStep, Pin, PlannerState
from guildhall.scheduling.deadlines import StepCloser
from guildhall.schemas import WarmUp
from guildhall.wire import step_messages as messages

# The weights of a commit group exceed this count only if it consists of one step.
MAX_GROUP_PARAMETERS = 4 << 20
# After an undefined loss, this many steps wait for their scores, so that no update causes another abort.
SCORES_FIRST_STEP_COUNT = 1024

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Snapshot:
    """The state from which training continues after the steps up to head, the last of which ran in epoch."""

    head: Head
    epoch: int
    state: PlannerState
    progress: Progress


@dataclass(frozen=True)
class ScoredStep:
    draft: messages.StepDraft
    state: PlannerState


class Pipeline:
    """now is a monotonic time in seconds. on_stage_end receives a step and the stage that it finished."""

    def __init__(
        self,
        committed: Snapshot,
        membership: Membership,
        pacer: Pacer,
        on_stage_end: Callable[[int, str], None],
        draw_generator: random.Random,
    ) -> None:
        self.committed = committed
        self.membership = membership
        self.abort_reason: str | None = None
        self._pool = membership.pool
        self._pacer = pacer
        self._on_stage_end = on_stage_end
        self._planner = Planner(membership, committed.state.period_exponents, draw_generator)
        self._closer = StepCloser()
        self._inspector = self._pool.inspector_cache.start_epoch(committed.head)
        self._unpinned_events: list[Event] = []
        # The steps in flight, in order: _scored, then _pending.
        self._scored: deque[ScoredStep] = deque()
        self._pending: deque[PendingStep] = deque()
        # See StartStep. The next plan takes these.
        self._late_steps: dict[int, int] = {}
        # Set from the begin of next_step until its plan is sent.
        self._next_pin: Pin | None = None
        self._assigned_shards: Shards = {}
        membership.shards = committed.state.shards
        stopped_indexes = list_stopped_members(committed.progress.absences, committed.head.model_version)
        self._pool.warm_up.absent_member_indexes |= stopped_indexes
        # When a worker last delivered a result, or a step started with none outstanding.
        self._progress_time = 0.0
        self._reduction_time: float | None = None

    @property
    def steps_in_flight(self) -> int:
        return len(self._scored) + len(self._pending)

    @property
    def next_step(self) -> int:
        return self.committed.head.model_version + self.steps_in_flight

    @property
    def is_finished(self) -> bool:
        return self.abort_reason is not None and not self.steps_in_flight

    @property
    def can_add_events(self) -> bool:
        """Workers must still have the control state that a step pinned when they receive that step."""
        return self._next_pin is None or self.abort_reason is not None

    def can_begin_step(self, now: float) -> bool:
        """Return whether the driver should run the begin transaction of next_step, then record_begin."""
        return (
            self.abort_reason is None
            and self._next_pin is None
            and now >= self._pacer.get_next_begin_time()
            and self._pacer.has_capacity(self._count_unreduced_steps(), len(self._pending), len(self._scored))
            and self.membership.can_start_step(now)
            and not self.membership.describe_invalid_updates()
            and not self.describe_convergence(now)
        )

    def describe_convergence(self, now: float) -> str | None:
        progress, membership = self.committed.progress, self.membership
        if not progress.has_converged(membership.control):
            return None
        return describe_convergence(progress, membership.control, membership.list_available_members(now))

    def get_warm_up(self) -> WarmUp | None:
        """Return the progress toward the first commit of workers that have all just started."""
        has_trained = any(status.trained_epoch for status in self._pool.statuses.values())
        if has_trained or self.committed.epoch == self.membership.epoch:
            return None
        result_count = 2 * len(self.membership.worker_names or self._pool.connected_names)
        completed_count = self._pending[0].count_results() if self._pending else 0
        return self._pool.warm_up.progress or WarmUp(
            "first_step", result_count if self._scored else completed_count, result_count
        )

    def add_events(self, events: tuple[Event, ...]) -> list[Send]:
        """Follow the control log. The next step to start embeds the events."""
        self._unpinned_events += events
        return self.membership.add_events(events)

    def announce_epoch(self) -> list[Send]:
        """Call this once, after add_events and before the first step."""
        epoch, sha256 = self.membership.epoch, messages.hash_control(self.membership.control)
        message = messages.StartEpoch(epoch, events=tuple(self._unpinned_events), control_sha256=sha256)
        return [Send(tuple(self._pool.connected_names), message)]

    def record_begin(
        self, revision: int, events: tuple[Event, ...], now: float, unix_time: float
    ) -> list[Send]:
        """Pin next_step, whose begin transaction returned revision and events, and start it if possible."""
        sends = self.add_events(events)
        self._next_pin = Pin(revision, tuple(self._unpinned_events), self.membership.control, unix_time)
        self._unpinned_events.clear()
        self._pacer.record_begin(now)
        return sends + self._start_step(now)

    def handle_message(self, name: str, message: messages.WorkerMessage, now: float) -> list[Send]:
        is_training = name in self.membership.worker_names
        match message:
            case messages.WorkerStatus():
                self._pool.record_status(name, message, self.committed.epoch, now)
                if is_training:
                    self._abort_steps_without_custodian(name, message)
            case messages.ControlMissing(epoch) if epoch == self.membership.epoch:
                return self.membership.initialize_workers([name])
            case messages.EpochFailed() if message.epoch == self.membership.epoch and is_training:
                if message.is_loss_undefined and self._pending and not self.membership.failed_names:
                    self._record_undefined_loss()
                self.fail_worker(message.peer_name or name, message.reason, now)
            case messages.ShardUpdate() | messages.ShardScores() if is_training:
                if step := next((step for step in self._pending if step.key == message.key), None):
                    return self._handle_result(name, step, message, now)
            case messages.ShardProgress() if is_training:
                if step := next((step for step in self._pending if step.key == message.key), None):
                    completed_count, overdue_count = step.record_progress(name, message)
                    if overdue_count and self._closer.can_close_step(
                        step.key.step, completed_count, overdue_count
                    ):
                        return [Send(tuple(self.membership.shards), messages.CloseStep(step.key))]
        return []

    def fail_worker(self, name: str, reason: str, now: float) -> None:
        """Abort the unscored steps if the worker trains in this epoch, because all workers depend on it."""
        if name in self.membership.worker_names and not self.membership.failed_names:
            description = f"worker={name} failed: {reason}"
            self._pool.record_failure(name, description, now)
            self.membership.failed_names.add(name)
            self.abort_steps(self.next_step - len(self._pending), description)

    def find_stalled_workers(self, now: float) -> list[str]:
        """Return the workers whose connections the driver must close because their results are overdue."""
        if not self._pending or now - self._progress_time < self._pacer.stall_timeout_seconds:
            return []
        self._pacer.record_stall()
        self._progress_time = now
        return sorted(self._pending[0].awaited_workers)

    def abort_steps(self, first_step: int, reason: str) -> None:
        """Drop first_step and all later steps, and begin no more in this epoch."""
        logger.warning(
            "epoch=%d aborts the steps from step=%d: %s", self.membership.epoch, first_step, reason
        )
        self.abort_reason = self.abort_reason or reason
        self._pacer.record_abort()
        while self.next_step > first_step:
            (self._pending or self._scored).pop()

    def get_commit_group(self) -> list[ScoredStep]:
        """Return the next steps to store and commit together, followed by a call of record_commit."""
        step_count = MAX_GROUP_PARAMETERS // self.membership.control.manifest.parameter_count
        return list(self._scored)[: max(1, step_count)]

    def record_commit(self, group: Sequence[ScoredStep], committed: Snapshot) -> None:
        self._pool.record_commit()
        self._pool.inspector_cache.record_commit(committed.head)
        self.committed = committed
        for _ in group:
            self._scored.popleft()

    def _abort_steps_without_custodian(self, name: str, status: messages.WorkerStatus) -> None:
        """Repeat them with another process, instead of skipping their protected members.

        The epoch must have committed a step, so that failing custodians cannot stop the other members.
        """
        for step in self._pending:
            if not step.result and step.plan.message.session_key not in (None, *status.session_keys):
                has_committed = self.committed.epoch == self.membership.epoch
                if has_committed and choose_session_key(self.membership.list_statuses()):
                    self.abort_steps(step.key.step, f"worker={name} has lost the custodian process")
                return

    def _record_undefined_loss(self) -> None:
        """The first remedy is to score updates before their sum. The bisection finds what that cannot."""
        plans, bisection = [step.plan for step in self._pending], self._pool.loss_bisection
        self._pool.scores_first_end_step = self.next_step + SCORES_FIRST_STEP_COUNT
        if not (plans[0].message.scores_first or bisection.is_active):
            return
        visited_members = {
            index
            for plan in plans
            for index, can_contribute in enumerate(self.membership.can_contribute[: len(plan.reasons)])
            if can_contribute and not plan.reasons[index]
        }
        if (index := bisection.record_abort(plans[0].message.key.step, visited_members)) is not None:
            member_id = list(self.membership.control.members)[index]
            logger.warning("skipping member_id=%s: its updates make the validation loss undefined", member_id)

    def _handle_result(
        self,
        name: str,
        step: PendingStep,
        message: messages.ShardUpdate | messages.ShardScores,
        now: float,
    ) -> list[Send]:
        self._pacer.record_result_interval(now - self._progress_time)
        self._progress_time = now
        try:
            match message:
                case messages.ShardUpdate():
                    step.record_update(name, message)
                    self._pool.slow_hosts.record_shard(name, message.visit_seconds)
                    self._pool.load_model.record_shard(
                        name, self.membership.shard_costs[name], message.cpu_seconds
                    )
                case messages.ShardScores():
                    step.record_scores(name, message)
        except IntegrityError as error:
            self.fail_worker(name, str(error), now)
        can_reduce = step.has_all_entries and not step.result and step in self._pending
        sends = self._reduce_step(step, now) if can_reduce else []
        self._collect_scored_steps(now)
        return sends

    def _count_unreduced_steps(self) -> int:
        return sum(not step.result for step in self._pending)

    def _get_scored_state(self) -> tuple[int, PlannerState]:
        """Return the model version that the latest scored step produced, and its state."""
        state = self._scored[-1].state if self._scored else self.committed.state
        return self.next_step - len(self._pending), state

    def _get_reduced_state(self) -> tuple[int, PlannerState]:
        results = ((step.key.step + 1, step.result) for step in reversed(self._pending) if step.result)
        return next(results, self._get_scored_state())

    def _start_step(self, now: float) -> list[Send]:
        """Send the plan of next_step if it is begun and few enough of its predecessors are unreduced."""
        membership = self.membership
        unreduced_count = self._count_unreduced_steps()
        if self.abort_reason or self._next_pin is None or unreduced_count > self._pacer.max_steps_ahead:
            return []
        sends = membership.update_routes(now)
        if not membership.can_start_step(now) or membership.needs_other_workers:
            self.abort_steps(self.next_step, membership.get_pause_reason(now) or "the workers have changed")
            return sends
        if not membership.hosts:
            sends.append(membership.start_training(self.committed.head, self.committed.epoch))
        if membership.shards != self._assigned_shards:
            # A member's next worker needs its cursors and totals, which follow from the parent's entries.
            if unreduced_count:
                return sends
            parent = self._get_reduced_state()[1]
            sends += build_assignments(membership, self._assigned_shards, self.next_step, parent)
            self._assigned_shards = membership.shards
        return sends + self._send_plan(self._next_pin, now)

    def _send_plan(self, pin: Pin, now: float) -> list[Send]:
        membership = self.membership
        plan = self._planner.build_plan(
            self.next_step,
            self.committed.head.model_version,
            self._get_reduced_state(),
            now,
            self._inspector.head_factors,
        )
        if not self._pending:
            self._progress_time = now
        self._pacer.record_plan(plan)
        backends = (self._pool.statuses[name].backend for name in membership.shards)
        self._pending.append(PendingStep(plan, pin, membership.shards, backends))
        self._next_pin = None
        self._on_stage_end(plan.message.key.step, "parent_wait")
        late_steps, self._late_steps = self._late_steps, {}
        return list(divide_plan(plan, membership, late_steps))

    def _reduce_step(self, step: PendingStep, now: float) -> list[Send]:
        """Each worker sends its entries in step order, so the parent is already reduced."""
        self._on_stage_end(step.key.step, "traversal")
        visits = step.reduce_shards(self._get_reduced_state()[1], self._inspector)
        step_seconds = self._reduction_time and now - self._reduction_time
        self._pool.durations.record_step(visits, step_seconds)
        self._reduction_time = now
        member_indexes, reasons = step.entries["member_index"], step.entries["reason"]
        self._late_steps |= dict.fromkeys(member_indexes[reasons == Reason.LATE].tolist(), step.key.step)
        self._pool.durations.reset_round_trips(member_indexes[reasons == Reason.NO_CUSTODIAN])
        self._pool.warm_up.absent_member_indexes = set(member_indexes[reasons == Reason.ABSENT].tolist())
        self._pool.small_group_count = int((step.entries["reason"] == Reason.SMALL_GROUP).sum())
        self.membership.record_entries(step.entries, now)
        self._pacer.record_reduction(is_productive=bool((step.entries["status"] == Status.APPLIED).any()))
        self._on_stage_end(step.key.step, "reduce")
        self._pool.slow_hosts.record_step(self.membership.hosts, now)
        sends = self._start_step(now)
        self._inspector.add_sketches(step.get_sketches(), step.entries, self._get_reduced_state()[1].control)
        self._pool.inspector_cache.record_inspection(step.key.step)
        return [
            *sends,
            Send(self.membership.hosts[-1].worker_names[-1:], encode_visits(visits, step_seconds)),
        ]

    def _collect_scored_steps(self, now: float) -> None:
        """Draft records in step order, since each contains its parent's hash."""
        while self._pending and (state := self._pending[0].result) and self._pending[0].is_scored:
            step = self._pending.popleft()
            step.write_scores()
            self._pool.loss_bisection.record_scored_step(step.key.step)
            self._scored.append(ScoredStep(step.create_draft(state.checkpoint), state))
            step.report_scores(self._inspector)
            self._pacer.record_completion(now)
            self._pool.load_model.record_entries(step.entries)
            self._on_stage_end(step.key.step, "scoring_wait")
