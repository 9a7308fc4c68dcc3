"""A TransactionStore on the replicas' etcd members, with hedged requests."""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from guildhall.config import ReplicaEndpoint, TlsConfig, Topology
from guildhall.config.cluster import ClusterConfiguration, ConfigurationTracker
from guildhall.errors import GuildhallError, InvalidInputError, UnavailableError
from guildhall.ledger.etcd.client.gateway import Gateway, create_session, get_client_url
from guildhall.ledger.etcd.client.probes import MemberProber
from guildhall.ledger.etcd.client.rollback import RollbackDetector
from guildhall.ledger.etcd.supervisor.failover import LeaderFailover, replace_slow_leader
from guildhall.ledger.keyspace.transactions import Condition, Operation, TransactionResult
from guildhall.system.task_set import TaskSet
from guildhall.transport.hedging import HedgedRequest
from guildhall.transport.tls import create_tls_context

# The deadline of a transaction, in units of Topology.failure_timeout_seconds. It covers several elections.
DEADLINE_FACTOR = 5
MIN_HEDGE_DELAY_SECONDS = 0.1
# A transaction that lasts this much longer than usual starts a check whether the leader is reachable.
FAILOVER_DELAY_SECONDS = 0.03
LEADER_PROBE_INTERVAL_SECONDS = 2.0
# Weight of the newest sample in a member's latency estimate.
LATENCY_SMOOTHING = 0.3
# A sample counts as at most this multiple of the estimate, or as MIN_HEDGE_DELAY_SECONDS.
MAX_SAMPLE_RATIO = 4

_Transaction = tuple[Sequence[Condition], Sequence[Operation], Sequence[Operation]]


@dataclass
class _Member:
    replica: ReplicaEndpoint
    gateway: Gateway
    latency_seconds: float = 0.0
    # When latency_seconds last changed.
    sample_time: float = -math.inf
    is_leader: bool = False
    # Set when a request fails or outlasts the hedge delay, and cleared by the next answer.
    is_suspected: bool = False
    attempts: set[asyncio.Task[TransactionResult]] = field(default_factory=set)

    def record_latency(self, start_time: float, end_time: float) -> None:
        """One stall must not pass for the usual latency, or the next one is noticed that much later.

        So overlapping attempts count once. See journal/machine-failures.md.
        """
        if start_time >= self.sample_time:
            max_seconds = max(MAX_SAMPLE_RATIO * self.latency_seconds, MIN_HEDGE_DELAY_SECONDS)
            sample_seconds = min(end_time - start_time, max_seconds)
            self.latency_seconds += LATENCY_SMOOTHING * (sample_seconds - self.latency_seconds)
            self.sample_time = end_time


_Request = HedgedRequest[_Member, TransactionResult]


