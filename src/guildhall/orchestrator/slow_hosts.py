"""Finds hosts for which every step waits, such as virtual machines with CPU steal. No I/O.

Fewer members do not help such a host, because it still evaluates the probes and owns slices of the sum.
See journal/collective.md.
"""

from collections import defaultdict
from collections.abc import Sequence
from statistics import median

from guildhall.formats.wire.step_messages import HostLayout

WINDOW_STEP_COUNT = 16
# A host is slow if its visits take this many times as long as those of its region's median host.
MAX_DURATION_RATIO = 1.5
# A region may lose one host in this many, so that the others' additional load stays below the gain.
HOSTS_PER_EXCLUSION = 6
EXCLUSION_SECONDS = 120.0
# Agents need this long to replace the excluded host in their routes.
MIN_EXCLUSION_INTERVAL_SECONDS = 2.0


class SlowHostDetector:
    """Outlives epochs."""

    def __init__(self) -> None:
        # By worker name, in the current window.
        self._durations: defaultdict[str, list[float]] = defaultdict(list)
        self._step_count = 0
        self._exclusion_end_times: dict[HostLayout, float] = {}
        self._next_exclusion_time = 0.0

    def start_window(self) -> None:
        self._durations.clear()
        self._step_count = 0

    def record_shard(self, worker_name: str, wait_seconds: Sequence[float]) -> None:
        """See ShardUpdate.wait_seconds."""
        if wait_seconds:
            self._durations[worker_name].append(max(wait_seconds))

    def list_excluded_workers(self, now: float) -> set[str]:
        self._exclusion_end_times = {
            host: end for host, end in self._exclusion_end_times.items() if now < end
        }
        return {name for host in self._exclusion_end_times for name in host.worker_names}

    def exclude_slow_host(self, hosts: Sequence[HostLayout], now: float) -> HostLayout | None:
        """Call this after all shards of a step are recorded. A result requires a new epoch."""
        self._step_count += 1
        if self._step_count < WINDOW_STEP_COUNT or now < self._next_exclusion_time:
            return None
        # The median ignores single stalls, which a new epoch would not prevent.
        durations = {
            host: median(
                [seconds for name in host.worker_names for seconds in self._durations[name]] or [0.0]
            )
            for host in hosts
        }
        self.start_window()
        slowest = max(hosts, key=durations.__getitem__)
        region_durations = [
            seconds for host, seconds in durations.items() if seconds and host.region == slowest.region
        ]
        excluded_count = sum(host.region == slowest.region for host in self._exclusion_end_times)
        if excluded_count >= (len(region_durations) + excluded_count) // HOSTS_PER_EXCLUSION:
            return None
        if durations[slowest] <= MAX_DURATION_RATIO * median(region_durations):
            return None
        self._exclusion_end_times[slowest] = now + EXCLUSION_SECONDS
        self._next_exclusion_time = now + MIN_EXCLUSION_INTERVAL_SECONDS
        return slowest
