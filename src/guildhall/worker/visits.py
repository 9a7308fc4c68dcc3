"""One visit to a member: node choice, hedging, deadlines and duplicate suppression. No I/O.

A split attempt passes through RequestForward, ForwardReply, TrunkJob, BackwardRequest and BackwardReply. In a
local attempt, the ForwardReply already has the encoder's gradient, so it ends with the TrunkJob. The first
attempt to end completes the visit, and the others are dropped.
"""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from guildhall.accounting.control import Member, Node
from guildhall.accounting.entries import Reason
from guildhall.formats.wire.agent_messages import (
    BackwardReply,
    BackwardRequest,
    ForwardReply,
    VisitIdentity,
    VisitKey,
    VisitReply,
)
from guildhall.learning.exclusion import list_excluded_tasks
from guildhall.learning.planner import derive_visit_seed, order_nodes
from guildhall.worker.actions import Send
from guildhall.worker.plan import StepPlan
from guildhall.worker.sessions import AgentSession, SessionRegistry

TASK_INDEX_BYTES = 4


@dataclass(frozen=True, slots=True)
class VisitRequest:
    """What all attempts of a visit ask for. member has the profile under which the visit started."""

    identity: VisitIdentity
    member: Member
    model_version: int
    quota: int
    permutation_seed: int
    dropout_seed: int
    excluded_tasks: tuple[int, ...]
    # Any range of a node may contain unlabelled text, whose masked tokens must stay there.
    requires_local_visit: bool = False


@dataclass(eq=False, slots=True)
class Attempt:
    """The use of one node for a visit."""

    request: VisitRequest
    key: VisitKey
    node: Node
    session: AgentSession
    sample_start: int
    sample_count: int
    is_local: bool
    start_time: float
    is_hedged: bool = False
    # The samples that the node used. Only an exclusion makes them fewer than sample_count.
    row_count: int = 0
    # The driver's result of the TrunkJob.
    trunk_result: Any = None
    encoder_gradient: memoryview | None = None
    duration_seconds: float = 0.0


@dataclass(slots=True)
class RequestForward:
    """Send the ForwardRequest of attempt, with the weights of its model version."""

    attempt: Attempt


@dataclass(slots=True)
class TrunkJob:
    """Validate reply and run the trunk on it. The result goes to Shard.handle_trunk_result."""

    attempt: Attempt
    reply: ForwardReply


VisitAction = Send | RequestForward | TrunkJob


def create_visit_request(
    plan: StepPlan, member: Member, model_version: int, step: int, serial: str
) -> VisitRequest:
    """step is the one that the gradient is expected to join. serial must be unique within the epoch."""
    manifest = plan.control.manifest
    return VisitRequest(
        # A deferred visit can still run when visits start for the steps up to max_staleness after it.
        identity=VisitIdentity(plan.message.key.epoch, step, serial, 2 * plan.control.policy.max_staleness),
        member=member,
        model_version=model_version,
        quota=plan.message.quotas[member.index],
        permutation_seed=manifest.seed,
        dropout_seed=derive_visit_seed(manifest.seed, model_version, member.index),
        excluded_tasks=list_excluded_tasks(manifest.model, member.profile.rules),
        requires_local_visit=manifest.model.has_masked_task,
    )


