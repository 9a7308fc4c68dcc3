"""Injects a chosen fault at the next packet of a chosen protocol phase."""

import enum
import itertools
import logging
import re
from collections import Counter
from collections.abc import Callable, Sequence

from guildhall.ledger.keyspace import keys
from guildhall.testing.simulator.cluster import SimulatedCluster
from guildhall.testing.simulator.etcd import ETCD_HOST
from guildhall.testing.simulator.network import Packet, Partition

# Fault durations span the failure timeout, so some faults cause a failover and others end just before one.
MAX_FAULT_SECONDS = 3.0
# A slow process stays so for this many times as long, which spans the time that its detection takes.
SLOW_DURATION_FACTOR = 3
MAX_FAULTS_PER_PACKET = 3
MAX_ROUND_TRIP_SECONDS = 0.6

logger = logging.getLogger(__name__)


class PacketKind(enum.Enum):
    """Each value is a pattern in a packet's frame, or the first etcd key that its transaction writes."""

    def __init__(self, pattern: str) -> None:
        self._pattern = re.compile(pattern.encode(), re.DOTALL)

    def matches_packet(self, packet: Packet) -> bool:
        find = self._pattern.match if packet.destination == ETCD_HOST else self._pattern.search
        return find(packet.data) is not None


class Phase(PacketKind):
    ELECTION = keys.EPOCH
    RECOVERY = "GetSnapshot"
    START_EPOCH = "StartEpoch"
    BEGIN = keys.NEXT_STEP
    START_TRAINING = "StartTraining"
    ASSIGN = "AssignMembers"
    START_STEP = "StartStep"
    SHARE_MODEL = "SharedValue.*model"
    FORWARD = "ForwardReply|LocalReply"
    BACKWARD = "BackwardReply"
    SHARD_SUM = "SharedValue.*shard sum"
    # The collective: a term goes to its slice's owner, to the other regions' owners, and back to each host.
    SLICE_TERM = r"update/\d(?!/)"
    REGION_TOTAL = r"update/\d/region"
    SLICE_TOTAL = r"update/\d/total"
    DRAW = r"draw/\d"
    ENTRIES = "ShardUpdate"
    SCORE = "ShardScores"
    UPLOAD = "StoreSteps"
    STORE = "StorePayloads"
    UPLOAD_RESULT = "StoreResult"
    COMMIT = keys.HEAD
    EDIT = keys.EVENTS
    MONTH_CLOSE = keys.CALENDAR


class SharePhase(PacketKind):
    """The further phases of a step with protected members."""

    SHARE = "ShareReply"
    BASIS = "SetBasis"
    CHECK = "CheckShares"
    REPORT = "NoiseReport"
    RELEASE = "ReleaseSum"
    OUTCOME = "ReleaseOutcome"


class Fault(enum.Enum):
    CRASH = enum.auto()
    PAUSE = enum.auto()
    SLOW = enum.auto()
    PARTITION = enum.auto()
    ONE_WAY_PARTITION = enum.auto()
    BROKEN_LINK = enum.auto()
    POWER_LOSS = enum.auto()
    MACHINE_LOSS = enum.auto()
    REUSED_SLOTS = enum.auto()
    EMPTY_DISK = enum.auto()
    OLD_DISK = enum.auto()
    CORRUPT_DISK = enum.auto()
    FAILING_DISKS = enum.auto()
    DUPLICATE = enum.auto()
    REORDER = enum.auto()
    UNKNOWN_OUTCOME = enum.auto()
    # A member gets another round trip, and keeps it.
    ROUTE_CHANGE = enum.auto()


