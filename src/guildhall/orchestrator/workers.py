"""The orchestrator's view of the workers: which are connected, and from when each may train. No I/O."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass

from guildhall.learning.inspector_cache import InspectorCache
from guildhall.orchestrator.assignment import LoadModel
from guildhall.orchestrator.slow_hosts import SlowHostDetector
from guildhall.orchestrator.undefined_loss import LossBisection
from guildhall.orchestrator.warm_up import WARM_UP_SECONDS, WarmUpTracker
from guildhall.scheduling.durations import DurationEstimate
from guildhall.scheduling.members import MemberTable
from guildhall.wire.step_messages import WorkerStatus

# After its n-th consecutive failure, a worker must stay connected this long before it receives work again.
BACKOFF_SECONDS = (0.0, 2.0, 4.0, 8.0, 16.0, 32.0, 60.0)
# Failures that are further apart are not consecutive.
FAILURE_WINDOW_SECONDS = 120.0
# Exceeds the time in which all workers notice that a custodian has stopped or returned.
CUSTODIAN_GRACE_SECONDS = 8.0


@dataclass
class _WorkerHistory:
    # From when the worker may train.
    start_time: float = -math.inf
    failure_count: int = 0
    failure_time: float = -math.inf
    connect_time: float = -math.inf
    is_reconnected: bool = False

    def start_backoff(self, now: float) -> None:
        if self.failure_count:
            self.start_time = now + BACKOFF_SECONDS[min(self.failure_count, len(BACKOFF_SECONDS)) - 1]


class WorkerPool:
    """Outlives epochs and leadership. A worker is live once it has sent a status to this leader.

    A status stays valid through the leader's later epochs, so only a new leader waits for statuses.
    """

    def __init__(self, failure_timeout_seconds: float) -> None:
        self.connected_names: list[str] = []
        self.statuses: dict[str, WorkerStatus] = {}
        self.member_regions: dict[str, str] = {}
        self.member_table = MemberTable()
        self.load_model = LoadModel()
        self.durations = DurationEstimate()
        # The members that the latest step skipped with Reason.SMALL_GROUP.
        self.small_group_count = 0
        self.inspector_cache = InspectorCache()
        self.slow_hosts = SlowHostDetector()
        self.warm_up = WarmUpTracker()
        # StartStep.scores_first is set before this step.
        self.scores_first_end_step = 0
        self.loss_bisection = LossBisection()
        # The reasons of the last two aborts since a step was committed.
        self.failure_reasons: deque[str] = deque(maxlen=2)
        self._failure_timeout_seconds = failure_timeout_seconds
        self._histories: defaultdict[str, _WorkerHistory] = defaultdict(_WorkerHistory)
        self._custodian_loss_times: dict[str, float] = {}
        self._epoch: int | None = None
        self._reconnect_deadline = -math.inf
        # The workers whose statuses the first step waits for. One that joins later delays nothing.
        self._awaited_names: set[str] = set()
        self._status_deadline = -math.inf

    def add_connection(self, name: str, now: float) -> None:
        if not self.connected_names:
            self._reconnect_deadline = now + self._failure_timeout_seconds / 4
        self.connected_names.append(name)
        self.loss_bisection.is_model_undefined = False
        self._histories[name].connect_time = now
        self._histories[name].start_backoff(now)

    def record_status(self, name: str, status: WorkerStatus, head_epoch: int, now: float) -> None:
        # In a large cooperative, even the first status can follow the deadline.
        if not self.statuses or (name in self._awaited_names and now < self._status_deadline):
            self._status_deadline = now + self._failure_timeout_seconds / 2
        self._awaited_names.discard(name)
        self.statuses[name] = status
        self.member_regions |= status.member_regions
        self.warm_up.record_status(name, status, head_epoch, now)

    def remove_connection(self, name: str) -> None:
        self.connected_names.remove(name)
        self.statuses.pop(name, None)
        self._awaited_names.discard(name)
        self._histories[name].is_reconnected = True
        self.warm_up.remove_worker(name)

    def start_epoch(self, epoch: int, now: float) -> None:
        is_new_leader = self._epoch != epoch - 1
        self._epoch = epoch
        self.slow_hosts.start_window()
        if is_new_leader:
            self.statuses.clear()
            # A model change also takes an epoch.
            self.loss_bisection = LossBisection()
            # A paused worker's connection is accepted again, but no status would follow.
            steady_names = {
                name
                for name, history in self._histories.items()
                if not history.is_reconnected or now >= history.connect_time + WARM_UP_SECONDS
            }
            names = set(self.connected_names)
            self._awaited_names = (names & steady_names) - self.warm_up.warming_names or names
            self._status_deadline = now + self._failure_timeout_seconds / 2

    def record_failure(self, name: str, reason: str, now: float) -> None:
        """Note that the worker caused steps to be aborted."""
        history = self._histories[name]
        is_consecutive = now - history.failure_time < FAILURE_WINDOW_SECONDS
        failure_count = history.failure_count + 1 if is_consecutive else 1
        # If a machine causes the aborts, each of its workers would otherwise fail in turn.
        machine_names = self._list_machine_workers(name, self.statuses) if name in self.statuses else [name]
        is_machine_suspect = self.failure_reasons and len(machine_names) < len(self.statuses)
        for history in map(self._histories.__getitem__, machine_names if is_machine_suspect else [name]):
            history.failure_count = failure_count
            history.failure_time = now
            history.start_backoff(now)
        self.failure_reasons.append(reason)

    def record_training(self, names: Iterable[str]) -> None:
        """If all workers train despite a backoff, the first whose backoff ends must not displace the rest."""
        for name in names:
            self._histories[name].start_time = -math.inf

    def record_commit(self) -> None:
        self.failure_reasons.clear()

    def is_discovering(self, now: float) -> bool:
        """Return whether more workers are about to become live. Planning earlier would skip their members."""
        return now < self._reconnect_deadline or (bool(self._awaited_names) and now < self._status_deadline)

    def get_readiness(self, now: float) -> dict[str, frozenset[str]]:
        """Return the ready members of the live workers that may train. Backoff never excludes all of them."""
        names = [name for name in self.statuses if now >= self._histories[name].start_time]
        names = names or list(self.statuses)
        excluded_names = self.list_workers_without_custodian(now)
        names = self._exclude_broken_links([name for name in names if name not in excluded_names])
        return {name: self.statuses[name].ready_member_ids for name in names}

    def list_workers_without_custodian(self, now: float) -> list[str]:
        """Return the workers that keep protected members from training on others, which reach a custodian."""
        names = [name for name, status in self.statuses.items() if status.is_custodian_unreachable]
        has_replacement = names and any(
            status.session_keys and now >= self._histories[name].start_time
            for name, status in self.statuses.items()
            if name not in self.warm_up.warming_names
        )
        if not (has_replacement and any(status.protected_minimums for status in self.statuses.values())):
            names = []
        self._custodian_loss_times = {name: self._custodian_loss_times.get(name, now) for name in names}
        return [name for name in names if now - self._custodian_loss_times[name] >= CUSTODIAN_GRACE_SECONDS]

    def get_repeated_failure(self) -> str | None:
        return self.failure_reasons[-1] if len(self.failure_reasons) > 1 else None

    def get_connected_node_indexes(self) -> frozenset[int]:
        return frozenset[int]().union(*(status.node_indexes for status in self.statuses.values()))

    def _exclude_broken_links(self, names: list[str]) -> list[str]:
        """Remove workers from names until none reports another as unreachable.

        Workers keep trying to reconnect, so a link is out of use for exactly as long as it is broken.
        """
        while links := [
            (name, peer)
            for name in names
            for peer in sorted(self.statuses[name].unreachable_peers)
            if peer in names
        ]:
            # Of two ends with equally many broken links, one that is paused is the one that reports nothing.
            counts = Counter(name for name, _ in links) + Counter(2 * [peer for _, peer in links])
            suspect = self._choose_suspect(counts)
            machine_names = self._list_machine_workers(suspect, names)
            has_local_cause = any(set(link) <= set(machine_names) for link in links if suspect in link)
            is_warming = suspect in self.warm_up.warming_names
            # The machine's next coordinator would need the same links.
            removed_names = [suspect] if is_warming or has_local_cause else machine_names
            names = [name for name in names if name not in removed_names]
        return names

    def _choose_suspect(self, link_counts: dict[str, int]) -> str:
        """Rank by whether the machine lacks most agents, then by warm-up, broken links and failure time."""
        member_counts = {}
        for name in link_counts:
            # A coordinator may have no agents itself. The ends of a link within a machine count separately.
            other_names = self._list_machine_workers(name, self.statuses.keys() - link_counts)
            statuses = (self.statuses[each] for each in (name, *other_names))
            member_counts[name] = len(frozenset[str]().union(*(each.ready_member_ids for each in statuses)))
        min_count = max(member_counts.values()) / 2
        return max(
            link_counts,
            key=lambda name: (
                member_counts[name] < min_count,
                name in self.warm_up.warming_names,
                link_counts[name],
                self._histories[name].failure_time,
            ),
        )

    def _list_machine_workers(self, name: str, names: Iterable[str]) -> list[str]:
        domain = self.statuses[name].sharing_domain
        return [each for each in names if self.statuses[each].sharing_domain == domain]
