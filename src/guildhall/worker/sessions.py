"""The agents connected to a worker: their authorization, data and responsiveness. No I/O."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from guildhall.accounting.control import ControlState, Node
from guildhall.accounting.events import NodeDataChanged
from guildhall.formats.wire.agent_messages import Hello, Ping, VisitFailed, VisitKey, VisitReply
from guildhall.formats.wire.step_messages import WorkerStatus
from guildhall.transport.tls import PeerIdentity
from guildhall.worker.actions import Link, Reject, Send
from guildhall.worker.latency import PING_TIMEOUT_SECONDS, LatencyTracker

PING_INTERVAL_SECONDS = 1.0
MAX_BACKOFF_EXPONENT = 6


@dataclass(eq=False)
class AgentSession:
    link: Link
    peer: PeerIdentity
    hello: Hello
    # A lower bound on the node's current latency; infinite while the node is excluded from visits.
    delay_seconds: float = 0.0
    consecutive_timeout_count: int = 0
    next_ping_time: float = 0.0
    # The latest unanswered request.
    pending_visit: VisitKey | None = None
    expected_reply_type: type | None = None
    request_time: float = 0.0
    # When the oldest ping was sent that no answer has followed; infinite if there is none.
    ping_time: float = math.inf

    def send_ping(self, now: float) -> Send:
        self.ping_time, self.next_ping_time = min(self.ping_time, now), now + PING_INTERVAL_SECONDS
        return Send(self.link, Ping(now))

    def find_node(self, control: ControlState) -> Node | None:
        """Return the node that control enrolls under this session's certificate."""
        member = control.members.get(self.peer.member_id)
        if member is None or not member.is_enrolled or member.needs_review:
            return None
        node = member.nodes.get(self.peer.name)
        return node if node and self.peer.serial in node.certificate_serials else None

    def has_data_of(self, node: Node) -> bool:
        return (self.hello.sample_count, self.hello.dataset_digest) == (
            node.sample_count,
            node.dataset_digest,
        )


class SessionRegistry:
    """Holds at most one session per node."""

    def __init__(self, latency: LatencyTracker) -> None:
        self.latency = latency
        self.by_link: dict[Link, AgentSession] = {}
        self._by_node: dict[tuple[str, str], AgentSession] = {}
        self._slow_sessions: dict[Link, AgentSession] = {}
        # Set when build_status may give a new result.
        self.is_status_stale = True

    def add_session(self, session: AgentSession) -> Iterator[Reject]:
        node_key = (session.peer.member_id, session.peer.name)
        if previous := self._by_node.get(node_key):
            self.remove_session(previous.link)
            yield Reject(previous.link, f"another agent connected as node_id={session.peer.name!r}")
        self.by_link[session.link] = self._by_node[node_key] = session
        self.is_status_stale = True

    def remove_session(self, link: Link) -> AgentSession | None:
        session = self.by_link.pop(link, None)
        if session:
            del self._by_node[session.peer.member_id, session.peer.name]
            self._slow_sessions.pop(link, None)
            self.is_status_stale = True
        return session

    def find_session(self, member_id: str, node: Node) -> AgentSession | None:
        """Return the session whose certificate and data match node."""
        session = self._by_node.get((member_id, node.node_id))
        if session and session.peer.serial in node.certificate_serials and session.has_data_of(node):
            return session
        return None

    def accept_reply(self, session: AgentSession, reply: VisitReply, now: float) -> bool:
        """Return whether reply is the first answer to session's pending request, and record its latency."""
        if reply.visit != session.pending_visit or type(reply) not in (
            session.expected_reply_type,
            VisitFailed,
        ):
            return False
        session.pending_visit, session.ping_time = None, math.inf
        self.latency.record_latency(session.peer.member_id, now - session.request_time)
        if math.isfinite(session.delay_seconds):
            self.record_delay(session, now - session.request_time)
        return True

    def is_timed_out(self, session: AgentSession, now: float) -> bool:
        """Return whether the pending request has failed. An unanswered ping shortens the deadline."""
        member_id = session.peer.member_id
        timeout_seconds = self.latency.get_deadline(member_id)
        if now - session.ping_time > PING_TIMEOUT_SECONDS:
            timeout_seconds = min(timeout_seconds, self.latency.get_silence_timeout())
        return session.pending_visit is not None and now - session.request_time > timeout_seconds

    def record_pong(self, session: AgentSession, round_trip_seconds: float) -> None:
        """Exclude the node while consecutive answers take longer than min_deadline_seconds."""
        session.ping_time = math.inf
        is_excluded = min(round_trip_seconds, session.delay_seconds) > self.latency.min_deadline_seconds
        self.record_delay(session, math.inf if is_excluded else round_trip_seconds)

    def record_delay(self, session: AgentSession, delay_seconds: float) -> None:
        self.is_status_stale |= math.isinf(delay_seconds) != math.isinf(session.delay_seconds)
        session.delay_seconds = delay_seconds
        if session.link in self.by_link:
            self._slow_sessions[session.link] = session

    def record_timeout(self, session: AgentSession, now: float) -> None:
        """Exclude the node until it answers a ping; consecutive timeouts delay that ping exponentially."""
        self.record_delay(session, math.inf)
        exponent = min(session.consecutive_timeout_count, MAX_BACKOFF_EXPONENT)
        session.next_ping_time = now + PING_INTERVAL_SECONDS * (2**exponent - 1)
        session.consecutive_timeout_count += 1

    def ping_slow_nodes(self, now: float) -> Iterator[Send]:
        for link, session in list(self._slow_sessions.items()):
            if session.delay_seconds < self.latency.get_hedge_delay(session.peer.member_id):
                session.delay_seconds = 0.0
                del self._slow_sessions[link]
            elif now >= session.next_ping_time:
                yield session.send_ping(now)

    def build_status(self, epoch: int, control: ControlState) -> WorkerStatus:
        self.is_status_stale = False
        ready_member_ids, data_changes, regions = set(), [], dict[str, str]()
        for session in self.by_link.values():
            node, member_id, hello = session.find_node(control), session.peer.member_id, session.hello
            if hello.region:
                # The minimum makes workers agree on a member whose nodes name different regions.
                regions[member_id] = min(hello.region, regions.get(member_id, hello.region))
            if node and not session.has_data_of(node):
                change = NodeDataChanged(member_id, node.node_id, hello.sample_count, hello.dataset_digest)
                data_changes.append(change)
            elif node and node.sample_count and math.isfinite(session.delay_seconds):
                ready_member_ids.add(member_id)
        return WorkerStatus(
            epoch, len(self.by_link), frozenset(ready_member_ids), tuple(data_changes), member_regions=regions
        )
