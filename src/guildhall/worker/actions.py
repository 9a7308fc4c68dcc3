"""What the worker's state machines ask their driver to do."""

from collections.abc import Hashable
from dataclasses import dataclass

from guildhall.accounting.control import Member
from guildhall.accounting.records import ScoringSubset
from guildhall.accounting.skill_totals import MemberTotals
from guildhall.accounting.validation_draw import ValidationDraw
from guildhall.formats.weights import Vector
from guildhall.formats.wire.agent_messages import ForwardReply
from guildhall.formats.wire.step_messages import Message, StepKey
from guildhall.learning.contribution import UpdateParameters

# The driver's handle for one connection.
Link = Hashable


@dataclass(frozen=True, eq=False)
class StepContext(UpdateParameters):
    """Everything that a step pinned when it began, with its traversed model or with its parent model."""

    key: StepKey
    weights: Vector
    weights_sha256: str
    scoring_subset: ScoringSubset | None
    validation_draw: ValidationDraw | None = None


@dataclass(frozen=True, eq=False)
class Visit:
    """One attempt to obtain a member's gradient from one of its nodes."""

    step: StepContext
    member: Member
    attempt: int
    node_index: int
    sample_start: int
    sample_count: int
    dropout_seed: int


@dataclass(frozen=True)
class Send:
    link: Link
    message: Message


@dataclass(frozen=True)
class Reject:
    """Send a Rejection to the agent, then close its connection."""

    link: Link
    reason: str


@dataclass(frozen=True)
class Close:
    """Close the superseded connection of an orchestrator or a relay peer."""

    link: Link


@dataclass(frozen=True, eq=False)
class TrunkJob:
    """Validate reply and run the trunk on it. The result goes to WorkerCore.handle_trunk_result."""

    visit: Visit
    reply: ForwardReply
    # The number of samples that reply must have.
    row_count: int


@dataclass(frozen=True, eq=False)
class TrunkResult:
    cut_gradient: Vector
    # Has the length of the whole parameter vector; the encoder's gradient is added to its prefix.
    trunk_gradient: Vector
    sketches: bytes = b""


@dataclass(frozen=True, eq=False)
class FilterJob:
    """Build the visit's update and evaluate the rules. The result goes to WorkerCore.handle_filter_result."""

    visit: Visit
    trunk_gradient: Vector
    encoder_gradient: memoryview
    # The tasks of the ForwardReply on which the trunk ran.
    tasks: memoryview
    skill_totals: MemberTotals
    discount: int
    sketches: bytes


@dataclass(frozen=True, eq=False)
class LossJob:
    """Compute the validation loss at weights + update. The result goes to WorkerCore.handle_loss."""

    key: StepKey
    validation_set: str
    weights: Vector
    update: Vector | None = None
    # When set, the loss is an estimate whose difference from the loss without an update is unbiased.
    subset: ScoringSubset | None = None
    # Identifies weights in the host cache, which a ModelLossJob does not use.
    weights_sha256: str = ""
    draw: ValidationDraw | None = None


class HalfDifferenceJob(LossJob):
    """Its result is the half difference of update instead of a loss."""


@dataclass(frozen=True, eq=False, kw_only=True)
class ModelLossJob(LossJob):
    """A LossJob for the model that step key produced. See EvaluateModel."""

    seed: int
    validation_pool: str
    next_subset_request: tuple[str, ValidationDraw | None, int] | None


@dataclass(frozen=True)
class PrepareSkills:
    """The step's filter jobs will need these skills."""

    step: StepContext
    skills: frozenset[str]


@dataclass(frozen=True)
class CancelJobs:
    """The results of all earlier jobs would be discarded."""


Action = Send | Reject | Close | TrunkJob | FilterJob | LossJob | PrepareSkills | CancelJobs
