"""A TransactionStore on the replicas' etcd members, with hedged requests."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Coroutine, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import aiohttp

from guildhall.config import TlsConfig, Topology
from guildhall.errors import GuildhallError, InvalidInputError, UnavailableError
from guildhall.ledger.etcd.gateway import Gateway, create_session, get_client_url
from guildhall.ledger.transactions import Condition, Operation, TransactionResult
from guildhall.transport.tls import create_tls_context

# The deadline of a transaction, in units of Topology.failure_timeout_seconds. It covers several elections.
DEADLINE_FACTOR = 5
MIN_HEDGE_DELAY_SECONDS = 0.1
LEADER_PROBE_INTERVAL_SECONDS = 2.0
# Weight of the newest sample in a member's latency estimate.
LATENCY_SMOOTHING = 0.3

T = TypeVar("T")
_Transaction = tuple[Sequence[Condition], Sequence[Operation], Sequence[Operation]]
_Attempt = asyncio.Task[TransactionResult | GuildhallError]


@dataclass
class _Member:
    gateway: Gateway
    latency_seconds: float = 0.0
    is_leader: bool = False
    # Set when a request fails or outlasts the hedge delay, and cleared by the next answer.
    is_suspected: bool = False

    async def update_role(self) -> None:
        with contextlib.suppress(GuildhallError):
            self.is_leader = await self.gateway.is_leader()
            self.is_suspected &= not self.is_leader


class EtcdClient:
    """Sends a transaction to the Raft leader, then to the other members in turn until one answers.

    etcd drops a proposal that was forwarded to a failed leader and reports that only seconds later, so
    hedging continues during an election. Earlier attempts stay open, so that a slow cluster still answers.
    """

    def __init__(self, topology: Topology, tls: TlsConfig) -> None:
        self._topology = topology
        self._context = create_tls_context(tls, is_server=False)
        self._timeout_seconds = DEADLINE_FACTOR * topology.failure_timeout_seconds
        self._session: aiohttp.ClientSession | None = None
        self._members: list[_Member] = []
        self._tasks: set[asyncio.Task[Any]] = set()
        # The estimate of the member that answered last, and the time of the first hedge since then.
        self._recent_latency_seconds = 0.0
        self._stall_start_time: float | None = None
        self._next_probe_time = time.monotonic()

    async def run_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        """See TransactionStore.run_transaction."""
        members = self._rank_members()
        self._probe_leader(members)
        rotation = itertools.cycle(members)
        deadline = time.monotonic() + self._timeout_seconds
        pending: set[_Attempt] = set()
        errors: list[GuildhallError] = []
        while time.monotonic() < deadline:
            member = next(rotation)
            pending.add(self._start_task(self._run_attempt(member, (conditions, success, failure))))
            if result := await self._wait_for_result(pending, errors, self._get_hedge_delay()):
                return result
            member.is_suspected = True
            self._stall_start_time = self._stall_start_time or time.monotonic()
        raise UnavailableError(
            f"no etcd member committed the transaction within timeout_seconds={self._timeout_seconds:g}"
            + (f"; last error: {errors[-1]}" if errors else "")
        )

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        if self._session:
            await self._session.close()

    def _rank_members(self) -> list[_Member]:
        if self._session is None:
            # A session needs a running event loop, which the constructor's caller may not have.
            self._session = create_session(self._context)
            self._members = [
                _Member(Gateway(self._session, get_client_url(replica), self._timeout_seconds))
                for replica in self._topology.replicas
            ]
        return sorted(
            self._members,
            key=lambda member: (member.is_suspected, not member.is_leader, member.latency_seconds),
        )

    def _probe_leader(self, members: list[_Member]) -> None:
        """A follower forwards every transaction to the leader, which adds two messages and their latency."""
        if time.monotonic() >= self._next_probe_time:
            self._next_probe_time = time.monotonic() + LEADER_PROBE_INTERVAL_SECONDS
            for member in members[:1] if members[0].is_leader else members:
                self._start_task(member.update_role())

    def _get_hedge_delay(self) -> float:
        """Each hedge can cost a TLS handshake, so the delay grows under overload and during a long stall."""
        stall_seconds = time.monotonic() - self._stall_start_time if self._stall_start_time else 0.0
        min_delay_seconds = MIN_HEDGE_DELAY_SECONDS + 3 * self._topology.round_trip_seconds
        delay_seconds = max(min_delay_seconds, 2 * self._recent_latency_seconds, stall_seconds / 6)
        return min(delay_seconds, self._topology.failure_timeout_seconds)

    async def _wait_for_result(
        self, pending: set[_Attempt], errors: list[GuildhallError], delay_seconds: float
    ) -> TransactionResult | None:
        """Return None when the next attempt is due. Moves failed attempts from pending to errors."""
        hedge_time = time.monotonic() + delay_seconds
        while pending:
            done, _ = await asyncio.wait(
                pending, timeout=hedge_time - time.monotonic(), return_when=asyncio.FIRST_COMPLETED
            )
            pending -= done
            outcomes = [attempt.result() for attempt in done]
            if results := [outcome for outcome in outcomes if isinstance(outcome, TransactionResult)]:
                return max(results, key=lambda result: result.succeeded)
            errors.extend(outcome for outcome in outcomes if isinstance(outcome, GuildhallError))
            if errors and isinstance(errors[-1], InvalidInputError):
                raise errors[-1]
            if not done or len(errors) < len(self._members):
                return None
        await asyncio.sleep(hedge_time - time.monotonic())
        return None

    def _start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _run_attempt(
        self, member: _Member, transaction: _Transaction
    ) -> TransactionResult | GuildhallError:
        start_time = time.monotonic()
        try:
            result = await member.gateway.run_transaction(*transaction)
        except GuildhallError as error:
            member.is_suspected = True
            return error
        member.latency_seconds += LATENCY_SMOOTHING * (time.monotonic() - start_time - member.latency_seconds)
        member.is_suspected = False
        self._recent_latency_seconds = member.latency_seconds
        self._stall_start_time = None
        return result
