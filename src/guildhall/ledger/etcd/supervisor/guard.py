"""Decides when a replica may run an etcd member. A state machine without I/O.

Raft loses committed entries when a member returns with an old disk, so no member is ever started twice.
A replica whose member stopped registers a new one if the others still commit. Otherwise a recovery round
starts a new generation from the longest log. Only the voters of the ClusterConfiguration run a member.

    Wait, Inspect -> Register     a peer is serving
    Register      -> RunMember    etcd assigned a member ID
    Register      -> Wait         the configuration lists this replica without a vote
    not serving   -> Inspect      JoinRound with the current nonce and a higher generation
    Inspect       -> Inspect      AssignLedgerId of that round
    Inspect       -> RunMember    StartGeneration of that round
    any           -> Wait         the task failed, or the member is obsolete or unresponsive
"""

import itertools
import zlib
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from guildhall.config import ReplicaEndpoint, Topology
from guildhall.config.cluster import ClusterConfiguration, get_majority_size
from guildhall.errors import InvalidInputError
from guildhall.ledger.etcd.supervisor.commit_position import GenerationOrigin
from guildhall.ledger.etcd.supervisor.generations import derive_member_id, split_cluster_id
from guildhall.ledger.etcd.supervisor.messages import (
    AssignLedgerId,
    GetStatus,
    GuardRequest,
    JoinRound,
    Phase,
    Report,
    RoundId,
    StartGeneration,
    Status,
)
from guildhall.ledger.etcd.supervisor.recovery import (
    RecoveryBlockedError,
    RecoveryRound,
    check_participants,
    choose_seed,
    has_enough_participants,
)

# Durations in units of Topology.failure_timeout_seconds. They affect liveness only.
# Before a round when a majority of members is known to be stopped, and when that is only suspected.
ROUND_DELAY = 0.2
STALL_TIMEOUT = 5
# Added for each stopped replica with a lower name, so that normally only one replica coordinates.
RANK_DELAY = 0.5
# Added while a replica is unreachable: with its report, a round tolerates one more damaged disk.
ABSENCE_DELAY = 1
# A member is replaced when it commits nothing for this long after its start, or while a peer is serving.
MEMBER_TIMEOUT = 10
# The same while no member commits, as under a leader that only sends heartbeats. It outlasts slow elections.
OUTAGE_TIMEOUT = 30
RETRY_DELAY = 0.2
PAUSE_REASON_DELAY = 2
# Consecutive failures double the timeouts up to this factor, so that an overloaded machine recovers too.
MAX_BACKOFF_FACTOR = 8


@dataclass(frozen=True)
class Wait:
    """Run no member."""


@dataclass(frozen=True)
class Inspect:
    """With the member stopped, promise the generation durably, read the disk and call handle_report."""

    round_id: RoundId
    # If set, it is stored in the bootstrap first.
    ledger_id: int | None = None


@dataclass(frozen=True)
class Register:
    """Read the configuration through peer, replace a voter's stopped member, and call handle_registration."""

    peer: ReplicaEndpoint
    cluster_id: int
    # Whether the peer's configuration has this replica's current address.
    is_address_known: bool
    timeout_seconds: float
    origin: GenerationOrigin | None = None


@dataclass(frozen=True)
class RunMember:
    """Store the promise and the configuration, run a member in a new directory, and call handle_probe."""

    cluster_id: int
    member_id: int
    # For the seed, which starts from this replica's log, the generation's replicas. Others start empty.
    seeded_replicas: tuple[ReplicaEndpoint, ...] = field(default=(), repr=False)
    origin: GenerationOrigin | None = field(default=None, compare=False)


Task = Wait | Inspect | Register | RunMember


