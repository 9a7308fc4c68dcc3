"""Messages between the orchestrator and workers. The orchestrator dials; tensors are raw float32 bytes.

A worker serves only the connection that delivered the highest StartEpoch. When that connection closes, the
worker discards its steps, so the orchestrator continues with a new epoch if the worker had any.

The model and the sums pass through a tree of workers in chunks; all other messages are sent directly.
"""

from dataclasses import dataclass

from msgspec import Struct

from guildhall.accounting.control import ControlState
from guildhall.accounting.events import Event, NodeDataChanged
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.records import ScoringSubset
from guildhall.accounting.skill_totals import MemberTotals
from guildhall.accounting.validation_draw import ValidationDraw


@dataclass(frozen=True)
class MomentTransition:
    """With the weights before and after a step, this determines the step's change of the second moment."""

    policy: TrainingPolicy
    learning_rate: float
    applied_sample_count: int
    batch_size: int


class StepKey(Struct, frozen=True, array_like=True):
    """Identifies one attempt at a step. An epoch begins each step at most once."""

    epoch: int
    step: int
    # Gradients are computed at model version step - staleness, which has this hash.
    traversed_sha256: str
    staleness: int = 0

    def overlaps_step(self, other: "StepKey") -> bool:
        """Return whether other is a different step that may be traversed at the same time."""
        distance = abs(self.step - other.step)
        return self.epoch == other.epoch and 0 < distance <= max(self.staleness, other.staleness)


class MemberPlan(Struct, frozen=True, array_like=True):
    """One member's part of the traversal plan."""

    member_id: str
    quota: int
    # The cursor of each of the member's nodes, in the order of Member.nodes.
    cursors: tuple[int, ...]
    # The member's totals after the parent step.
    skill_totals: MemberTotals = {}
    discount: int = 0


class RelayNode(Struct, frozen=True, array_like=True):
    """A worker, and the subtrees to which it forwards the model and whose sums it adds."""

    name: str
    children: tuple["RelayNode", ...]


class Message(Struct, frozen=True, tag=True):
    pass


class StartEpoch(Message, frozen=True):
    """Aborts all earlier steps. Accepted when epoch is at least the highest that the worker has seen."""

    epoch: int
    control: ControlState


class UpdateControl(Message, frozen=True):
    events: tuple[Event, ...]


class UpdateRoutes(Message, frozen=True):
    """Names, for every enrolled member, the workers to which its agents must stay connected."""

    routes: dict[str, tuple[str, ...]]


class StartStep(Message, frozen=True):
    """Takes effect once the traversed model has arrived. Answered by ShardUpdate and then ShardScores."""

    key: StepKey
    # Must equal the sequence of the worker's control state, which the step then pins.
    control_sequence: int
    learning_rate: float
    batch_size: int
    plans: tuple[MemberPlan, ...]
    scoring_subset: ScoringSubset | None = None
    validation_draw: ValidationDraw | None = None


class StartBroadcast(Message, frozen=True):
    """Precedes the ModelChunks of the parent of step key. Answered on the same connection by SumChunks."""

    key: StepKey
    children: tuple[RelayNode, ...]
    # The transition of the previous step. If None, the chunks of the second moment follow the weights.
    transition: MomentTransition | None
    weights_sha256: str


class ModelChunk(Message, frozen=True):
    key: StepKey
    index: int
    data: memoryview


class SumChunk(Message, frozen=True):
    """Part of the sum of the applied updates of the sender's subtree."""

    key: StepKey
    index: int
    data: memoryview


class EvaluateModel(Message, frozen=True):
    """Requests the validation loss of the model that step key produced. Answered by ModelLoss."""

    key: StepKey
    validation_set: str
    weights: memoryview
    draw: ValidationDraw | None
    # The pool and the draw from which to choose ModelLoss.next_subset, and its size.
    next_subset_request: tuple[str, ValidationDraw | None, int] | None


class WorkerStatus(Message, frozen=True):
    """Sent after StartEpoch and whenever a field changes."""

    epoch: int
    agent_count: int
    # Members with at least one connected node whose certificate and data match the control state.
    ready_member_ids: frozenset[str]
    # Connected nodes whose data differs from the control state. The orchestrator appends these changes.
    data_changes: tuple[NodeDataChanged, ...]
    # The workers to which this one has a relay connection.
    peer_names: frozenset[str] = frozenset()
    # The region of each connected member whose agents name one.
    member_regions: dict[str, str] = {}
    # See Backend.description.
    backend: str = ""


class ShardUpdate(Message, frozen=True):
    key: StepKey
    # ENTRY_DTYPE rows in plan order, uncompressed, with score and worker_index left at 0.
    entries: bytes
    # The concatenated sketches of the applied updates.
    sketches: bytes = b""


class ShardScores(Message, frozen=True):
    key: StepKey
    # The score of every applied entry of the shard, by member index.
    scores: dict[int, int]
    # Has the same keys in a step with a draw; see StepRecord.half_differences.
    half_differences: dict[int, float] = {}


class ModelLoss(Message, frozen=True):
    key: StepKey
    validation_loss: float
    # Under sampled scoring: a subset for a later step, drawn according to this model's per-sample losses.
    next_subset: ScoringSubset | None = None
    validation_sketches: bytes = b""


class ShardFailed(Message, frozen=True):
    """The worker cannot complete its part of step key."""

    key: StepKey
    reason: str
    # Set if the cause is the lost connection to this child.
    child_name: str | None = None


OrchestratorMessage = (
    StartEpoch | UpdateControl | UpdateRoutes | StartBroadcast | ModelChunk | StartStep | EvaluateModel
)
WorkerMessage = WorkerStatus | SumChunk | ShardUpdate | ShardScores | ModelLoss | ShardFailed
PeerMessage = StartBroadcast | ModelChunk | SumChunk
