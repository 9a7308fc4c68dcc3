"""JSON bodies of the HTTP API, shared by the server and the client. Docstrings appear in OpenAPI."""

from datetime import UTC, datetime
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from guildhall.accounting.control.events import SampleLimit, TokenRole
from guildhall.accounting.control.member_keys import ProfileTerms, PublicKey, SignedProfile
from guildhall.accounting.control.tokens import DEFAULT_VALIDITY_DAYS, MAX_VALIDITY_DAYS
from guildhall.accounting.manifest import (
    Identifier,
    Manifest,
    RetentionPolicy,
    ScoringMethod,
    Sha256,
    TrainingPolicy,
)
from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.settlement import Payment
from guildhall.accounting.profiles import RequestedRules, Rules
from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.config import Endpoint
from guildhall.data.examples import Example
from guildhall.data.probes import MAX_PROBE_SAMPLES as MAX_PROBE_SAMPLES
from guildhall.errors import InvalidInputError

MAX_PAGE_SIZE = 1000
MAX_REVIEW_SIZE = 8192
MAX_VALIDATION_SAMPLES = 1 << 20
# A smaller probe represents its skill poorly, so registering one needs allow_small_probe.
RECOMMENDED_PROBE_SAMPLES = 256

NODE_RENEWAL_PATH = "/internal/1/node-renewals"
CertificateRequestPem = Annotated[str, Meta(max_length=4096)]


def validate_identifier(name: str, value: str) -> str:
    """Return value. Raises InvalidInputError, with the parameter's name, unless it is an Identifier."""
    try:
        msgspec.convert(value, Identifier)
    except msgspec.ValidationError as error:
        raise InvalidInputError(
            f"{name}={value!r} must have 1 to 63 lower-case letters, digits, '.', '_' or '-', "
            "and start with a letter or digit"
        ) from error
    return value


class RequestBody(Struct, frozen=True, forbid_unknown_fields=True):
    """Base class of request bodies, which refuse unknown fields."""


class ProfileEdit(RequestBody, frozen=True, omit_defaults=True):
    """A member with keys needs signed_profile unless rules keeps or tightens each current rule.

    adds_only keeps the current rules, and adds those of rules that need no signature and fit the limits.
    """

    base_version: Annotated[int, Meta(ge=0, lt=2**32 - 1)]
    rules: RequestedRules
    signed_profile: SignedProfile | UnsetType = UNSET
    adds_only: bool = False


class KeyRegistration(RequestBody, frozen=True):
    """lost_recovery_key names the registered key in order to replace it, which revokes the member's nodes."""

    signed_profile: SignedProfile
    lost_recovery_key: PublicKey | None = None


class SettlementRequest(RequestBody, frozen=True):
    revenue_cents: int
    end_early: bool = False


class CurrencyConfirmation(RequestBody, frozen=True):
    decimal_count: Literal[0, 2]


class PaymentRequest(RequestBody, frozen=True):
    payment_reference: str


class BatchPaymentRequest(RequestBody, frozen=True):
    member_ids: tuple[Identifier, ...]
    payment_reference: str


class TokenRequest(RequestBody, frozen=True, omit_defaults=True):
    """member_id is required for the member and enrollment roles, and refused for the others."""

    role: TokenRole
    member_id: Identifier | None = None
    validity_days: Annotated[int, Meta(ge=1, le=MAX_VALIDITY_DAYS)] = DEFAULT_VALIDITY_DAYS


class SampleLimitRequest(RequestBody, frozen=True):
    """A null max_sample_count removes the limit."""

    max_sample_count: SampleLimit


class EnrollmentRequest(RequestBody, frozen=True):
    """replace_existing allows a node_id that is in use, whose certificates then become invalid."""

    csr_pem: CertificateRequestPem
    replace_existing: bool = False


class RenewalRequest(RequestBody, frozen=True):
    """current_serial names the certificate in use, which stays valid beside the new one."""

    csr_pem: CertificateRequestPem
    current_serial: Annotated[str, Meta(max_length=40)]


class SkillRequest(RequestBody, frozen=True):
    examples: Annotated[list[Example], Meta(min_length=1, max_length=MAX_PROBE_SAMPLES)]
    allow_small_probe: bool = False
    # For a skill that the model has no task for. Each example then has a text and any label.
    has_own_labels: bool = False