class Guard:
    """The caller polls the replicas in peers, and this one, with get_request and handle_response.

    It also executes task. When that attribute refers to a new object, it must stop the old task's member
    before it begins the new task, and drop the old task's results. incarnation is unique to this instance.
    """

    def __init__(
        self,
        topology: Topology,
        name: str,
        incarnation: str,
        promised_generation: int,
        stored_configuration: ClusterConfiguration | None = None,
    ) -> None:
        replicas = {replica.name: replica for replica in topology.replicas}
        if name not in replicas:
            raise InvalidInputError(f"name={name!r} is not one of topology.replicas={list(replicas)}")
        self.replica = replicas[name]
        configuration = stored_configuration or ClusterConfiguration.from_topology(topology)
        # The latest configuration that is known to be of this replica's ledger. The caller stores it.
        self.own_configuration = configuration.merge_topology(topology)
        self._stored_configuration = configuration
        # Whether the ledger has confirmed to this process that the configuration lists it.
        self._is_admitted = False
        self._blocked_reason: str | None = None
        # The latest failure, and the time, since this replica's member last committed.
        self._task_error: str | None = None
        self._unavailable_duration = 0.0
        self._topology = topology
        self._nonces = (f"{incarnation}-{number}" for number in itertools.count())
        self._promised_generation = promised_generation
        self._statuses: dict[str, Status] = {}
        self._select_configuration()
        self._round: RecoveryRound | None = None
        self._failure_count = 0
        # For each request of the next round. It doubles with each round in which a request failed.
        self._max_attempt_count = 1
        self._outage_duration = 0.0
        self._recoverable_duration = 0.0
        self._begin_task(Wait(), Phase.STOPPED)

    def handle_request(self, request: GuardRequest) -> Status:
        if isinstance(request, JoinRound):
            self._join_round(request)
        elif isinstance(request, AssignLedgerId) and self.task == Inspect(request.round_id):
            self._begin_task(Inspect(request.round_id, request.ledger_id), Phase.STOPPED)
        elif isinstance(request, StartGeneration) and self._round_id == request.round_id:
            self._start_generation(request)
        return Status(
            nonce=self._nonce,
            phase=self.phase,
            cluster_id=self.task.cluster_id if isinstance(self.task, RunMember) else None,
            promised_generation=self._promised_generation,
            round_id=self._round_id,
            report=self._report,
            is_coordinating=self._round is not None,
            configuration=self.own_configuration,
            stored_version=self.stored_version,
            origin=self._origin,
        )

    def get_request(self, name: str) -> GuardRequest:
        return self._round.get_request(name) if self._round else GetStatus()

    def handle_response(self, name: str, request: GuardRequest, status: Status | None) -> None:
        """status is None if the replica called name did not answer request."""
        previous = self._statuses.pop(name, None)
        if status:
            self._statuses[name] = status
            if status.configuration.supersedes(self.own_configuration):
                self.handle_configuration(status.configuration)
        if (previous and previous.configuration) != (status and status.configuration):
            self._select_configuration()
        if self._round:
            self._round.handle_response(name, request, status)

    def handle_configuration(self, configuration: ClusterConfiguration) -> None:
        """Adopt a committed configuration of the ledger to which this replica belongs, unless it is old."""
        own = self.own_configuration
        if configuration.supersedes(own) or configuration.ledger_id not in (None, own.ledger_id):
            own = self.own_configuration = configuration.merge_topology(self._topology)
            self._is_admitted &= own.has_replica(self.replica)
            self._select_configuration()

    def handle_stored_configuration(self, configuration: ClusterConfiguration) -> None:
        self._stored_configuration = configuration

    @property
    def is_configuration_stored(self) -> bool:
        return self.stored_version == self.own_configuration.version

    def handle_report(self, report: Report) -> None:
        self._report: Report | None = report
        if report.position:
            self._promised_generation = max(self._promised_generation, report.position.generation)
        if report.position and report.position.generation and self.own_configuration.ledger_id is None:
            # Otherwise one disk of another ledger would outnumber the replicas that have stored no version.
            self.handle_configuration(replace(self.own_configuration, ledger_id=report.position.ledger_id))

    def handle_registration(self, cluster_id: int, member_id: int | None) -> None:
        """member_id is None if the configuration lists this replica, but not among its voters."""
        self._promised_generation = max(self._promised_generation, split_cluster_id(cluster_id)[1])
        self._record_admission()
        if member_id is None:
            self._reset_failures()
            self._begin_task(Wait(), Phase.STOPPED)
        else:
            self._begin_task(RunMember(cluster_id, member_id, origin=self._origin), Phase.RUNNING)

    def handle_probe(self, is_committed: bool) -> None:
        self.phase = Phase.SERVING if is_committed else Phase.RUNNING
        if is_committed:
            self._has_served = True
            self._record_admission()
            self._reset_failures()

    def handle_stalled_start(self) -> None:
        """Replace a member that votes but will not serve for seconds, unless a quorum needs its vote."""
        if self._configuration.has_majority(self._get_serving_clusters()):
            self._begin_task(Wait(), Phase.STOPPED)

    def handle_task_failure(self, error: str | None = None) -> None:
        self._task_error = error
        self._failure_count += 1
        self._begin_task(Wait(), Phase.STOPPED)

    def advance_time(self, seconds: float) -> None:
        duration = seconds / self._topology.failure_timeout_seconds
        self._task_duration += duration
        if self._round:
            self._round.advance_time(duration)
            if self._round.is_finished:
                if self._round.has_failed_request:
                    self._max_attempt_count = min(2 * self._max_attempt_count, MAX_BACKOFF_FACTOR)
                self._round = None
        serving_clusters = self._get_serving_clusters()
        self._update_pause_reason(duration, is_available=bool(serving_clusters))
        if isinstance(self.task, RunMember):
            self._check_member(self.task, set(serving_clusters.values()), duration)
        elif self.phase is Phase.STOPPED and serving_clusters and self._needs_ledger:
            self._request_registration(serving_clusters)
        is_recoverable = self.phase is Phase.STOPPED and not serving_clusters and self._can_coordinate()
        self._recoverable_duration = self._recoverable_duration + duration if is_recoverable else 0.0
        if is_recoverable and self._recoverable_duration > self._get_round_delay():
            self._begin_round()

    @property
    def pause_reason(self) -> str | None:
        """Why no recovery is possible, or else why this replica's member does not commit."""
        if self._blocked_reason or self._unavailable_duration < PAUSE_REASON_DELAY:
            return self._blocked_reason
        cause = f": {self._task_error}" if self._task_error else ""
        return f"the etcd member of {self.replica.name} is not serving{cause}"

    @property
    def _needs_ledger(self) -> bool:
        """False for a replica that only copies steps, and knows that."""
        return not self._is_admitted or self.replica.name in self._configuration.voters

    @property
    def stored_version(self) -> int:
        stored = self._stored_configuration
        return stored.version if stored.ledger_id == self.own_configuration.ledger_id else 0

    @property
    def _round_id(self) -> RoundId | None:
        return self.task.round_id if isinstance(self.task, Inspect) else None

    @property
    def _origin(self) -> GenerationOrigin | None:
        return self.task.origin if isinstance(self.task, Register | RunMember) else None

    @property
    def _backoff_factor(self) -> int:
        return min(1 << self._failure_count, MAX_BACKOFF_FACTOR)

    def _begin_task(self, task: Task, phase: Phase) -> None:
        self.task = task
        self.phase = phase
        self._nonce = next(self._nonces)
        self._report = None
        self._has_served = False
        self._task_duration = 0.0
        self._lag_duration = 0.0
        self._stall_duration = 0.0

    def _record_admission(self) -> None:
        if not self._is_admitted:
            self._is_admitted = self.own_configuration.has_replica(self.replica)
            self._select_configuration()

    def _reset_failures(self) -> None:
        self._failure_count = 0
        self._max_attempt_count = 1
        self._task_error = None
        self._unavailable_duration = 0.0

    def _select_configuration(self) -> None:
        """Follow the ledger to which most reachable replicas belong, since this disk may be empty or foreign.

        A round verifies the choice against its reports, so it affects only liveness.
        """
        others = (status for name, status in self._statuses.items() if name != self.replica.name)
        candidates = [self.own_configuration, *(status.configuration for status in others)]
        counts = Counter(candidate.ledger_id for candidate in candidates if candidate.ledger_id is not None)
        ledger_id = max(counts, key=counts.__getitem__, default=None)
        candidates = [candidate for candidate in candidates if candidate.ledger_id == ledger_id]
        self._configuration = max(candidates, key=lambda each: each.version).merge_topology(self._topology)
        # An old disk may name only replicas that were removed, so those of the file are polled at first too.
        replicas = (*(() if self._is_admitted else self._topology.replicas), *self._configuration.replicas)
        self.peers = {replica.name: replica for replica in replicas if replica.name != self.replica.name}
        for name in self._statuses.keys() - self.peers.keys() - {self.replica.name}:
            del self._statuses[name]

    def _start_generation(self, request: StartGeneration) -> None:
        name = self.replica.name
        self.handle_configuration(request.configuration)
        if self.own_configuration.version == 0:
            # The ledger adopts the voters that have its members, even if this replica's file has others.
            self.own_configuration = request.configuration.merge_topology(self._topology)
        if all(replica.name != name for replica in request.replicas):
            self._begin_task(Wait(), Phase.STOPPED)
            return
        seeded_replicas = request.replicas if request.seed_name == name else ()
        origin = GenerationOrigin(request.seed_position, zlib.crc32(request.round_id.nonce.encode()))
        member_id = derive_member_id(request.cluster_id, name)
        self._begin_task(RunMember(request.cluster_id, member_id, seeded_replicas, origin), Phase.RUNNING)

    def _join_round(self, request: JoinRound) -> None:
        is_current = request.nonce == self._nonce and request.round_id.generation > self._promised_generation
        if is_current and self.phase is not Phase.SERVING:
            self._promised_generation = request.round_id.generation
            self._begin_task(Inspect(request.round_id), Phase.STOPPED)

    def _get_voter_statuses(self) -> dict[str, Status]:
        return {
            name: self._statuses[name] for name in self._configuration.all_voters if name in self._statuses
        }

    def _get_stopped_names(self) -> list[str]:
        return [name for name, status in self._get_voter_statuses().items() if status.phase is Phase.STOPPED]

    def _is_quorum_lost(self) -> bool:
        stopped_names = self._get_stopped_names()
        return all(
            sum(name not in stopped_names for name in voters) < get_majority_size(voters)
            for voters in self._configuration.voter_sets
        )

    def _get_serving_clusters(self) -> dict[str, int]:
        """Return the cluster ID of each replica that commits, ignoring statuses that must be outdated."""
        if self._is_quorum_lost():
            return {}
        return {
            name: status.cluster_id
            for name, status in self._statuses.items()
            if status.phase is Phase.SERVING and status.cluster_id
        }

    def _check_member(self, task: RunMember, serving_cluster_ids: set[int], duration: float) -> None:
        is_lagging = self.phase is Phase.RUNNING and (bool(serving_cluster_ids) or not self._has_served)
        is_obsolete = is_lagging and bool(serving_cluster_ids) and task.cluster_id not in serving_cluster_ids
        # A lagging member may still be voting, so it is stopped only while a recovery would be possible.
        is_replaceable = self.phase is Phase.RUNNING and self._has_enough_participants()
        self._lag_duration = self._lag_duration + duration if is_replaceable and is_lagging else 0.0
        self._stall_duration = self._stall_duration + duration if is_replaceable else 0.0
        if (
            is_obsolete
            or self.replica.name not in self.own_configuration.all_voters
            or self._lag_duration > MEMBER_TIMEOUT * self._backoff_factor
            or self._stall_duration > OUTAGE_TIMEOUT * self._backoff_factor
        ):
            self.handle_task_failure()

    def _request_registration(self, serving_clusters: dict[str, int]) -> None:
        # Different delays keep two replicas from repeatedly interrupting each other's replacement.
        peers = self.peers
        stagger = 1 + sum(name < self.replica.name for name in peers) / (1 + len(peers))
        if self._failure_count and self._task_duration < RETRY_DELAY * self._backoff_factor * stagger:
            return
        # The member of a replica that is not a voter is about to be removed.
        names = sorted(serving_clusters.keys() & peers.keys() & set(self._configuration.voters))
        if not (names := names or sorted(serving_clusters.keys() & peers.keys())):
            return
        name = names[self._failure_count % len(names)]
        task = Register(
            peers[name],
            serving_clusters[name],
            is_address_known=self.replica in self._statuses[name].configuration.replicas,
            timeout_seconds=self._topology.failure_timeout_seconds * self._backoff_factor,
            origin=self._statuses[name].origin,
        )
        self._begin_task(task, Phase.REGISTERING)

    def _has_enough_participants(self) -> bool:
        return has_enough_participants(self._configuration, self._statuses)

    def _can_coordinate(self) -> bool:
        statuses = self._get_voter_statuses()
        has_coordinator = self._round or any(status.is_coordinating for status in statuses.values())
        is_voter = self.replica.name in statuses and self._configuration.has_replica(self.replica)
        return is_voter and self._has_enough_participants() and not has_coordinator

    def _get_round_delay(self) -> float:
        delay = ROUND_DELAY if self._is_quorum_lost() else STALL_TIMEOUT * self._backoff_factor
        rank = sum(name < self.replica.name for name in self._get_stopped_names())
        is_any_absent = not self._statuses.keys() >= set(self._configuration.all_voters)
        return delay + RANK_DELAY * rank + ABSENCE_DELAY * is_any_absent

    def _begin_round(self) -> None:
        self._failure_count += not self._is_quorum_lost()
        generation = 1 + max(status.promised_generation for status in self._statuses.values())
        nonces = {name: status.nonce for name, status in self._get_voter_statuses().items()}
        round_id = RoundId(generation, next(self._nonces))
        self._round = RecoveryRound(self._configuration, round_id, nonces, self._max_attempt_count)

    def _update_pause_reason(self, duration: float, *, is_available: bool) -> None:
        if self.phase is not Phase.SERVING and self._needs_ledger:
            self._unavailable_duration += duration
        self._outage_duration = 0.0 if is_available else self._outage_duration + duration
        if self._outage_duration < PAUSE_REASON_DELAY:
            self._blocked_reason = None
            return
        statuses = self._get_voter_statuses()
        reports = {name: status.report for name, status in statuses.items() if status.report}
        try:
            check_participants(self._configuration, statuses)
            # While reports are outstanding, the previous reason remains.
            if len(reports) == len(statuses):
                choose_seed(self._configuration, reports)
                self._blocked_reason = None
        except RecoveryBlockedError as error:
            self._blocked_reason = str(error)