# Fencing matters only when a leader or its requests outlive its epoch, so such faults are drawn more often.
_FAULT_WEIGHTS = {Fault.PAUSE: 3, Fault.PARTITION: 2, Fault.REORDER: 4}
_PHASE_WEIGHTS: dict[PacketKind, int] = {Phase.COMMIT: 5} | dict.fromkeys(SharePhase, 5)
# The orchestrator never repeats a message to a worker, and TLS prevents the network from doing so.
_IMPOSSIBLE_PAIRS = {(Phase.START_EPOCH, Fault.DUPLICATE), (Phase.START_STEP, Fault.DUPLICATE)}
PAIRS = [pair for pair in itertools.product(Phase, Fault) if pair not in _IMPOSSIBLE_PAIRS]
SHARE_PAIRS = list(itertools.product(SharePhase, Fault))
# Only some topologies have these phases, so few of the faults that arm_faults chooses reach them.
PEER_PHASES = (Phase.SHARE_MODEL, Phase.SHARD_SUM, Phase.SLICE_TERM, Phase.REGION_TOTAL, Phase.SLICE_TOTAL)
Coverage = Counter[tuple[PacketKind, Fault]]


class FaultInjector:
    """Draws its faults from pairs. Every fault heals by itself."""

    def __init__(self, cluster: SimulatedCluster, pairs: Sequence[tuple[PacketKind, Fault]]) -> None:
        self._pairs = pairs
        self.coverage: Coverage = Counter()
        # Each pair is injected, and removed, at the next packet of its phase.
        self._armed_pairs: list[tuple[PacketKind, Fault]] = []
        self._heal_time = 0.0
        self._cluster = cluster
        self._scheduler = cluster.scheduler
        self._random = cluster.scheduler.random
        # Damage to a majority of the disks can lose committed steps, so only one replica's is damaged.
        self._damaged_replica = self._random.choice(list(cluster.disks))
        self._disk = cluster.disks[self._damaged_replica]
        self._disk.save_backup()
        self._scheduler.schedule_call(self._random.uniform(1, 4), self._disk.save_backup)
        cluster.network.on_packet = self._inspect_packet

    def arm_faults(self) -> None:
        """Choose a phase, and up to MAX_FAULTS_PER_PACKET faults for its next packet."""
        phases = list(dict.fromkeys(phase for phase, _ in self._pairs))
        (phase,) = self._random.choices(phases, [_PHASE_WEIGHTS.get(phase, 1) for phase in phases])
        self.arm_phase(phase, self._random.randint(1, MAX_FAULTS_PER_PACKET))

    def arm_phase(self, phase: PacketKind, fault_count: int) -> None:
        pairs = [pair for pair in self._pairs if pair[0] is phase]
        weights = [_FAULT_WEIGHTS.get(fault, 1) for _, fault in pairs]
        self._armed_pairs += self._random.choices(pairs, weights, k=fault_count)

    def isolate_replica(self, seconds: float) -> None:
        """Cut off a random replica, so that commits have no spare copy and later faults matter more."""
        self._heal_time = max(self._heal_time, self._scheduler.now + seconds)
        self._partition_host(self._random.choice(list(self._cluster.disks)), seconds, direction_count=2)

    def wait_for_heal(self) -> None:
        self._armed_pairs.clear()
        self._scheduler.advance_time(max(0.0, self._heal_time - self._scheduler.now))

    def _inspect_packet(self, packet: Packet) -> None:
        for phase, fault in [pair for pair in self._armed_pairs if pair[0].matches_packet(packet)]:
            self._armed_pairs.remove((phase, fault))
            self.coverage[phase, fault] += 1
            seconds = self._random.uniform(0, MAX_FAULT_SECONDS)
            seconds *= SLOW_DURATION_FACTOR if fault is Fault.SLOW else 1
            self._heal_time = max(self._heal_time, self._scheduler.now + seconds + 2 * packet.delay_seconds)
            logger.info(
                "%s at %s from %s to %s, for %.3f s",
                fault.name,
                phase.name,
                packet.source,
                packet.destination,
                seconds,
            )
            match fault:
                case Fault.DUPLICATE:
                    packet.is_duplicated = True
                case Fault.REORDER:
                    packet.delay_seconds += seconds
                case Fault.UNKNOWN_OUTCOME:
                    packet.is_reply_lost = True
                case Fault.ROUTE_CHANGE:
                    self._change_route()
                case _:
                    # The host fails before or after the packet arrives, with equal probability.
                    delay_seconds = self._random.uniform(0, 2 * packet.delay_seconds)
                    self._scheduler.schedule_call(delay_seconds, self._fail_host, fault, packet, seconds)

    def _change_route(self) -> None:
        node_ids = self._random.choice(list(self._cluster.shape.get_node_ids().values()))
        round_trip_seconds = self._random.choice((0.0, self._random.uniform(0, MAX_ROUND_TRIP_SECONDS)))
        logger.info("%s now have round_trip_seconds=%.3f", node_ids, round_trip_seconds)
        self._cluster.network.access_latencies |= dict.fromkeys(node_ids, round_trip_seconds / 2)

    def _fail_host(self, fault: Fault, packet: Packet, seconds: float) -> None:
        leader = self._cluster.get_leader().name or packet.source
        host = self._random.choice((packet.source, packet.destination, leader))
        process = self._cluster.processes[packet.source if host == ETCD_HOST else host]
        match fault:
            case Fault.CRASH:
                self._crash_process(process.name, seconds)
            case Fault.PAUSE:
                logger.info("pausing %s", process.name)
                process.pause_process()
                self._scheduler.schedule_call(seconds, process.resume_process)
            case Fault.SLOW:
                logger.info("throttling %s", process.name)
                process.throttle_process(seconds, self._random.uniform(0.1, 1), running_fraction=0.1)
            case Fault.PARTITION | Fault.ONE_WAY_PARTITION:
                self._partition_host(host, seconds, direction_count=2 if fault is Fault.PARTITION else 1)
            case Fault.BROKEN_LINK:
                ends = frozenset((packet.source, packet.destination))
                self._cluster.network.add_partition(Partition(ends, ends), seconds)
            case Fault.MACHINE_LOSS:
                for name in self._choose_machine(packet):
                    self._cluster.network.unpowered_hosts.add(name)
                    self._crash_process(name, seconds)
            case Fault.REUSED_SLOTS:
                for name in self._choose_machine(packet):
                    self._cluster.arenas[name].reuse_model_slots()
            case Fault.POWER_LOSS:
                for name in self._random.choice(
                    ([process.name], list(self._cluster.disks), list(self._cluster.processes))
                ):
                    self._cluster.network.unpowered_hosts.add(name)
                    self._crash_process(name, self._random.uniform(0, seconds))
            case Fault.FAILING_DISKS:
                for name in self._cluster.disks:
                    recovery_time = self._scheduler.now + self._random.uniform(0, seconds)
                    self._cluster.processes[name].disk_recovery_time = recovery_time
            case Fault.EMPTY_DISK:
                self._damage_disk(self._disk.erase_files, seconds)
            case Fault.OLD_DISK:
                self._damage_disk(self._disk.restore_backup, seconds)
            case Fault.CORRUPT_DISK:
                self._damage_disk(lambda: self._disk.corrupt_files(self._random), seconds)

    def _choose_machine(self, packet: Packet) -> list[str]:
        """Return the workers of one machine, which is that of an end of packet if an end is a worker."""
        workers = self._cluster.topology.workers
        ends = [worker for worker in workers if worker.name in (packet.source, packet.destination)]
        machine = self._random.choice(ends or workers).host
        return [worker.name for worker in workers if worker.host == machine]

    def _crash_process(self, name: str, seconds: float) -> None:
        logger.info("killing %s", name)
        self._cluster.processes[name].kill_process()
        self._scheduler.schedule_call(seconds, self._cluster.start_process, name)

    def _damage_disk(self, damage: Callable[[], None], seconds: float) -> None:
        # An immediate restart lets the replica return while its last acknowledgement is still in use.
        self._crash_process(self._damaged_replica, self._random.choice((0.0, seconds)))
        damage()
        self._cluster.checker.record_damage(self._damaged_replica)

    def _partition_host(self, host: str, seconds: float, direction_count: int) -> None:
        """Separate host from all other hosts, or from a random half of them."""
        names = [*self._cluster.processes, ETCD_HOST]
        others = frozenset(self._random.sample(names, len(names) // self._random.choice((1, 2))))
        logger.info("separating %s from %s", host, sorted(others))
        directions = [Partition(frozenset([host]), others), Partition(others, frozenset([host]))]
        for partition in self._random.sample(directions, direction_count):
            self._cluster.network.add_partition(partition, seconds)
