"""When a worker that has started or returned may train. No I/O. See journal/warm-up-and-deadlines.md."""

import math
from collections.abc import Collection, Iterable, Mapping, Set
from dataclasses import dataclass

from guildhall.accounting.control.state import Member
from guildhall.schemas import WarmUp
from guildhall.wire.step_messages import WorkerStatus

# A host is overloaded while its agents start, so warm-up lasts until no further agent has connected for this
# long. That exceeds an agent's longest delay between connection attempts.
WARM_UP_SECONDS = 5.0
MAX_WARM_UP_SECONDS = 60.0
# An agent connects only once it has indexed some of its files. While a member has never reported a size, a
# cooperative's first step waits until no further agent has connected for this long. The first steps pay most,
# and the members that have a size divide the whole batch.
INDEXING_TIMEOUT_SECONDS = 60.0


@dataclass
class _Growth:
    """When some workers last gained an agent or finished loading."""

    start_time: float
    peak_time: float = -math.inf
    peak_count: int = -1
    is_loading: bool = False

    def record_statuses(self, statuses: Collection[WorkerStatus], now: float) -> None:
        agent_count = sum(status.agent_count for status in statuses)
        if agent_count > self.peak_count or self.is_loading:
            self.peak_count = agent_count
            self.peak_time = now
        self.is_loading = any(status.is_loading for status in statuses)

    def get_end_time(self) -> float:
        settled_time = math.inf if self.is_loading else self.peak_time + WARM_UP_SECONDS
        return min(settled_time, self.start_time + MAX_WARM_UP_SECONDS)


class WarmUpTracker:
    """Outlives epochs. A worker warms up unless it took part in the latest committed step."""

    def __init__(self) -> None:
        # Set while training waits, because every worker has only just started.
        self.progress: WarmUp | None = None
        # Start-up does not wait for those of this orchestrator's latest step, nor for the long absent ones.
        self.absent_member_indexes: Set[int] = frozenset()
        self._growths: dict[str, _Growth] = {}
        self._warm_names: set[str] = set()
        self._known_names: set[str] = set()
        self._start_up: _Growth | None = None
        self._is_at_genesis = False

    @property
    def warming_names(self) -> Set[str]:
        return self._growths.keys()

    def record_status(self, name: str, status: WorkerStatus, head_epoch: int, now: float) -> None:
        """head_epoch is the epoch of the latest committed step."""
        self._known_names.add(name)
        self._is_at_genesis = head_epoch == 0
        if name in self._warm_names or status.trained_epoch >= max(1, head_epoch):
            self._admit_workers([name])
        else:
            self._growths.setdefault(name, _Growth(now)).record_statuses([status], now)

    def remove_worker(self, name: str) -> None:
        self._warm_names.discard(name)
        self._growths.pop(name, None)

    def update_workers(
        self,
        statuses: Mapping[str, WorkerStatus],
        all_names: Set[str],
        member_ids: Iterable[str],
        now: float,
        members: Iterable[Member] = (),
    ) -> None:
        """End the warm-up of those in statuses that are due.

        A start-up waits for member_ids, and at the genesis also for those of members that may be indexing.
        """
        self.progress = None
        warming = {name: status for name, status in statuses.items() if name in self._growths}
        if not warming:
            return
        if any(status.ready_member_ids for name, status in statuses.items() if name not in warming):
            self._admit_joining_workers(warming, now)
            return
        if not any(status.trained_epoch for status in statuses.values()):
            indexing_ids = _list_indexing_members(members) if self._is_at_genesis else set()
            self.progress = self._measure_start_up(statuses, all_names, set(member_ids), indexing_ids, now)
        if not self.progress:
            self._admit_workers(warming)

    def _admit_joining_workers(self, names: Iterable[str], now: float) -> None:
        """Every admission costs an epoch, so workers that are ready wait briefly for the others."""
        end_times = {name: self._growths[name].get_end_time() for name in names}
        if now >= min(max(end_times.values()), min(end_times.values()) + WARM_UP_SECONDS):
            self._admit_workers(name for name, end_time in end_times.items() if end_time <= now)

    def _measure_start_up(
        self,
        statuses: Mapping[str, WorkerStatus],
        all_names: Set[str],
        member_ids: Set[str],
        indexing_ids: Set[str],
        now: float,
    ) -> WarmUp | None:
        """Return what the first step still waits for."""
        ready_ids = set[str]().union(*(status.ready_member_ids for status in statuses.values()))
        loaded_count = sum(not status.is_loading for status in statuses.values())
        self._start_up = (self._start_up or _Growth(now)) if ready_ids else None
        if self._start_up:
            self._start_up.record_statuses(statuses.values(), now)
            if indexing_ids and now < self._start_up.peak_time + INDEXING_TIMEOUT_SECONDS:
                # A member is ready shortly after its size is recorded, so MAX_WARM_UP_SECONDS starts later.
                self._start_up.start_time = now
            elif now >= self._start_up.get_end_time():
                return None
        if loaded_count < (worker_count := len(statuses) + len(all_names - self._known_names)):
            return WarmUp("workers", loaded_count, worker_count)
        # Without any member, the first one to be enrolled later would train without a wait for the others.
        if indexing_ids or not member_ids <= ready_ids or (self._is_at_genesis and not member_ids):
            return WarmUp("members", len(member_ids & ready_ids), len(member_ids | indexing_ids))
        return None

    def _admit_workers(self, names: Iterable[str]) -> None:
        for name in names:
            self._warm_names.add(name)
            if self._growths.pop(name, None):
                self._start_up = None


def _list_indexing_members(members: Iterable[Member]) -> set[str]:
    """Return the IDs of the members without samples that have a node which has never reported its dataset."""
    return {
        member.member_id
        for member in members
        if member.is_enrolled
        and not member.sample_count
        and any(node.certificate_serials and not node.dataset_digest for node in member.nodes.values())
    }
