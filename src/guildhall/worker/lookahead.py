"""Pings the node that each member's next visit will try first, so that a new straggler costs no hedge."""

from collections.abc import Iterator

from guildhall.accounting.control import Member
from guildhall.learning.planner import order_nodes
from guildhall.worker.actions import Send
from guildhall.worker.sessions import SessionRegistry
from guildhall.worker.shard import ShardStep


class LookAhead:
    """Pings follow the end of a traversal: the worker is idle then, and the next visits are closest."""

    def __init__(self, sessions: SessionRegistry) -> None:
        self._sessions = sessions
        self._step: ShardStep | None = None
        self._members: list[Member] = []

    def set_step(self, step: ShardStep) -> None:
        """Assume that the next step has the same members as step, whose traversal is starting."""
        self._step = step
        self._members = [each.member for each in step.traversals.values() if len(each.member.nodes) > 1]

    def ping_next_nodes(self, now: float) -> Iterator[Send]:
        if self._step is None or self._step.traversals:
            return
        context, self._step = self._step.context, None
        for member in self._members:
            for node in order_nodes(context.control.manifest.seed, context.key.step + 1, member):
                session = self._sessions.find_session(member.member_id, node)
                if session and self._sessions.is_responsive(session, now):
                    yield self._sessions.send_ping(session, now)
                    break
