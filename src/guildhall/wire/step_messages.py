"""Messages between the orchestrator and workers. The orchestrator dials. No message contains a tensor.

A worker serves only the connection that delivered the highest StartEpoch. The order within an epoch is
StartEpoch, StartTraining and AssignMembers, and then for each step StartStep, ShardUpdate, ShardScores,
StoreSteps and StoreResult. The failure of any worker in StartTraining ends the epoch.
"""

from typing import Self

import zstandard
from msgspec import Struct, msgpack

from guildhall.accounting.control.events import Event, NodeDataChanged
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.records import Head, ScoringSubset, StepRecord, SupplementaryNoise, compute_sha256
from guildhall.accounting.steps.held_out_loss import HeldOutLoss
from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.accounting.steps.standings import LabelControls
from guildhall.accounting.steps.validation_draw import DrawnRows, ValidationDraw
from guildhall.config.cluster import ClusterConfiguration


class StepKey(Struct, frozen=True, array_like=True):
    """Identifies one attempt at a step. An epoch begins each step at most once."""

    epoch: int
    step: int


class SessionKey(Struct, frozen=True, array_like=True):
    """The X25519 key of one custodian process, signed by the custodian's authority."""

    public_key: bytes
    signature: bytes


class HostLayout(Struct, frozen=True, array_like=True):
    """Workers that share memory. The first is their coordinator."""

    worker_names: tuple[str, ...]
    region: str = ""


class MemberState(Struct, frozen=True, array_like=True):
    """What a worker needs to take over a member. It advances these values itself from then on."""

    member_id: str
    # By node index. A missing node has cursor 0.
    cursors: dict[int, int]
    skill_totals: MemberTotals = {}
    # The node that supplied the parent step's visit, if there was one.
    node_index: int | None = None


class StepDraft(Struct, frozen=True):
    """A scored step without its tensors. chain_records completes the record."""

    record: StepRecord
    # An encoded Checkpoint with an empty second moment, if the step stores a checkpoint.
    planner_checkpoint: bytes | None


class Message(Struct, frozen=True, tag=True):
    pass


class StartEpoch(Message, frozen=True):
    """Aborts all earlier steps. Accepted when epoch is at least the highest that the worker has seen."""

    epoch: int
    # It can have megabytes, so it is sent only on a new connection, and after ControlMissing.
    control: ControlState | None = None
    # Otherwise these are the events after the committed steps, and the hash_control of their result.
    events: tuple[Event, ...] = ()
    control_sha256: str = ""


class UpdateConfiguration(Message, frozen=True):
    """Sent by a standby too, and outside an epoch."""

    configuration: ClusterConfiguration


class UpdateControl(Message, frozen=True):
    events: tuple[Event, ...]


class UpdateRoutes(Message, frozen=True):
    """Names, for every enrolled member, the workers to which its agents must stay connected."""

    # Compressed, because every worker receives all of them in every epoch.
    data: bytes

    @classmethod
    def encode_routes(cls, routes: dict[str, tuple[str, ...]]) -> Self:
        return cls(zstandard.compress(msgpack.encode(routes)))

    def decode_routes(self) -> dict[str, tuple[str, ...]]:
        return msgpack.decode(zstandard.decompress(self.data), type=dict[str, tuple[str, ...]])


class UpdateDemands(Message, frozen=True):
    """The latest reports of all members' nodes, with which a worker answers a preflight."""

    # Of little-endian uint16. For each member index, the lowest min_member_count of its nodes with
    # "protected", and of those with "operator". 0 if it has none, and 1 until one of its nodes is ready.
    minimums: bytes


class StartTraining(Message, frozen=True):
    """Fixes the workers of the epoch, and the committed model from which they start."""

    hosts: tuple[HostLayout, ...]
    head: Head
    # The epoch of the last step below head.
    head_epoch: int


class AssignMembers(Message, frozen=True):
    """Replaces the worker's members from first_step on. The states are those after its parent."""

    first_step: int
    # In member index order.
    members: tuple[MemberState, ...]


