"""Messages between workers. Each is identified by its topic and its sender, so their order is irrelevant."""

from typing import NamedTuple

from guildhall.accounting.entries import Reason
from guildhall.accounting.steps.member_counts import MemberDemand
from guildhall.accounting.steps.noise_floor import NoiseTerms
from guildhall.wire.step_messages import Message


class Topic(NamedTuple):
    epoch: int
    step: int
    name: str


class SharedDescriptor(NamedTuple):
    """A file descriptor of another process on the same machine. inode detects a reused pid or number."""

    pid: int
    number: int
    inode: int


class Handle(NamedTuple):
    """A slot of shared memory. It is valid while the slot's header contains token."""

    segment: SharedDescriptor
    offset: int
    token: int
    # In bytes. The slot has a pickle followed by its arrays, or one float32 vector if pickle_size is 0.
    pickle_size: int
    array_sizes: tuple[int, ...]


class SharedValue(Message, frozen=True):
    """Passes a value to a worker on the same host."""

    topic: Topic
    handle: Handle


class VectorSlice(Message, frozen=True):
    """A term of a sum, or the sum itself. The collective adds counts along with data."""

    topic: Topic
    counts: tuple[int, ...]
    data: memoryview


class ProbeEvaluation(Message, frozen=True):
    """A ProbeResult for the other hosts of a group. sample_losses is empty if the evaluation failed."""

    topic: Topic
    # The description of the backend whose float32 passes have logit_error.
    backend: str
    # Of float64.
    sample_losses: bytes = b""
    # The fields of the gradient's QuantizedVector.
    level_size: float = 0.0
    levels: bytes = b""
    outlier_indexes: bytes = b""
    outlier_values: bytes = b""
    gradient_norm: float = 0.0
    gradient_error: float = 0.0
    logit_error: float = 0.0
    # Of float64.
    head: bytes = b""


class NoisyUpdate(NamedTuple):
    """An update with noise that has passed its rules."""

    member_index: int
    terms: NoiseTerms
    demand: MemberDemand
    # None if the update is protected.
    noise_seed: bytes | None


class NoiseReport(Message, frozen=True):
    """See worker.noise_exchange."""

    topic: Topic
    updates: tuple[NoisyUpdate, ...]


class ShareSum(Message, frozen=True):
    """Follows a coordinator's NoiseReport in a step with a session key."""

    topic: Topic
    # Of int32: the sum of the shares of its host's reported updates, in step units.
    data: memoryview


class ReleaseOutcome(Message, frozen=True):
    topic: Topic
    # By member index. Empty if the step applies every reported update.
    skip_reasons: dict[int, Reason]
    # Without skip_reasons: the rows of ReleasedSum.products for the receiver's members.
    products: bytes = b""


PeerMessage = SharedValue | VectorSlice | ProbeEvaluation | NoiseReport | ShareSum | ReleaseOutcome
