"""Per-process TOML configuration. Unknown keys are refused; paths are relative to the file."""

import enum
import os
from pathlib import Path
from typing import Annotated, Literal, Self, TypeVar

import msgspec

from guildhall.accounting.control.enforced_profiles import EnforcedProfile
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.profiles import get_skill_names
from guildhall.errors import InvalidInputError
from guildhall.formats.migrations import migrate_config
from guildhall.formats.versions import CONFIG_FORMAT, StoredFormat

T = TypeVar("T")
# The operator's name for a group of nearby hosts; "" if there is none.
Region = Annotated[str, msgspec.Meta(max_length=63)]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]
PositiveInt = Annotated[int, msgspec.Meta(ge=1)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=86400)]
# The public key of the custodian's authority: a compressed P-256 point in hexadecimal.
CustodianKey = Annotated[str, msgspec.Meta(pattern=r"^0[23][0-9a-f]{64}$", max_length=66)]
MemberCount = Annotated[int, msgspec.Meta(ge=1, le=65535)]

DEFAULT_MIN_FREE_BYTES = 512 << 20


class Disclosure(enum.StrEnum):
    """Who may recover a node's words: nobody, the operator's service, or also the other members."""

    PROTECTED = "protected"
    OPERATOR = "operator"
    MEMBERS = "members"

    @property
    def needs_noise(self) -> bool:
        return self != Disclosure.MEMBERS


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Base class of configuration tables."""


class TlsConfig(Settings, frozen=True, kw_only=True):
    # The service authority. A worker's file also holds the agent authority, which no other role trusts.
    ca_file: Path
    certificate_file: Path
    key_file: Path


class Endpoint(Settings, frozen=True, kw_only=True):
    """The address at which other processes reach the process called name."""

    name: str
    host: str
    port: Port
    region: Region = ""


class ReplicaEndpoint(Endpoint, frozen=True, kw_only=True):
    guard_port: Port
    etcd_client_port: Port
    etcd_peer_port: Port


class Topology(Settings, frozen=True, kw_only=True):
    replicas: tuple[ReplicaEndpoint, ...]
    workers: tuple[Endpoint, ...]
    # The longest round trip between two service hosts. All failure detection timeouts derive from it.
    round_trip_seconds: Seconds = 0.0

    @property
    def quorum_size(self) -> int:
        return len(self.replicas) // 2 + 1

    @property
    def spans_regions(self) -> bool:
        """Whether a round trip between hosts is a significant part of a step's duration."""
        return self.round_trip_seconds > 0.02

    @property
    def failure_timeout_seconds(self) -> float:
        """Time without a heartbeat after which a service process counts as failed."""
        return 1.0 + 4 * self.round_trip_seconds

    def exclude_replica(self, name: str) -> Self:
        """Return the topology in which the replica called name reads from its peers."""
        peers = tuple(replica for replica in self.replicas if replica.name != name)
        return msgspec.structs.replace(self, replicas=peers)


class ServerConfig(Settings, frozen=True, kw_only=True):
    name: str
    tls: TlsConfig
    listen_host: str = "127.0.0.1"
    # Serves /metrics and /healthz when set.
    metrics_port: Port | None = None


class ServiceConfig(ServerConfig, frozen=True, kw_only=True):
    topology: Topology


class CustodianConfig(ServerConfig, frozen=True, kw_only=True):
    """tls.ca_file is the cooperative's service authority. The other files are the custodian's own."""

    port: Port
    authority_file: Path
    authority_key_file: Path


class CustodianAddresses(Settings, frozen=True, kw_only=True):
    # The custodian's own authority.
    ca_file: Path
    # The first that all workers reach is used.
    endpoints: Annotated[tuple[Endpoint, ...], msgspec.Meta(min_length=1)]


class LedgerConfig(ServiceConfig, frozen=True, kw_only=True):
    data_directory: Path
    etcd_binary: Path | None = None
    # Training pauses when the store exceeds max_storage_bytes or free space is below min_free_bytes.
    max_storage_bytes: PositiveInt | None = None
    min_free_bytes: PositiveInt = DEFAULT_MIN_FREE_BYTES


class OrchestratorConfig(ServiceConfig, frozen=True, kw_only=True):
    # Bounds of the pipeline depth: the number of steps that are begun and uncommitted.
    min_steps_in_flight: Annotated[int, msgspec.Meta(ge=1, le=50)] = 1
    max_steps_in_flight: Annotated[int, msgspec.Meta(ge=1, le=50)] = 50
    # Limits the step rate, and with it the growth of the ledger.
    min_step_interval_seconds: Seconds = 0.0

    def __post_init__(self) -> None:
        if self.min_steps_in_flight > self.max_steps_in_flight:
            raise ValueError(
                f"min_steps_in_flight={self.min_steps_in_flight} exceeds "
                f"max_steps_in_flight={self.max_steps_in_flight}"
            )


class WorkerConfig(ServiceConfig, frozen=True, kw_only=True):
    model: ModelSpec
    scorer_count: PositiveInt = 1
    # Holds the named pipes of the scoring queue, so all workers of a host need the same directory.
    cache_directory: Path
    # A request fails min_deadline_seconds after its expected duration, or max_deadline_seconds after its
    # start. scheduling.deadlines extends both for a slow model, and closes the steps of many members earlier.
    min_deadline_seconds: Seconds = 1.0
    max_deadline_seconds: Seconds = 10.0
    # The API servers to which the worker relays nodes' certificate renewals.
    api_urls: tuple[str, ...] = ()
    # Without one, nodes with disclosure="protected" are skipped.
    custodian: CustodianAddresses | None = None

    @property
    def endpoint(self) -> Endpoint:
        return next(worker for worker in self.topology.workers if worker.name == self.name)

    def __post_init__(self) -> None:
        if all(worker.name != self.name for worker in self.topology.workers):
            raise ValueError(f"name={self.name!r} is not in topology.workers")
        if self.min_deadline_seconds > self.max_deadline_seconds:
            raise ValueError(
                f"min_deadline_seconds={self.min_deadline_seconds} exceeds "
                f"max_deadline_seconds={self.max_deadline_seconds}"
            )