class ValidationSetRequest(RequestBody, frozen=True):
    examples: Annotated[list[Example], Meta(min_length=1, max_length=MAX_VALIDATION_SAMPLES)]


class PauseState(RequestBody, frozen=True):
    is_paused: bool


class WriteTicket(Struct, frozen=True):
    ticket: str


class WarmUp(Struct, frozen=True):
    """What the first commit waits for: loaded workers, connected members, or the workers' results."""

    stage: Literal["workers", "members", "first_step"]
    completed_count: int
    total_count: int


class ClusterStatus(Struct, frozen=True, kw_only=True):
    """leader is the process name of the leading orchestrator, or null before the first election."""

    model_version: int
    open_month: str
    leader: str | None
    steps_in_flight: int
    epoch: int
    is_paused: bool
    pause_reason: str | None
    warm_up: WarmUp | None = None
    # The members that the latest step skipped with the reason small_group.
    small_group_count: int = 0
    # The members without an applied update in at least 100 steps, except those that chose deny_all.
    stopped_member_count: int = 0
    # The tasks that the model has never learned, or that every training member excludes.
    stopped_tasks: tuple[str, ...] = ()


class Cooperative(Struct, frozen=True, kw_only=True):
    """One unit of the manifest's currency is 10 ** currency_decimal_count cents.

    The count is null in an upgraded ledger in COP, HUF, IDR or RSD, until the treasurer has confirmed it.
    """

    manifest: Manifest
    currency_decimal_count: int | None
    policy: TrainingPolicy
    retention: RetentionPolicy
    validation_set: str
    member_count: int
    workers: tuple[Endpoint, ...]
    # The first version that manifest describes.
    first_model_version: int = 0
    # Each is the base_version for a change of that policy.
    policy_version: str | None = None
    retention_version: str | None = None

    @property
    def currency(self) -> Currency:
        return Currency(self.manifest.currency, self.currency_decimal_count)


class ReplicaHealth(Struct, frozen=True, kw_only=True):
    """The other fields are null unless is_reachable."""

    name: str
    is_reachable: bool
    model_version: int | None = None
    storage_bytes: int | None = None
    seconds_until_full: float | None = None
    pause_reason: str | None = None
    pending_repair_count: int | None = None


class WorkerHealth(Struct, frozen=True):
    name: str
    is_connected: bool


class ClusterHealth(Struct, frozen=True, kw_only=True):
    status: ClusterStatus
    is_leader_alive: bool
    replicas: list[ReplicaHealth]
    workers: list[WorkerHealth]
    connected_agent_count: int
    enrolled_node_count: int
    # The running orchestrators other than the leader.
    standbys: list[str] = []


class ServerHealth(Struct, frozen=True):
    status: Literal["ok"]


class ModelVersion(Struct, frozen=True):
    version: int
    sha256: str
    validation_loss: float
    # The version whose held-out loss validation_loss is: this one, or the last earlier one that was measured.
    measured_version: int | None = None


class ModelManifest(Struct, frozen=True):
    """manifest describes the versions from first_version up to the next model change."""

    manifest: Manifest
    first_version: int


class HistoryPoint(Struct, frozen=True, kw_only=True):
    """A model version, with the Unix time and entry counts of the step that created it."""

    version: int
    timestamp: float
    validation_loss: float
    # See ModelVersion.
    measured_version: int | None = None
    applied_count: int
    vetoed_count: int
    skipped_count: int


class History(Struct, frozen=True):
    """steps_per_second is the rate of the latest committed steps, or null with fewer than two steps."""

    points: list[HistoryPoint]
    steps_per_second: float | None


class Visit(Struct, frozen=True, kw_only=True, gc=False):
    """Positions [sample_start, sample_start + sample_count) of a node's permuted sample sequence."""

    node_id: str
    node_index: int
    sample_start: int
    sample_count: int
    attempt: int
    worker: str
    # The version at which the gradient was computed. Before release 0.3.0, it could be below the step.
    model_version: int
    # The rows that the node omitted, and the profile version whose exclude_task rules selected them.
    excluded_count: int = 0
    exclusion_version: int | None = None
    # Whether the node split its update between a worker and the custodian.
    is_protected: bool = False
    # Hexadecimal, or null for a node without noise. The node's noise key derives the noise from it.
    noise_nonce: str | None = None
    # How the tensors were rounded: float32 (not at all, or as 32-bit shares), int8_split, int8_local or
    # int16_shares.
    codec: str = "float32"
    # How often a projected rule rejected the update, each time quadrupling the margin of its projection.
    margin_exponent: int = 0


