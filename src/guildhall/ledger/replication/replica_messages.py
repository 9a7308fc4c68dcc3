"""Requests to a replica. Each docstring names the response."""

from msgspec import Struct

from guildhall.accounting.control.state import Member
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.pay.weighted_totals import StepScale
from guildhall.accounting.records import Head, StepPayload
from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.ledger.store.layout import BlobKind

REPLICA_ROLE = "ledger"


class BaseRequest(Struct, frozen=True, tag=True):
    pass


class StorePayloads(BaseRequest, frozen=True):
    """The replica's incarnation, once the payloads are durable."""

    epoch: int
    head: Head
    payloads: list[StepPayload]
    # Records up to head that the replica may lack. It uses them only if they link to head.
    skipped_records: tuple[bytes, ...] = ()


class AnnounceHead(BaseRequest, frozen=True):
    """None."""

    head: Head


class PutAsset(BaseRequest, frozen=True):
    """None, once the asset is durable."""

    data: bytes


class PutSettlement(BaseRequest, frozen=True):
    """The replica's incarnation, once data is a durable asset. The storage limits do not apply."""

    data: bytes


class GetAsset(BaseRequest, frozen=True):
    """The asset's bytes."""

    sha256: str


class GetIntactFrames(BaseRequest, frozen=True):
    """A list of the segment's undamaged frame bodies. They are unverified and may be of aborted steps."""

    segment_index: int


class GetStatus(BaseRequest, frozen=True):
    """A ReplicaStatus."""


class BaseRead(BaseRequest, frozen=True):
    """A replica answers only if its chain contains head, and only from the prefix that ends there."""

    head: Head


class GetRecords(BaseRead, frozen=True):
    """A list of encoded records: a prefix of [start_step, end_step), nonempty unless that range is."""

    start_step: int
    end_step: int


class GetBlob(BaseRead, frozen=True):
    """The blob's bytes."""

    model_version: int
    kind: BlobKind


class GetSnapshot(BaseRead, frozen=True):
    """The output of encode_snapshot."""

    model_version: int


class GetControlState(BaseRead, frozen=True):
    """The ControlState at model_version, or else at head."""

    model_version: int | None = None


class GetProgress(BaseRead, frozen=True):
    """The Progress at head."""


class GetPolicy(BaseRead, frozen=True):
    """The TrainingPolicy that the step before model_version pinned."""

    model_version: int


class GetMemberState(BaseRead, frozen=True):
    """A MemberState."""

    model_version: int
    member_id: str


class GetProfile(BaseRead, frozen=True):
    """A Profile."""

    member_id: str
    profile_version: int


class GetBalances(BaseRead, frozen=True):
    """The output of encode_balances."""

    model_version: int


class GetTotals(BaseRead, frozen=True):
    """The StoredTotals of the steps below model_version."""

    model_version: int


class GetPayRules(BaseRead, frozen=True):
    """The PayRules that the step before model_version pinned, or None."""

    model_version: int


class GetMemberEntries(BaseRead, frozen=True):
    """MemberEntries with the member's first limit entries from start_step on."""

    member_index: int
    start_step: int
    limit: int
    includes_scales: bool = False


ReadRequest = (
    GetRecords
    | GetBlob
    | GetSnapshot
    | GetControlState
    | GetProgress
    | GetPolicy
    | GetMemberState
    | GetProfile
    | GetBalances
    | GetTotals
    | GetPayRules
    | GetMemberEntries
)
ReplicaRequest = (
    StorePayloads
    | AnnounceHead
    | PutAsset
    | PutSettlement
    | GetAsset
    | GetIntactFrames
    | GetStatus
    | ReadRequest
)


class MemberEntries(Struct, frozen=True):
    steps: list[int]
    # The output of encode_entries, with one row per step.
    entries: bytes
    # The worker of each row; empty if the record names none.
    worker_names: list[str]
    # That of each row's step; empty without includes_scales.
    step_scales: list[StepScale]


class MemberState(Struct, frozen=True):
    """One member's part of a snapshot, which takes tens of milliseconds to decode as a whole."""

    policy: TrainingPolicy
    member: Member
    skill_totals: MemberTotals


class ReplicaStatus(Struct, frozen=True, kw_only=True):
    # The latest version that the replica holds and knows to be committed; -1 with an empty disk.
    model_version: int
    storage_bytes: int
    # None while the store is not growing.
    seconds_until_full: float | None
    # Why the replica cannot acknowledge steps, with the remedy.
    pause_reason: str | None
    # Unix time on the replica's clock.
    clock_time: float
    # Segments and assets that wait to be checked or copied from peers. 0 only if the replica has read
    # from etcd what it must hold, has all of those files, and has verified that its records link to the head.
    pending_repair_count: int = 0
    # The SHA-256 of each asset that the replica lacks and no peer had. pending_repair_count includes them.
    lost_assets: tuple[str, ...] = ()
    # No pending repair concerns this model version or an earlier one, except for lost_assets.
    complete_model_version: int = -1
    # The version of the ClusterConfiguration on the replica's disk.
    configuration_version: int = 0
    # The replica holds everything that was committed before this version of it, or else this is 0.
    complete_configuration_version: int = 0
    # Random, so that a replica can tell whether its address leads to itself.
    process_nonce: str = ""
