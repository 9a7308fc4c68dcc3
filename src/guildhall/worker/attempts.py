"""The use of one node for a visit, with one type for each kind of visit. No I/O."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, ClassVar

from msgspec import Struct

from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.accounting.control.state import Member, Node
from guildhall.accounting.manifest import VisitCodec
from guildhall.config import Disclosure
from guildhall.formats.entries import Codec
from guildhall.wire.agent_messages import (
    ConsentingReply,
    ForwardReply,
    Hello,
    LocalReply,
    ProtectedReply,
    VisitIdentity,
    VisitKey,
)
from guildhall.worker.sessions import AgentSession


class VisitRequest(Struct, frozen=True):
    """What all attempts of a visit ask for. member has the profile that the step pinned."""

    identity: VisitIdentity
    member: Member
    quota: int
    period: int
    node_order_seed: int
    # See count_order_visits.
    order_index: int
    remaining_visit_count: int
    permutation_seed: int
    dropout_seed: int
    profile: ClaimedProfile
    excluded_tasks: tuple[int, ...]
    prefers_local_visit: bool
    # Any range of a node may contain unlabelled text, whose masked tokens must stay there.
    requires_local_visit: bool
    # See StartStep.
    noisy_member_count: int
    protected_member_count: int
    has_custodian: bool


@dataclass(eq=False, slots=True)
class _Attempt:
    request: VisitRequest
    key: VisitKey
    node: Node
    session: AgentSession
    sample_start: int
    sample_count: int
    # Of the unanswered request; infinite while the worker runs the trunk.
    request_time: float
    # The nodes among which node was chosen; see FallbackLimiter.
    candidates: Sequence[Node] = ()
    is_hedged: bool = False
    ping_time: float = 0.0
    # See ShardUpdate.
    round_trip_seconds: float = 0.0
    # The samples that the node used. Only an exclusion makes them fewer than sample_count.
    row_count: int = 0

    @property
    def disclosure(self) -> Disclosure:
        return self.session.hello.disclosure

    def list_request_fields(self) -> tuple[VisitKey, int, int, int, int, int, ClaimedProfile]:
        """Return the fields of FirstRequest."""
        request = self.request
        seeds = request.permutation_seed, request.dropout_seed
        return self.key, *seeds, self.node.index, self.sample_start, self.sample_count, request.profile


@dataclass(eq=False, slots=True)
class ConsentingAttempt(_Attempt):
    """The worker runs the trunk on reply, and builds the update. Each field is unset until it is known."""

    # That of the request.
    codec: VisitCodec = "float32"
    reply: ConsentingReply = field(init=False)
    # The driver's result of the TrunkJob.
    trunk_result: Any = field(init=False)
    # That of the LocalReply or the BackwardReply.
    gradient: memoryview = field(init=False)


@dataclass(eq=False, slots=True)
class SplitAttempt(ConsentingAttempt):
    """Passes through ForwardReply, TrunkJob, BackwardRequest and BackwardReply."""

    reply_type: ClassVar[type[ForwardReply]] = ForwardReply
    awaits_gradient: bool = False


@dataclass(eq=False, slots=True)
class LocalAttempt(ConsentingAttempt):
    """Ends with the TrunkJob, because its LocalReply has the gradient."""

    reply_type: ClassVar[type[LocalReply]] = LocalReply


@dataclass(eq=False, slots=True)
class ShareAttempt(_Attempt):
    """Ends with the node's verdict."""

    reply_type: ClassVar[type[ProtectedReply]] = ProtectedReply
    reply: ProtectedReply = field(init=False)
    is_repeated: bool = False


Attempt = SplitAttempt | LocalAttempt | ShareAttempt


def get_entry_codec(attempt: Attempt) -> Codec:
    if isinstance(attempt, ShareAttempt):
        return Codec.INT16_SHARES
    if attempt.codec == "float32":
        return Codec.FLOAT32
    return Codec.INT8_LOCAL if isinstance(attempt, LocalAttempt) else Codec.INT8_SPLIT


def choose_attempt_type(request: VisitRequest, hello: Hello) -> type[Attempt]:
    if hello.disclosure == Disclosure.PROTECTED:
        return ShareAttempt
    is_local = request.requires_local_visit or (request.prefers_local_visit and hello.can_run_trunk)
    return LocalAttempt if is_local else SplitAttempt
