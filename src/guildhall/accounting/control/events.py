"""The control log: one totally ordered sequence of every change that a step can pin.

A change is acknowledged when etcd commits its event. The next step to begin embeds the event in its record,
so the hash chain contains the whole log and etcd keeps only the tail.
"""

from collections.abc import Iterable
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from guildhall.accounting.control.member_keys import SignedProfile
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import Identifier, Manifest, RetentionPolicy, Sha256, TrainingPolicy
from guildhall.accounting.profiles import Rules
from guildhall.formats.versions import RECORD_FORMAT

# An enrollment token authorizes one NodeEnrolled change for its member.
TokenRole = Literal["member", "treasurer", "operator", "auditor", "enrollment"]
SampleCount = Annotated[int, Meta(ge=0, le=1 << 40)]
ReportedTokenCount = Annotated[int, Meta(ge=0, le=1 << 20)]
SampleLimit = Annotated[int, Meta(ge=1, le=1 << 46)] | None


class BaseChange(Struct, frozen=True, tag=True):
    pass


class CooperativeCreated(BaseChange, frozen=True):
    manifest: Manifest
    policy: TrainingPolicy
    validation_set: Sha256


class ModelChanged(BaseChange, frozen=True, kw_only=True):
    """The step that pins it visits nobody, and its weights are the first of manifest's model."""

    manifest: Manifest
    validation_set: Sha256
    held_out_set: Sha256 | None
    # By ControlState.get_skill_key: the same samples, encoded for the new model. Every other skill becomes
    # outdated.
    probes: dict[str, Sha256]
    # Whether the base model and its options are unchanged, and every trained parameter was carried over.
    keeps_weights: bool


class MemberAdmitted(BaseChange, frozen=True):
    member_id: Identifier


class MemberRemoved(BaseChange, frozen=True):
    member_id: Identifier


class SampleLimitChanged(BaseChange, frozen=True):
    member_id: Identifier
    max_sample_count: SampleLimit


class NodeEnrolled(BaseChange, frozen=True):
    """Adds a node, or replaces the accepted certificates of an existing one. No serial revokes the node."""

    member_id: Identifier
    node_id: Identifier
    certificate_serials: tuple[str, ...]
    consumed_token_sha256: Sha256 | None = None


class NodeDataChanged(BaseChange, frozen=True):
    member_id: Identifier
    node_id: Identifier
    sample_count: SampleCount
    dataset_digest: str
    # Of the rows as the files store them. Unlike dataset_digest, no model change alters it. Empty while the
    # node is indexing, for generated data, and before format version 5.
    source_digest: str = ""
    # The node's own estimate of its tokens per sample. 0 for generated data, and before format version 6.
    mean_token_count: ReportedTokenCount = 0


class ProfileEdited(BaseChange, frozen=True):
    member_id: Identifier
    version: int
    rules: Rules
    # Required if the member has keys and rules relaxes its profile.
    signed_profile: SignedProfile | UnsetType = UNSET
    # That of the editor's token, if the member has no keys.
    token_origin: str | UnsetType = UNSET


class MemberKeysChanged(BaseChange, frozen=True):
    """Registers the keys that signed the current profile. Another recovery key revokes the member's nodes."""

    member_id: Identifier
    signed_profile: SignedProfile


class SkillRegistered(BaseChange, frozen=True):
    name: Identifier
    probe: Sha256
    sample_count: int
    # None for a skill that the operator registered.
    owner_id: Identifier | None = None
    # The probe's own labels, if the model has no task for the skill. UNSET keeps the bytes of earlier events.
    labels: tuple[str, ...] | UnsetType = UNSET


class ValidationSetReplaced(BaseChange, frozen=True):
    validation_set: Sha256


class HeldOutSetReplaced(BaseChange, frozen=True):
    held_out_set: Sha256


class PolicyChanged(BaseChange, frozen=True):
    policy: TrainingPolicy


