"""A worker's members during one epoch: which visits start, and which step each gradient joins. No I/O.

Call order for each step: assign_members if the assignment changes, start_step, the handlers until
is_complete, finish_step, and start_early_visits. The handlers may also be called between steps. Every
iterator must be consumed before the next call. See journal/late-members.md.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from guildhall.accounting.control import Member
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.skill_totals import MemberTotals
from guildhall.formats.wire.agent_messages import VisitReply
from guildhall.formats.wire.step_messages import MemberState, RequestDeferral
from guildhall.learning.verdict import Verdict
from guildhall.worker.members import MemberVisits
from guildhall.worker.plan import StepPlan
from guildhall.worker.sessions import AgentSession, SessionRegistry
from guildhall.worker.visits import Attempt, VisitAction

# A more distant member needs the whole step for an early visit.
MAX_NEARBY_ROUND_TRIP_SECONDS = 0.04


@dataclass(slots=True)
class Decision:
    """A member's entry in the collecting step. member has the profile that the step pinned."""

    member: Member
    # The path, if a visit reached a node's samples.
    attempt: Attempt | None = None
    verdict: Verdict | None = None
    # From the start of the step until it had the result of a visit.
    wait_seconds: float = 0.0


@dataclass(slots=True)
class FilterJob:
    """Build the update of attempt in the collecting step, and pass its verdict to Shard.record_verdict."""

    member: Member
    attempt: Attempt
    skill_totals: MemberTotals


ShardAction = VisitAction | FilterJob | RequestDeferral


