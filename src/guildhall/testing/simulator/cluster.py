"""The simulated cluster: production orchestrators and replicas, with workers, agents and clients."""

import contextlib
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from guildhall.config import Endpoint, LedgerConfig, OrchestratorConfig, ReplicaEndpoint, TlsConfig, Topology
from guildhall.ledger import keys
from guildhall.ledger.leadership import Leader, decode_leader
from guildhall.ledger.maintenance.initialize import initialize_replica
from guildhall.ledger.metadata import MetadataStore
from guildhall.ledger.replica.server import ReplicaServer
from guildhall.ledger.replica_client import ReplicaClient
from guildhall.ledger.store.state import advance_state
from guildhall.ledger.transactions import Get
from guildhall.ledger.treasury import Treasury
from guildhall.orchestrator.server import Orchestrator
from guildhall.testing.memory_store import MemoryStore
from guildhall.testing.simulator import model
from guildhall.testing.simulator.agent import SimulatedAgent
from guildhall.testing.simulator.checker import SafetyChecker
from guildhall.testing.simulator.client import SimulatedClient
from guildhall.testing.simulator.disks import Disk
from guildhall.testing.simulator.environment import virtualize_environment
from guildhall.testing.simulator.etcd import SimulatedEtcdClient
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.network import Network, Process
from guildhall.testing.simulator.worker import SimulatedWorker
from guildhall.transport.tls import PeerIdentity, create_tls_context

# The simulated network reads neither certificate files nor port numbers.
_TLS = TlsConfig(ca_file=Path(), certificate_file=Path(), key_file=Path())
_PORT = 1


@dataclass(frozen=True, kw_only=True)
class ClusterShape:
    replica_count: int = 3
    orchestrator_count: int = 2
    worker_count: int = 2
    relay_fan_out: int = 2
    client_count: int = 2
    member_count: int = 3
    nodes_per_member: int = 2
    min_steps_in_flight: int = 1
    max_staleness: int = 0
    min_step_interval_seconds: float = 0.25
    max_latency_seconds: float = 0.004
    max_scoring_seconds: float = 0.2
    scorer_failure_probability: float = 0.0

    def list_identities(self) -> Iterator[PeerIdentity]:
        counts = {
            "ledger": self.replica_count,
            "worker": self.worker_count,
            "orchestrator": self.orchestrator_count,
            "api": self.client_count,
        }
        for role, count in counts.items():
            yield from (PeerIdentity(f"{role}-{index}", role, "", "0") for index in range(count))
        for member_id, node_ids in self.get_node_ids().items():
            yield from (
                PeerIdentity(node_id, "agent", member_id, model.CERTIFICATE_SERIAL) for node_id in node_ids
            )

    def get_node_ids(self) -> dict[str, list[str]]:
        member_ids = [f"member-{index}" for index in range(self.member_count)]
        return {
            name: [f"{name}-node-{index}" for index in range(self.nodes_per_member)] for name in member_ids
        }


