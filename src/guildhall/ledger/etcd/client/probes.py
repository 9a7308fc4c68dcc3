"""Measures how quickly each etcd member answers a request that needs neither its disk nor its peers."""

import asyncio
import math
import time
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

import aiohttp

from guildhall.config import ReplicaEndpoint, Topology
from guildhall.ledger.etcd.client.gateway import get_client_url

# A member is late after this time, plus the round trips of a new TLS connection and a request.
MIN_ANSWER_TIMEOUT_SECONDS = 0.04
ANSWER_ROUND_TRIP_COUNT = 4
# In units of Topology.failure_timeout_seconds. A slow member needs several of its stalls for a handshake.
REQUEST_TIMEOUT_FACTOR = 5
# Delays are counted in ticks, so that a client that is itself throttled does not blame a member.
TICK_SECONDS = 0.005
WINDOW_SECONDS = 5.0
# A slow member's longest probe in the window is late, even after subtracting this multiple of another's.
MIN_DELAY_RATIO = 2

TaskStarter = Callable[[Coroutine[Any, Any, Any]], asyncio.Task[Any]]


class _Answer(NamedTuple):
    time: float
    delay_seconds: float


class MemberProber:
    """start_task runs the probes, which outlast their callers: cancellation aborts a TLS handshake."""

    def __init__(self, session: aiohttp.ClientSession, topology: Topology, start_task: TaskStarter) -> None:
        self.session = session
        self.start_task = start_task
        self.request_timeout_seconds = REQUEST_TIMEOUT_FACTOR * topology.failure_timeout_seconds
        self._failure_timeout_seconds = topology.failure_timeout_seconds
        self._answer_timeout_seconds = (
            MIN_ANSWER_TIMEOUT_SECONDS + ANSWER_ROUND_TRIP_COUNT * topology.round_trip_seconds
        )
        self._probes: dict[ReplicaEndpoint, asyncio.Task[bool]] = {}
        self._pending_seconds: dict[ReplicaEndpoint, float] = {}
        # Since the member's last failed probe.
        self._answers: defaultdict[ReplicaEndpoint, deque[_Answer]] = defaultdict(deque)

    def start_probe(self, replica: ReplicaEndpoint) -> asyncio.Task[bool]:
        """Return the running probe of replica, or a new one. Its result is whether the member answered."""
        if replica not in self._probes or self._probes[replica].done():
            self._probes[replica] = self.start_task(self._run_probe(replica))
        return self._probes[replica]

    def is_down(self, replica: ReplicaEndpoint) -> bool:
        """Return whether the last probe failed, or the running one has lasted a failure timeout."""
        has_failed = replica in self._answers and not self._answers[replica]
        return has_failed or self._pending_seconds.get(replica, 0.0) > self._failure_timeout_seconds

    def is_slow(self, replica: ReplicaEndpoint) -> bool:
        """Compares replica with the fastest member, so an overloaded client or cluster has no slow one."""
        delays = [self._measure_delay(each) for each in self._probes if not self.is_down(each)]
        min_delay_seconds = min(filter(None, delays), default=math.inf)
        limit_seconds = self._answer_timeout_seconds + MIN_DELAY_RATIO * min_delay_seconds
        return self._measure_delay(replica) > limit_seconds

    def _measure_delay(self, replica: ReplicaEndpoint) -> float:
        """Return the longest probe in the window, or 0 without one."""
        start_time = time.monotonic() - WINDOW_SECONDS
        delays = [each.delay_seconds for each in self._answers.get(replica, ()) if each.time > start_time]
        return max([self._pending_seconds.get(replica, 0.0), *delays])

    async def _run_probe(self, replica: ReplicaEndpoint) -> bool:
        request = self.start_task(self._request_version(replica))
        self._pending_seconds[replica] = 0.0
        while not request.done():
            self._pending_seconds[replica] += TICK_SECONDS
            await asyncio.wait([request], timeout=TICK_SECONDS)
        answers, now = self._answers[replica], time.monotonic()
        answers.append(_Answer(now, self._pending_seconds.pop(replica)))
        while answers and (answers[0].time < now - WINDOW_SECONDS or not request.result()):
            answers.popleft()
        return bool(request.result())

    async def _request_version(self, replica: ReplicaEndpoint) -> bool:
        """Unlike a status request, /version never waits for the member's disk."""
        try:
            async with (
                asyncio.timeout(self.request_timeout_seconds),
                self.session.get(f"{get_client_url(replica)}/version") as reply,
            ):
                await reply.read()
        except (aiohttp.ClientError, OSError):
            return False
        return True
