"""The simulated cluster: production orchestrators, workers and replicas, with agents and clients."""

import asyncio
import contextlib
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.control.events import Change
from guildhall.accounting.control.pay_rules import SettlementRule
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.manifest import ScoringMethod, VisitCodec
from guildhall.config import (
    CustodianAddresses,
    Disclosure,
    Endpoint,
    LedgerConfig,
    OrchestratorConfig,
    ReplicaEndpoint,
    TlsConfig,
    Topology,
    WorkerConfig,
)
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import UnavailableError
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.configuration import refresh_configuration
from guildhall.ledger.keyspace.transactions import Get
from guildhall.ledger.maintenance.initialize import initialize_replica
from guildhall.ledger.months.treasury import Treasury
from guildhall.ledger.replica.server import ReplicaServer
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.state import advance_state
from guildhall.ledger.training.leadership import Leader, decode_leader
from guildhall.orchestrator.server import Orchestrator
from guildhall.scoring.assets import create_asset_loader
from guildhall.scoring.service import ScoringService
from guildhall.testing.memory_store import MemoryStore
from guildhall.testing.simulator import custodian, model
from guildhall.testing.simulator.agent import SimulatedAgent
from guildhall.testing.simulator.backend import get_flat_model
from guildhall.testing.simulator.checker import SafetyChecker
from guildhall.testing.simulator.client import SimulatedClient
from guildhall.testing.simulator.disks import Disk
from guildhall.testing.simulator.environment import virtualize_environment
from guildhall.testing.simulator.etcd import SimulatedEtcdClient
from guildhall.testing.simulator.loop import Scheduler, ViolationError
from guildhall.testing.simulator.network import REGION_ROUND_TRIP_SECONDS, Network, Process, SlowLink
from guildhall.testing.simulator.worker import ObservedArena, SimulatedQueue
from guildhall.transport.tls import PeerIdentity, create_tls_context
from guildhall.worker.passes import VisitPasses
from guildhall.worker.server import WorkerServer

# The simulated network reads no certificate files.
_TLS = TlsConfig(ca_file=Path(), certificate_file=Path(), key_file=Path())
# The draw, the baseline, the scores and the held-out loss.
_SEQUENTIAL_JOB_COUNT = 4
# The replicas create many small files, which takes a tenth of a seed's time on a disk.
MEMORY_DIRECTORY = "/dev/shm"
APPEND_TIMEOUT_SECONDS = 30.0
CONFIGURATION_INTERVAL_SECONDS = 0.5
LATE_REPLY_SECONDS = (0.8, 2.0)


