"""One step on one worker: collects the members' results, then their scores. No I/O."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np

from guildhall.accounting.control import ControlState
from guildhall.accounting.entries import create_entries
from guildhall.accounting.profiles import get_skill_names
from guildhall.formats.wire.step_messages import ShardScores, ShardUpdate, StartStep
from guildhall.learning.contribution import FilterResult, record_filter_result
from guildhall.learning.scoring import compute_score
from guildhall.learning.update import compute_scale
from guildhall.worker.actions import (
    Action,
    HalfDifferenceJob,
    Link,
    LossJob,
    PrepareSkills,
    Send,
    StepContext,
)
from guildhall.worker.relay import ParentModel, Relay
from guildhall.worker.visits import MemberTraversal


@dataclass(frozen=True)
class StepRequest:
    """A StartStep message, with its link and the control state that it pinned."""

    link: Link
    control: ControlState
    message: StartStep

    def create_context(self, model: ParentModel) -> StepContext:
        return StepContext(
            key=self.message.key,
            control=self.control,
            weights=model.weights,
            weights_sha256=model.weights_sha256,
            scale=compute_scale(self.control.policy, model.second_moment),
            learning_rate=self.message.learning_rate,
            batch_size=self.message.batch_size,
            scoring_subset=self.message.scoring_subset,
            validation_draw=self.message.validation_draw,
        )


class ShardStep:
    """Sends its sum to relay and one ShardUpdate to leader_link, and later exactly one ShardScores."""

    def __init__(
        self, context: StepContext, leader_link: Link, relay: Relay, traversals: Sequence[MemberTraversal]
    ) -> None:
        self.context = context
        self._has_parent = False
        # Emptied when the ShardUpdate is sent, which releases the updates that are already scored.
        self.traversals = {traversal.member.member_id: traversal for traversal in traversals}
        self._leader_link = leader_link
        self._relay = relay
        self._undecided = list(traversals)
        self._is_update_sent = False
        # Both use member indexes, and None for the loss without any update.
        self._pending_jobs: dict[LossJob, int | None] = {}
        self._losses: dict[int | None, float] = {}
        self._half_differences: dict[int, float] = {}

    @property
    def is_complete(self) -> bool:
        return self._is_update_sent and not self._pending_jobs

    def set_parent(self, context: StepContext) -> Iterator[Action]:
        """Allow filtering and scoring, at the parent model in context."""
        self.context, self._has_parent = context, True
        undecided = (traversal for traversal in self.traversals.values() if not traversal.result)
        rules = (rule for traversal in undecided for rule in traversal.member.profile.rules)
        yield PrepareSkills(context, frozenset(get_skill_names(rules)))
        for traversal in self.traversals.values():
            yield from traversal.set_parent(context)

    def record_filter_result(self, traversal: MemberTraversal, result: FilterResult) -> Iterator[Action]:
        traversal.result = result
        if result.update is None:
            return
        step = self.context
        baseline_job = LossJob(
            step.key,
            step.control.validation_set,
            step.weights,
            None,
            step.scoring_subset,
            step.weights_sha256,
            step.validation_draw,
        )
        jobs: dict[LossJob, int | None] = {} if self._pending_jobs or self._losses else {baseline_job: None}
        update_job = replace(baseline_job, update=result.update)
        jobs[update_job] = traversal.member.index
        if step.validation_draw:
            jobs[HalfDifferenceJob(**vars(update_job))] = traversal.member.index
        self._pending_jobs |= jobs
        yield from jobs

    def record_loss(self, job: LossJob, loss: float) -> None:
        if job not in self._pending_jobs:
            return
        member_index = self._pending_jobs.pop(job)
        if isinstance(job, HalfDifferenceJob) and member_index is not None:
            self._half_differences[member_index] = loss
        else:
            self._losses[member_index] = loss

    def send_results(self) -> Iterator[Send]:
        """Yield the messages that have become ready. Call after every input, until is_complete."""
        while self._undecided and self._undecided[-1].result:
            self._undecided.pop()
        if self._has_parent and not self._undecided and not self._is_update_sent:
            self._is_update_sent = True
            yield from self._send_update()
            self.traversals = {}
        if self.is_complete:
            scores = {
                member_index: compute_score(self._losses[None], loss)
                for member_index, loss in self._losses.items()
                if member_index is not None
            }
            yield Send(self._leader_link, ShardScores(self.context.key, scores, self._half_differences))

    def _send_update(self) -> Iterator[Send]:
        # Summing in plan order makes the result independent of the order in which replies arrived.
        update_sum = np.zeros_like(self.context.weights)
        sketches = []
        entries = create_entries(len(self.traversals))
        for entry, traversal in zip(entries, self.traversals.values(), strict=True):
            entry["member_index"] = traversal.member.index
            entry["profile_version"] = traversal.member.profile.version
            if visit := traversal.completed_visit:
                entry["node_index"], entry["attempt"] = visit.node_index, visit.attempt
                entry["sample_start"], entry["sample_count"] = visit.sample_start, visit.sample_count
            if traversal.excluded_count:
                entry["excluded_count"] = traversal.excluded_count
                entry["exclusion_version"] = traversal.member.profile.version
            if result := traversal.result:
                record_filter_result(entry, result)
                if result.update is not None:
                    update_sum += result.update
                    sketches.append(result.sketches)
        yield from self._relay.add_own_sum(self.context.key, update_sum)
        yield Send(self._leader_link, ShardUpdate(self.context.key, entries.tobytes(), b"".join(sketches)))