class Visit:
    """Once is_finished, it has a gradient in completed_attempt, or else a skip_reason.

    get_cursor returns the first sample of a node that neither an entry nor another visit has used.
    """

    def __init__(
        self, request: VisitRequest, sessions: SessionRegistry, get_cursor: Callable[[Node], int]
    ) -> None:
        self.request = request
        # Also set with a skip_reason that concerns the samples, so that the entry moves the cursor past them.
        self.completed_attempt: Attempt | None = None
        self.skip_reason: Reason | None = None
        # Whether an attempt has taken clearly longer than usual.
        self.is_overdue = False
        self._sessions = sessions
        self._get_cursor = get_cursor
        self._member_id = request.member.member_id
        self._untried_nodes = order_nodes(request.permutation_seed, request.identity.step, request.member)
        self._attempts: dict[VisitKey, Attempt] = {}
        self._attempt_indexes = itertools.count()

    @property
    def is_finished(self) -> bool:
        return self.completed_attempt is not None or self.skip_reason is not None

    def list_attempts(self) -> list[Attempt]:
        """Return the attempts whose samples may still appear in an entry."""
        return [self.completed_attempt] if self.completed_attempt else list(self._attempts.values())

    def start_visit(self, now: float) -> Iterator[VisitAction]:
        is_connected = any(self._sessions.find_session(self._member_id, node) for node in self._untried_nodes)
        return self._start_attempt(Reason.LATE if is_connected else Reason.ABSENT, now)

    def skip_member(self, reason: Reason) -> None:
        self._attempts.clear()
        self.skip_reason = reason

    def handle_reply(self, session: AgentSession, reply: VisitReply, now: float) -> Iterator[VisitAction]:
        """reply must be the first that SessionRegistry.accept_reply accepted for its request."""
        attempt = self._attempts.get(reply.visit)
        if attempt is None or attempt.session is not session:
            return
        if isinstance(reply, ForwardReply):
            attempt.row_count = attempt.sample_count
            if self.request.excluded_tasks:
                attempt.row_count = min(attempt.sample_count, reply.tasks.nbytes // TASK_INDEX_BYTES)
            attempt.encoder_gradient = reply.encoder_gradient
            if attempt.row_count:
                yield TrunkJob(attempt, reply)
            else:
                self._complete_attempt(attempt, now, Reason.ALL_EXCLUDED)
        elif isinstance(reply, BackwardReply):
            attempt.encoder_gradient = reply.encoder_gradient
            self._complete_attempt(attempt, now)
        else:
            yield from self._replace_attempt(attempt, Reason.NO_DATA, now)

    def handle_trunk_result(
        self, attempt: Attempt, cut_gradient: memoryview | None, now: float
    ) -> Iterator[Send]:
        """cut_gradient is None if the ForwardReply was invalid."""
        if self._attempts.get(attempt.key) is not attempt:
            return
        if cut_gradient is None:
            self._complete_attempt(attempt, now, Reason.INVALID)
        elif attempt.encoder_gradient is not None:
            self._complete_attempt(attempt, now)
        else:
            attempt.session.expect_reply(attempt.key, BackwardReply, now)
            yield Send(attempt.session.link, BackwardRequest(attempt.key, cut_gradient))

    def check_attempts(self, now: float) -> Iterator[VisitAction]:
        """Replace attempts whose node disconnected or missed its deadline, and hedge slow ones."""
        sessions = self._sessions
        for attempt in list(self._attempts.values()):
            session = attempt.session
            elapsed_seconds = session.get_waiting_seconds(attempt.key, now)
            if session.link not in sessions.by_link:
                yield from self._replace_attempt(attempt, Reason.ABSENT, now)
            elif sessions.is_timed_out(session, elapsed_seconds, now):
                sessions.record_timeout(session, now)
                yield from self._replace_attempt(attempt, Reason.LATE, now)
            elif not attempt.is_hedged and sessions.is_overdue(session, elapsed_seconds, now):
                attempt.is_hedged = self.is_overdue = True
                sessions.record_delay(session, elapsed_seconds)
                yield from self._start_attempt(Reason.LATE, now)
                yield session.send_ping(now)

    def _complete_attempt(self, attempt: Attempt, now: float, skip_reason: Reason | None = None) -> None:
        self._attempts.clear()
        self.completed_attempt = attempt
        self.skip_reason = skip_reason
        attempt.session.consecutive_timeout_count = 0
        if skip_reason is None:
            attempt.duration_seconds = now - attempt.start_time
            paths = self._sessions.paths[self._member_id]
            paths.record_visit(attempt.duration_seconds, is_local=attempt.is_local)

    def _replace_attempt(self, attempt: Attempt, reason: Reason, now: float) -> Iterator[VisitAction]:
        del self._attempts[attempt.key]
        if not attempt.is_hedged or not self._attempts:
            yield from self._start_attempt(reason, now)

    def _start_attempt(self, skip_reason: Reason, now: float) -> Iterator[VisitAction]:
        """Visit the next node. With no node left and no attempt running, skip the member for skip_reason."""
        if (choice := self._choose_node()) is None:
            if not self._attempts:
                self.skip_member(skip_reason)
            return
        node, session = choice
        self._untried_nodes.remove(node)
        attempt = Attempt(
            request=self.request,
            key=VisitKey(self.request.identity, next(self._attempt_indexes)),
            node=node,
            session=session,
            sample_start=self._get_cursor(node),
            sample_count=min(self.request.quota, node.sample_count),
            is_local=self.request.requires_local_visit or self._sessions.choose_local_visit(session),
            start_time=now,
        )
        self._attempts[attempt.key] = attempt
        session.expect_reply(attempt.key, ForwardReply, now)
        if not self._sessions.latency.is_measured:
            yield session.send_ping(now)
        yield RequestForward(attempt)

    def _choose_node(self) -> tuple[Node, AgentSession] | None:
        """Return the first untried node that is fast, or else the fastest within the deadline."""
        latency = self._sessions.latency
        slow_choices = []
        for node in self._untried_nodes:
            session = self._sessions.find_session(self._member_id, node)
            if session is None or session.is_excluded:
                continue
            if not session.delay_seconds or session.delay_seconds < latency.get_hedge_delay(self._member_id):
                return node, session
            if session.delay_seconds <= latency.get_deadline(self._member_id):
                slow_choices.append((node, session))
        return min(slow_choices, key=lambda choice: choice[1].delay_seconds, default=None)
