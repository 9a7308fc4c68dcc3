"""The workload file format. Every default is the reference workload's value."""

import random
import secrets
from typing import Annotated, Literal, get_args

from msgspec import Meta, field

from guildhall.accounting.manifest import Identifier, Task, TrainingPolicy
from guildhall.config import PositiveInt, Region, Seconds, Settings
from guildhall.data.synthetic import SYNTHETIC_TASKS
from guildhall.formats.entries import MAX_TOTAL_RULE_COUNT

WORKLOAD_FILE = "workload.toml"

Count = Annotated[int, Meta(ge=0)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
Rate = Annotated[float, Meta(ge=0, le=100_000)]
PositiveFloat = Annotated[float, Meta(gt=0, le=1e9)]
RuleType = Literal[
    "max_skill_gain",
    "projected_skill_gain",
    "max_total_skill_gain",
    "exclude_task",
    "max_update_norm",
    "deny_all",
]
ReadKind = Literal["status", "model", "balance", "balances", "profile", "entries", "step", "weights"]
# All processes of one machine; see FaultInjector._choose_host.
HostRole = Literal["leader_host", "worker_host", "custodian_host"]
FaultRole = Literal["agent", "worker", "scorer", "orchestrator", "ledger", "api", "custodian", HostRole]
FaultKind = Literal[
    "kill",
    "pause",
    "slow",
    "partition",
    "partition_inbound",
    "partition_outbound",
    "power_loss",
    "full_disk",
    "clock_skew",
    "empty_disk",
    "old_disk",
    "corrupt_disk",
]
DEFAULT_READ_WEIGHTS: dict[ReadKind, float] = {
    "balance": 45.0,
    "model": 25.0,
    "status": 10.0,
    "profile": 10.0,
    "entries": 8.0,
    "step": 1.0,
    "balances": 0.5,
    "weights": 0.5,
}


class Cohort(Settings, frozen=True, kw_only=True):
    """Members with the same distribution of data and the same behavior."""

    name: Identifier = "member"
    member_count: PositiveInt
    nodes_per_member: Annotated[int, Meta(ge=1, le=64)] = 5
    # Each node's size is log-uniform between these bounds.
    min_node_gigabytes: PositiveFloat = 20.0
    max_node_gigabytes: PositiveFloat = 200.0
    # Empty draws each member's task mix from a symmetric Dirichlet distribution with task_concentration.
    task_weights: tuple[Rate, ...] = ()
    task_concentration: Annotated[float, Meta(ge=0.05, le=1e6)] = 0.5
    label_noise: Fraction = 0.0
    distinct_sample_count: PositiveInt | None = None
    invalid_reply_fraction: Fraction = 0.0
    # Whether the nodes split their updates between a worker and a custodian, which then runs too.
    is_protected: bool = False
    # Each member registers this many skills, and has a rule for each instead of rules from the mix. Every
    # update passes these rules, so all of them are evaluated.
    own_skill_count: Annotated[int, Meta(ge=0, le=32)] = 0
    own_probe_sample_count: PositiveInt = 256
    # Each member's round trip is log-normal, with this median and this standard deviation of its logarithm.
    latency_seconds: Seconds = 0.0
    latency_sigma: Annotated[float, Meta(ge=0, le=3)] = 0.0
    # The mean of an exponentially distributed delay that is added to each round trip.
    jitter_seconds: Seconds = 0.0
    # For each node. None is unlimited.
    download_megabits_per_second: PositiveFloat | None = None
    upload_megabits_per_second: PositiveFloat | None = None
    # Selects the hosts of an inventory that run the agents.
    region: Region = ""
    # Offsets from the start of the timed interval.
    join_seconds: Seconds | None = None
    leave_seconds: Seconds | None = None

    def __post_init__(self) -> None:
        if self.min_node_gigabytes > self.max_node_gigabytes:
            raise ValueError(
                f"min_node_gigabytes={self.min_node_gigabytes} exceeds "
                f"max_node_gigabytes={self.max_node_gigabytes}"
            )
        if self.task_weights and (
            len(self.task_weights) != len(SYNTHETIC_TASKS) or not any(self.task_weights)
        ):
            raise ValueError(
                f"task_weights={self.task_weights} needs {len(SYNTHETIC_TASKS)} values, not all 0"
            )
        if self.leave_seconds is not None and self.leave_seconds <= (self.join_seconds or 0):
            raise ValueError(
                f"leave_seconds={self.leave_seconds} must follow join_seconds={self.join_seconds}"
            )


class Service(Settings, frozen=True, kw_only=True):
    replica_count: Literal[3, 5] = 3
    orchestrator_count: PositiveInt = 2
    api_count: PositiveInt = 2
    # None selects the product's default for this machine.
    worker_count: PositiveInt | None = None
    # The workers form this many hosts, which share no memory and no scorers.
    worker_host_count: Annotated[int, Meta(ge=1, le=250)] = 1
    # Configuration keys by role, for example {"orchestrator": {"min_steps_in_flight": 50}}.
    overrides: dict[
        Literal["worker", "orchestrator", "ledger", "api"], dict[str, bool | int | float | str]
    ] = {}


class RuleMix(Settings, frozen=True, kw_only=True):
    skill_count: PositiveInt = 8
    probe_sample_count: PositiveInt = 64
    # The last this many skills have their own labels, and so are measured by a head outside the model.
    own_label_skill_count: Annotated[int, Meta(ge=0)] = 0
    # 60% of 400 members hold 1.5 rules each: 240 members and 360 rules.
    member_fraction: Fraction = 0.6
    rules_per_member: Annotated[float, Meta(ge=1, le=32)] = 1.5
    type_weights: Annotated[dict[RuleType, PositiveFloat], Meta(min_length=1)] = field(
        default_factory=lambda: {"max_skill_gain": 1.0}
    )
    skill_gain_limit: Rate = 0.0
    update_norm_limit: Rate = 0.02

    def __post_init__(self) -> None:
        if self.own_label_skill_count > self.skill_count:
            raise ValueError(
                f"own_label_skill_count={self.own_label_skill_count} exceeds skill_count={self.skill_count}"
            )
        if self.rules_per_member > self.skill_count:
            raise ValueError(
                f"rules_per_member={self.rules_per_member} exceeds skill_count={self.skill_count}"
            )
        summed_types = sorted(self.type_weights.keys() & {"max_total_skill_gain", "projected_skill_gain"})
        if summed_types and self.rules_per_member > MAX_TOTAL_RULE_COUNT:
            raise ValueError(
                f"rules_per_member={self.rules_per_member} exceeds the {MAX_TOTAL_RULE_COUNT} "
                f"{' and '.join(summed_types)} rules that a profile may have"
            )


class Traffic(Settings, frozen=True, kw_only=True):
    reads_per_second: Rate = 200.0
    edits_per_second: Rate = 2.0
    # Edits arrive this many at a time, at the same mean rate.
    edit_burst_size: PositiveInt = 1
    zipf_exponent: Annotated[float, Meta(ge=0, le=10)] = 1.1
    read_weights: Annotated[dict[ReadKind, PositiveFloat], Meta(min_length=1)] = field(
        default_factory=DEFAULT_READ_WEIGHTS.copy
    )


class Stragglers(Settings, frozen=True, kw_only=True):
    absent_fraction: Fraction = 0.03
    delayed_fraction: Fraction = 0.03
    min_delay_seconds: Seconds = 1.0
    max_delay_seconds: Seconds = 5.0
    episode_seconds: Annotated[float, Meta(ge=0.1, le=86400)] = 20.0

    def __post_init__(self) -> None:
        if self.absent_fraction + self.delayed_fraction > 1:
            raise ValueError(
                f"absent_fraction={self.absent_fraction} and delayed_fraction={self.delayed_fraction} "
                "sum to more than 1"
            )


class MonthClose(Settings, frozen=True, kw_only=True):
    at_seconds: Seconds
    revenue_cents: Count = 100_000_003


class Fault(Settings, frozen=True, kw_only=True):
    at_seconds: Seconds = 0.0
    duration_seconds: Seconds = 5.0
    kind: FaultKind
    role: FaultRole
    # The number of processes affected. The leader is always among the orchestrators chosen.
    count: PositiveInt | Literal["all"] = 1
    # For role="ledger": choose the replica that leads etcd first, instead of a random one.
    includes_etcd_leader: bool = False
    clock_offset_seconds: Annotated[float, Meta(ge=-1e9, le=1e9)] = 45 * 86400.0
    # For kind="slow": the process runs during this fraction of each period, and is stopped otherwise.
    running_fraction: Annotated[float, Meta(gt=0, lt=1)] = 0.1
    period_seconds: Annotated[float, Meta(ge=0.01, le=60)] = 0.2

    def __post_init__(self) -> None:
        if self.role in get_args(HostRole) and self.count != 1:
            raise ValueError(f"role={self.role!r} requires count=1, not count={self.count!r}")
        if self.role == "scorer" and self.kind not in ("kill", "pause"):
            raise ValueError(f"role='scorer' supports kind='kill' and kind='pause', not kind={self.kind!r}")
        if self.role != "ledger" and self.kind in ("empty_disk", "old_disk", "corrupt_disk"):
            raise ValueError(f"kind={self.kind!r} requires role='ledger'; role={self.role!r} stores no data")


class Workload(Settings, frozen=True, kw_only=True):
    seed: Annotated[int, Meta(ge=0, lt=1 << 62)] = field(default_factory=lambda: secrets.randbits(32))
    duration_seconds: Annotated[float, Meta(gt=0, le=86400)] = 60.0
    # Synthetic steps written to the replicas before they start. They leave the model unchanged.
    preloaded_step_count: Count = 0
    # Real steps between the connection of all agents and the timed interval.
    warmup_step_count: PositiveInt = 5
    recomputed_step_count: PositiveInt = 3
    # The validation loss must be below this at model version 120, if the run reaches it.
    max_loss_at_step_120: PositiveFloat = 0.3
    requires_learning: bool = True
    bytes_per_sample: PositiveInt = 1000
    # The size of the pool, from which each step draws policy.validation_draw_size samples.
    validation_sample_count: PositiveInt = 65536
    sequence_length: PositiveInt = 32
    # When set, samples have from this many to sequence_length tokens.
    min_sample_length: PositiveInt | None = None
    # Each replaces the synthetic task of the same name, for example with another kind.
    replaced_tasks: tuple[Task, ...] = ()
    model_factory: str = "standin"
    # The factory "huggingface" loads the pretrained model of this name. Samples remain synthetic tokens.
    tokenizer: str = "hashing"
    vocabulary_size: Annotated[int, Meta(ge=2)] = 8192
    model_options: dict[str, bool | int | float | str] = {}
    policy: TrainingPolicy = TrainingPolicy()
    cohorts: Annotated[tuple[Cohort, ...], Meta(min_length=1)] = (
        Cohort(name="clean", member_count=350),
        Cohort(name="noisy", member_count=40, label_noise=0.4),
        Cohort(name="random", member_count=10, label_noise=1.0),
    )
    service: Service = Service()
    rules: RuleMix = RuleMix()
    traffic: Traffic = Traffic()
    stragglers: Stragglers = Stragglers()
    month_closes: tuple[MonthClose, ...] = ()
    faults: tuple[Fault, ...] = ()

    def __post_init__(self) -> None:
        names = [cohort.name for cohort in self.cohorts]
        if len(set(names)) < len(names):
            raise ValueError(f"cohort names must be distinct; received {names}")
        task_names = [task.name for task in SYNTHETIC_TASKS]
        if unknown_names := [task.name for task in self.replaced_tasks if task.name not in task_names]:
            raise ValueError(f"replaced_tasks has the names {unknown_names}, which are not in {task_names}")

    def list_tasks(self) -> tuple[Task, ...]:
        return tuple({task.name: task for task in (*SYNTHETIC_TASKS, *self.replaced_tasks)}.values())

    @property
    def has_partitions(self) -> bool:
        return any(fault.kind.startswith("partition") for fault in self.faults)

    def get_member_cohorts(self) -> dict[str, Cohort]:
        """Return each member's cohort by member_id, in admission order."""
        return {
            f"{cohort.name}-{index:03d}": cohort
            for cohort in self.cohorts
            for index in range(cohort.member_count)
        }

    def count_agents(self) -> int:
        return sum(cohort.member_count * cohort.nodes_per_member for cohort in self.cohorts)

    def create_generator(self, *labels: object) -> random.Random:
        """Return the random generator that seed and labels determine."""
        return random.Random(repr((self.seed, *labels)))
