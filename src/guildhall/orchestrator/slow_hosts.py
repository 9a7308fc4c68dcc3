"""Finds the hosts that delay every traversal, so that steps run without them for a time. No I/O.

A smaller shard does not help such a host: it still receives the model, computes probe gradients and relays.
"""

import logging
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from statistics import median

from guildhall.config import Endpoint

WINDOW_STEP_COUNT = 9
# A host is slow if its median traversal time in a window exceeds the median host's by this factor.
SLOWDOWN_LIMIT = 1.5
# At most one of this many hosts is avoided, which bounds the loss of scoring capacity.
HOSTS_PER_AVOIDED_HOST = 6
# The time doubles whenever a host is still slow on its return.
INITIAL_AVOIDANCE_SECONDS = 15.0
MAX_BACKOFF_EXPONENT = 4

logger = logging.getLogger(__name__)


class SlowHostDetector:
    """Hosts are compared within their region, because the distance from the leader adds to their times."""

    def __init__(self, workers: Iterable[Endpoint]) -> None:
        self._hosts: dict[str, str] = {}
        self._region_hosts: defaultdict[str, set[str]] = defaultdict(set)
        for worker in workers:
            self._hosts[worker.name] = worker.host
            self._region_hosts[worker.region].add(worker.host)
        self._step_count = 0
        self._durations: defaultdict[str, list[float]] = defaultdict(list)
        self._return_times: dict[str, float] = {}
        self._detection_counts: Counter[str] = Counter()

    def record_traversal(self, worker_seconds: Mapping[str, float], now: float) -> None:
        """worker_seconds has the time from the start of a step to the entries of each of its workers."""
        for name, seconds in worker_seconds.items():
            self._durations[self._hosts[name]].append(seconds)
        self._step_count += 1
        if self._step_count % WINDOW_STEP_COUNT == 0:
            for hosts in self._region_hosts.values():
                self._compare_hosts(hosts, now)
            self._durations.clear()

    def list_avoided_workers(self, now: float) -> set[str]:
        hosts = self._list_avoided_hosts(now)
        return {name for name, host in self._hosts.items() if host in hosts}

    def _list_avoided_hosts(self, now: float) -> set[str]:
        return {host for host, return_time in self._return_times.items() if now < return_time}

    def _compare_hosts(self, hosts: set[str], now: float) -> None:
        avoided_hosts = hosts & self._list_avoided_hosts(now)
        medians = {
            host: median(self._durations[host]) for host in hosts - avoided_hosts if self._durations[host]
        }
        limit_seconds = SLOWDOWN_LIMIT * median(medians.values() or [0.0])
        free_count = len(hosts) // HOSTS_PER_AVOIDED_HOST - len(avoided_hosts)
        for rank, host in enumerate(sorted(medians, key=lambda host: (-medians[host], host))):
            if medians[host] <= limit_seconds:
                del self._detection_counts[host]
            elif rank < free_count:
                exponent = min(self._detection_counts[host], MAX_BACKOFF_EXPONENT)
                self._return_times[host] = now + INITIAL_AVOIDANCE_SECONDS * 2**exponent
                self._detection_counts[host] += 1
                logger.warning(
                    "avoiding host=%s: traversal_seconds=%.3f exceeds %.3f",
                    host,
                    medians[host],
                    limit_seconds,
                )
