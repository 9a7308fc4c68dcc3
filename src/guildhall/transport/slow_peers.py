"""One rule for a process of any role that is slow but alive. See journal/slow-processes.md.

A probe's delay counts from the time at which it was due, and excludes the shortest round trip to its peer.
A process that responds at once during half of the time has a median delay near zero. So a process with a
long median delay is either busy, which its CPU time shows, or slow: throttled, swapping, or behind a
congested link. It is avoided only if comparable processes are faster even in their slow moments, so an
overload of the whole cluster changes nothing. An idle process is not comparable with one that works.
"""

import asyncio
import functools
import logging
import math
import time
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from statistics import median_low
from typing import NamedTuple, NoReturn

from guildhall.transport.connection import Connection
from guildhall.transport.rpc import RpcClient

# Not a multiple of the usual periods of CPU quotas, so that the probes meet every phase.
PROBE_INTERVAL_SECONDS = 0.187
WINDOW_SECONDS = 5.0
MIN_PROBE_COUNT = int(0.75 * WINDOW_SECONDS / PROBE_INTERVAL_SECONDS)
# Of a longer pause of the probing process, only the probes of the end are sent.
MAX_LATENESS_SECONDS = 1.0
# Delays below this, plus the declared round trip, are never slow.
MIN_DELAY_SECONDS = 0.015
# A slow process's median delay exceeds this multiple of the others' delay at TAIL_QUANTILE.
MIN_DELAY_RATIO = 2.0
TAIL_QUANTILE = 0.9
BUSY_UTILIZATION = 0.5
# A process is compared only with those that use at least this fraction of its CPU time.
MIN_REFERENCE_LOAD = 0.25
MIN_HOLD_SECONDS = 10.0
MAX_HOLD_SECONDS = 640.0

logger = logging.getLogger(__name__)


class Hold:
    """The time for which a decision stands. It doubles with each repetition, which bounds flapping."""

    def __init__(self) -> None:
        self._duration_seconds = 0.0
        self._end_time = -math.inf

    def is_active(self, now: float) -> bool:
        return now < self._end_time

    def start_hold(self, now: float) -> None:
        is_repeated = now < self._end_time + MAX_HOLD_SECONDS
        self._duration_seconds = (
            min(2 * self._duration_seconds, MAX_HOLD_SECONDS) if is_repeated else MIN_HOLD_SECONDS
        )
        self._end_time = now + self._duration_seconds


class _Sample(NamedTuple):
    time: float
    cpu_seconds: float
    delay_seconds: float = 0.0


class _Delays(NamedTuple):
    median_seconds: float
    tail_seconds: float


