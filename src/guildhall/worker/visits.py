"""One member's part of one step: node choice, hedging, deadlines and duplicate suppression. No I/O.

An attempt passes through ForwardRequest, ForwardReply, TrunkJob, BackwardRequest and BackwardReply. The first
attempt to deliver its BackwardReply ends all others and becomes the member's only FilterJob. In a stale step,
that job waits for the parent model, and an attempt waits while its node serves another step.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace

import numpy as np

from guildhall.accounting.control import Node
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.profile_cost import is_throttled
from guildhall.accounting.profiles import DenyAll
from guildhall.formats.weights import Vector
from guildhall.formats.wire.agent_messages import (
    BackwardReply,
    BackwardRequest,
    ForwardReply,
    ForwardRequest,
    VisitKey,
    VisitReply,
)
from guildhall.formats.wire.step_messages import MemberPlan
from guildhall.learning.contribution import FilterResult
from guildhall.learning.exclusion import list_excluded_tasks
from guildhall.learning.planner import derive_visit_seed, order_nodes
from guildhall.learning.verdict import Verdict
from guildhall.worker.actions import (
    Action,
    FilterJob,
    Send,
    StepContext,
    TrunkJob,
    TrunkResult,
    Visit,
)
from guildhall.worker.sessions import AgentSession, SessionRegistry


@dataclass(eq=False)
class Attempt:
    visit: Visit
    session: AgentSession
    is_hedged: bool = False
    # Set by the ForwardReply.
    tasks: memoryview = field(init=False)
    trunk_gradient: Vector | None = None
    sketches: bytes = b""


class MemberTraversal:
    """result is None until the member's entry is decided; completed_visit is the path of that entry."""

    def __init__(
        self,
        step: StepContext,
        plan: MemberPlan,
        sessions: SessionRegistry,
        encoder_weights: memoryview,
        is_session_busy: Callable[[AgentSession], bool],
    ) -> None:
        self.member = step.control.members[plan.member_id]
        self.result: FilterResult | None = None
        self.completed_visit: Visit | None = None
        # The rows of completed_visit's range that the node omitted.
        self.excluded_count = 0
        self._excluded_tasks = list_excluded_tasks(step.control.manifest.model, self.member.profile.rules)
        self._step = step
        self._plan = plan
        self._sessions = sessions
        self._encoder_weights = encoder_weights
        self._untried_nodes = order_nodes(step.control.manifest.seed, step.key.step, self.member)
        self._attempts: dict[int, Attempt] = {}
        self._attempt_count = 0
        self._is_session_busy = is_session_busy
        self._is_waiting_for_node = False
        self._parent_step: StepContext | None = None
        self._waiting_job: FilterJob | None = None

    @property
    def needs_visit(self) -> bool:
        return self.result is None and self.completed_visit is None

    def is_visiting(self, session: AgentSession) -> bool:
        return any(attempt.session is session for attempt in self._attempts.values())

    def set_parent(self, step: StepContext) -> Iterator[FilterJob]:
        """step has the model to which the update will be applied."""
        self._parent_step = step
        return self._start_filter_job()

    def start_visit(self, now: float) -> Iterator[Action]:
        rules = self.member.profile.rules
        if withholding_reason := self.member.withholding_reason:
            self.skip_member(withholding_reason)
        elif DenyAll() in rules:
            self.result = FilterResult(Verdict(Status.VETOED, Reason.DENY_ALL, rules.index(DenyAll())))
        elif not self._plan.quota or not self._untried_nodes:
            self.skip_member(Reason.NO_DATA)
        elif is_throttled(self._step.control, self.member, self._step.key.step):
            self.skip_member(Reason.PROFILE_COST)
        else:
            member_id = self.member.member_id
            is_connected = any(self._sessions.find_session(member_id, node) for node in self._untried_nodes)
            yield from self._start_attempt(Reason.LATE if is_connected else Reason.ABSENT, now)

    def skip_member(self, reason: Reason) -> None:
        """Decide the entry as skipped, unless a visit has completed."""
        if self.needs_visit:
            self._attempts.clear()
            self.result = FilterResult(Verdict(Status.SKIPPED, reason))

    def handle_reply(self, session: AgentSession, reply: VisitReply, now: float) -> Iterator[Action]:
        """Handle the first reply to session's pending request."""
        attempt = self._attempts.get(reply.visit.attempt)
        if attempt is None or attempt.session is not session:
            return
        if isinstance(reply, ForwardReply):
            attempt.tasks = reply.tasks
            if row_count := self._count_rows(attempt):
                yield TrunkJob(attempt.visit, reply, row_count)
            else:
                self.skip_member(Reason.ALL_EXCLUDED)
                self._record_path(attempt)
        elif isinstance(reply, BackwardReply) and attempt.trunk_gradient is not None:
            session.consecutive_timeout_count = 0
            self._attempts.clear()
            self._record_path(attempt)
            self._waiting_job = FilterJob(
                attempt.visit,
                attempt.trunk_gradient,
                reply.encoder_gradient,
                attempt.tasks,
                self._plan.skill_totals,
                self._plan.discount,
                attempt.sketches,
            )
            yield from self._start_filter_job()
        else:
            yield from self._replace_attempt(attempt, Reason.NO_DATA, now)

    def handle_trunk_result(self, visit: Visit, result: TrunkResult | None, now: float) -> Iterator[Action]:
        attempt = self._attempts.get(visit.attempt)
        if attempt is None or attempt.visit is not visit:
            return
        if result is None:
            self.skip_member(Reason.INVALID)
            # Recording the path moves the cursor, so a sample that overflows cannot block its node.
            self.completed_visit = visit
            return
        attempt.trunk_gradient = result.trunk_gradient
        attempt.sketches = result.sketches
        request = BackwardRequest(VisitKey(self._step.key, visit.attempt), result.cut_gradient.data)
        yield _send_request(attempt.session, request, BackwardReply, now)

    def check_attempts(self, now: float) -> Iterator[Action]:
        """Replace attempts whose node disconnected or missed its deadline, and hedge slow ones."""
        latency, member_id = self._sessions.latency, self.member.member_id
        if self._is_waiting_for_node and self.needs_visit:
            yield from self._start_attempt(Reason.LATE, now)
        for attempt in list(self._attempts.values()):
            session = attempt.session
            elapsed_seconds = now - session.request_time if session.pending_visit else 0.0
            if session.link not in self._sessions.by_link:
                yield from self._replace_attempt(attempt, Reason.ABSENT, now)
            elif self._sessions.is_timed_out(session, now):
                self._sessions.record_timeout(session, now)
                yield from self._replace_attempt(attempt, Reason.LATE, now)
            elif not attempt.is_hedged and elapsed_seconds > latency.get_hedge_delay(member_id):
                attempt.is_hedged = True
                self._sessions.record_delay(session, elapsed_seconds)
                yield from self._start_attempt(Reason.LATE, now)
                yield session.send_ping(now)

    def _count_rows(self, attempt: Attempt) -> int:
        """Return the number of samples that the ForwardReply must have. Only an exclusion allows fewer."""
        sample_count = attempt.visit.sample_count
        return (
            min(sample_count, attempt.tasks.nbytes // np.int32().itemsize)
            if self._excluded_tasks
            else sample_count
        )

    def _record_path(self, attempt: Attempt) -> None:
        self.completed_visit = attempt.visit
        self.excluded_count = attempt.visit.sample_count - self._count_rows(attempt)

    def _start_filter_job(self) -> Iterator[FilterJob]:
        if self._parent_step and (job := self._waiting_job):
            self._waiting_job = None
            self.completed_visit = replace(job.visit, step=self._parent_step)
            yield replace(job, visit=self.completed_visit)

    def _replace_attempt(self, attempt: Attempt, reason: Reason, now: float) -> Iterator[Action]:
        del self._attempts[attempt.visit.attempt]
        if not attempt.is_hedged or not self._attempts:
            yield from self._start_attempt(reason, now)

    def _start_attempt(self, skip_reason: Reason, now: float) -> Iterator[Action]:
        """Visit the next node. With no node left and no attempt running, skip the member for skip_reason."""
        choice = self._choose_node()
        self._is_waiting_for_node = choice is not None and self._is_session_busy(choice[1])
        if self._is_waiting_for_node:
            return
        if choice is None:
            if not self._attempts:
                self.skip_member(skip_reason)
            return
        node, session = choice
        self._untried_nodes.remove(node)
        seed, key = self._step.control.manifest.seed, self._step.key
        visit = Visit(
            step=self._step,
            member=self.member,
            attempt=self._attempt_count,
            node_index=node.index,
            sample_start=self._plan.cursors[list(self.member.nodes).index(node.node_id)],
            sample_count=min(self._plan.quota, node.sample_count),
            dropout_seed=derive_visit_seed(seed, key.step, self.member.index),
        )
        self._attempts[visit.attempt] = Attempt(visit, session)
        self._attempt_count += 1
        request = ForwardRequest(
            visit=VisitKey(key, visit.attempt),
            permutation_seed=seed,
            dropout_seed=visit.dropout_seed,
            node_index=node.index,
            sample_start=visit.sample_start,
            sample_count=visit.sample_count,
            encoder_weights=self._encoder_weights,
            excluded_tasks=self._excluded_tasks,
        )
        yield _send_request(session, request, ForwardReply, now)

    def _choose_node(self) -> tuple[Node, AgentSession] | None:
        """Return the first untried node that is fast and idle, or else the fastest within the deadline."""
        latency, member_id = self._sessions.latency, self.member.member_id
        other_choices = []
        for node in self._untried_nodes:
            if session := self._sessions.find_session(member_id, node):
                is_fast = session.delay_seconds < latency.get_hedge_delay(member_id)
                if is_fast and not self._is_session_busy(session):
                    return node, session
                if session.delay_seconds <= latency.get_deadline(member_id):
                    other_choices.append((node, session))
        return min(other_choices, key=lambda choice: choice[1].delay_seconds, default=None)


def _send_request(
    session: AgentSession, request: ForwardRequest | BackwardRequest, reply_type: type, now: float
) -> Send:
    session.pending_visit, session.expected_reply_type, session.request_time = request.visit, reply_type, now
    return Send(session.link, request)
