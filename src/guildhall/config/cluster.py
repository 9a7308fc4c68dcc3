"""The cluster's replicas, workers and API servers, as the ledger stores them. No I/O.

A process's Topology only tells it where to find the ledger. journal/reconfiguration.md has the design.
"""

from collections.abc import Callable, Collection
from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from guildhall.config import Endpoint, ReplicaEndpoint, Topology

# The version that a ledger creates from its replicas' files. It fixes only the names of the voters.
ADOPTED_VERSION = 1
# With an even count, replacing one member would let half of the replicas commit.
VOTER_COUNTS = (3, 5)


def get_majority_size(names: Collection[str]) -> int:
    return len(names) // 2 + 1


class ClusterConfiguration(Struct, frozen=True, kw_only=True):
    # Version 0 is a process's own file, whose ledger may be unknown. Two ledgers' versions are unrelated.
    version: int = 0
    ledger_id: int | None = None
    # All of these receive steps. One that is in neither set of voters only copies.
    replicas: tuple[ReplicaEndpoint, ...]
    # The replicas that run an etcd member.
    voters: tuple[str, ...]
    # During a change, the set that precedes or follows voters. Commits and recoveries then need both sets.
    joint_voters: tuple[str, ...] = ()
    workers: tuple[Endpoint, ...] = ()
    # Empty up to ADOPTED_VERSION, and each worker then uses those of its file.
    api_urls: tuple[str, ...] = ()

    @classmethod
    def from_topology(cls, topology: Topology) -> Self:
        names = tuple(replica.name for replica in topology.replicas)
        return cls(replicas=topology.replicas, voters=names, workers=topology.workers)

    @property
    def voter_sets(self) -> tuple[tuple[str, ...], ...]:
        return (self.voters, self.joint_voters) if self.joint_voters else (self.voters,)

    @property
    def all_voters(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(self.voters + self.joint_voters)) if self.joint_voters else self.voters

    @property
    def common_voters(self) -> tuple[str, ...]:
        return tuple(name for name in self.voters if name in self.voter_sets[-1])

    def has_majority(self, names: Collection[str]) -> bool:
        """Return whether names include a majority of each set of voters."""
        return all(
            sum(voter in names for voter in voters) >= get_majority_size(voters) for voters in self.voter_sets
        )

    def has_replica(self, replica: Endpoint) -> bool:
        """The address counts too, because a later replica can have the name of a removed one."""
        identity = (replica.name, replica.host, replica.port)
        return any((other.name, other.host, other.port) == identity for other in self.replicas)

    def select_replicas(self, names: Collection[str]) -> tuple[ReplicaEndpoint, ...]:
        return tuple(replica for replica in self.replicas if replica.name in names)

    def exclude_replica(self, name: str) -> Self:
        """Return the configuration in which the replica called name reads from its peers."""
        return replace(self, replicas=tuple(replica for replica in self.replicas if replica.name != name))

    def supersedes(self, other: "ClusterConfiguration") -> bool:
        return self.ledger_id == other.ledger_id and self.version > other.version

    def merge_topology(self, topology: Topology) -> Self:
        """Until the operator's first change, addresses and workers are those of each process's own file."""
        if self.version > ADOPTED_VERSION:
            return self
        endpoints = {replica.name: replica for replica in topology.replicas}
        replicas = tuple(endpoints.get(replica.name, replica) for replica in self.replicas)
        return replace(self, replicas=replicas, workers=topology.workers)


class ConfigurationTracker:
    """The latest configuration that a process knows. Its clients of the ledger share one tracker."""

    def __init__(self, topology: Topology) -> None:
        self.configuration = ClusterConfiguration.from_topology(topology)
        # The file's timeouts, with the voters and workers of configuration.
        self.topology = self._file_topology = topology
        self._listeners: list[Callable[[ClusterConfiguration], None]] = []

    def add_listener(self, listener: Callable[[ClusterConfiguration], None]) -> None:
        """Call listener now, and after each change."""
        self._listeners.append(listener)
        listener(self.configuration)

    def update_configuration(self, configuration: ClusterConfiguration) -> None:
        """Adopt a committed configuration if it is later, or of another ledger, as after a restore."""
        is_restored = configuration.ledger_id not in (None, self.configuration.ledger_id)
        if not (is_restored or configuration.supersedes(self.configuration)):
            return
        configuration = self.configuration = configuration.merge_topology(self._file_topology)
        voters = configuration.select_replicas(configuration.voters)
        self.topology = replace(self._file_topology, replicas=voters, workers=configuration.workers)
        for listener in self._listeners:
            listener(configuration)
