"""The model, members and probes of a workload, without a cluster."""

from dataclasses import dataclass, replace

import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.profiles import MaxSkillGain, MaxSkillLoss, Rules, get_skill_names
from guildhall.cluster.spec import ClusterSpec, SyntheticProbe
from guildhall.config import SyntheticSource
from guildhall.data.batch import Batch, count_labels
from guildhall.data.synthetic import SyntheticDataset, create_probe, create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.planner import apportion_batch
from guildhall.models.factory import build_model
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.spec import Workload

# A cohort named DATA.PROFILE has these rules instead of those that the workload draws.
PROFILES: dict[str, Rules] = {
    "no-rules": (),
    "loss-correct-256": (MaxSkillLoss("correct-256"),),
    "loss-correct-64": (MaxSkillLoss("correct-64"),),
    "loss-random-64": (MaxSkillLoss("random-64"),),
    "gain-random-64": (MaxSkillGain("random-64"),),
    "gain-wrong-64": (MaxSkillGain("wrong-64"),),
}


@dataclass(frozen=True)
class Member:
    cohort_name: str
    quota: int
    dataset: SyntheticDataset
    rules: Rules


class Cooperative:
    def __init__(self, workload: Workload) -> None:
        spec = create_cluster_spec(workload)
        self.seed = workload.seed
        self.policy = workload.policy
        self.model = build_model(spec.model)
        self.members = _create_members(workload, spec)
        self.batch_size = sum(member.quota for member in self.members)
        validation_set = create_validation_set(spec.model, self.seed, workload.validation_sample_count)
        self.validation = LossEvaluator(self.model, validation_set)
        probes = _create_member_probes(spec.model, self.seed) | {
            skill.name: create_probe(spec.model, probe.seed, probe.task_index, probe.sample_count)
            for skill in spec.skills
            if isinstance(probe := skill.probe, SyntheticProbe)
        }
        skill_names = get_skill_names(rule for member in self.members for rule in member.rules)
        self.skills = {name: LossEvaluator(self.model, probes[name]) for name in sorted(skill_names)}


def _create_members(workload: Workload, spec: ClusterSpec) -> list[Member]:
    """A member's nodes have the same distribution, so its first node supplies all samples."""
    sources = [
        [node for node in member.nodes if isinstance(node, SyntheticSource)] for member in spec.members
    ]
    quotas = apportion_batch(
        tuple(sum(node.sample_count for node in nodes) for nodes in sources), spec.policy
    )
    cohorts = workload.get_member_cohorts().values()
    return [
        Member(
            cohort.name,
            quota,
            SyntheticDataset(nodes[0], spec.model),
            PROFILES[cohort.name.partition(".")[2]] if "." in cohort.name else member.rules,
        )
        for member, cohort, nodes, quota in zip(spec.members, cohorts, sources, quotas, strict=True)
    ]


def _create_member_probes(spec: ModelSpec, seed: int) -> dict[str, Batch]:
    """Return the probes of PROFILES. Those with 64 samples differ only in their labels."""
    correct, random = (
        SyntheticDataset(
            SyntheticSource(seed=seed, sample_count=256, label_noise=label_noise), spec, "own-probe"
        ).read_batch(np.arange(256))
        for label_noise in (0.0, 1.0)
    )
    wrong_labels = (correct.labels + 1) % count_labels(spec)[correct.tasks]
    return {
        "correct-256": correct,
        "correct-64": correct[:64],
        "random-64": random[:64],
        "wrong-64": replace(correct, labels=wrong_labels.astype(np.int32))[:64],
    }
