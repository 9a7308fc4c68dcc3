"""The steps in flight during one epoch. No I/O: each handler returns the messages to send.

A step is begun, traversed, reduced, scored and committed. The next step may already be begun, but its
traversal waits for the reduction, unless the policy's max_staleness lets it start from an earlier model. An
epoch begins each step at most once, so when a step cannot be completed, it and all later steps are dropped,
the earlier ones are committed, and the driver continues in a new epoch.
"""

import logging
import random
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import chain

from guildhall.accounting.discounts import compute_discounts
from guildhall.accounting.events import Event
from guildhall.accounting.harm import get_harm_ratios
from guildhall.accounting.profiles import list_total_rules
from guildhall.accounting.records import Head, StepPayload, compute_sha256
from guildhall.errors import IntegrityError
from guildhall.formats.wire.step_messages import (
    ModelLoss,
    MomentTransition,
    ShardFailed,
    ShardScores,
    ShardUpdate,
    StepKey,
    SumChunk,
    WorkerMessage,
    WorkerStatus,
)
from guildhall.learning.inspection import SampleInspector
from guildhall.learning.update import add_scores
from guildhall.orchestrator.broadcast import Send
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.pacing import Pacer
from guildhall.orchestrator.step import PendingStep, Pin, TrainingState
from guildhall.orchestrator.subsets import SubsetQueue

# A commit group exceeds this size only if it consists of one step.
MAX_GROUP_BYTES = 16 << 20

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Snapshot:
    """The state from which training continues after the steps up to head."""

    head: Head
    state: TrainingState


