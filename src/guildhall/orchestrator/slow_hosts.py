"""Finds hosts for which every step waits, such as virtual machines with CPU steal. No I/O.

Such a host keeps its slices of the sum, but its members move to the other workers of their routes, and with
them its probes. That needs no new epoch. See journal/collective.md.
"""

from collections import defaultdict
from collections.abc import Sequence
from statistics import median

from guildhall.wire.step_messages import HostLayout

WINDOW_STEP_COUNT = 16
# A host is slow if its visits take this many times as long as those of its region's median host.
MAX_DURATION_RATIO = 1.5
# A region may lose one host in this many, so that the others' additional load stays below the gain.
HOSTS_PER_EXCLUSION = 6
EXCLUSION_SECONDS = 120.0


class SlowHostDetector:
    """Outlives epochs."""

    def __init__(self) -> None:
        # By worker name, in the current window.
        self._durations: defaultdict[str, list[float]] = defaultdict(list)
        self._step_count = 0
        self._exclusion_end_times: dict[HostLayout, float] = {}

    def start_window(self) -> None:
        self._durations.clear()
        self._step_count = 0

    def record_shard(self, worker_name: str, visit_seconds: Sequence[float]) -> None:
        """The median leaves out the members that are slow on any host."""
        if durations := [seconds for seconds in visit_seconds if seconds]:
            self._durations[worker_name].append(median(durations))

    def list_excluded_workers(self, now: float) -> set[str]:
        self._exclusion_end_times = {
            host: end for host, end in self._exclusion_end_times.items() if now < end
        }
        return {name for host in self._exclusion_end_times for name in host.worker_names}

    def record_step(self, hosts: Sequence[HostLayout], now: float) -> None:
        """Call this after all shards of a step are recorded."""
        self._step_count += 1
        if self._step_count < WINDOW_STEP_COUNT:
            return
        # The median ignores single stalls.
        durations = {
            host: median(
                [seconds for name in host.worker_names for seconds in self._durations[name]] or [0.0]
            )
            for host in hosts
            if host not in self._exclusion_end_times
        }
        self.start_window()
        if not durations:
            return
        slowest = max(durations, key=durations.__getitem__)
        region_durations = [
            seconds for host, seconds in durations.items() if seconds and host.region == slowest.region
        ]
        excluded_count = sum(host.region == slowest.region for host in self._exclusion_end_times)
        has_spare_host = excluded_count < (len(region_durations) + excluded_count) // HOSTS_PER_EXCLUSION
        if has_spare_host and durations[slowest] > MAX_DURATION_RATIO * median(region_durations):
            self._exclusion_end_times[slowest] = now + EXCLUSION_SECONDS
