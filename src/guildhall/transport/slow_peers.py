"""One rule for a process of any role that is slow but alive. See journal/slow-processes.md.

A probe's delay counts from the time at which it was due, and excludes the shortest round trip to its peer.
A process that responds at once during half of the time has a median delay near zero. So a process with a
long median delay is either busy, which its CPU time shows, or slow: throttled, swapping, or behind a
congested link. It is avoided only if comparable processes are faster even in their slow moments, so an
overload of the whole cluster changes nothing. An idle process is not comparable with one that works.
Avoiding a process costs an epoch, so a short delay counts only while the step rate has fallen.
"""

import asyncio
import functools
import logging
import math
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from statistics import median_high, median_low
from typing import NamedTuple, NoReturn

from guildhall.transport.connection import Connection
from guildhall.transport.rpc import RpcClient

# Not a multiple of the usual periods of CPU quotas, so that the probes meet every phase.
PROBE_INTERVAL_SECONDS = 0.187
# Each probe moves by this fraction within its interval, so that no other period resonates with that either.
PROBE_SHIFT_FRACTION = math.sqrt(2) - 1
WINDOW_SECONDS = 5.0
MIN_PROBE_COUNT = int(0.75 * WINDOW_SECONDS / PROBE_INTERVAL_SECONDS)
# Of a longer pause of the probing process, only the probes of the end are sent.
MAX_LATENESS_SECONDS = 1.0
# Delays below this, plus the declared round trip, are never slow.
MIN_DELAY_SECONDS = 0.015
# Unless the step rate has fallen, a delay must exceed this, which CPU steal does not, and a share of a step.
MIN_SEVERE_DELAY_SECONDS = 0.06
MIN_SEVERE_STEP_SHARE = 0.1
# The step rate has fallen if it is below this share of its median over BASELINE_SECONDS.
MAX_FALLEN_RATE_SHARE = 0.7
BASELINE_SECONDS = 60.0
# The rate of a window with fewer steps varies by chance.
MIN_WINDOW_STEP_COUNT = 5
# A slow process's median delay exceeds this multiple of the others' delay at TAIL_QUANTILE.
MIN_DELAY_RATIO = 2.0
TAIL_QUANTILE = 0.9
BUSY_UTILIZATION = 0.5
# A process is compared only with those that use at least this fraction of its CPU time.
MIN_REFERENCE_LOAD = 0.25
MIN_HOLD_SECONDS = 10.0
MAX_HOLD_SECONDS = 640.0
# With more peers, a return gains less and its epoch costs more, so the hold grows in proportion.
PEERS_PER_MIN_HOLD = 8

logger = logging.getLogger(__name__)


class Hold:
    """The time for which a decision stands. It doubles with each repetition, which bounds flapping."""

    def __init__(self) -> None:
        self._duration_seconds = 0.0
        self._end_time = -math.inf

    def is_active(self, now: float) -> bool:
        return now < self._end_time

    def start_hold(self, now: float, min_seconds: float = MIN_HOLD_SECONDS) -> None:
        previous_seconds = self._duration_seconds if now < self._end_time + MAX_HOLD_SECONDS else 0.0
        self._duration_seconds = min(max(2 * previous_seconds, min_seconds), MAX_HOLD_SECONDS)
        self.restart_hold(now)

    def restart_hold(self, now: float) -> None:
        self._end_time = now + self._duration_seconds


class StepRate:
    """The leader's step rate, without the gaps between epochs."""

    def __init__(self) -> None:
        self.has_fallen = False
        self.usual_step_seconds = 0.0
        # The time and the model version since the epoch's first commit, and the time and rate of each window.
        self._versions: deque[tuple[float, float]] = deque()
        self._rates: deque[tuple[float, float]] = deque()
        self._first_version: int | None = None

    def end_epoch(self) -> None:
        self.has_fallen, self._first_version = False, None
        self._versions.clear()

    def record_version(self, model_version: int, now: float) -> None:
        if self._first_version in (None, model_version):
            self._first_version = model_version
            return
        self._versions.append((now, model_version))
        for samples, seconds in (self._versions, WINDOW_SECONDS), (self._rates, BASELINE_SECONDS):
            while samples and samples[0][0] < now - seconds:
                samples.popleft()
        start_time, start_version = self._versions[0]
        if now - start_time >= WINDOW_SECONDS / 2:
            rate = (model_version - start_version) / (now - start_time)
            self._rates.append((now, rate))
            usual_rate = median_high(each for _, each in self._rates)
            self.usual_step_seconds = 1 / usual_rate if usual_rate else self.usual_step_seconds
            is_measurable = usual_rate * WINDOW_SECONDS >= MIN_WINDOW_STEP_COUNT
            self.has_fallen = is_measurable and rate < MAX_FALLEN_RATE_SHARE * usual_rate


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
        self.step_rate = StepRate()
        # By peer name. The slow peers of one host are avoided together, and return together.
        self.hosts: Mapping[str, str] = {}
        self._round_trip_seconds = round_trip_seconds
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
        late_names = {name for name in self._delays if self._is_peer_late(name)}
        for name in late_names & self.slow_names:
            self._holds[name].restart_hold(now)
        min_seconds = self._get_min_harmful_delay()
        harmful_names = {name for name in late_names if self._delays[name].median_seconds > min_seconds}
        new_names = self._select_same_hosts(late_names, harmful_names - self.slow_names) - self.slow_names
        for name in sorted(new_names):
            logger.warning("avoiding %s: median_delay_seconds=%.3f", name, self._delays[name].median_seconds)
            hold_factor = max(1, len(self._delays) / PEERS_PER_MIN_HOLD)
            self._holds[name].start_hold(now, MIN_HOLD_SECONDS * hold_factor)
        held_names = {name for name in self.slow_names if self._holds[name].is_active(now)}
        names = new_names | self._select_same_hosts(self.slow_names, held_names)
        self.slow_names = frozenset(names if self._delays.keys() - names else ())

    def get_own_delay(self) -> float:
        """Return the delay that this process adds to all of its probes, or 0 if it is busy or harmless."""
        if not self._delays or _is_busy(self._own_samples):
            return 0.0
        delay_seconds = min(delays.median_seconds for delays in self._delays.values())
        return delay_seconds if delay_seconds > self._get_min_harmful_delay() else 0.0

    def is_slower_than_self(self, delay_seconds: float) -> bool:
        """delay_seconds is from get_own_delay in another process that probes the same peers."""
        return self._is_outlier(delay_seconds, list(self._delays.values()))

    def _get_min_harmful_delay(self) -> float:
        if self.step_rate.has_fallen:
            return self._min_delay_seconds
        step_seconds = self.step_rate.usual_step_seconds
        return self._round_trip_seconds + max(MIN_SEVERE_DELAY_SECONDS, MIN_SEVERE_STEP_SHARE * step_seconds)

    def _select_same_hosts(self, names: Iterable[str], other_names: Iterable[str]) -> set[str]:
        hosts = {self.hosts.get(name, name) for name in other_names}
        return {name for name in names if self.hosts.get(name, name) in hosts}

    def _is_peer_late(self, name: str) -> bool:
        delay_seconds = self._delays[name].median_seconds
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

    start_time, shift = loop.time(), 0.0
    while True:
        start_time = max(start_time + PROBE_INTERVAL_SECONDS, loop.time() - MAX_LATENESS_SECONDS)
        shift = (shift + PROBE_SHIFT_FRACTION) % 1
        due_time = start_time + shift * PROBE_INTERVAL_SECONDS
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