class Shard:
    """One step at a time is collecting. A visit belongs to no step until its gradient joins one."""

    def __init__(self, sessions: SessionRegistry) -> None:
        self.members: dict[str, MemberVisits] = {}
        self._sessions = sessions
        self._plan: StepPlan | None = None
        self._decisions: dict[str, Decision] = {}
        # The members for which the collecting step has no gradient yet.
        self._awaited: dict[str, MemberVisits] = {}
        self._undecided_count = 0
        self._start_time = 0.0
        self._has_requested_deferral = False

    @property
    def is_complete(self) -> bool:
        return self._undecided_count == 0

    def assign_members(self, states: Sequence[MemberState]) -> None:
        """A member that stays keeps its visits, and has the state that the orchestrator sends."""
        previous = self.members
        self.members = {
            state.member_id: previous.get(state.member_id) or MemberVisits(state, self._sessions)
            for state in states
        }
        # A visit refers to its MemberVisits, and that cycle would keep its gradient allocated.
        for member_id in previous.keys() - self.members.keys():
            previous[member_id].visits.clear()

    def start_step(self, plan: StepPlan, now: float) -> Iterator[ShardAction]:
        """Call this once the step's parent model is available."""
        self._plan = plan
        self._start_time = now
        self._has_requested_deferral = False
        self._decisions = {member_id: Decision(plan.control.members[member_id]) for member_id in self.members}
        self._undecided_count = len(self._decisions)
        for member_id, decision in self._decisions.items():
            if verdict := plan.find_verdict_without_visit(decision.member):
                self.record_verdict(member_id, verdict)
            else:
                self._awaited[member_id] = self.members[member_id]
        self._sessions.latency.start_step(plan.message.typical_visit_seconds, len(self._awaited))
        self._admit_stale_visits(plan)
        for member_id, member_visits in self.members.items():
            member = self._decisions[member_id].member
            is_awaited = member_id in self._awaited
            if not (visit_count := plan.count_needed_visits(member, is_awaited=is_awaited)):
                member_visits.visits.clear()
            is_nearby = self._sessions.latency.get_round_trip(member_id) < MAX_NEARBY_ROUND_TRIP_SECONDS
            if is_nearby and not plan.message.lags[member.index]:
                visit_count = is_awaited
            yield from member_visits.start_visits(plan, member, plan.step, visit_count, now)
        for member_id in list(self._awaited):
            yield from self._collect_gradient(member_id, now)

    def finish_step(self) -> list[Decision]:
        """Return the decisions in member index order."""
        decisions = list(self._decisions.values())
        self._plan = None
        self._decisions = {}
        self._sessions.latency.update_typical_latency()
        return decisions

    def start_early_visits(self, plan: StepPlan, now: float) -> Iterator[ShardAction]:
        """Start the nearby members' visits for later steps, which would have delayed the step of plan."""
        for member_id, member_visits in self.members.items():
            member = plan.control.members[member_id]
            visit_count = plan.count_needed_visits(member, is_awaited=False)
            yield from member_visits.start_visits(plan, member, plan.step, visit_count, now)

    def handle_reply(self, session: AgentSession, reply: VisitReply, now: float) -> Iterator[ShardAction]:
        member_id = session.peer.member_id
        if member_id in self.members:
            for visit in self.members[member_id].visits:
                yield from visit.handle_reply(session, reply, now)
            yield from self._collect_gradient(member_id, now)

    def handle_trunk_result(
        self, attempt: Attempt, cut_gradient: memoryview | None, now: float
    ) -> Iterator[ShardAction]:
        """cut_gradient is None if the ForwardReply was invalid."""
        member_id = attempt.session.peer.member_id
        if member_id in self.members:
            for visit in self.members[member_id].visits:
                yield from visit.handle_trunk_result(attempt, cut_gradient, now)
            yield from self._collect_gradient(member_id, now)

    def handle_protocol_error(self, session: AgentSession, now: float) -> Iterator[ShardAction]:
        """session sent an oversized or malformed frame."""
        member_id = session.peer.member_id
        if member_id in self.members:
            for visit in self.members[member_id].visits:
                if not visit.is_finished and any(each.session is session for each in visit.list_attempts()):
                    visit.skip_member(Reason.INVALID)
            yield from self._collect_gradient(member_id, now)

    def handle_tick(self, now: float) -> Iterator[ShardAction]:
        for member_id, member_visits in self.members.items():
            if running := [visit for visit in member_visits.visits if not visit.is_finished]:
                for visit in running:
                    yield from visit.check_attempts(now)
                yield from self._collect_gradient(member_id, now)
        if (plan := self._plan) and not self._has_requested_deferral and self._can_defer(plan):
            self._has_requested_deferral = True
            yield RequestDeferral(plan.message.key, len(self._awaited))

    def handle_deferral_grant(self, step: int) -> None:
        """Skip the awaited members in step. Their visits continue, and join a later step."""
        if self._plan and self._plan.step == step and self._can_defer(self._plan):
            while self._awaited:
                member_id, member_visits = self._awaited.popitem()
                member_visits.record_deferral(step)
                self.record_verdict(member_id, Verdict(Status.SKIPPED, Reason.LATE))

    def record_verdict(self, member_id: str, verdict: Verdict) -> None:
        decision = self._decisions[member_id]
        decision.verdict = verdict
        self.members[member_id].record_verdict(decision.member, verdict)
        self._undecided_count -= 1

    def _can_defer(self, plan: StepPlan) -> bool:
        return bool(self._awaited) and all(each.can_defer(plan) for each in self._awaited.values())

    def _admit_stale_visits(self, plan: StepPlan) -> None:
        """Discard the earlier visits that exceed the bounds of plan."""
        quotas = plan.message.quotas
        unplanned: list[tuple[MemberVisits, int]] = []
        for member_id, member_visits in self.members.items():
            member = plan.control.members[member_id]
            if member_visits.visits:
                member_visits.discard_unusable_visits(plan, member)
            if not plan.message.lags[member.index]:
                unplanned.append((member_visits, quotas[member.index]))
        spare_count = int(plan.message.spare_stale_share * sum(quota for _, quota in unplanned))
        for member_visits, quota in unplanned:
            if quota > spare_count:
                member_visits.visits.clear()
            elif member_visits.visits:
                spare_count -= quota

    def _collect_gradient(self, member_id: str, now: float) -> Iterator[ShardAction]:
        member_visits = self._awaited.get(member_id)
        if member_visits is None or self._plan is None:
            return
        decision = self._decisions[member_id]
        if (visit := member_visits.take_finished_visit()) is None:
            if not member_visits.visits:
                yield from member_visits.start_visits(self._plan, decision.member, self._plan.step, 1, now)
                yield from self._collect_gradient(member_id, now)
            return
        del self._awaited[member_id]
        decision.wait_seconds = now - self._start_time
        decision.attempt = visit.completed_attempt
        if visit.skip_reason is not None:
            self.record_verdict(member_id, Verdict(Status.SKIPPED, visit.skip_reason))
        elif visit.completed_attempt:
            yield FilterJob(decision.member, visit.completed_attempt, member_visits.skill_totals)
