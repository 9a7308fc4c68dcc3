"""What a new cooperative starts with. A cooperative file is a CooperativeSpec in TOML."""

import random
from typing import Annotated, Any, Literal

from msgspec import Meta
from msgspec.structs import replace

from guildhall.accounting.control.events import SampleLimit
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import (
    MAX_IDENTIFIER_LENGTH,
    Identifier,
    ModelSpec,
    RetentionPolicy,
    TrainingPolicy,
)
from guildhall.accounting.profiles import Rules
from guildhall.accounting.records import compute_sha256
from guildhall.config import (
    CustodianAddresses,
    Disclosure,
    FileSource,
    PositiveInt,
    Region,
    Settings,
    SyntheticSource,
)
from guildhall.data.synthetic import SYNTHETIC_TASKS
from guildhall.ledger.control.admission import MAX_MEMBER_COUNT

DataSource = SyntheticSource | FileSource

# A synthetic node holds 20 to 200 GB at 1,000 bytes per sample.
MIN_SYNTHETIC_SAMPLE_COUNT = 20_000_000


class SyntheticValidation(Settings, frozen=True, kw_only=True, tag="synthetic"):
    seed: int = 0
    # The size of the pool. The held-out set consists of further samples.
    sample_count: PositiveInt = 65536
    min_length: PositiveInt | None = None


class SyntheticProbe(Settings, frozen=True, kw_only=True, tag="synthetic"):
    task_index: Annotated[int, Meta(ge=0)]
    seed: int = 0
    sample_count: PositiveInt = 64
    min_length: PositiveInt | None = None


class SkillSpec(Settings, frozen=True, kw_only=True):
    name: Identifier
    probe: SyntheticProbe | FileSource
    # None for an operator's skill, which every member may name in max_skill_gain.
    owner_id: Identifier | None = None
    # For a skill that the model has no task for. A synthetic probe then has the labels of its task_index.
    has_own_labels: bool = False


class MemberSpec(Settings, frozen=True, kw_only=True):
    member_id: Identifier
    # One agent is generated and started per data source. A member that runs its own agents has none here.
    nodes: tuple[DataSource, ...] = ()
    # Written to the configuration of each of those agents.
    disclosure: Disclosure | None = None
    # The size that the operator has verified. The size of synthetic nodes is known, and needs none.
    max_sample_count: SampleLimit = None
    # Nonempty rules become profile version 1, in force from step 0.
    rules: Rules = ()
    # The region of the hosts that run its agents. Members without one are spread over all regions.
    region: Region = ""

    def get_verified_size(self) -> int | None:
        sizes = [node.sample_count if isinstance(node, SyntheticSource) else 0 for node in self.nodes]
        return self.max_sample_count or (sum(sizes) if sizes and all(sizes) else None)

    def get_node_sources(self) -> dict[str, DataSource]:
        """Return the data sources by node_id, which is also the name of the agent process."""
        return {_format_node_id(self.member_id, index): source for index, source in enumerate(self.nodes)}


def _format_node_id(member_id: str, index: int) -> str:
    """A member_id that must be truncated is followed by its hash, so that the result stays unique."""
    suffix = f"-node-{index}"
    if len(member_id + suffix) > MAX_IDENTIFIER_LENGTH:
        suffix = f"-{compute_sha256(member_id.encode())[:8]}{suffix}"
    return member_id[: MAX_IDENTIFIER_LENGTH - len(suffix)] + suffix


class CooperativeSpec(Settings, frozen=True, kw_only=True):
    name: str = "guildhall"
    model: ModelSpec
    validation: SyntheticValidation | FileSource
    members: tuple[MemberSpec, ...] = ()
    skills: tuple[SkillSpec, ...] = ()
    policy: TrainingPolicy = TrainingPolicy()
    pay_rules: PayRules = PayRules()
    # None keeps every version, unless a command chooses a policy for the size of the model.
    retention: RetentionPolicy | None = None
    seed: Annotated[int, Meta(ge=0)] = 0
    # YYYY-MM; None is the current month in time_zone.
    first_month: Annotated[str, Meta(pattern=r"^[0-9]{4}-(0[1-9]|1[0-2])$", max_length=7)] | None = None
    time_zone: str = "UTC"
    currency: str = "USD"
    # From `guildhall custodian init`, which another organization runs.
    custodian: CustodianAddresses | None = None
    # Values for the generated configuration, by role or by process name; a name takes precedence.
    # Example: {"orchestrator": {"min_step_interval_seconds": 0.1}, "ledger-0": {"max_storage_bytes": 10**6}}.
    overrides: dict[str, dict[str, Any]] = {}

    def __post_init__(self) -> None:
        self.policy.validate_task_names(self.model)
        self.pay_rules.validate_verified_data(self.model, {member.member_id for member in self.members})
        if len(self.members) > MAX_MEMBER_COUNT:
            raise ValueError(f"members has {len(self.members)} entries; the limit is {MAX_MEMBER_COUNT}")


class ClusterSpec(CooperativeSpec, frozen=True, kw_only=True):
    """A cooperative with all processes on one host. They are named ledger-0, worker-1 and so on."""

    replica_count: Literal[3, 5] = 3
    orchestrator_count: PositiveInt = 2
    api_count: PositiveInt = 2
    # None derives it from the core and member counts.
    worker_count: PositiveInt | None = None
    # For trials: on one machine, a custodian is not independent of the operator. None is 2 if the file names
    # no custodian and a member has disclosure="protected", and otherwise 0.
    custodian_count: Annotated[int, Meta(ge=0)] | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.custodian and self.custodian_count:
            raise ValueError(f"custodian excludes custodian_count={self.custodian_count}")

    def count_custodians(self) -> int:
        if self.custodian_count is not None:
            return self.custodian_count
        has_protected_member = any(member.disclosure == Disclosure.PROTECTED for member in self.members)
        return 2 if has_protected_member and not self.custodian else 0


def format_member_id(index: int) -> str:
    return f"member-{index:03d}"


def create_synthetic_members(member_count: int, nodes_per_member: int, seed: int) -> tuple[MemberSpec, ...]:
    """Return members with clean labels, uneven task mixes, log-uniform node sizes and no rules."""
    generator = random.Random(seed)
    members = []
    for index in range(member_count):
        task_weights = tuple(generator.expovariate(1.0) for _ in SYNTHETIC_TASKS)
        nodes = tuple(
            SyntheticSource(
                seed=generator.getrandbits(62),
                sample_count=int(MIN_SYNTHETIC_SAMPLE_COUNT * 10 ** generator.random()),
                task_weights=task_weights,
            )
            for _ in range(nodes_per_member)
        )
        members.append(MemberSpec(member_id=format_member_id(index), nodes=nodes))
    return tuple(members)


def create_synthetic_spec(
    member_count: int, nodes_per_member: int, seed: int = 0, **fields: Any
) -> ClusterSpec:
    """Return the stand-in model with one operator's skill per task; fields replace those of the result."""
    spec = ClusterSpec(
        model=ModelSpec(tasks=SYNTHETIC_TASKS, seed=seed),
        validation=SyntheticValidation(seed=seed),
        members=create_synthetic_members(member_count, nodes_per_member, seed),
        skills=tuple(
            SkillSpec(name=task.name, probe=SyntheticProbe(task_index=index, seed=seed))
            for index, task in enumerate(SYNTHETIC_TASKS)
        ),
        seed=seed,
    )
    return replace(spec, **fields)
