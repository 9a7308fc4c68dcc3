"""Messages between an agent and a worker. The agent dials; tensors are raw little-endian bytes.

No message names a member or node: the worker takes both from the agent's certificate.
"""

from typing import Annotated

from msgspec import Meta, Struct

from guildhall.accounting.enforced_profiles import ClaimedProfile
from guildhall.accounting.events import SampleCount
from guildhall.accounting.manifest import ReferenceOutput
from guildhall.accounting.profiles import MAX_RULE_COUNT, Rules
from guildhall.config import Endpoint, MemberCount, Region
from guildhall.formats.entries import NOISE_NONCE_BYTES
from guildhall.formats.wire.step_messages import Message, SessionKey

# An agent and a worker must have the same version, which MESSAGE_RELEASE introduced. Every field that is
# added to Hello or Route needs a default, so that the receiver can name a mismatch.
MESSAGE_VERSION = 5
MESSAGE_RELEASE = "0.5.0"
# Long, because thousands of connections carry heartbeats and visit timers detect failures sooner.
AGENT_IDLE_TIMEOUT_SECONDS = 40.0
Digest = Annotated[str, Meta(max_length=128, pattern=r"^[0-9A-Za-z:._-]*\Z")]
# A finite duration or monotonic time.
Seconds = Annotated[float, Meta(ge=0, le=1e12)]
Pem = Annotated[str, Meta(max_length=4096)]
SealedSeed = Annotated[bytes, Meta(max_length=128)]
NoiseNonce = Annotated[bytes, Meta(min_length=NOISE_NONCE_BYTES, max_length=NOISE_NONCE_BYTES)]
# The ranges of the entry columns measurement and skill_gains.
Measurement = Annotated[float, Meta(ge=-3e38, le=3e38)]
SkillGain = Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)]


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
    # Whether the agent accepts ForwardRequest.trunk_weights. False above MAX_LOCAL_TRUNK_PARAMETERS.
    can_run_trunk: bool = False
    # Whether the node's updates may be applied without noise, which reveals its words to the members.
    discloses_to_members: bool = False
    # Whether the node answers ShareRequest. It then answers no ForwardRequest.
    sends_shares: bool = False
    precise_output: ReferenceOutput = ()
    # Of the rows as the files store them, which no model changes. Empty while indexing or without files.
    source_digest: Digest = ""
    # See AgentConfig.
    min_member_count: MemberCount = 1
    message_version: int = 0

    @property
    def needs_noise(self) -> bool:
        return self.sends_shares or not self.discloses_to_members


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


class ForwardReply(Message, frozen=True):
    """An int32 task index per sample. Per labelled sample: float32 activations and an int32 label index."""

    visit: VisitKey
    activations: memoryview
    tasks: memoryview
    labels: memoryview
    # Set in a local visit, which then needs no BackwardRequest.
    encoder_gradient: memoryview | None = None
    # The rest of the gradient. Set if a sample is unlabelled, because the worker then cannot compute it.
    trunk_gradient: memoryview | None = None
    # From the request's arrival on the host until this reply. The worker takes the rest for distance.
    busy_seconds: Seconds = 0.0
    # Set by a node with disclosure="operator". The worker adds the noise to the update.
    noise: NoiseSeed | None = None


class BackwardReply(Message, frozen=True):
    visit: VisitKey
    encoder_gradient: memoryview


class ShareReply(Message, frozen=True):
    """The verdict of the node's rules. Only an update that has passed them is sent, as two shares."""

    visit: VisitKey
    # The samples that no rule excluded.
    row_count: Annotated[int, Meta(ge=0)]
    # The rule that vetoed the update with measurement, or that could not be evaluated if that is None.
    rule_index: Annotated[int, Meta(ge=0)] | None = None
    measurement: Measurement | None = None
    skill_gains: Annotated[tuple[SkillGain, ...], Meta(max_length=MAX_RULE_COUNT)] = ()
    # Of int32: the update in fixed point and without its noise, minus the mask.
    share: memoryview = memoryview(b"")
    # The seeds of the mask and the noise, for the custodian process with the request's session_key.
    sealed_seed: SealedSeed = b""
    # See ForwardReply.
    busy_seconds: Seconds = 0.0
    # See NoiseSeed.
    noise_nonce: NoiseNonce = bytes(NOISE_NONCE_BYTES)


class VisitFailed(Message, frozen=True):
    """The agent cannot complete the visit. The cause stays in the agent's log."""

    visit: VisitKey
    # Whether the cause is a ProfileRefusedError.
    is_refusal: bool = False


class Pong(Message, frozen=True):
    send_time: Seconds


class Route(Message, frozen=True, omit_defaults=True):
    """The workers to stay connected to. Empty while the worker does not know them."""

    workers: tuple[Endpoint, ...]
    # Only in the answer to a preflight: the keys of the custodian processes that the worker is connected to.
    session_keys: tuple[SessionKey, ...] | None = None
    # Only in the answer to an agent's Hello: the workers to try once those of the route are gone.
    all_workers: tuple[Endpoint, ...] = ()
    # Only in the answer to a Hello.
    message_version: int = 0


class Rejection(Message, frozen=True):
    reason: str


class ForwardRequest(Message, frozen=True):
    visit: VisitKey
    permutation_seed: int
    dropout_seed: int
    node_index: int
    sample_start: int
    sample_count: Annotated[int, Meta(ge=1, le=65535)]
    encoder_weights: memoryview
    # The node omits the rows of the tasks that it excludes. If none remains, an empty reply ends the visit.
    profile: ClaimedProfile = ClaimedProfile()
    # The rest of the parameter vector. It makes the visit local: the node computes the cut gradient itself.
    trunk_weights: memoryview | None = None


class EvaluatedProbe(Struct, frozen=True):
    """A skill's encoded samples, and their ProbeResult at the request's weights."""

    samples: bytes
    # Of float64.
    sample_losses: bytes
    gradient: memoryview
    gradient_norm: float
    gradient_error: float
    logit_error: float


class ShareRequest(Message, frozen=True):
    """A local visit, with all that the node needs to build its update and to evaluate the pinned rules."""

    forward: ForwardRequest
    session_key: SessionKey
    member_index: int
    scale: memoryview
    learning_rate: float
    batch_size: int
    policy_learning_rate: float
    clip_factor: float
    discount: int
    skill_totals: dict[str, int]
    # By skill. One is missing if its evaluation failed.
    probes: dict[str, EvaluatedProbe]
    # The description of the backend that evaluated them.
    backend: str

    @property
    def visit(self) -> VisitKey:
        return self.forward.visit

    @property
    def rules(self) -> Rules:
        return self.forward.profile.rules


class BackwardRequest(Message, frozen=True):
    visit: VisitKey
    cut_gradient: memoryview


class Ping(Message, frozen=True):
    """Measures whether a node that is not being visited would answer in time. Pong echoes send_time."""

    send_time: float
    # Whether the worker has stopped visiting the node, because it answers too late.
    is_excluded: bool = False


VisitRequest = ForwardRequest | BackwardRequest | ShareRequest
VisitReply = ForwardReply | BackwardReply | ShareReply | VisitFailed
MessageFromAgent = Hello | VisitReply | Pong
MessageToAgent = Route | Rejection | VisitRequest | Ping