class Entry(Struct, frozen=True, kw_only=True, gc=False):
    """One member's result in one step.

    status is applied, vetoed or skipped. An applied entry has a fingerprint, a score in units of 1e-9 loss
    and a null reason. A vetoed entry has the rejecting rule's type as reason, its rule_index in the profile
    and its measurement. A skipped entry has one of the reasons that docs/pay.md lists.
    path is empty when no visit completed.
    """

    step: int
    member_id: str
    status: str
    reason: str | None
    profile_version: int
    score: int
    path: tuple[Visit, ...]
    fingerprint: list[float] | None
    rule_index: int | None
    measurement: float | None
    # The gain under each max_total_skill_gain rule, and on the held-out rows of each projected rule, in
    # profile order and score units. Empty if all are 0.
    skill_gains: tuple[int, ...] = ()
    # The thousandths by which the pay rules shrank the update.
    discount: int = 0
    # A distant member is visited in the steps that are multiples of this, for that many times its quota.
    period: int = 1
    # The part of a protected entry's discount that does not lower the count of its samples in a settlement.
    norm_discount: int = 0


class EntryPage(Struct, frozen=True, kw_only=True):
    """next_step is the start_step of the next page, or null when no entry below model_version remains."""

    model_version: int
    entries: list[Entry]
    next_step: int | None


class SupplementaryNoise(Struct, frozen=True):
    """Noise that raises a step to its noise floor. It equals the noise of sample_count samples."""

    source: str
    sample_count: float


class Step(Struct, frozen=True, kw_only=True):
    """weights_sha256 describes model version step + 1, and validation_loss describes measured_version."""

    step: int
    hash: str
    parent_hash: str
    month: str
    scoring: ScoringMethod
    # The largest difference between step and the model_version of a visit.
    staleness: int = 0
    # That of the stored record. A visit's dropout seed follows from step in 1, and from model_version later.
    format_version: int = 1
    epoch: int
    timestamp: float
    batch_size: int
    learning_rate: float
    validation_set: str
    validation_loss: float
    # This is step + 1, or the last earlier version that was measured.
    measured_version: int | None = None
    weights_sha256: str
    # What executed the model on the step's workers. Empty in records of format version 1.
    backends: tuple[str, ...] = ()
    # The variance of all noise in the step, in samples. It includes supplementary_noise.
    noise_sample_count: float = 0.0
    supplementary_noise: tuple[SupplementaryNoise, ...] = ()
    entries: list[Entry]


class _SampleTotal(Struct, frozen=True, kw_only=True):
    applied_sample_thousandths: int | UnsetType = UNSET


class Totals(_SampleTotal, frozen=True):
    credit: int
    penalty: int


class Balance(Totals, frozen=True):
    """Totals over all steps below model_version, in units of 1e-9 loss."""

    model_version: int


class BalanceTable(Struct, frozen=True):
    """Totals by member_id, departed members included, over all steps below model_version."""

    model_version: int
    balances: dict[str, Totals]


class ProfileReceipt(Struct, frozen=True, omit_defaults=True):
    """Every committed step from effective_step on uses this version or a later one.

    After an edit with adds_only, kept_rules were not removed or relaxed, and omitted_rules were not added.
    """

    version: int
    effective_step: int
    kept_rules: Rules = ()
    omitted_rules: RequestedRules = ()


class SigningContext(Struct, frozen=True, kw_only=True):
    """terms describes the current profile. probes has the SHA-256 of each skill that an edit may name."""

    terms: ProfileTerms
    probes: dict[str, str]
    # The latest one; null if the member has no keys.
    signed_profile: SignedProfile | None
    # Revoked nodes included.
    node_count: int = 0

    @property
    def recovery_key(self) -> str | None:
        return self.signed_profile.certificate.recovery_key if self.signed_profile else None


class PayoutReceipt(Struct, frozen=True):
    payout_id: str
    month: str
    member_id: str
    amount_cents: int


class NodeInfo(Struct, frozen=True, kw_only=True):
    """A node without certificate_serials is revoked."""

    node_id: str
    index: int
    certificate_serials: tuple[str, ...]
    sample_count: int
    dataset_digest: str