class StartStep(Message, frozen=True):
    """One worker's part of the plan of a step. It may arrive before the parent model exists."""

    key: StepKey
    # Must equal the sequence of the worker's control state, which the step then pins.
    control_sequence: int
    committed_version: int
    learning_rate: float
    validation_draw: ValidationDraw | None
    batch_size: int
    # The median of the members' visit durations, or 0 if the leader has measured none.
    typical_visit_seconds: float
    # These are by member index, and cover the worker's members and those in late_steps.
    # A reason is Reason.NONE if the step visits the member.
    reasons: dict[int, int] = {}
    quotas: dict[int, int] = {}
    discounts: dict[int, int] = {}
    period_exponents: dict[int, int] = {}
    # Whether the member's visit is local.
    local_flags: dict[int, bool] = {}
    # How long the member's visit is expected to take, or 0 if that is unknown.
    visit_seconds: dict[int, float] = {}
    # The member's round trip, transfers included, or infinity if that is unknown.
    round_trip_seconds: dict[int, float] = {}
    # At most how many samples the member's node processes per step of its period, its own probes included.
    visit_sizes: dict[int, int] = {}
    # For a coordinator: the skills of its host's visited members, and those whose probes hosts exchange.
    host_skills: tuple[str, ...] = ()
    common_skills: tuple[str, ...] = ()
    # At most how many members the step applies with noise, and with shares. A node is visited only if that
    # reaches its min_member_count. The workers run a NoiseExchange unless noisy_member_count is 0.
    noisy_member_count: int = 0
    protected_member_count: int = 0
    # Set unless protected_member_count is 0.
    session_key: SessionKey | None = None
    has_custodian: bool = False
    # The size for which typical_visit_seconds holds, or 0 if that is unknown.
    typical_visit_size: float = 0.0
    # Whether updates are scored before they are summed. One whose loss is undefined is then invalid.
    scores_first: bool = False
    # See StepRecord.
    has_rotated_quotas: bool = False
    head_factors: tuple[float, ...] = ()
    # By member index; empty if all are 0. See the entries' column norm_discount.
    norm_discounts: dict[int, int] = {}
    # See scheduling.deadlines. 0 if the step has no grace period.
    grace_fraction: float = 0.0
    # The silence timeout is the longer of this, and of this fraction of the worker's min_deadline_seconds.
    silence_seconds: float = 0.0
    silence_fraction: float = 1.0
    # By the index of a member whose route has the worker: the step in which it was late. It appears once.
    late_steps: dict[int, int] = {}


class CloseStep(Message, frozen=True):
    """Skips the visits of the step that are overdue."""

    key: StepKey


class StoreSteps(Message, frozen=True):
    epoch: int
    request_id: int
    # The committed head that drafts extend.
    head: Head
    drafts: tuple[StepDraft, ...]


class WorkerStatus(Message, frozen=True):
    """Sent after StartEpoch, and whenever a field changes."""

    epoch: int
    agent_count: int
    # Members with at least one connected node whose certificate and data match the control state.
    ready_member_ids: frozenset[str]
    # Connected nodes whose data differs from the control state. The orchestrator appends these changes.
    data_changes: tuple[NodeDataChanged, ...]
    # The region of each connected member whose agents name one.
    member_regions: dict[str, str] = {}
    # See Backend.description.
    backend: str = ""
    # See get_sharing_domain.
    sharing_domain: str = ""
    # The latest earlier epoch in which this process trained, or 0.
    trained_epoch: int = 0
    # Whether it is still loading the assets that its first step needs.
    is_loading: bool = False
    # The workers to which it has lost its connection, and has not connected again.
    unreachable_peers: frozenset[str] = frozenset()
    # The ready members whose ready nodes all need noise.
    noisy_member_ids: frozenset[str] = frozenset()
    # By member_id, the lowest min_member_count of its ready nodes with "protected", and with "operator".
    protected_minimums: dict[str, int] = {}
    operator_minimums: dict[str, int] = {}
    # Of the custodian processes that it can use, in order of preference.
    session_keys: tuple[SessionKey, ...] = ()
    # Whether no custodian process answers it. One that answers may still be unusable after a late result.
    is_custodian_unreachable: bool = False
    # See Manifest.precise_output.
    precise_output: tuple[float, ...] = ()
    # Of the connected agents, each of which connects to several workers.
    node_indexes: frozenset[int] = frozenset()
    # The member_id, node_id and serial of each presented certificate that a restore has lost.
    lost_certificates: tuple[tuple[str, str, str], ...] = ()


