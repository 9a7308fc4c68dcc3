"""Changes the replicas and workers with the production planner, while faults continue.

etcd's members are not simulated, and always follow the voters at once. The guard's own simulation has them.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from guildhall.cluster.reconfiguration import describe_transition, plan_next_version
from guildhall.config.cluster import ADOPTED_VERSION, VOTER_COUNTS, ClusterConfiguration
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.supervisor.membership import Membership
from guildhall.ledger.etcd.supervisor.transitions import ReplicaState
from guildhall.ledger.keyspace.configuration import (
    create_configuration_writes,
    write_configuration,
)
from guildhall.ledger.replication.replica_messages import ReplicaStatus
from guildhall.ledger.training.leadership import Leadership
from guildhall.testing.simulator.cluster import SimulatedCluster
from guildhall.testing.simulator.faults import FaultInjector
from guildhall.testing.simulator.loop import ViolationError
from guildhall.testing.simulator.network import Process
from guildhall.transport.tls import PeerIdentity

CHANGE_COUNT = 2
# A change that takes longer is replaced by the next one.
MAX_CHANGE_SECONDS = 12.0
COMPLETION_TIMEOUT_SECONDS = 90.0
POLL_INTERVAL_SECONDS = 0.2
FAULT_PROBABILITY = 0.5

logger = logging.getLogger(__name__)


class SimulatedOperator:
    """Keeps applying desired. before_write is called before each version is written."""

    def __init__(self, cluster: SimulatedCluster, before_write: Callable[[], None] = lambda: None) -> None:
        self.desired = ClusterConfiguration.from_topology(cluster.topology)
        self.before_write = before_write
        self.process = Process(PeerIdentity("operator", "api", "", "0"), cluster.network)
        self._cluster = cluster
        self._applied: ClusterConfiguration | None = None
        # A real ledger adopts its configuration before any file names further hosts.
        self._adopted = replace(self.desired, version=ADOPTED_VERSION, ledger_id=1)
        cluster.store.execute_transaction([], create_configuration_writes(self._adopted))
        self.process.start_main(self._run)

    def wait_for_completion(self, timeout_seconds: float) -> bool:
        self._applied = None
        return self._cluster.scheduler.run_until(lambda: self._applied == self.desired, timeout_seconds)

    async def _run(self) -> None:
        store, _, replicas = self._cluster.connect_ledger(self.process)
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                statuses = await replicas.get_statuses()
                leader = await Leadership(store, self.process.name, replicas).read_leader()
                current = replicas.tracker.configuration
                current = self._adopted if current.version == ADOPTED_VERSION else current
                membership = Membership(current, 0, 0, dict.fromkeys(current.voters, 1))
                states = {name: _create_state(statuses.get(name)) for name in self._cluster.disks}
                successor = plan_next_version(membership, self.desired, states, leader.status)
                self._applied = None if successor else self.desired
                if isinstance(successor, ClusterConfiguration):
                    logger.info("version=%d: %s", successor.version, describe_transition(current, successor))
                    self.before_write()
                    await write_configuration(store, successor)


def change_hosts(cluster: SimulatedCluster, injector: FaultInjector) -> None:
    """Return once the last change is complete and all faults have healed. Removed hosts keep running."""
    generator = cluster.scheduler.random
    operator = SimulatedOperator(
        cluster, lambda: injector.arm_faults() if generator.random() < FAULT_PROBABILITY else None
    )
    for role in ("ledger", "ledger", "ledger", "worker"):
        cluster.add_host(role)
    for _ in range(CHANGE_COUNT):
        operator.desired = _draw_configuration(cluster, operator.desired.voters)
        operator.wait_for_completion(generator.uniform(0, MAX_CHANGE_SECONDS))
    operator.before_write = lambda: None
    injector.wait_for_heal()
    if not operator.wait_for_completion(COMPLETION_TIMEOUT_SECONDS):
        raise ViolationError(f"{operator.desired} was not applied within {COMPLETION_TIMEOUT_SECONDS} s")
    operator.process.kill_process()


def _draw_configuration(cluster: SimulatedCluster, voters: Iterable[str]) -> ClusterConfiguration:
    """Agents know the first worker from their files, so it stays."""
    generator, topology = cluster.scheduler.random, cluster.topology
    kept_names = generator.sample(list(voters), generator.randint(1, 3))
    other_names = [name for name in cluster.disks if name not in kept_names]
    names = kept_names + generator.sample(other_names, generator.choice(VOTER_COUNTS) - len(kept_names))
    replicas = tuple(replica for replica in topology.replicas if replica.name in names)
    workers = topology.workers[:1] + tuple(each for each in topology.workers[1:] if generator.random() < 0.7)
    return ClusterConfiguration.from_topology(replace(topology, replicas=replicas, workers=workers))


def _create_state(status: ReplicaStatus | None) -> ReplicaState:
    if status is None or status.pause_reason:
        return ReplicaState(problem="not ready")
    return ReplicaState(status.configuration_version, status.complete_configuration_version, True)
