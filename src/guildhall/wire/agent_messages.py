"""Messages between an agent and a worker. The agent dials; tensors are raw little-endian bytes.

A visit is one of three kinds. Its first request can also be answered by EmptyReply, and any by VisitFailed.

    split:      ForwardRequest, ForwardReply, BackwardRequest, BackwardReply
    local:      LocalRequest, LocalReply
    protected:  ShareRequest, and ShareReply, VetoReply or InputsMissing; see also model_messages

No message names a member or node: the worker takes both from the agent's certificate.
"""

from typing import Annotated, ClassVar

from msgspec import Meta, Struct

from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.accounting.control.events import ReportedTokenCount, SampleCount
from guildhall.accounting.manifest import ReferenceOutput, VisitCodec
from guildhall.accounting.profiles import MAX_MARGIN_EXPONENT, MAX_RULE_COUNT
from guildhall.config import Disclosure, Endpoint, MemberCount, Region
from guildhall.formats.entries import NOISE_NONCE_BYTES
from guildhall.wire.model_messages import ModelDigest, ModelUpdate, ProbeGradient
from guildhall.wire.step_messages import Message, SessionKey
from guildhall.wire.trial_messages import TrialMeasurement, TrialQuery

# An agent and a worker must have the same version, which MESSAGE_RELEASE introduced. Every field that is
# added to Hello or Route needs a default, so that the receiver can name a mismatch.
MESSAGE_VERSION = 6
MESSAGE_RELEASE = "0.6.0"
# Long, because thousands of connections carry heartbeats and visit timers detect failures sooner.
AGENT_IDLE_TIMEOUT_SECONDS = 40.0
Digest = Annotated[str, Meta(max_length=128, pattern=r"^[0-9A-Za-z:._-]*\Z")]
# A finite duration or monotonic time.
Seconds = Annotated[float, Meta(ge=0, le=1e12)]
Pem = Annotated[str, Meta(max_length=4096)]
SealedSeed = Annotated[bytes, Meta(max_length=256)]
NoiseNonce = Annotated[bytes, Meta(min_length=NOISE_NONCE_BYTES, max_length=NOISE_NONCE_BYTES)]
# The ranges of the entry columns measurement and skill_gains.
Measurement = Annotated[float, Meta(ge=-3e38, le=3e38)]
SkillGain = Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)]
MarginExponent = Annotated[int, Meta(ge=0, le=MAX_MARGIN_EXPONENT)]


class VisitIdentity(Struct, frozen=True, array_like=True):
    epoch: int
    step: int


class VisitKey(Struct, frozen=True, array_like=True):
    identity: VisitIdentity
    attempt: int


class NoiseSeed(Struct, frozen=True, array_like=True):
    """The entry records nonce. Only the node's noise key derives seed from it."""

    nonce: NoiseNonce
    seed: Annotated[bytes, Meta(min_length=32, max_length=32)]


class Hello(Message, frozen=True):
    """The agent's first message. Answered by Route or Rejection."""

    model_digest: Digest
    sample_count: SampleCount
    dataset_digest: Digest
    reference_output: ReferenceOutput = ()
    # Asks only for the answer: the worker opens no session, so a running agent keeps its own.
    is_preflight: bool = False
    region: Region = ""
    # Whether the agent accepts a LocalRequest. False above MAX_LOCAL_TRUNK_PARAMETERS.
    can_run_trunk: bool = False
    # A protected node answers only ShareRequest, and any other node never does.
    disclosure: Disclosure = Disclosure.OPERATOR
    precise_output: ReferenceOutput = ()
    # Of the rows as the files store them, which no model changes. Empty while indexing or without files.
    source_digest: Digest = ""
    # See AgentConfig.
    min_member_count: MemberCount = 1
    message_version: int = 0
    allows_trials: bool = False
    # See NodeDataChanged.
    mean_token_count: ReportedTokenCount = 0
    # For trials; see FileDataset.measure_unnamed_fractions. A protected node keeps them to itself.
    unnamed_fractions: Annotated[dict[int, Annotated[float, Meta(ge=0, le=1)]], Meta(max_length=1024)] = {}


class SignedRenewal(Struct, frozen=True):
    """The request for a new key's certificate, signed with the key of the current certificate."""

    certificate_pem: Pem
    csr_pem: Pem
    signature: Annotated[bytes, Meta(max_length=128)]


class RenewCertificate(Message, frozen=True):
    """Replaces Hello on a connection of its own. Answered by CertificateRenewed or Rejection."""

    renewal: SignedRenewal


class CertificateRenewed(Message, frozen=True):
    certificate_pem: Pem


class FirstReply(Message, frozen=True, kw_only=True):
    """The answer to a FirstRequest."""

    # From the request's arrival on the host until this reply. The worker takes the rest for distance.
    busy_seconds: Seconds = 0.0


class EmptyReply(FirstReply, frozen=True):
    """The profile excludes every requested sample."""

    visit: VisitKey
    row_count: ClassVar[int] = 0


class HashedReply(FirstReply, frozen=True, kw_only=True):
    # The result of hash_texts for the labelled samples. If it is empty, similar samples count as repeats.
    text_hashes: bytes = b""


class ConsentingReply(HashedReply, frozen=True):
    """An int32 task index per sample. Per labelled sample: float32 activations and an int32 label index."""

    visit: VisitKey
    activations: memoryview
    tasks: memoryview
    labels: memoryview
    # Set by a node with disclosure="operator". The worker adds the noise to the update.
    noise: NoiseSeed | None

    @property
    def row_count(self) -> int:
        return self.tasks.nbytes // 4


