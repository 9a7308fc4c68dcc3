"""Chooses between two agents that connect as one node, such as after a machine was cloned. No I/O.

A new connection usually is the same agent, whose previous one was cut, so it replaces that at once. It is
another agent if its data differs, or if the node was contested just before. The connected agent then keeps
its session for as long as it answers pings.
"""

import math
from dataclasses import dataclass

from guildhall.worker.actions import Reject, Send
from guildhall.worker.sessions import AgentSession

# Exceeds the longest time after which a rejected agent connects again.
CONTEST_SECONDS = 10.0
PING_TIMEOUT_SECONDS = 2.0


@dataclass
class _Contest:
    latest_time: float = -math.inf
    # The session that was pinged, and when.
    session: AgentSession | None = None
    ping_time: float = -math.inf


class DuplicateArbiter:
    def __init__(self) -> None:
        # By member_id and node_id.
        self._contests: dict[tuple[str, str], _Contest] = {}

    def defend_session(
        self, incumbent: AgentSession, session: AgentSession, now: float
    ) -> list[Send | Reject]:
        """Return session's rejection, or nothing if it replaces incumbent, which has recorded data."""
        if session.hello.sample_count and not incumbent.hello.sample_count:
            return []
        contest = self._contests.setdefault((session.peer.member_id, session.peer.name), _Contest())
        is_contested, contest.latest_time = now - contest.latest_time < CONTEST_SECONDS, now
        if not is_contested and session.hello.dataset_digest == incumbent.hello.dataset_digest:
            return []
        rejection = Reject(
            session.link,
            f"another agent is connected as node_id={session.peer.name!r}; if this directory is a copy, "
            "enroll this machine under a node ID of its own",
        )
        if contest.session is not incumbent or incumbent.pong_time >= contest.ping_time:
            contest.session, contest.ping_time = incumbent, now
            return [incumbent.send_ping(now), rejection]
        return [rejection] if now - contest.ping_time < PING_TIMEOUT_SECONDS else []
