"""The orchestrator's view of the workers: which are connected, which may receive work. No I/O."""

import math
from collections import defaultdict, deque
from dataclasses import dataclass

from guildhall.formats.wire.step_messages import WorkerStatus
from guildhall.orchestrator.assignment import LoadModel
from guildhall.orchestrator.delays import DelayBudget
from guildhall.orchestrator.inspector_cache import InspectorCache
from guildhall.orchestrator.lags import LagPlanner
from guildhall.orchestrator.slow_hosts import SlowHostDetector
from guildhall.orchestrator.warm_up import WARM_UP_SECONDS, WarmUpTracker

# After its n-th consecutive failure, a worker must stay connected this long before it receives work again.
BACKOFF_SECONDS = (0.0, 2.0, 4.0, 8.0, 16.0, 32.0, 60.0)
# Detecting a partition takes several seconds per attempt, so its backoff starts at this failure count.
PARTITION_FAILURE_COUNT = 5
# After a connection between two machines fails, one is left out this long, unless a worker turns out dead.
LINK_BACKOFF_SECONDS = 4.0
# Failures that are further apart are not consecutive.
FAILURE_WINDOW_SECONDS = 120.0


@dataclass
class _FailureHistory:
    count: int = 0
    last_failure_time: float = -math.inf
    connect_time: float = -math.inf
    is_reconnected: bool = False

    def has_just_reconnected(self, now: float) -> bool:
        return self.is_reconnected and now < self.connect_time + WARM_UP_SECONDS

    def is_in_backoff(self, now: float) -> bool:
        index = min(self.count, len(BACKOFF_SECONDS)) - 1
        return index >= 0 and now < max(self.last_failure_time, self.connect_time) + BACKOFF_SECONDS[index]


class WorkerPool:
    """Outlives epochs and leadership. A worker is live once it has sent a status in the current epoch."""

    def __init__(self, failure_timeout_seconds: float) -> None:
        self.connected_names: list[str] = []
        self.statuses: dict[str, WorkerStatus] = {}
        self.member_regions: dict[str, str] = {}
        self.load_model = LoadModel()
        self.lag_planner = LagPlanner()
        self.delay_budget = DelayBudget()
        self.inspector_cache = InspectorCache()
        self.slow_hosts = SlowHostDetector()
        self.warm_up = WarmUpTracker()
        # The reasons of the last two aborts since a step was committed.
        self.failure_reasons: deque[str] = deque(maxlen=2)
        # For each worker, the peers with which a connection has failed since a step was committed.
        self._unreachable_peers: defaultdict[str, set[str]] = defaultdict(set)
        self._link_backoff_end_times: dict[str, float] = {}
        self._failure_timeout_seconds = failure_timeout_seconds
        self._histories: defaultdict[str, _FailureHistory] = defaultdict(_FailureHistory)
        self._reconnect_deadline = -math.inf
        # Workers that were warmed up when the epoch started. One that joins later delays nothing.
        self._initial_names: set[str] = set()
        self._status_deadline = -math.inf

    def add_connection(self, name: str, now: float) -> None:
        if not self.connected_names:
            self._reconnect_deadline = now + self._failure_timeout_seconds / 4
        self.connected_names.append(name)
        self._histories[name].connect_time = now

    def record_status(self, name: str, status: WorkerStatus, head_epoch: int, now: float) -> None:
        self.statuses[name] = status
        self.member_regions |= status.member_regions
        self.warm_up.record_status(name, status, head_epoch, now)

    def remove_connection(self, name: str) -> None:
        self.connected_names.remove(name)
        self.statuses.pop(name, None)
        self._initial_names.discard(name)
        self._histories[name].is_reconnected = True
        self.warm_up.remove_worker(name)
        if self._unreachable_peers[name]:
            self._link_backoff_end_times.clear()

    def start_epoch(self, now: float) -> None:
        self.statuses.clear()
        self.slow_hosts.start_window()
        names = {name for name in self.connected_names if not self._histories[name].has_just_reconnected(now)}
        self._initial_names = names - self.warm_up.warming_names or set(self.connected_names)
        self._status_deadline = now + self._failure_timeout_seconds / 2

    def record_failure(self, name: str, now: float) -> None:
        """Note that the worker caused steps to be aborted. Call this before extending failure_reasons."""
        history = self._histories[name]
        history.count = history.count + 1 if now - history.last_failure_time < FAILURE_WINDOW_SECONDS else 1
        history.last_failure_time = now
        if name in self.statuses:
            self._extend_backoff_to_machine(name, now)

    def find_failed_worker(self, reporter_name: str, peer_name: str | None) -> str:
        """Return the worker that caused a failure. Of a connection's ends, that has more failures."""
        if peer_name is None:
            return reporter_name
        self._unreachable_peers[reporter_name].add(peer_name)
        self._unreachable_peers[peer_name].add(reporter_name)

        def count_live_peers(name: str) -> int:
            return len(self._unreachable_peers[name] & {*self.connected_names, peer_name})

        return max(peer_name, reporter_name, key=count_live_peers)

    def record_commit(self) -> None:
        self.failure_reasons.clear()
        self._unreachable_peers.clear()

    def is_discovering(self, now: float) -> bool:
        """Return whether more workers are about to become live. Planning earlier would skip their members."""
        has_all_statuses = self._initial_names <= self.statuses.keys()
        return now < self._reconnect_deadline or (not has_all_statuses and now < self._status_deadline)

    def get_readiness(self, now: float) -> dict[str, frozenset[str]]:
        """Return the ready members of the live workers that are not in backoff, or of all if all are."""
        slow_names = self.slow_hosts.list_excluded_workers(now)
        names = [
            name
            for name in self.statuses
            if not self._histories[name].is_in_backoff(now)
            and name not in slow_names
            and now >= self._link_backoff_end_times.get(name, now)
        ]
        return {name: self.statuses[name].ready_member_ids for name in names or self.statuses}

    def get_repeated_failure(self) -> str | None:
        return self.failure_reasons[-1] if len(self.failure_reasons) > 1 else None

    def count_agents(self) -> int:
        """Estimate the number of connected agents, each of which keeps a connection to two workers."""
        counts = [status.agent_count for status in self.statuses.values()]
        return max([math.ceil(sum(counts) / 2), *counts])

    def _extend_backoff_to_machine(self, name: str, now: float) -> None:
        """If a machine's network causes the aborts, each of its workers would otherwise fail in turn."""
        domain = self.statuses[name].sharing_domain
        local_names = {each for each, status in self.statuses.items() if status.sharing_domain == domain}
        remote_names = self.statuses.keys() - local_names
        has_failed_link = bool(self._unreachable_peers[name] & remote_names)
        if has_failed_link:
            self._link_backoff_end_times |= dict.fromkeys(local_names, now + LINK_BACKOFF_SECONDS)
        if not remote_names or not self.failure_reasons:
            return
        failed = self._histories[name]
        if has_failed_link:
            failed.count = max(failed.count, PARTITION_FAILURE_COUNT)
        for history in map(self._histories.__getitem__, local_names):
            history.count = failed.count
            history.last_failure_time = failed.last_failure_time