class ApiConfig(ServiceConfig, frozen=True, kw_only=True):
    port: Port
    # The authority that signs agent certificates at enrollment and renewal.
    agent_ca_file: Path
    agent_ca_key_file: Path
    # The key and certificate for HTTPS, whose lifetime browsers limit. None selects those of tls.
    https_credentials_file: Path | None = None

    @property
    def https_tls(self) -> TlsConfig:
        path = self.https_credentials_file
        return msgspec.structs.replace(self.tls, certificate_file=path, key_file=path) if path else self.tls


class SyntheticSource(Settings, frozen=True, kw_only=True, tag="synthetic"):
    """Samples generated on demand from a seed that only the agent knows."""

    seed: int
    sample_count: PositiveInt
    # Relative frequency of each task; empty means uniform.
    task_weights: tuple[float, ...] = ()
    # Probability that a label is replaced by a uniformly random one.
    label_noise: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    # When set, the dataset repeats this many distinct samples.
    distinct_sample_count: PositiveInt | None = None
    # When set, lengths are uniform from this to sequence_length.
    min_length: PositiveInt | None = None


# How CSV and TSV files quote and escape their cells; see docs/data.md.
DialectName = Literal["auto", "rfc4180", "spark", "mysql", "postgresql", "plain"]
# One for all files, or one per pattern such as "*.tsv". The first pattern that matches a path's end applies.
DialectSetting = DialectName | dict[Annotated[str, msgspec.Meta(pattern="[^./]")], DialectName]


class FileSource(Settings, frozen=True, kw_only=True, tag="files"):
    """JSON Lines, CSV or Parquet files with text, task and label columns."""

    paths: tuple[Path, ...]
    dialect: DialectSetting = "auto"


class AgentConfig(Settings, frozen=True, kw_only=True):
    """The agent's certificate names its member and node; name equals the node identifier."""

    name: str
    tls: TlsConfig
    # Any one reachable worker supplies the addresses of the workers that serve this member.
    workers: Annotated[tuple[Endpoint, ...], msgspec.Meta(min_length=1)]
    model: ModelSpec
    data: SyntheticSource | FileSource
    data_directory: Path
    # Workers of this region are preferred. All nodes of a member should name the same one.
    region: Region = ""
    # None is "protected", or "members" for synthetic data. Read it with data.consent.get_disclosure.
    disclosure: Disclosure | None = None
    # A "protected" node trains only with this custodian. Obtain the value from it, not from the operator.
    custodian_key: CustodianKey | None = None
    # With "protected" or "operator", an update is applied only in a sum of at least this many members with
    # noise. Setting it accepts the noise floor: without it, such a node sends nothing. See docs/privacy.md.
    min_member_count: MemberCount | None = None
    # Both disclose the text to the service; see docs/privacy.md. Enable them only for public data.
    allow_token_activations: bool = False
    allow_embedding_gradients: bool = False
    # Lets the member see what a draft profile would cost. It is off because a protected node then discloses a
    # few numbers per update, for rules that the service names; see journal/trials.md. Other nodes ignore it.
    allow_trials: bool = False
    # From `guildhall node pin-profile`. With None, the node adopts the first keys that the service shows it.
    profile: EnforcedProfile | None = None

    def __post_init__(self) -> None:
        # That table usually ends the file, so it receives every appended line.
        if self.profile and (names := self.profile.probes.keys() - get_skill_names(self.profile.rules)):
            raise ValueError(
                f"[profile.probes] has keys={sorted(names)}, which no pinned rule names as a skill; "
                "move settings to the top of the file, above the first table"
            )


def load_config(path: Path, config_type: type[T], stored_format: StoredFormat = CONFIG_FORMAT) -> T:
    """Read a TOML file as config_type. A file without the key format_version has version 1.

    Raises InvalidInputError naming the file and the key, or UnsupportedFormatError.
    """

    def decode_path(_: type, value: str) -> Path:
        return Path(os.path.abspath(path.parent / Path(value).expanduser()))

    try:
        fields = msgspec.toml.decode(path.read_text("utf-8-sig"))
        version = fields.pop("format_version", 1)
        stored_format.check_version(version, path)
        if stored_format == CONFIG_FORMAT and version == 1:
            migrate_config(fields)
        return msgspec.convert(fields, config_type, str_keys=True, dec_hook=decode_path)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def write_config(path: Path, config: msgspec.Struct, stored_format: StoredFormat = CONFIG_FORMAT) -> None:
    """Write config as TOML. Paths are written as given, so relative ones must be relative to the file."""
    path.write_bytes(encode_config(config, stored_format))


def encode_config(config: msgspec.Struct, stored_format: StoredFormat) -> bytes:
    fields = msgspec.to_builtins(config, str_keys=True, enc_hook=os.fspath)
    return msgspec.toml.encode({"format_version": stored_format.version} | _omit_nulls(fields))


def _omit_nulls(fields: dict[str, object]) -> dict[str, object]:
    """TOML has no null, so a field that can be None must have that default."""
    return {
        name: _omit_nulls(value) if isinstance(value, dict) else value
        for name, value in fields.items()
        if value is not None
    }