class EtcdClient:
    """Sends a transaction to the Raft leader, then to the other members in turn until one answers.

    etcd drops a proposal that was forwarded to a failed leader and reports that only seconds later, so
    hedging continues during an election. Earlier attempts stay open, so that a slow cluster still answers.
    The members are those of tracker's voters.
    """

    def __init__(
        self, topology: Topology, tls: TlsConfig, tracker: ConfigurationTracker | None = None
    ) -> None:
        self._topology = topology
        self._tracker = tracker or ConfigurationTracker(topology)
        self._context = create_tls_context(tls, is_server=False)
        self._timeout_seconds = DEADLINE_FACTOR * topology.failure_timeout_seconds
        self._prober: MemberProber | None = None
        self._members: list[_Member] = []
        self._tasks = TaskSet()
        self._rollbacks = RollbackDetector(topology.quorum_size)
        # The estimate of the member that answered last, and the time of the first hedge since then.
        self._recent_latency_seconds = 0.0
        self._stall_start_time: float | None = None
        self._next_probe_time = time.monotonic()
        self._failover: LeaderFailover | None = None
        # Of the running transactions, in the order of their start.
        self._requests: list[_Request] = []
        # The futures of the running transactions. Each is resolved when a failover has found a new leader.
        self._leader_waiters: set[asyncio.Future[None]] = set()
        self._tracker.add_listener(self._follow_voters)

    async def run_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        """See TransactionStore.run_transaction."""
        rotation = deque(self._rank_members())
        deadline = time.monotonic() + self._timeout_seconds
        request: _Request = HedgedRequest(GuildhallError)
        is_attempt_due = True
        with self._track_request(request):
            while time.monotonic() < deadline:
                if is_attempt_due:
                    member = self._choose_member(rotation)
                    attempt = self._run_attempt(member, (conditions, success, failure))
                    task = self._tasks.start_redundant_task(attempt)
                    request.add_attempt(member, task)
                    member.attempts.add(task)
                    task.add_done_callback(member.attempts.discard)
                with self._watch_leader() as leader_change:
                    if result := await self._wait_for_result(request, leader_change):
                        return result
                is_attempt_due = leader_change.done() or self._may_hedge(request)
                if leader_change.done():
                    rotation = deque(self._rank_members())
                    continue
                self._start_failover()
                member.is_suspected = True
                self._stall_start_time = self._stall_start_time or time.monotonic()
        raise UnavailableError(
            f"no etcd member committed the transaction within timeout_seconds={self._timeout_seconds:g}"
            + (f"; last error: {request.errors[-1][1]}" if request.errors else "")
        )

    async def close(self) -> None:
        await self._tasks.close()
        if self._prober:
            await self._prober.session.close()

    def _follow_voters(self, _: ClusterConfiguration | None = None) -> None:
        topology = self._tracker.topology
        self._rollbacks.quorum_size = topology.quorum_size
        if self._prober:
            session = self._prober.session
            members = {member.replica: member for member in self._members}
            self._members = [
                members.get(replica)
                or _Member(replica, Gateway(session, get_client_url(replica), self._timeout_seconds))
                for replica in topology.replicas
            ]

    @contextlib.contextmanager
    def _track_request(self, request: _Request) -> Iterator[None]:
        self._requests.append(request)
        try:
            yield
        finally:
            self._requests.remove(request)

    def _may_hedge(self, request: _Request) -> bool:
        """During a stall, only the oldest transaction keeps hedging: each attempt holds a connection."""
        return len(request.pending) < 2 or self._stall_start_time is None or request is self._requests[0]

    def _choose_member(self, rotation: deque[_Member]) -> _Member:
        """A slow member gets one attempt at a time. If the majority needs it, more would delay commits."""
        assert self._prober
        for _ in range(len(rotation)):
            member = rotation[0]
            rotation.rotate(-1)
            if not (member.attempts and self._prober.is_slow(member.replica)):
                break
        return member

    def _rank_members(self) -> list[_Member]:
        if self._prober is None:
            # A session needs a running event loop, which the constructor's caller may not have.
            self._prober = MemberProber(create_session(self._context), self._topology, self._tasks.start_task)
            self._follow_voters()
        members = sorted(
            self._members,
            key=lambda member: (member.is_suspected, not member.is_leader, member.latency_seconds),
        )
        self._probe_leader(members)
        return members

    def _probe_leader(self, members: list[_Member]) -> None:
        """A follower forwards every transaction to the leader, which adds two messages and their latency."""
        if time.monotonic() >= self._next_probe_time:
            self._next_probe_time = time.monotonic() + LEADER_PROBE_INTERVAL_SECONDS
            for member in members[:1] if members[0].is_leader else members:
                self._tasks.start_task(self._update_role(member))
            if self._prober and (leader := self._get_leader()):
                self._tasks.start_task(replace_slow_leader(self._prober, self._tracker.topology, leader))

    async def _update_role(self, member: _Member) -> None:
        with contextlib.suppress(GuildhallError):
            if (await member.gateway.read_status()).is_leader:
                self._set_leader(member)
            else:
                member.is_leader = False

    def _set_leader(self, leader: _Member) -> None:
        for member in self._members:
            member.is_leader = member is leader
        leader.is_suspected = False

    def _get_leader(self) -> ReplicaEndpoint | None:
        return next((member.replica for member in self._members if member.is_leader), None)

    @contextlib.contextmanager
    def _watch_leader(self) -> Iterator[asyncio.Future[None]]:
        """Start a failover if the block is slow. The future is resolved if one finds a new leader."""
        loop = asyncio.get_running_loop()
        leader_change: asyncio.Future[None] = loop.create_future()
        self._leader_waiters.add(leader_change)
        timer = loop.call_later(FAILOVER_DELAY_SECONDS + self._recent_latency_seconds, self._start_failover)
        try:
            yield leader_change
        finally:
            timer.cancel()
            self._leader_waiters.discard(leader_change)

    def _start_failover(self) -> None:
        """At most one runs per stall, so clients cannot keep interrupting an election on slow disks."""
        if self._failover is None and self._prober:
            self._failover = LeaderFailover(
                self._prober, self._tracker.topology, self._recent_latency_seconds, self._get_leader()
            )
            self._tasks.start_task(self._run_failover(self._failover))

    async def _run_failover(self, failover: LeaderFailover) -> None:
        replica = await failover.replace_leader()
        leader = next((member for member in self._members if member.replica == replica), None)
        if leader is None or leader.is_leader:
            return
        self._set_leader(leader)
        while self._leader_waiters:
            self._leader_waiters.pop().set_result(None)

    def _get_hedge_delay(self) -> float:
        """Each hedge can cost a TLS handshake, so the delay grows under overload and during a long stall."""
        stall_seconds = time.monotonic() - self._stall_start_time if self._stall_start_time else 0.0
        min_delay_seconds = MIN_HEDGE_DELAY_SECONDS + 3 * self._topology.round_trip_seconds
        delay_seconds = max(min_delay_seconds, 2 * self._recent_latency_seconds, stall_seconds / 6)
        return min(delay_seconds, self._topology.failure_timeout_seconds)

    async def _wait_for_result(
        self, request: _Request, leader_change: asyncio.Future[None]
    ) -> TransactionResult | None:
        """Return None when the next attempt is due."""
        hedge_time = time.monotonic() + self._get_hedge_delay()
        while request.pending:
            has_ended = await request.wait_for_attempt(hedge_time - time.monotonic(), leader_change)
            if results := [answer.result for answer in iter(request.pop_answer, None)]:
                return max(results, key=lambda result: result.succeeded)
            if request.errors and isinstance(error := request.errors[-1][1], InvalidInputError):
                raise error
            if not has_ended or len(request.errors) < len(self._members):
                return None
        await asyncio.wait([leader_change], timeout=hedge_time - time.monotonic())
        return None

    async def _run_attempt(self, member: _Member, transaction: _Transaction) -> TransactionResult:
        start_time, earlier_header = time.monotonic(), self._rollbacks.latest_header
        try:
            header, result = await member.gateway.commit_transaction(*transaction)
            await self._rollbacks.verify_commit(member.gateway, header, earlier_header)
        except GuildhallError:
            member.is_suspected = True
            raise
        member.record_latency(start_time, time.monotonic())
        member.is_suspected = False
        self._recent_latency_seconds = member.latency_seconds
        self._stall_start_time = None
        if self._failover:
            self._failover.is_obsolete = True
            self._failover = None
        return result
