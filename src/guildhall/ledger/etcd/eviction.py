"""Lets two of three replicas recover without the third, once they have evicted it. No I/O.

A recovery normally needs all three, because the absent replica and one with an old disk could be the only
ones that acknowledged an entry. An eviction replaces the absent replica's member with one that never starts.
While that member is in the log, both other replicas acknowledge every entry, so one intact log suffices.

The vacancy is kept only in memory. A supervisor that holds it has therefore not restarted since its member
committed, and its disk cannot be an old one.
"""

import logging
from collections.abc import Mapping

from guildhall.config import Topology
from guildhall.ledger.etcd.generations import derive_member_id
from guildhall.ledger.etcd.messages import Phase, Status, Vacancy

# In units of Topology.failure_timeout_seconds. An evicted replica needs both others to rejoin, so a short
# partition should not cause an eviction.
EVICTION_DELAY = 10
# Five replicas keep their quorum through one absence and one restart.
EVICTING_REPLICA_COUNT = 3

logger = logging.getLogger(__name__)


class EvictionState:
    """One guard's knowledge. The guard calls advance_time on each tick, with its own status included."""

    def __init__(self, topology: Topology, name: str) -> None:
        self.vacancy: Vacancy | None = None
        # The one replica that has been unreachable for EVICTION_DELAY.
        self.absent_name: str | None = None
        self._names = {replica.name for replica in topology.replicas}
        self._name = name
        self._absence_duration = 0.0

    def advance_time(self, duration: float, statuses: Mapping[str, Status], phase: Phase) -> None:
        absent_names = self._names - statuses.keys()
        is_one_absent = len(self._names) == EVICTING_REPLICA_COUNT and len(absent_names) == 1
        self._absence_duration = self._absence_duration + duration if is_one_absent else 0.0
        self.absent_name = min(absent_names) if self._absence_duration > EVICTION_DELAY else None
        if phase is Phase.SERVING:
            for status in statuses.values():
                if status.vacancy and status.vacancy.name in absent_names:
                    self.add_vacancy(status.vacancy)
        if self.vacancy and self.vacancy.name not in absent_names:
            self.vacancy = None

    def find_evictable_name(self, statuses: Mapping[str, Status]) -> str | None:
        """Both remaining replicas must commit and miss the third; the one with the lower name evicts."""
        is_agreed = all(
            status.absent_name == self.absent_name and status.phase is Phase.SERVING
            for status in statuses.values()
        )
        is_evictor = self._name == min(statuses, default=None)
        return self.absent_name if is_agreed and is_evictor and not self.vacancy else None

    def add_vacancy(self, vacancy: Vacancy) -> None:
        """Call this only while this replica runs a member that has committed."""
        if self.vacancy and self.vacancy.name == vacancy.name:
            vacancy = Vacancy(vacancy.name, vacancy.member_ids | self.vacancy.member_ids)
        else:
            logger.warning("the unreachable replica %s is evicted; it rejoins when it returns", vacancy.name)
        self.vacancy = vacancy

    def join_round(self, excluded_name: str | None) -> None:
        """A round with the evicted replica can start a generation that commits without this one."""
        if self.vacancy and self.vacancy.name != excluded_name:
            self.vacancy = None

    def extend_vacancy(self, cluster_id: int) -> None:
        """Call this after join_round: the excluded replica does not start its member of that generation."""
        if self.vacancy:
            name = self.vacancy.name
            self.vacancy = Vacancy(name, self.vacancy.member_ids | {derive_member_id(cluster_id, name)})