class ForwardReply(ConsentingReply, frozen=True):
    pass


class LocalReply(ConsentingReply, frozen=True):
    # The encoder's gradient. With an unlabelled sample, the trunk's follows: the worker cannot compute it.
    gradient: memoryview


class BackwardReply(Message, frozen=True):
    visit: VisitKey
    # The encoder's.
    gradient: memoryview


class ProtectedReply(FirstReply, frozen=True):
    visit: VisitKey
    # The samples that no rule excluded.
    row_count: Annotated[int, Meta(ge=0)]
    # See NoiseSeed.
    noise_nonce: NoiseNonce


class ShareReply(ProtectedReply, frozen=True):
    """An update that has passed the node's rules, as two shares."""

    skill_gains: Annotated[tuple[SkillGain, ...], Meta(max_length=MAX_RULE_COUNT)]
    # Of int16; see codecs.shares.
    share: memoryview
    # The seeds of the mask and the noise, for the custodian process with the request's session_key.
    sealed_seed: SealedSeed
    margin_exponent: MarginExponent = 0


class VetoReply(ProtectedReply, frozen=True):
    """The rule that vetoed the update with measurement, or that could not be evaluated if that is None."""

    rule_index: Annotated[int, Meta(ge=0)]
    measurement: Measurement | None
    margin_exponent: MarginExponent = 0


class VisitFailed(Message, frozen=True):
    """The agent cannot complete the visit. The cause stays in the agent's log."""

    visit: VisitKey
    # Whether the cause is a ProfileRefusedError.
    is_refusal: bool = False


class InputsMissing(Message, frozen=True):
    """The node has no intact copy of the ShareRequest's model, or lacks the samples of one of its probes."""

    visit: VisitKey


class Pong(Message, frozen=True):
    send_time: Seconds


class Receiving(Message, frozen=True):
    """Repeated while frames reach the agent slowly. A Ping waits behind them."""


class Route(Message, frozen=True, omit_defaults=True):
    """The workers to stay connected to. Empty while the worker does not know them."""

    workers: tuple[Endpoint, ...]
    # Only in the answer to a preflight: the keys of the custodian processes that the worker is connected to.
    session_keys: tuple[SessionKey, ...] | None = None
    # Only in the answer to an agent's Hello: the workers to try once those of the route are gone.
    all_workers: tuple[Endpoint, ...] = ()
    # Only in the answer to a Hello.
    message_version: int = 0
    # Only in the answer to a preflight: what the next visit would claim.
    profile: ClaimedProfile | None = None


class Rejection(Message, frozen=True):
    reason: str


class FirstRequest(Message, frozen=True):
    """Starts a visit, and selects its samples."""

    visit: VisitKey
    permutation_seed: int
    dropout_seed: int
    node_index: int
    sample_start: int
    sample_count: Annotated[int, Meta(ge=1, le=65535)]
    # The node omits the rows of the tasks that it excludes.
    profile: ClaimedProfile


class ForwardRequest(FirstRequest, frozen=True):
    # The encoder's.
    weights: memoryview
    # Of weights, and of the gradient that ends the visit.
    codec: VisitCodec = "float32"


class LocalRequest(FirstRequest, frozen=True):
    """The node computes the cut gradient itself, from the whole parameter vector."""

    weights: memoryview
    codec: VisitCodec = "float32"


class EvaluatedProbe(Struct, frozen=True):
    """A skill's encoded samples, and their ProbeResult at the request's weights."""

    # Always the whole probe. Empty if the node's previous ShareRequest had the same probe.
    samples: bytes
    # Of float64.
    sample_losses: bytes
    gradient: ProbeGradient
    gradient_norm: float
    gradient_error: float
    logit_error: float
    # Of float64. Empty unless the probe has its own labels.
    head: bytes = b""


class ShareRequest(FirstRequest, frozen=True):
    """All that the node needs to build its update and to evaluate the pinned rules."""

    model_digest: ModelDigest
    session_key: SessionKey
    member_index: int
    learning_rate: float
    batch_size: int
    policy_learning_rate: float
    clip_factor: float
    epsilon: float
    discount: int
    skill_totals: dict[str, int]
    # By get_probe_name. One is missing if its evaluation failed.
    probes: dict[str, EvaluatedProbe]
    # The description of the backend that evaluated them.
    backend: str


class BackwardRequest(Message, frozen=True):
    visit: VisitKey
    cut_gradient: memoryview


class Ping(Message, frozen=True):
    """Measures whether a node that is not being visited would answer in time. Pong echoes send_time."""

    send_time: float
    # Whether the worker has stopped visiting the node, because it answers too late.
    is_excluded: bool = False


class TrialRequest(Message, frozen=True):
    """Follows a protected visit whose update was applied, if the node allows trials. No step waits for it."""

    visit: VisitKey
    query: TrialQuery


class TrialReply(Message, frozen=True):
    visit: VisitKey
    # None after a failure, and with is_skipped.
    measurement: TrialMeasurement | None
    # Whether the node was busy with another trial, or no longer has the update.
    is_skipped: bool = False


VisitRequest = ForwardRequest | BackwardRequest | LocalRequest | ShareRequest
VisitReply = (
    ForwardReply
    | BackwardReply
    | LocalReply
    | ShareReply
    | VetoReply
    | EmptyReply
    | InputsMissing
    | VisitFailed
)
MessageFromAgent = Hello | VisitReply | Pong | Receiving | TrialReply
MessageToAgent = Route | Rejection | VisitRequest | ModelUpdate | Ping | TrialRequest
