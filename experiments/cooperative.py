"""The model, members and probes of a workload, without a cluster."""

from dataclasses import dataclass

import numpy as np
from msgspec import structs

from experiments.agents import Agent
from guildhall.accounting.control.events import SkillRegistered
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.profiles import (
    HELD_OUT_SUFFIX,
    PROJECTION_SUFFIX,
    MaxSkillLoss,
    Profile,
    Rules,
    get_probe_skill,
)
from guildhall.accounting.records import compute_sha256, decode_record
from guildhall.cluster.genesis import create_genesis
from guildhall.cluster.spec import CooperativeSpec
from guildhall.config import SyntheticSource
from guildhall.data.batch import Batch, decode_batch, encode_batch
from guildhall.data.synthetic import SyntheticDataset
from guildhall.formats.weights import Checkpoint, decode_checkpoint
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.projection import split_probe
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.spec import Workload

# A cohort named DATA.PROFILE has these rules instead of those that the workload draws.
PROFILES: dict[str, Rules] = {
    "no-rules": (),
    "loss-correct-256": (MaxSkillLoss("correct-256"),),
    "loss-correct-64": (MaxSkillLoss("correct-64"),),
}


@dataclass(frozen=True)
class Cooperative:
    """control and checkpoint are those of model version 0. agents may include members that join later."""

    model: FlatModel
    control: ControlState
    checkpoint: Checkpoint
    validation: LossEvaluator
    skills: dict[str, LossEvaluator]
    agents: dict[str, Agent]

    def get_probe(self, name: str) -> LossEvaluator:
        """name is a skill's, with PROJECTION_SUFFIX or HELD_OUT_SUFFIX for a part of its probe."""
        if name not in self.skills:
            skill = get_probe_skill(name)
            parts = split_probe(self.skills[skill].batch)
            self.skills[skill + PROJECTION_SUFFIX] = LossEvaluator(self.model, parts.projection)
            self.skills[skill + HELD_OUT_SUFFIX] = LossEvaluator(self.model, parts.held_out)
        return self.skills[name]


def create_cooperative(spec: CooperativeSpec) -> Cooperative:
    """Each member whose first node is synthetic gets an unmodified agent."""
    node_ids = (node_id for member in spec.members for node_id in member.get_node_sources())
    genesis = create_genesis(spec, dict.fromkeys(node_ids, "serial"), ())
    control = apply_events(None, decode_record(genesis.payload.record).events)
    model = build_model(spec.model)
    assets = {compute_sha256(data): LossEvaluator(model, decode_batch(data)) for data in genesis.assets}
    return Cooperative(
        model=model,
        control=control,
        checkpoint=decode_checkpoint(genesis.payload.checkpoint or b""),
        validation=assets[control.validation_set],
        skills={name: assets[skill.probe] for name, skill in control.skills.items()},
        agents={
            member.member_id: Agent(SyntheticDataset(source, spec.model))
            for member in spec.members
            for source in member.nodes[:1]
            if isinstance(source, SyntheticSource)
        },
    )


def create_workload_cooperative(workload: Workload) -> Cooperative:
    """Return the cooperative of workload, with the rules of PROFILES."""
    cooperative = create_cooperative(create_cluster_spec(workload))
    members = cooperative.control.members
    for member_id, cohort in workload.get_member_cohorts().items():
        if profile_name := cohort.name.partition(".")[2]:
            profile = Profile(1, PROFILES[profile_name])
            members[member_id] = structs.replace(members[member_id], profile=profile)
    for name, probe in create_member_probes(cooperative.model.spec, workload.seed).items():
        cooperative.control.skills[name] = SkillRegistered(
            name, compute_sha256(encode_batch(probe)), len(probe)
        )
        cooperative.skills[name] = LossEvaluator(cooperative.model, probe)
    return cooperative


def create_member_probes(spec: ModelSpec, seed: int) -> dict[str, Batch]:
    """Return the probes of PROFILES."""
    probe = SyntheticDataset(SyntheticSource(seed=seed, sample_count=256), spec, "own-probe").read_batch(
        np.arange(256)
    )
    return {"correct-256": probe, "correct-64": probe[:64]}
