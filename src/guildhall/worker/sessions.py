"""The agents connected to a worker: their authorization, data and responsiveness. No I/O."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from guildhall.accounting.control.events import NodeDataChanged
from guildhall.accounting.control.state import ControlState, Member, Node
from guildhall.config import Disclosure
from guildhall.ledger.control.lost_certificates import is_lost_certificate
from guildhall.scheduling.deadlines import PongDelays, ReplyDuration
from guildhall.scheduling.durations import MAX_ROUND_TRIP_SECONDS, NEAR_PING_SECONDS
from guildhall.transport.tls import PeerIdentity
from guildhall.wire.agent_messages import FirstReply, Hello, Ping, VisitIdentity, VisitReply
from guildhall.wire.model_messages import ModelDigest
from guildhall.wire.step_messages import WorkerStatus
from guildhall.worker.actions import Link, Reject, Send
from guildhall.worker.reply_durations import LateRequest, ReplyDurations

PING_INTERVAL_SECONDS = 1.0
MAX_BACKOFF_EXPONENT = 6
LEAST_PING_GROWTH = 1.25
# A failed node with slow pings is taken for a distant one after it has been failed for this many of them,
# or one per member if that is fewer. Waiting for a node that is only delayed for a while costs all members.
MAX_PROBATION_PING_COUNT = 64


@dataclass(eq=False)
class AgentSession:
    link: Link
    peer: PeerIdentity
    hello: Hello
    # The names of the workers in the latest Route that it was sent.
    route: tuple[str, ...] = ()
    # How long its latest answer to a ping took. Infinite from check_responsiveness until the next answer.
    ping_seconds: float = 0.0
    # The same without the wait in the socket, and never infinite.
    last_pong_seconds: float = 0.0
    # The least recent one. It follows a longer route by LEAST_PING_GROWTH per ping.
    least_ping_seconds: float = math.inf
    # Of the ping ahead of its next or current request, whether that is unanswered, and how long it took.
    early_ping_identity: VisitIdentity | None = None
    early_ping_time: float = -math.inf
    awaits_early_pong: bool = False
    early_pong_seconds: float = 0.0
    # Of the ping that followed a visit beyond MAX_ROUND_TRIP_SECONDS, and so waited for no transfer.
    idle_ping_time: float = -math.inf
    next_ping_time: float = 0.0
    pong_time: float = -math.inf
    # Of its latest pong within NEAR_PING_SECONDS.
    near_pong_time: float = -math.inf
    # When a slow transfer to or from it last made progress, and when a visit with one last completed.
    transfer_time: float = -math.inf
    transfer_end_time: float = -math.inf
    late_request: LateRequest | None = None
    # How long its latest FirstReply waited in the socket for this process.
    queue_seconds: float = 0.0
    # The timeout of a request that failed. The node is not visited until it answers a ping within that time.
    missed_timeout_seconds: float | None = None
    missed_step: float = -math.inf
    failure_time: float = 0.0
    # When the failed request would have timed out, and whether it answered a ping before that. It may then
    # never have stopped.
    timeout_time: float = -math.inf
    was_failure_brief: bool = False
    consecutive_timeout_count: int = 0
    # What a protected node keeps from this session's messages, unless another worker has visited it since.
    model_digests: tuple[ModelDigest, ...] = ()
    probe_digests: frozenset[str] = frozenset()
    # The latest step in which this worker completed a visit to it.
    visited_step: float = -math.inf
    # Set to a step whose parent step visited it from another worker.
    inherited_step: int | None = None
    # Extends its timers, because the leader measures a longer route only in a visit that completes.
    distance_seconds: float = 0.0
    # What the worker's status says about it, and from when that follows has_failed.
    is_ready: bool = True
    report_time: float = 0.0

    @property
    def has_failed(self) -> bool:
        return self.missed_timeout_seconds is not None

    def send_ping(self, now: float) -> Send:
        self.next_ping_time = now + PING_INTERVAL_SECONDS
        return Send(self.link, Ping(now, self.has_failed))

    def send_early_ping(self, identity: VisitIdentity, now: float) -> Send:
        self.early_ping_identity, self.early_ping_time, self.awaits_early_pong = identity, now, True
        return self.send_ping(now)

    def send_due_ping(self, now: float) -> list[Send]:
        return [self.send_ping(now)] if now >= self.next_ping_time else []

    def check_responsiveness(self, now: float) -> Send:
        """Until the node answers the returned ping, it is visited only if its siblings are no better."""
        self.ping_seconds = math.inf
        return self.send_ping(now)

    def record_transfer(self, now: float) -> None:
        self.transfer_time = now

    def find_node(self, control: ControlState) -> Node | None:
        """Return the node that control enrolls under this session's certificate."""
        member = control.members.get(self.peer.member_id)
        if member is None or not member.is_enrolled or member.needs_review:
            return None
        node = member.nodes.get(self.peer.name)
        return node if node and self.peer.serial in node.certificate_serials else None

    def has_data_of(self, node: Node) -> bool:
        return node.has_dataset(*self.get_dataset_report())

    def get_dataset_report(self) -> tuple[int, str, str, int]:
        """Return the fields of NodeDataChanged that describe the data."""
        hello = self.hello
        return hello.sample_count, hello.dataset_digest, hello.source_digest, hello.mean_token_count