class PayRulesScheduled(BaseChange, frozen=True):
    """Replaces any earlier schedule. PayRulesAdopted follows once first_month has opened."""

    rules: PayRules
    first_month: str
    # Unless UNSET, rules is a patch: the latest rules keep their members' entries, except those of these
    # members and those that rules replaces. No event could hold the whole tables.
    cleared_member_ids: tuple[Identifier, ...] | UnsetType = UNSET


class PayRulesAdopted(BaseChange, frozen=True):
    """Puts the rules that are scheduled for first_month in force."""

    first_month: str


class CurrencyDecimalsRecorded(BaseChange, frozen=True):
    """One unit of the manifest's currency is 10 ** decimal_count cents, in earlier months too."""

    decimal_count: Annotated[int, Meta(ge=0, le=4)]


class RetentionChanged(BaseChange, frozen=True):
    retention: RetentionPolicy


class PauseChanged(BaseChange, frozen=True):
    is_paused: bool


class TokenIssued(BaseChange, frozen=True):
    token_sha256: Sha256
    role: TokenRole
    member_id: Identifier | None = None
    # Unix time. A token that a release before 0.3.0 issued has none, and does not expire.
    expiry_timestamp: int | UnsetType = UNSET
    # Identifies the operator's request from which a member's token descends. UNSET for the descendants of
    # the cooperative's first tokens, and of those that a release before 0.6.0 issued.
    origin: str | UnsetType = UNSET


class TokenRevoked(BaseChange, frozen=True):
    token_sha256: Sha256


class LedgerRestored(BaseChange, frozen=True):
    """Follows the last event of a backup. See restores.py for what it suspends."""


class TokenReinstated(BaseChange, frozen=True):
    token_sha256: Sha256


class MemberReinstated(BaseChange, frozen=True):
    """The operator accepts the membership and the unrevoked node certificates that a backup held."""

    member_id: Identifier


class ProfileConfirmed(BaseChange, frozen=True):
    """The member states that version, which must be the current one, has all of its rules."""

    member_id: Identifier
    version: int
    # Required if the member has keys.
    signed_profile: SignedProfile | UnsetType = UNSET


class TreasuryReconciled(BaseChange, frozen=True):
    """The treasurer has recorded every settlement and payment that a restore lost."""


Change = (
    CooperativeCreated
    | ModelChanged
    | MemberAdmitted
    | MemberRemoved
    | SampleLimitChanged
    | NodeEnrolled
    | NodeDataChanged
    | ProfileEdited
    | MemberKeysChanged
    | SkillRegistered
    | ValidationSetReplaced
    | HeldOutSetReplaced
    | PolicyChanged
    | PayRulesScheduled
    | PayRulesAdopted
    | CurrencyDecimalsRecorded
    | RetentionChanged
    | PauseChanged
    | TokenIssued
    | TokenRevoked
    | LedgerRestored
    | TokenReinstated
    | MemberReinstated
    | ProfileConfirmed
    | TreasuryReconciled
)


class Event(Struct, frozen=True):
    # Dense, starting at 1 with CooperativeCreated.
    sequence: int
    change: Change
    # No step at or after effective_step had begun when the event committed.
    effective_step: int = 0
    # The etcd revision that acknowledged the event; 0 for the events of the genesis record.
    revision: int = 0
    # That of the record which embeds the event. It selects the rules by which the event is replayed.
    format_version: int = RECORD_FORMAT.version


def has_model_change(log: Iterable[Event]) -> bool:
    return any(isinstance(event.change, ModelChanged) for event in log)


def list_event_assets(log: Iterable[Event]) -> list[str]:
    """Return the SHA-256 of each validation pool, held-out set and probe that the events name, in order."""
    digests = []
    for event in log:
        if isinstance(event.change, CooperativeCreated | ValidationSetReplaced):
            digests.append(event.change.validation_set)
        elif isinstance(event.change, HeldOutSetReplaced):
            digests.append(event.change.held_out_set)
        elif isinstance(event.change, SkillRegistered):
            digests.append(event.change.probe)
        elif isinstance(change := event.change, ModelChanged):
            digests += filter(None, (change.validation_set, change.held_out_set, *change.probes.values()))
    return digests