@dataclass(frozen=True, kw_only=True)
class ClusterShape:
    replica_count: int = 3
    orchestrator_count: int = 2
    worker_count: int = 2
    # Consecutive workers share a machine's memory, and the machines alternate between the regions.
    workers_per_machine: int = 1
    region_count: int = 1
    client_count: int = 2
    member_count: int = 3
    nodes_per_member: int = 2
    # This many of the last members send shares. Two custodian processes then run.
    protected_member_count: int = 0
    # This many members before those have disclosure="operator".
    operator_member_count: int = 0
    # By member index, the min_member_count of its nodes. The default is 1.
    min_member_counts: Mapping[int, int] = field(default_factory=dict)
    # The round trips of the first members, in addition to the network's random latency.
    member_round_trips: tuple[float, ...] = ()
    # This many of the first members have a tenth of the others' size.
    small_member_count: int = 0
    # The last member's nodes need this much longer for each request while may_disrupt holds.
    slow_member_seconds: float = 0.0
    # The last member's nodes keep this link.
    slow_link: SlowLink | None = None
    # While may_disrupt holds, this fraction of all requests is answered about when it times out, or later.
    late_reply_probability: float = 0.0
    # Whether the clients also draw projected rules.
    has_projections: bool = False
    min_steps_in_flight: int = 1
    target_batch_size: int = 12
    scoring: ScoringMethod = "direct"
    # With "int8", every visit is local unless its node cannot run the trunk.
    visit_codec: VisitCodec = "float32"
    has_pay_rules: bool = False
    # Without pay rules, it is always "monthly".
    settlement_rule: SettlementRule = "smoothed"
    min_step_interval_seconds: float = 0.25
    max_deadline_seconds: float = 3.0
    max_latency_seconds: float = 0.004
    max_scoring_seconds: float = 0.2
    scorer_failure_probability: float = 0.0
    # After the other faults, a replica fails at a segment boundary and misses several segments.
    has_long_absence: bool = False
    # At the end, training continues until it pauses on convergence, and further faults follow.
    has_convergence_pause: bool = False
    # Otherwise, after the recovery, each phase between workers gets a fault, and a second recovery follows.
    has_peer_faults: bool = False
    # Before the recovery, replicas and workers are added and removed during further faults.
    has_host_changes: bool = False

    def list_identities(self) -> Iterator[PeerIdentity]:
        counts = {
            "ledger": self.replica_count,
            "worker": self.worker_count,
            "orchestrator": self.orchestrator_count,
            "api": self.client_count,
            "custodian": 2 if self.protected_member_count else 0,
        }
        for role, count in counts.items():
            yield from (PeerIdentity(f"{role}-{index}", role, "", "0") for index in range(count))
        for member_id, node_ids in self.get_node_ids().items():
            yield from (
                PeerIdentity(node_id, "agent", member_id, model.CERTIFICATE_SERIAL) for node_id in node_ids
            )

    def get_region(self, index: int) -> str:
        return f"region-{index % self.region_count}" if self.region_count > 1 else ""

    def get_disclosure(self, member_index: int) -> Disclosure:
        first_protected_index = self.member_count - self.protected_member_count
        if member_index >= first_protected_index:
            return Disclosure.PROTECTED
        return (
            Disclosure.OPERATOR
            if member_index >= first_protected_index - self.operator_member_count
            else Disclosure.MEMBERS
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
        self.network = Network(scheduler, shape.max_latency_seconds, lambda: self.has_random_failures)
        self.identities = {identity.name: identity for identity in shape.list_identities()}
        # The latest process of each host, running or not.
        self.processes: dict[str, Process] = {}
        self.may_disrupt = True
        # Whether scorers fail, computations are slow and slow links lose data at random.
        self.has_random_failures = True
        self.shape = shape
        # That of the latest process of each worker.
        self.arenas: dict[str, ObservedArena] = {}
        self._ports = {name: port for port, name in enumerate(self.identities, start=1024)}
        self.network.names_by_port = {port: name for name, port in self._ports.items()}
        self.topology = self._create_topology()
        self._locate_processes()
        pay_rules = replace(model.PAY_RULES, settlement_rule=shape.settlement_rule)
        genesis = model.create_genesis(
            shape.get_node_ids(),
            scoring=shape.scoring,
            has_projections=shape.has_projections,
            visit_codec=shape.visit_codec,
            pay_rules=pay_rules if shape.has_pay_rules else None,
            target_batch_size=shape.target_batch_size,
            small_member_count=shape.small_member_count,
        )
        self._directory = directory
        self.disks = {name: Disk(directory / name) for name in self.list_hosts("ledger")}
        for disk in self.disks.values():
            initialize_replica(disk.directory, genesis, model.ASSETS)
        self.store = MemoryStore(
            keys.create_initial_keys(advance_state(None, genesis.record).head, model.FIRST_MONTH)
        )
        noise_keys = {
            node_index: model.NOISE_KEY
            for node_index in range(shape.member_count * shape.nodes_per_member)
            if shape.get_disclosure(node_index // shape.nodes_per_member).needs_noise
        }
        self.checker = SafetyChecker(genesis, self.store, self.disks, noise_keys)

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

    def add_host(self, role: str) -> None:
        """Start a further worker or empty replica. Processes that start later have it in their files."""
        name = f"{role}-{len(self.list_hosts(role))}"
        self.identities[name] = PeerIdentity(name, role, "", "0")
        self._ports[name] = max(self._ports.values()) + 1
        self.network.names_by_port[self._ports[name]] = name
        self.topology = self._create_topology()
        self.network.regions |= {worker.name: worker.region for worker in self.topology.workers}
        if role == "ledger":
            (self._directory / name).mkdir()
            self.disks[name] = Disk(self._directory / name)
        self.start_process(name)

    def connect_ledger(self, process: Process) -> tuple[SimulatedEtcdClient, MetadataStore, ReplicaClient]:
        store = SimulatedEtcdClient(process, self.store, self.checker.check_write)
        replicas = ReplicaClient(self.topology, _TLS)
        return store, MetadataStore(store, replicas.get_control_state), replicas

    def append_changes(self, list_changes: Callable[[ControlState], Iterable[Change]]) -> None:
        """Advance the time until another client has appended them. The ledger must be available."""
        process = Process(PeerIdentity("operator", "api", "", "0"), self.network)
        is_finished = False

        async def run_client() -> None:
            nonlocal is_finished
            _, metadata, _ = self.connect_ledger(process)
            for change in list_changes((await metadata.read_view()).control):
                await metadata.append_change(change)
            is_finished = True
            await asyncio.Future()

        process.start_main(run_client)
        if not self.scheduler.run_until(lambda: is_finished, APPEND_TIMEOUT_SECONDS):
            raise ViolationError(f"the changes were not appended within {APPEND_TIMEOUT_SECONDS} s")
        process.kill_process()

    def _create_topology(self) -> Topology:
        replicas = tuple(
            ReplicaEndpoint(
                name=name,
                host=name,
                port=self._ports[name],
                guard_port=1,
                etcd_client_port=2,
                etcd_peer_port=3,
            )
            for name in self.list_hosts("ledger")
        )
        workers = []
        for index, name in enumerate(self.list_hosts("worker")):
            machine_index = index // self.shape.workers_per_machine
            host = f"machine-{machine_index}"
            region = self.shape.get_region(machine_index)
            workers.append(Endpoint(name=name, host=host, port=self._ports[name], region=region))
        round_trip_seconds = REGION_ROUND_TRIP_SECONDS if self.shape.region_count > 1 else 0.0
        return Topology(replicas=replicas, workers=tuple(workers), round_trip_seconds=round_trip_seconds)

    def _locate_processes(self) -> None:
        self.network.regions = {worker.name: worker.region for worker in self.topology.workers}
        round_trips = dict(enumerate(self.shape.member_round_trips))
        for index, node_ids in enumerate(self.shape.get_node_ids().values()):
            self.network.regions |= dict.fromkeys(node_ids, self.shape.get_region(index))
            self.network.access_latencies |= dict.fromkeys(node_ids, round_trips.get(index, 0.0) / 2)
            if self.shape.slow_link and index == self.shape.member_count - 1:
                self.network.slow_links |= dict.fromkeys(node_ids, self.shape.slow_link)

    async def _run_role(self, process: Process) -> None:
        match process.identity.role:
            case "agent":
                await self._run_agent(process)
            case "worker":
                await self._run_worker(process)
            case "orchestrator":
                await self._run_orchestrator(process)
            case "ledger":
                await self._run_replica(process)
            case "custodian":
                await custodian.run_custodian(process, _TLS, self._ports[process.name], self.checker.releases)
            case "api":
                await self._run_client(process)

    async def _run_agent(self, process: Process) -> None:
        node_index = self.list_hosts("agent").index(process.name)
        context = create_tls_context(_TLS, is_server=False)
        is_slow = process.identity.member_id == list(self.shape.get_node_ids())[-1]

        def draw_extra_seconds() -> float:
            generator, probability = self.scheduler.random, self.shape.late_reply_probability
            if self.may_disrupt and probability and generator.random() < probability:
                return generator.uniform(*LATE_REPLY_SECONDS)
            return self.shape.slow_member_seconds if is_slow and self.may_disrupt else 0.0

        agent = SimulatedAgent(
            process,
            node_index,
            self.topology.workers,
            context,
            self.checker.check_request,
            lambda: self.has_random_failures,
            draw_extra_seconds,
        )
        member_index = node_index // self.shape.nodes_per_member
        if (disclosure := self.shape.get_disclosure(member_index)).needs_noise:
            agent.require_noise(disclosure, self.shape.min_member_counts.get(member_index, 1))
        await agent.connector.run()

    async def _run_worker(self, process: Process) -> None:
        custodians = tuple(
            Endpoint(name=each, host=each, port=self._ports[each]) for each in self.list_hosts("custodian")
        )
        config = WorkerConfig(
            name=process.name,
            tls=_TLS,
            topology=self.topology,
            model=model.SPEC,
            cache_directory=Path(),
            max_deadline_seconds=self.shape.max_deadline_seconds,
            custodian=CustodianAddresses(ca_file=Path(), endpoints=custodians) if custodians else None,
        )
        arena = self.arenas[process.name] = ObservedArena(self.checker.record_model)
        max_job_seconds = self.shape.max_scoring_seconds / _SEQUENTIAL_JOB_COUNT
        queue = SimulatedQueue(
            process,
            max_job_seconds,
            lambda: self.shape.scorer_failure_probability if self.has_random_failures else 0.0,
        )
        replicas = ReplicaClient(self.topology, _TLS)
        load_asset = create_asset_loader(replicas.get_asset, arena)
        scoring = ScoringService(get_flat_model(), arena, queue, load_asset, np.random.default_rng(0))
        passes = VisitPasses(scoring.model, arena, np.random.default_rng(0))
        await WorkerServer(config, scoring, passes, replicas, "simulated", config.endpoint.host).run()

    async def _run_orchestrator(self, process: Process) -> None:
        config = OrchestratorConfig(
            name=process.name,
            tls=_TLS,
            topology=self.topology,
            min_steps_in_flight=self.shape.min_steps_in_flight,
            min_step_interval_seconds=self.shape.min_step_interval_seconds,
        )
        await Orchestrator(config, *self.connect_ledger(process), self.scheduler.random).run()

    async def _run_replica(self, process: Process) -> None:
        name, topology = process.name, self.topology
        directory = self.disks[name].directory
        config = LedgerConfig(
            name=name, tls=_TLS, topology=topology, data_directory=directory, min_free_bytes=1
        )
        store, metadata, replicas = self.connect_ledger(process)
        peers, tracker = ReplicaClient(topology.exclude_replica(name), _TLS), replicas.tracker
        server = ReplicaServer(
            config, metadata, peers, lambda: None, None, lambda: tracker.configuration.version
        )
        tracker.add_listener(server.follow_configuration)
        await asyncio.gather(server.run(self._ports[name]), self._follow_configuration(store, tracker))

    async def _follow_configuration(self, store: SimulatedEtcdClient, tracker: ConfigurationTracker) -> None:
        """Replaces the guard's probes, and the API server's monitor."""
        while self.shape.has_host_changes:
            with contextlib.suppress(UnavailableError):
                await refresh_configuration(store, tracker)
            await asyncio.sleep(CONFIGURATION_INTERVAL_SECONDS)

    async def _run_client(self, process: Process) -> None:
        store, metadata, replicas = self.connect_ledger(process)
        treasury = Treasury(store, metadata, replicas)
        generator = self.scheduler.random
        client = SimulatedClient(
            metadata,
            replicas,
            treasury,
            self.checker,
            generator,
            lambda: self.may_disrupt,
            self.shape.target_batch_size,
        )
        await asyncio.gather(client.run(), self._follow_configuration(store, replicas.tracker))


@contextlib.contextmanager
def simulate_cluster(scheduler: Scheduler, shape: ClusterShape) -> Iterator[SimulatedCluster]:
    """Yield a cluster whose processes have all been started."""
    has_noise = shape.protected_member_count or shape.operator_member_count
    with (
        tempfile.TemporaryDirectory(prefix="guildhall-simulator-", dir=MEMORY_DIRECTORY) as directory,
        virtualize_environment(scheduler),
        custodian.scale_protection() if has_noise else contextlib.nullcontext(),
    ):
        cluster = SimulatedCluster(scheduler, shape, Path(directory))
        try:
            for name in cluster.identities:
                cluster.start_process(name)
            yield cluster
        finally:
            for process in cluster.processes.values():
                process.kill_process()
