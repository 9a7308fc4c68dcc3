"""A member's visits that no step has used yet, and the state that its entries advance. No I/O."""

from collections.abc import Iterator

from guildhall.accounting.control import Member, Node
from guildhall.accounting.skill_totals import advance_member_totals
from guildhall.formats.wire.step_messages import MemberState
from guildhall.learning.verdict import Verdict
from guildhall.worker.plan import StepPlan
from guildhall.worker.sessions import SessionRegistry
from guildhall.worker.visits import Visit, VisitAction, create_visit_request

# A member is deferred at most once in this many steps, so that it takes part in more than 95% of them.
MIN_DEFERRAL_INTERVAL_STEPS = 32


class MemberVisits:
    def __init__(self, state: MemberState, sessions: SessionRegistry) -> None:
        self.skill_totals = state.skill_totals
        # Running or finished, oldest first.
        self.visits: list[Visit] = []
        self._cursors = dict(state.cursors)
        self._sessions = sessions
        self._next_deferral_step = 0

    def start_visits(
        self, plan: StepPlan, member: Member, model_version: int, visit_count: int, now: float
    ) -> Iterator[VisitAction]:
        """Start visits at model_version until there are visit_count, for the steps from that of plan on."""
        while len(self.visits) < visit_count:
            # A node keeps the forward passes of different steps, but only one of each.
            used_steps = {visit.request.identity.step for visit in self.visits}
            step = next(each for each in range(plan.step, plan.step + visit_count) if each not in used_steps)
            request = create_visit_request(
                plan, member, model_version, step, next(self._sessions.visit_serials)
            )
            self.visits.append(Visit(request, self._sessions, self._get_unreserved_cursor))
            yield from self.visits[-1].start_visit(now)

    def discard_unusable_visits(self, plan: StepPlan, member: Member) -> None:
        """Keep the visits whose gradient could join the step of plan."""
        oldest_version = plan.step - plan.control.policy.max_staleness
        self.visits = [
            visit
            for visit in self.visits
            if visit.request.model_version >= oldest_version
            # An entry's path is read with the step's own quota, certificates and datasets.
            and visit.request.quota == plan.message.quotas[member.index]
            and visit.request.member.nodes == member.nodes
            # A member that was absent earlier gets another chance.
            and (visit.completed_attempt or not visit.is_finished)
        ]

    def take_finished_visit(self) -> Visit | None:
        """Remove and return the oldest visit with a path, or a failed one if no other is running."""
        for visit in list(self.visits):
            if attempt := visit.completed_attempt:
                self.visits.remove(visit)
                # Entries use each node's samples in ascending order, so an overtaken visit is dropped.
                if attempt.sample_start >= self._cursors.get(attempt.node.index, 0):
                    self._cursors[attempt.node.index] = attempt.sample_start + attempt.sample_count
                    return visit
        if self.visits and all(visit.is_finished for visit in self.visits):
            return self.visits.pop()
        return None

    def can_defer(self, plan: StepPlan) -> bool:
        """Return whether the oldest running visit is overdue, and its gradient could join the next step."""
        visit = next(visit for visit in self.visits if not visit.is_finished)
        is_within_bound = plan.step + 1 - visit.request.model_version <= plan.control.policy.max_staleness
        return visit.is_overdue and is_within_bound and plan.step >= self._next_deferral_step

    def record_deferral(self, step: int) -> None:
        self._next_deferral_step = step + MIN_DEFERRAL_INTERVAL_STEPS

    def record_verdict(self, member: Member, verdict: Verdict) -> None:
        """Call this for every entry, whatever its status."""
        if self.skill_totals or verdict.skill_gains:
            self.skill_totals = advance_member_totals(
                self.skill_totals, member.profile.rules, verdict.skill_gains
            )

    def _get_unreserved_cursor(self, node: Node) -> int:
        ends = [
            attempt.sample_start + attempt.sample_count
            for visit in self.visits
            for attempt in visit.list_attempts()
            if attempt.node.index == node.index
        ]
        return max([self._cursors.get(node.index, 0), *ends])