class SimulatedCluster:
    """Create one with simulate_cluster."""

    def __init__(self, scheduler: Scheduler, shape: ClusterShape, directory: Path) -> None:
        self.scheduler = scheduler
        self.network = Network(scheduler, shape.max_latency_seconds)
        self.identities = {identity.name: identity for identity in shape.list_identities()}
        # The latest process of each host, running or not.
        self.processes: dict[str, Process] = {}
        self.may_disrupt = True
        self._shape = shape
        self.topology = Topology(
            replicas=tuple(
                ReplicaEndpoint(
                    name=name, host=name, port=_PORT, guard_port=2, etcd_client_port=3, etcd_peer_port=4
                )
                for name in self.list_hosts("ledger")
            ),
            workers=tuple(Endpoint(name=name, host=name, port=_PORT) for name in self.list_hosts("worker")),
            relay_fan_out=shape.relay_fan_out,
        )
        genesis = model.create_genesis(shape.get_node_ids(), shape.max_staleness)
        self.disks = {name: Disk(directory / name) for name in self.list_hosts("ledger")}
        for disk in self.disks.values():
            initialize_replica(disk.directory, genesis, [model.VALIDATION_ASSET, model.HELD_OUT_ASSET])
        self.store = MemoryStore(
            keys.create_initial_keys(advance_state(None, genesis.record).head, model.FIRST_MONTH)
        )
        self.checker = SafetyChecker(genesis, self.store, self.disks)

    def list_hosts(self, role: str) -> list[str]:
        return [name for name, identity in self.identities.items() if identity.role == role]

    def get_leader(self) -> Leader:
        return decode_leader(self.store.execute_transaction([], [Get(keys.EPOCH), Get(keys.LEADER)]))

    def start_process(self, name: str) -> None:
        """Start the host's process, unless it is running."""
        if name not in self.processes or not self.processes[name].is_alive:
            self.network.unpowered_hosts.discard(name)
            process = self.processes[name] = Process(self.identities[name], self.network)
            process.start_main(lambda: self._run_role(process))

    def connect_ledger(self, process: Process) -> tuple[SimulatedEtcdClient, MetadataStore, ReplicaClient]:
        store = SimulatedEtcdClient(process, self.store, self.checker.check_write)
        replicas = ReplicaClient(self.topology, _TLS)
        return store, MetadataStore(store, replicas.get_control_state), replicas

    async def _run_role(self, process: Process) -> None:
        shape, context = self._shape, create_tls_context(_TLS, is_server=False)
        match process.identity.role:
            case "agent":
                can_exclude = process.scheduler.random.random() < 0.8
                await SimulatedAgent(self.topology.workers, context, can_exclude).connector.run()
            case "worker":
                await SimulatedWorker(
                    process, self.topology, shape.max_scoring_seconds, shape.scorer_failure_probability
                ).run(context)
            case "orchestrator":
                await self._run_orchestrator(process)
            case "ledger":
                await self._run_replica(process)
            case "api":
                await self._run_client(process)

    async def _run_orchestrator(self, process: Process) -> None:
        config = OrchestratorConfig(
            name=process.name,
            tls=_TLS,
            topology=self.topology,
            min_steps_in_flight=self._shape.min_steps_in_flight,
            min_step_interval_seconds=self._shape.min_step_interval_seconds,
        )
        await Orchestrator(config, *self.connect_ledger(process), self.scheduler.random).run()

    async def _run_replica(self, process: Process) -> None:
        name, topology = process.name, self.topology
        directory = self.disks[name].directory
        config = LedgerConfig(
            name=name, tls=_TLS, topology=topology, data_directory=directory, min_free_bytes=1
        )
        _, metadata, _ = self.connect_ledger(process)
        peers = ReplicaClient(topology.exclude_replica(name), _TLS)
        await ReplicaServer(config, metadata, peers, lambda: None).run(_PORT)

    async def _run_client(self, process: Process) -> None:
        store, metadata, replicas = self.connect_ledger(process)
        treasury = Treasury(store, metadata, replicas, self.topology.quorum_size)
        generator = self.scheduler.random
        await SimulatedClient(
            metadata, replicas, treasury, self.checker, generator, lambda: self.may_disrupt
        ).run()


@contextlib.contextmanager
def simulate_cluster(scheduler: Scheduler, shape: ClusterShape) -> Iterator[SimulatedCluster]:
    """Yield a cluster whose processes have all been started."""
    with (
        tempfile.TemporaryDirectory(prefix="guildhall-simulator-") as directory,
        virtualize_environment(scheduler),
    ):
        cluster = SimulatedCluster(scheduler, shape, Path(directory))
        try:
            for name in cluster.identities:
                cluster.start_process(name)
            yield cluster
        finally:
            for process in cluster.processes.values():
                process.kill_process()