@dataclass(frozen=True)
class ScoredStep:
    payload: StepPayload
    snapshot: Snapshot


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
        self._subsets = SubsetQueue(draw_generator)
        self._inspector = SampleInspector()
        self._unpinned_events: list[Event] = []
        # The steps in flight, in order: _scored, then _pending.
        self._scored: deque[ScoredStep] = deque()
        self._pending: deque[PendingStep] = deque()
        # Set from the begin of next_step until its traversal starts.
        self._next_pin: Pin | None = None
        # The transition of the latest reduced step, and the workers that hold that step's optimizer state.
        self._transition: MomentTransition | None = None
        self._synchronized_workers: set[str] = set()
        # When each worker last delivered a result or received work with none outstanding.
        self._progress_times: dict[str, float] = {}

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
        max_staleness = self.membership.control.policy.max_staleness
        return (
            self.abort_reason is None
            and self._next_pin is None
            and (
                len(self._list_unreduced_steps()) <= max_staleness
                or self._pacer.can_begin_early(self.steps_in_flight)
            )
            and now >= self._pacer.get_next_begin_time()
            and self.steps_in_flight < self._pacer.get_depth_limit(len(self._scored), max_staleness)
            and self.membership.can_start_step(now)
        )

    def add_events(self, events: tuple[Event, ...]) -> list[Send]:
        """Follow the control log. The next step to start embeds the events."""
        self._unpinned_events += events
        return self.membership.add_events(events)

    def record_begin(
        self, revision: int, events: tuple[Event, ...], now: float, unix_time: float
    ) -> Iterable[Send]:
        """Pin next_step, whose begin transaction returned revision and events, and start it if possible."""
        sends = self.add_events(events)
        control = self.membership.control
        plans = self._subsets.take_plan(control), self._subsets.create_plan(control)
        self._next_pin = Pin(revision, tuple(self._unpinned_events), control, unix_time, *plans)
        self._unpinned_events.clear()
        self._pacer.record_begin(now)
        return chain(sends, self._start_step(now))

    def handle_message(self, name: str, message: WorkerMessage, now: float) -> Iterable[Send]:
        if isinstance(message, WorkerStatus):
            if message.epoch == self.membership.epoch:
                self._pool.record_status(name, message, now)
            return []
        step = next((step for step in self._pending if step.key == message.key), None)
        if step is None:
            return []
        self._progress_times[name] = now
        try:
            match message:
                case ShardUpdate():
                    step.record_update(name, message)
                    self._pool.load_model.finish_traversal(name, step.key.step, now)
                case SumChunk():
                    step.record_sum_chunk(name, message)
                case ShardScores():
                    step.record_scores(name, message)
                    self._pool.load_model.finish_scoring(name, step.key.step, now)
                case ModelLoss():
                    step.record_loss(name, message)
                    self._inspector.add_validation_sketches(message.validation_sketches)
                    self._subsets.add_subset(step.next_scoring, message.next_subset)
                case ShardFailed():
                    self.fail_worker(message.child_name or name, message.reason, now)
        except IntegrityError as error:
            self.fail_worker(name, str(error), now)
        self._collect_scored_steps(now)
        return self._reduce_step(step, now) if step.can_reduce else []

    def fail_worker(self, name: str, reason: str, now: float) -> None:
        """Abort the steps that need a result from the worker, if there are any."""
        self._synchronized_workers.discard(name)
        if step := next((step for step in self._pending if name in step.awaited_workers), None):
            self._pool.record_failure(name, now)
            self._pool.failure_reasons.append(description := f"worker={name} failed: {reason}")
            self.abort_steps(step.key.step, description)

    def find_stalled_workers(self, now: float) -> list[str]:
        """Return the workers whose connections the driver must close because their results are overdue."""
        oldest_time = now - self._pacer.stall_timeout_seconds
        names = sorted(
            name for name in self._get_awaited_workers() if self._progress_times[name] < oldest_time
        )
        if names:
            self._pacer.record_stall()
            self._progress_times |= dict.fromkeys(names, now)
        return names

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
        group: list[ScoredStep] = []
        byte_count = 0
        for step in self._scored:
            byte_count += step.payload.byte_count
            if group and byte_count > MAX_GROUP_BYTES:
                break
            group.append(step)
        return group

    def record_commit(self, group: Sequence[ScoredStep]) -> None:
        self._pool.failure_reasons.clear()
        for _ in group:
            self.committed = self._scored.popleft().snapshot

    def _get_latest_snapshot(self) -> Snapshot:
        return self._scored[-1].snapshot if self._scored else self.committed

    def _get_latest_state(self) -> TrainingState:
        """Return the result of the latest reduced step."""
        results = (step.result for step in reversed(self._pending) if step.result)
        return next(results, self._get_latest_snapshot().state)

    def _list_unreduced_steps(self) -> list[PendingStep]:
        return [step for step in self._pending if not step.result]

    def _get_awaited_workers(self) -> set[str]:
        return {name for step in self._pending for name in step.awaited_workers}

    def _start_step(self, now: float) -> Iterable[Send]:
        """Start the traversal of next_step if it is begun and a recent enough model is reduced."""
        membership, unreduced, pin = self.membership, self._list_unreduced_steps(), self._next_pin
        if self.abort_reason or pin is None or len(unreduced) > pin.control.policy.max_staleness:
            return []
        sends = membership.update_routes(now)
        if not membership.can_start_step(now):
            self.abort_steps(self.next_step, membership.get_pause_reason(now) or "the workers have changed")
            return sends
        # Only the workers of the oldest unreduced step have received the latest model.
        if unreduced and not membership.shards.keys() <= unreduced[0].awaited_workers:
            return sends
        # A plan carries the member's totals, which are known only once the parent is reduced.
        if unreduced and any(
            list_total_rules(each.profile.rules) for each in pin.control.list_enrolled_members()
        ):
            return sends
        state, trees, self._next_pin = self._get_latest_state(), membership.build_trees(), None
        key = StepKey(membership.epoch, self.next_step, state.weights_sha256, len(unreduced))
        cursors = unreduced[-1].compute_end_cursors() if unreduced else state.checkpoint.cursors.tolist()
        discounts = self._compute_discounts(key, state)
        backends = {self._pool.statuses[name].backend for name in membership.shards}
        step = PendingStep(
            key,
            pin,
            state,
            cursors,
            membership.allocation.quotas,
            discounts,
            membership.shards,
            trees,
            backends,
        )
        self._progress_times |= dict.fromkeys(step.awaited_workers - self._get_awaited_workers(), now)
        self._pool.load_model.start_shards(key.step, membership.shard_costs, now)
        self._pending.append(step)
        self._on_stage_end(key.step, "parent_wait")
        # The model is first, so that it passes through the tree while the plans are built and sent.
        return chain(sends, [] if unreduced else self._broadcast_parent(step), step.build_requests())

    def _compute_discounts(self, key: StepKey, traversed: TrainingState) -> list[int]:
        scored = self._get_latest_snapshot()
        harm_ratios = get_harm_ratios(scored.state.checkpoint.harm, scored.head.model_version, key.step)
        rules = self.membership.control.pay_rules
        standings = traversed.checkpoint.standings
        return list(
            compute_discounts(
                rules, self.membership.allocation, standings, harm_ratios, key.staleness
            ).tolist()
        )

    def _broadcast_parent(self, step: PendingStep) -> Iterable[Send]:
        transition = self._transition if step.awaited_workers <= self._synchronized_workers else None
        self._synchronized_workers = step.awaited_workers
        return step.broadcast_parent(self._get_latest_state(), transition)

    def _reduce_step(self, step: PendingStep, now: float) -> Iterable[Send]:
        """The workers take turns to evaluate the model, which is sent after the next step's requests."""
        self._on_stage_end(step.key.step, "traversal")
        names = sorted(step.awaited_workers)
        evaluating_worker = names[step.key.step % len(names)]
        step.inspect_samples(self._inspector)
        request, self._transition = step.reduce_shards(evaluating_worker)
        self._pacer.record_outcome(is_productive=self._transition.applied_sample_count > 0)
        self._on_stage_end(step.key.step, "reduce")
        stale_steps = self._list_unreduced_steps()
        broadcast = self._broadcast_parent(stale_steps[0]) if stale_steps else []
        return chain(broadcast, self._start_step(now), [Send((evaluating_worker,), request)])

    def _collect_scored_steps(self, now: float) -> None:
        """Build payloads in step order, since each record contains its parent's hash."""
        while self._pending and (state := self._pending[0].result) and not self._pending[0].awaited_workers:
            step = self._pending.popleft()
            parent = self._get_latest_snapshot()
            entries = step.merge_entries()
            state.checkpoint = add_scores(state.checkpoint, parent.state.checkpoint, step.key.step, entries)
            payload = step.build_payload(state, parent.head.hash)
            head = Head(step.key.step + 1, compute_sha256(payload.record), state.control.sequence)
            self._scored.append(ScoredStep(payload, Snapshot(head, state)))
            self._pacer.record_completion(now)
            self._pool.load_model.record_entries(entries)
            self._on_stage_end(step.key.step, "scoring_wait")
