"""The agents connected to a worker: their authorization, data and responsiveness. No I/O."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from guildhall.accounting.control import ControlState, Node
from guildhall.accounting.events import NodeDataChanged
from guildhall.formats.wire.agent_messages import Hello, Ping, VisitFailed, VisitKey, VisitReply
from guildhall.formats.wire.step_messages import WorkerStatus
from guildhall.transport.tls import PeerIdentity
from guildhall.worker.actions import Link, Reject, Send
from guildhall.worker.latency import LatencyTracker
from guildhall.worker.paths import PathChooser

PING_INTERVAL_SECONDS = 1.0
ROUND_TRIP_INTERVAL_SECONDS = 2.0
MAX_BACKOFF_EXPONENT = 6
# More than the visits of one member that can run at once, so only abandoned requests are forgotten.
MAX_UNANSWERED_REQUESTS = 32


@dataclass(eq=False)
class AgentSession:
    link: Link
    peer: PeerIdentity
    hello: Hello
    # A lower bound on the node's current latency, or 0 if it is not slow.
    delay_seconds: float = 0.0
    # An excluded node is not visited until it answers a ping in time.
    is_excluded: bool = False
    consecutive_timeout_count: int = 0
    next_ping_time: float = 0.0
    # The type of the expected reply and the send time of the latest unanswered requests, oldest first.
    requests: dict[VisitKey, tuple[type, float]] = field(default_factory=dict)
    # When the oldest ping was sent that no answer has followed; infinite if there is none.
    ping_time: float = math.inf

    def expect_reply(self, key: VisitKey, reply_type: type, now: float) -> None:
        self.requests[key] = reply_type, now
        if len(self.requests) > MAX_UNANSWERED_REQUESTS:
            del self.requests[next(iter(self.requests))]

    def get_waiting_seconds(self, key: VisitKey, now: float) -> float:
        """Return for how long the request of key has been unanswered, or 0 if there is none."""
        return now - self.requests[key][1] if key in self.requests else 0.0

    def send_ping(self, now: float) -> Send:
        self.ping_time, self.next_ping_time = min(self.ping_time, now), now + PING_INTERVAL_SECONDS
        return Send(self.link, Ping(now, self.is_excluded))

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

    def __init__(self, worker_name: str, latency: LatencyTracker) -> None:
        self.latency = latency
        self.by_link: dict[Link, AgentSession] = {}
        # By member_id.
        self.paths: defaultdict[str, PathChooser] = defaultdict(PathChooser)
        # After a member moves, two workers can visit one node for the same step. Their keys must differ.
        self.visit_serials = (f"{worker_name}/{index}" for index in itertools.count())
        self._next_measurement_times: dict[str, float] = {}
        self._measured_sessions: list[AgentSession] = []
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

    def choose_local_visit(self, session: AgentSession) -> bool:
        member_id = session.peer.member_id
        round_trip_seconds = self.latency.get_round_trip(member_id)
        return session.hello.can_run_trunk and self.paths[member_id].choose_local_visit(round_trip_seconds)

    def accept_reply(self, session: AgentSession, reply: VisitReply, now: float) -> bool:
        """Return whether reply is the first answer to a request of session, and record its latency."""
        request = session.requests.get(reply.visit)
        if request is None or type(reply) not in (request[0], VisitFailed):
            return False
        latency_seconds = session.get_waiting_seconds(reply.visit, now)
        del session.requests[reply.visit]
        session.ping_time = math.inf
        member_id = session.peer.member_id
        self.latency.record_latency(member_id, latency_seconds)
        if not session.is_excluded:
            self.record_delay(session, latency_seconds)
        if now >= self._next_measurement_times.get(member_id, 0.0):
            self._next_measurement_times[member_id] = now + ROUND_TRIP_INTERVAL_SECONDS
            self._measured_sessions.append(session)
        return True

    def is_overdue(self, session: AgentSession, waiting_seconds: float, now: float) -> bool:
        """Return whether to hedge a request. Before any measurement, only a ping reveals a stopped node."""
        latency = self.latency
        if not latency.is_measured and now - session.ping_time > latency.min_deadline_seconds:
            return True
        return waiting_seconds > latency.get_hedge_delay(session.peer.member_id)

    def is_timed_out(self, session: AgentSession, waiting_seconds: float, now: float) -> bool:
        """Return whether a request has failed. An unanswered ping shortens the deadline."""
        timeout_seconds = self.latency.get_deadline(session.peer.member_id)
        if now - session.ping_time > self.latency.ping_timeout_seconds:
            timeout_seconds = min(timeout_seconds, self.latency.get_silence_timeout())
        return waiting_seconds > timeout_seconds

    def record_pong(self, session: AgentSession, round_trip_seconds: float) -> None:
        """Exclude the node while consecutive answers take longer than min_deadline_seconds."""
        session.ping_time = math.inf
        self.latency.record_round_trip(session.peer.member_id, round_trip_seconds)
        limit_seconds = self.latency.min_deadline_seconds
        was_slow = session.is_excluded or session.delay_seconds > limit_seconds
        self._set_exclusion(session, is_excluded=was_slow and round_trip_seconds > limit_seconds)
        self.record_delay(session, round_trip_seconds)

    def record_delay(self, session: AgentSession, delay_seconds: float) -> None:
        session.delay_seconds = delay_seconds
        if session.link in self.by_link:
            self._slow_sessions[session.link] = session

    def record_timeout(self, session: AgentSession, now: float) -> None:
        """Exclude the node until it answers a ping; consecutive timeouts delay that ping exponentially."""
        # The overlapping visits of one node time out together, which counts once.
        if session.is_excluded:
            return
        self._set_exclusion(session, is_excluded=True)
        self.record_delay(session, session.delay_seconds)
        exponent = min(session.consecutive_timeout_count, MAX_BACKOFF_EXPONENT)
        session.next_ping_time = now + PING_INTERVAL_SECONDS * (2**exponent - 1)
        session.consecutive_timeout_count += 1

    def ping_nodes(self, now: float) -> Iterator[Send]:
        """Ping the slow nodes until they recover, and a node of each member to measure its round trip."""
        while self._measured_sessions:
            yield self._measured_sessions.pop().send_ping(now)
        for link, session in list(self._slow_sessions.items()):
            hedge_seconds = self.latency.get_hedge_delay(session.peer.member_id)
            if not session.is_excluded and session.delay_seconds < hedge_seconds:
                session.delay_seconds = 0.0
                del self._slow_sessions[link]
            elif now >= session.next_ping_time:
                yield session.send_ping(now)

    def invalidate_status(self) -> None:
        self.is_status_stale = True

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
            elif node and node.sample_count and not session.is_excluded:
                ready_member_ids.add(member_id)
        return WorkerStatus(
            epoch, len(self.by_link), frozenset(ready_member_ids), tuple(data_changes), member_regions=regions
        )

    def _set_exclusion(self, session: AgentSession, *, is_excluded: bool) -> None:
        self.is_status_stale |= is_excluded != session.is_excluded
        session.is_excluded = is_excluded