class SessionRegistry:
    """Holds at most one session per node."""

    def __init__(self) -> None:
        self.by_link: dict[Link, AgentSession] = {}
        self._by_node: dict[tuple[str, str], AgentSession] = {}
        # Also has the recovered ones that are not reported as ready yet.
        self._failed_sessions: dict[Link, AgentSession] = {}
        self.member_count = 1
        self.pong_delays = PongDelays()
        self.reply_durations = ReplyDurations()
        self._pong_delay_seconds = 0.0
        # By member_id, node_id and serial. Only certificates of the agent authority get this far.
        self._refused_certificates: set[tuple[str, str, str]] = set()
        # Set when build_status may give a new result.
        self.is_status_stale = True

    def add_session(self, session: AgentSession) -> Iterator[Reject]:
        node_key = (session.peer.member_id, session.peer.name)
        if previous := self._by_node.get(node_key):
            self.remove_session(previous.link)
            yield Reject(previous.link, f"another agent connected as node_id={session.peer.name!r}")
        self.by_link[session.link] = self._by_node[node_key] = session
        self.is_status_stale = True

    def record_refusal(self, peer: PeerIdentity) -> None:
        if (certificate := (peer.member_id, peer.name, peer.serial)) not in self._refused_certificates:
            self._refused_certificates.add(certificate)
            self.is_status_stale = True

    def remove_session(self, link: Link) -> AgentSession | None:
        session = self.by_link.pop(link, None)
        if session:
            del self._by_node[session.peer.member_id, session.peer.name]
            self._failed_sessions.pop(link, None)
            self.is_status_stale = True
        return session

    def find_session(self, member_id: str, node: Node) -> AgentSession | None:
        """Return the session whose certificate and data match node."""
        session = self._by_node.get((member_id, node.node_id))
        if session and session.peer.serial in node.certificate_serials and session.has_data_of(node):
            return session
        return None

    def inherit_node(self, member: Member, node_index: int, step: int) -> None:
        """Prefer the node that supplied the parent of step, if another worker visited it.

        That worker may have found its siblings slow, and only this node has the model.
        """
        sessions = {node.index: self.find_session(member.member_id, node) for node in member.nodes.values()}
        if (session := sessions.pop(node_index, None)) and session.visited_step < step - 1:
            session.inherited_step, session.ping_seconds = step, 0.0
            for sibling in filter(None, sessions.values()):
                sibling.ping_seconds = math.inf

    def record_timeout(self, session: AgentSession, timeout_seconds: float, step: int, now: float) -> None:
        """Consecutive timeouts delay the node's next ping exponentially, because each cost a step a wait."""
        exponent = min(session.consecutive_timeout_count, MAX_BACKOFF_EXPONENT)
        session.next_ping_time = now + PING_INTERVAL_SECONDS * (2**exponent - 1)
        session.consecutive_timeout_count += 1
        self.suspend_session(session, timeout_seconds, step, now)

    def suspend_session(self, session: AgentSession, timeout_seconds: float, step: float, now: float) -> None:
        session.missed_timeout_seconds, session.missed_step = timeout_seconds, step
        session.failure_time = session.report_time = now
        if session.link in self.by_link:
            self._failed_sessions[session.link] = session

    def record_reply(self, session: AgentSession, reply: VisitReply, request_time: float, now: float) -> None:
        """Call this for a reply that its visit uses, or would have used if it had still been open."""
        seconds, has_transfer = now - request_time, session.transfer_time > request_time
        busy_seconds = reply.busy_seconds if isinstance(reply, FirstReply) else seconds * (not has_transfer)
        duration = ReplyDuration(min(busy_seconds, seconds), seconds * has_transfer)
        self.reply_durations.record_duration(session.peer.member_id, duration)

    def record_late_reply(self, session: AgentSession, reply: VisitReply, now: float) -> None:
        if (request := session.late_request) and request.key == reply.visit:
            session.late_request = None
            self.record_reply(session, reply, request.request_time, now)

    def record_pong(
        self, session: AgentSession, send_time: float, now: float, queue_seconds: float = 0.0
    ) -> None:
        """queue_seconds is how long the pong waited in the socket. That wait never causes a hedge."""
        session.ping_seconds = seconds = max(0.0, now - send_time)
        if send_time < session.transfer_end_time:
            # It has waited behind a visit's data. A sibling would be no faster, and would need the model.
            session.ping_seconds = min(seconds, session.least_ping_seconds)
        session.pong_time, session.last_pong_seconds = now, seconds - queue_seconds
        if seconds - queue_seconds < NEAR_PING_SECONDS:
            session.near_pong_time = now
        session.least_ping_seconds = min(seconds, LEAST_PING_GROWTH * session.least_ping_seconds or seconds)
        if send_time == session.early_ping_time:
            session.awaits_early_pong, session.early_pong_seconds = False, session.last_pong_seconds
            self.pong_delays.record_delay(max(0.0, seconds - queue_seconds - session.least_ping_seconds))
        session.distance_seconds = min(session.distance_seconds, seconds)
        if session.missed_timeout_seconds is None:
            # A slower pong is from a node that had stopped, and a sibling or a timeout has replaced it.
            if seconds < PING_INTERVAL_SECONDS:
                self._pong_delay_seconds = max(self._pong_delay_seconds, seconds - session.least_ping_seconds)
            if send_time == session.idle_ping_time and seconds - queue_seconds > MAX_ROUND_TRIP_SECONDS:
                self.suspend_session(session, PING_INTERVAL_SECONDS, session.visited_step, now)
            return
        session.was_failure_brief = now < session.timeout_time
        probation_seconds = min(self.member_count, MAX_PROBATION_PING_COUNT) * seconds
        if seconds < session.missed_timeout_seconds:
            session.missed_timeout_seconds = None
        elif seconds <= MAX_ROUND_TRIP_SECONDS and now >= session.failure_time + probation_seconds:
            session.missed_timeout_seconds, session.distance_seconds = None, seconds
        elif session.idle_ping_time < send_time <= session.failure_time + PING_INTERVAL_SECONDS / 2:
            # The node may only have been paused.
            session.next_ping_time = min(session.next_ping_time, now)

    def take_pong_delay(self) -> float:
        """See ShardUpdate.pong_delay_seconds."""
        seconds, self._pong_delay_seconds = self._pong_delay_seconds, 0.0
        return seconds

    def check_failed_nodes(self, now: float) -> list[Send]:
        """Update is_ready, and return the pings that are due."""
        for session in list(self._failed_sessions.values()):
            if session.is_ready == session.has_failed and now >= session.report_time:
                session.is_ready, self.is_status_stale = not session.has_failed, True
            if session.is_ready and not session.has_failed:
                del self._failed_sessions[session.link]
        failed_sessions = (session for session in self._failed_sessions.values() if session.has_failed)
        return [ping for session in failed_sessions for ping in session.send_due_ping(now)]

    def invalidate_status(self) -> None:
        self.is_status_stale = True

    def build_status(self, epoch: int, control: ControlState) -> WorkerStatus:
        self.is_status_stale = False
        ready_member_ids, data_changes, regions = set(), [], dict[str, str]()
        consenting_member_ids, protected_minimums, operator_minimums = (
            set(),
            dict[str, int](),
            dict[str, int](),
        )
        node_indexes = set()
        self._refused_certificates = {
            each for each in self._refused_certificates if is_lost_certificate(control, *each)
        }
        for session in self.by_link.values():
            node, member_id, hello = session.find_node(control), session.peer.member_id, session.hello
            if node:
                node_indexes.add(node.index)
            if hello.region:
                # The minimum makes workers agree on a member whose nodes name different regions.
                regions[member_id] = min(hello.region, regions.get(member_id, hello.region))
            if node and not session.has_data_of(node):
                data_changes.append(NodeDataChanged(member_id, node.node_id, *session.get_dataset_report()))
            elif node and node.sample_count and session.is_ready:
                ready_member_ids.add(member_id)
                if hello.disclosure.needs_noise:
                    is_protected = hello.disclosure == Disclosure.PROTECTED
                    minimums = protected_minimums if is_protected else operator_minimums
                    count = hello.min_member_count
                    minimums[member_id] = min(count, minimums.get(member_id, count))
                else:
                    consenting_member_ids.add(member_id)
        return WorkerStatus(
            epoch,
            len(self.by_link),
            frozenset(ready_member_ids),
            tuple(data_changes),
            member_regions=regions,
            lost_certificates=tuple(sorted(self._refused_certificates)),
            node_indexes=frozenset(node_indexes),
            noisy_member_ids=frozenset(ready_member_ids - consenting_member_ids),
            protected_minimums=protected_minimums,
            operator_minimums=operator_minimums,
        )