class SlowPeerDetector:
    """Compares the peers of one role. No I/O. Outlives their connections."""

    def __init__(self, round_trip_seconds: float) -> None:
        # Never includes every peer that answers.
        self.slow_names: frozenset[str] = frozenset()
        self._min_delay_seconds = MIN_DELAY_SECONDS + round_trip_seconds
        self._samples: defaultdict[str, deque[_Sample]] = defaultdict(deque)
        self._own_samples: deque[_Sample] = deque()
        self._min_round_trips: dict[str, float] = {}
        self._holds: defaultdict[str, Hold] = defaultdict(Hold)
        # Of the peers that have answered enough probes in the window.
        self._delays: dict[str, _Delays] = {}

    def record_reply(self, name: str, due_time: float, cpu_seconds: float, now: float) -> None:
        self._min_round_trips[name] = min(self._min_round_trips.get(name, math.inf), now - due_time)
        self._samples[name].append(_Sample(now, cpu_seconds, now - due_time - self._min_round_trips[name]))

    def update_peers(self, own_cpu_seconds: float, now: float) -> None:
        """Recompute slow_names."""
        self._own_samples.append(_Sample(now, own_cpu_seconds))
        for samples in (self._own_samples, *self._samples.values()):
            while samples and samples[0].time < now - WINDOW_SECONDS:
                samples.popleft()
        self._delays = {
            name: _summarize_delays(samples)
            for name, samples in self._samples.items()
            if len(samples) >= MIN_PROBE_COUNT
        }
        names = {name for name in self._delays if self._is_peer_slow(name)}
        for name in sorted(names - self.slow_names):
            logger.warning("avoiding %s: median_delay_seconds=%.3f", name, self._delays[name].median_seconds)
            self._holds[name].start_hold(now)
        names |= {name for name in self.slow_names if self._holds[name].is_active(now)}
        self.slow_names = frozenset(names if self._delays.keys() - names else ())

    def get_own_delay(self) -> float:
        """Return the delay that this process adds to all of its probes, or 0 if it is busy."""
        if not self._delays or _is_busy(self._own_samples):
            return 0.0
        return min(delays.median_seconds for delays in self._delays.values())

    def is_slower_than_self(self, delay_seconds: float) -> bool:
        """delay_seconds is from get_own_delay in another process that probes the same peers."""
        return self._is_outlier(delay_seconds, list(self._delays.values()))

    def _is_peer_slow(self, name: str) -> bool:
        delays = self._delays[name]
        # The median of a peer that is recovering crosses the limit in both directions.
        delay_seconds = delays.tail_seconds if name in self.slow_names else delays.median_seconds
        if delay_seconds <= self._min_delay_seconds or _is_busy(self._samples[name]):
            return False
        # Otherwise, a worker that has just restarted would displace the one that trains on a loaded host.
        min_utilization = MIN_REFERENCE_LOAD * _measure_utilization(self._samples[name])
        references = [
            peer_delays
            for peer, peer_delays in self._delays.items()
            if peer != name and _measure_utilization(self._samples[peer]) >= min_utilization
        ]
        return self._is_outlier(delay_seconds, references)

    def _is_outlier(self, delay_seconds: float, references: Sequence[_Delays]) -> bool:
        tail_seconds = median_low([each.tail_seconds for each in references] or [math.inf])
        return delay_seconds > max(self._min_delay_seconds, MIN_DELAY_RATIO * tail_seconds)


async def probe_peers(
    connections: Mapping[str, Connection | RpcClient],
    detector: SlowPeerDetector,
    handle_change: Callable[[], None],
) -> NoReturn:
    """Probe the current values of connections, and call handle_change when detector.slow_names changes."""
    loop = asyncio.get_running_loop()

    def record_reply(name: str, due_time: float, cpu_seconds: float) -> None:
        detector.record_reply(name, due_time, cpu_seconds, loop.time())

    due_time = loop.time()
    while True:
        due_time = max(due_time + PROBE_INTERVAL_SECONDS, loop.time() - MAX_LATENESS_SECONDS)
        await asyncio.sleep(due_time - loop.time())
        for name, connection in connections.items():
            connection.send_probe(due_time, functools.partial(record_reply, name))
        previous_names = detector.slow_names
        detector.update_peers(time.thread_time(), loop.time())
        if detector.slow_names != previous_names:
            handle_change()


def _summarize_delays(samples: deque[_Sample]) -> _Delays:
    delays = sorted(sample.delay_seconds for sample in samples)
    return _Delays(delays[(len(delays) - 1) // 2], delays[int(TAIL_QUANTILE * len(delays))])


def _measure_utilization(samples: deque[_Sample]) -> float:
    first, last = samples[0], samples[-1]
    return (last.cpu_seconds - first.cpu_seconds) / max(last.time - first.time, PROBE_INTERVAL_SECONDS)


def _is_busy(samples: deque[_Sample]) -> bool:
    first, last = samples[0], samples[-1]
    # A lower CPU time is that of a restarted process, which is not judged by its predecessor's delays.
    return not 0 <= last.cpu_seconds - first.cpu_seconds < BUSY_UTILIZATION * (last.time - first.time)
