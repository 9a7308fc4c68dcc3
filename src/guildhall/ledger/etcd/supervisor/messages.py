"""Messages between supervisors on guard_port. Every request is idempotent and answered with a Status."""

from enum import Enum

from msgspec import Struct

from guildhall.config import ReplicaEndpoint
from guildhall.config.cluster import ClusterConfiguration
from guildhall.ledger.etcd.supervisor.commit_position import CommitPosition, GenerationOrigin
from guildhall.ledger.etcd.supervisor.generations import LogPosition


class RoundId(Struct, frozen=True):
    """Identifies a recovery round. nonce is never reused, not even by a coordinator with an old disk."""

    generation: int
    nonce: str


class Report(Struct, frozen=True):
    """What a replica found on its disk after it stopped its member."""

    # None if the data is absent or corrupt.
    position: LogPosition | None
    # None if the round's generation is durably promised and the replica can run a new member.
    storage_error: str | None = None
    # The sum of all keys' mod_revision at each of the latest revisions; the highest is that at position.
    # Corruption that hides a record passes the checksums, but lowers the sums. Empty for a short log, which
    # determines the database alone.
    revision_sums: dict[int, int] = {}
    # The log's last index in each term since its snapshot.
    last_indexes: dict[int, int] = {}
    # Whether the log ends in an incomplete record. Damage to the last records can have the same form.
    is_torn: bool = False
    # Whether a release before 0.4.0 wrote the log.
    is_from_earlier_release: bool = False
    # Bootstrap.digest if position is of generation 0.
    bootstrap_digest: int | None = None
    # The latest commit that the replica has observed, even if its log is lost.
    commit_position: CommitPosition | None = None
    # Whether position is None because the replica was added to the ledger and has not voted yet.
    is_new: bool = False


class Phase(Enum):
    STOPPED = "stopped"
    REGISTERING = "registering"
    # The member runs, but its latest probe did not commit.
    RUNNING = "running"
    SERVING = "serving"


class Status(Struct, frozen=True, kw_only=True):
    # Changes whenever the supervisor restarts or begins another task.
    nonce: str
    phase: Phase
    # The cluster of the running member.
    cluster_id: int | None
    promised_generation: int
    # The round for which the member is stopped, and its report once that is ready.
    round_id: RoundId | None
    report: Report | None
    is_coordinating: bool
    # The latest one of this replica's own ledger, and the version that its disk holds.
    configuration: ClusterConfiguration
    stored_version: int = 0
    # That of cluster_id.
    origin: GenerationOrigin | None = None


class GetStatus(Struct, frozen=True, tag=True):
    pass


class JoinRound(Struct, frozen=True, tag=True):
    """Stop the member and prepare a report. Ignored unless nonce is the recipient's current one."""

    round_id: RoundId
    nonce: str


class AssignLedgerId(Struct, frozen=True, tag=True):
    """Store ledger_id in the bootstrap and report again. Sent once all replicas have reported a bootstrap."""

    round_id: RoundId
    ledger_id: int


class ConfirmRound(Struct, frozen=True, tag=True):
    """Has no effect. It is sent only after all reports arrived, so its response is known to be later."""

    round_id: RoundId


class StartGeneration(Struct, frozen=True, tag=True):
    """Start the members of cluster_id: seed_name with its log, and the other replicas with an empty one."""

    round_id: RoundId
    cluster_id: int
    seed_name: str
    configuration: ClusterConfiguration
    seed_position: LogPosition

    @property
    def replicas(self) -> tuple[ReplicaEndpoint, ...]:
        """A seed that is only a joint voter is one further member, which the others then remove."""
        return self.configuration.select_replicas((*self.configuration.voters, self.seed_name))


GuardRequest = GetStatus | JoinRound | AssignLedgerId | ConfirmRound | StartGeneration