class ShardProgress(Message, frozen=True):
    """Sent in a step with a grace period, whenever all of the worker's unfinished visits are overdue."""

    key: StepKey
    completed_count: int
    overdue_count: int


class ShardUpdate(Message, frozen=True):
    key: StepKey
    # Uncompressed ENTRY_DTYPE rows in the order of AssignMembers, with the columns that a worker determines.
    entries: bytes
    # The concatenated sketches of the applied updates.
    sketches: bytes
    # For each entry, the time until its visit completed or timed out; 0 if neither occurred.
    visit_seconds: tuple[float, ...]
    # For each entry, the time that the visit's first request and reply spent between the hosts, or 0.
    # It is doubled for a node that cannot run a local visit.
    round_trip_seconds: tuple[float, ...]
    # The worker's CPU time since its previous ShardUpdate.
    cpu_seconds: float
    # See StepRecord. Only the epoch's first worker sets it.
    supplementary_noise: tuple[SupplementaryNoise, ...] = ()
    # Since its previous ShardUpdate, the most by which a usable node's ping exceeded its shortest ones.
    pong_delay_seconds: float = 0.0
    # The visited nodes that have answered a ping within NEAR_PING_SECONDS in that time.
    near_node_indexes: tuple[int, ...] = ()
    # The visited nodes that have completed a slow transfer in that time.
    transfer_node_indexes: tuple[int, ...] = ()
    # The indexes of the tasks of which an applied update has samples, or may have if it is protected.
    supplied_tasks: tuple[int, ...] = ()


class HostResult(Struct, frozen=True):
    """What a coordinator adds to its scores. All hosts must report the same digest, rows and subset."""

    # Of the model that the step produced.
    weights_sha256: str
    scoring_subset: ScoringSubset | None
    # The hosts supply these in round-robin order.
    held_out_loss: HeldOutLoss | None = None
    validation_sketches: bytes = b""
    # See StepRecord.
    drawn_rows: DrawnRows | None = None
    # The hosts supply these in round-robin order too.
    label_controls: tuple[LabelControls, ...] = ()


class ShardScores(Message, frozen=True):
    key: StepKey
    # The score of every applied entry of the shard, by member index.
    scores: dict[int, int]
    # Empty, or has the same keys; see StepRecord.half_differences.
    half_differences: dict[int, float] = {}
    host_result: HostResult | None = None


class EpochFailed(Message, frozen=True):
    """The worker has stopped training in epoch. It can still store the steps that it has completed."""

    epoch: int
    reason: str
    # Set if the cause is the lost connection to this worker.
    peer_name: str | None = None
    is_loss_undefined: bool = False


class ControlMissing(Message, frozen=True):
    """The worker has ignored a StartEpoch, because it cannot derive its control state."""

    epoch: int


class LeaderLost(Message, frozen=True):
    """Sent to the other orchestrators when the connection of the leader of epoch has closed."""

    epoch: int


class MeasuredVisits(Message, frozen=True):
    """The leader sends this to one worker, which forwards it to the standbys. See orchestrator.standby."""

    rows: bytes
    pong_delay_seconds: float
    step_seconds: float | None


class StoreResult(Message, frozen=True):
    epoch: int
    request_id: int
    # Of the acknowledging replicas, by name.
    incarnations: dict[str, int] = {}
    # For each draft.
    checkpoint_digests: tuple[str | None, ...] = ()
    # Of the last stored record.
    head_hash: str = ""
    # See rpc.get_error_name. None on success.
    error_name: str | None = None
    error_message: str = ""


def hash_control(control: ControlState) -> str:
    """A sequence does not identify a state, because a restore reuses sequences."""
    return compute_sha256(msgpack.encode(control))


TrainingMessage = AssignMembers | StartStep | CloseStep
OrchestratorMessage = (
    UpdateConfiguration
    | StartEpoch
    | UpdateControl
    | UpdateRoutes
    | UpdateDemands
    | StartTraining
    | TrainingMessage
    | StoreSteps
    | MeasuredVisits
)
WorkerMessage = (
    WorkerStatus
    | ShardProgress
    | ShardUpdate
    | ShardScores
    | EpochFailed
    | ControlMissing
    | LeaderLost
    | MeasuredVisits
    | StoreResult
)
