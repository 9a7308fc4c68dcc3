"""The members and probes of the experiments: the reference workload, with three more cohorts."""

from dataclasses import dataclass, replace

import numpy as np

from guildhall.accounting.manifest import ModelSpec, TrainingPolicy
from guildhall.accounting.profiles import get_skill_names
from guildhall.cluster.spec import ClusterSpec
from guildhall.config import SyntheticSource
from guildhall.data.batch import Batch, count_labels
from guildhall.data.synthetic import SYNTHETIC_TASKS, SyntheticDataset, create_probe, create_validation_set
from guildhall.learning.planner import apportion_batch
from guildhall.models.factory import build_model
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.spec import Cohort, Workload

MEMBER_COUNT = 400
SKILL_NAMES = tuple(task.name for task in SYNTHETIC_TASKS)
# No member has a rule on these. Their gains are recorded, so that a report can apply any rule afterward.
OWN_PROBE_NAMES = ("real-256", "real-64", "random-64", "wrong-64")
PROBE_NAMES = OWN_PROBE_NAMES + SKILL_NAMES


@dataclass(frozen=True)
class Member:
    cohort_name: str
    quota: int
    dataset: SyntheticDataset
    # Indexes into PROBE_NAMES of the member's max_skill_gain rules, which all have limit 0.
    probe_indexes: list[int]


class Cooperative:
    def __init__(
        self, seed: int, policy: TrainingPolicy, model_factory: str, cohorts: tuple[Cohort, ...]
    ) -> None:
        workload = Workload(seed=seed, policy=policy, cohorts=cohorts, model_factory=model_factory)
        spec = create_cluster_spec(workload)
        self.seed = seed
        self.policy = policy
        self.model = build_model(spec.model)
        # A shard pads its members' batches to its largest quota.
        self.members = sorted(_create_members(workload, spec), key=lambda member: -member.quota)
        self.batch_size = sum(member.quota for member in self.members)
        self.validation_set = create_validation_set(spec.model, seed, workload.validation_sample_count)
        self.probes = _create_own_probes(spec.model, seed) + [
            create_probe(spec.model, seed + index, index, workload.rules.probe_sample_count)
            for index in range(len(SKILL_NAMES))
        ]


def create_cohorts(noisy_member_count: int, random_member_count: int) -> tuple[Cohort, ...]:
    cohorts = (
        Cohort(name="noisy", member_count=noisy_member_count, label_noise=0.4),
        Cohort(name="random", member_count=random_member_count, label_noise=1.0),
        # These counts are prime, so that a member visits all its samples whatever its quota.
        Cohort(name="repeated-61", member_count=8, distinct_sample_count=61),
        Cohort(name="repeated-997", member_count=8, distinct_sample_count=997),
        Cohort(name="overstated", member_count=4, min_node_gigabytes=2000, max_node_gigabytes=2000),
    )
    clean_member_count = MEMBER_COUNT - sum(cohort.member_count for cohort in cohorts)
    return Cohort(name="clean", member_count=clean_member_count), *cohorts


def _create_members(workload: Workload, spec: ClusterSpec) -> list[Member]:
    """A member's nodes have the same distribution, so its first node supplies all samples."""
    sources = [
        [node for node in member.nodes if isinstance(node, SyntheticSource)] for member in spec.members
    ]
    quotas = apportion_batch(
        tuple(sum(node.sample_count for node in nodes) for nodes in sources), spec.policy
    )
    cohorts = workload.get_member_cohorts()
    return [
        Member(
            cohorts[member.member_id].name,
            quota,
            SyntheticDataset(nodes[0], spec.model),
            [PROBE_NAMES.index(name) for name in get_skill_names(member.rules)],
        )
        for member, nodes, quota in zip(spec.members, sources, quotas, strict=True)
    ]


def _create_own_probes(spec: ModelSpec, seed: int) -> list[Batch]:
    """Return the probes of OWN_PROBE_NAMES. Those with 64 samples differ only in their labels."""
    real, random = (
        SyntheticDataset(
            SyntheticSource(seed=seed, sample_count=256, label_noise=label_noise), spec, "own-probe"
        ).read_batch(np.arange(256))
        for label_noise in (0.0, 1.0)
    )
    wrong = replace(real, labels=((real.labels + 1) % count_labels(spec)[real.tasks]).astype(np.int32))
    return [real, real[:64], random[:64], wrong[:64]]