class MemberInfo(Struct, frozen=True, kw_only=True):
    """sample_count is the sum over the unrevoked nodes, up to the operator's max_sample_count.

    mean_token_count is the tokens per sample that these nodes report, or 0 if none does.
    """

    member_id: str
    index: int
    is_enrolled: bool
    sample_count: int
    max_sample_count: int | None = None
    mean_token_count: int = 0
    nodes: dict[str, NodeInfo]
    # After a restore, the member is skipped until the operator has reviewed it and it has confirmed.
    needs_review: bool = False
    needs_confirmation: bool = False
    # The public key. While it is null, any token of the member can relax its profile.
    recovery_key: str | None = None


class StepInputs(Struct, frozen=True, kw_only=True):
    """What a step pinned for one member."""

    policy: TrainingPolicy
    member: MemberInfo
    rules: Rules
    # The nonzero totals of max_total_skill_gain rules before the step, by skill and in score units.
    # A projected rule's is under "SKILL/held-out"; see HeldOutGains.
    skill_totals: MemberTotals = {}


class HeldOutGains(Struct, frozen=True):
    """What a member's applied updates before model_version have taught in spite of its projected rules."""

    model_version: int
    # By skill and in score units: the updates' summed gain, since the rule was added, on the probe's rows
    # that the projection never uses. It is negative if they have raised the loss of those rows.
    gains: dict[str, int]


class TokenInfo(Struct, frozen=True):
    """expiry_time is null for a token that a release before 0.3.0 issued, which does not expire."""

    token_sha256: str
    role: TokenRole
    member_id: str | None
    expiry_time: datetime | None = None


class IssuedToken(TokenInfo, frozen=True, kw_only=True):
    """The only response that contains token; the ledger stores its SHA-256."""

    token: str


class CertificateExpiry(Struct, frozen=True, order=True):
    """kind is authority, https, node or the role of a service process. A node's name is MEMBER/NODE."""

    expiry_time: datetime
    kind: str
    name: str

    def describe_expiry(self) -> str:
        verb = "expires" if self.expiry_time > datetime.now(UTC) else "expired"
        return f"the {self.kind} certificate of {self.name} {verb} at {self.expiry_time:%Y-%m-%d %H:%M} UTC"


class NodeCertificate(Struct, frozen=True, kw_only=True):
    member_id: str
    node_id: str
    certificate_pem: str
    serial: str


class Skill(Struct, frozen=True, kw_only=True):
    """probe is the SHA-256 of the tokenized samples. owner_id is null for the operator's skills."""

    name: str
    probe: str
    sample_count: int
    owner_id: str | None
    # The probe is for an earlier model, and its owner may register the name again.
    is_outdated: bool = False
    # The probe's own labels. Empty if its examples belong to the model's tasks.
    labels: tuple[str, ...] = ()


class ValidationSet(Struct, frozen=True):
    sha256: str
    sample_count: int


class RestoreStatus(Struct, frozen=True, kw_only=True):
    """step is the first step after the latest restore, or null if the ledger was never restored."""

    step: int | None
    suspended_tokens: list[TokenInfo]
    unreviewed_member_ids: list[str]
    unconfirmed_member_ids: list[str]
    needs_reconciliation: bool
    # Such a webhook receives nothing until its member is reinstated, or until it is set again.
    suspended_webhook_member_ids: list[str] = []


class ReviewRequest(RequestBody, frozen=True):
    """Reinstating a member also reinstates the certificates of its unrevoked nodes, but not its tokens."""

    member_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_REVIEW_SIZE)] = ()
    token_sha256s: Annotated[tuple[Sha256, ...], Meta(max_length=MAX_REVIEW_SIZE)] = ()


class ProfileConfirmation(RequestBody, frozen=True):
    """A member with keys needs signed_profile."""

    version: Annotated[int, Meta(ge=0, lt=2**32)]
    signed_profile: SignedProfile | UnsetType = UNSET


class ReconciliationRequest(RequestBody, frozen=True):
    """The revenue of each month that was settled after the backup, and each payment that was made.

    accept_differences allows payments whose amount differs from the restored ledger's settlement, and a
    settlement whose amounts the payments do not all confirm.
    """

    revenue_cents_by_month: dict[str, int]
    payments: tuple[Payment, ...]
    accept_differences: bool = False
