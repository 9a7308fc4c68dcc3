"""Total limits on all members can stall the other tasks too. See journal/task-rules.md."""

import numpy as np
import pytest
from msgspec.structs import replace

from experiments.cooperative import create_cooperative
from experiments.scoring import Scorer
from experiments.task_rules import TASK, _create_workload
from experiments.trainer import Trainer
from guildhall.accounting.entries import Status
from guildhall.accounting.profiles import MaxTotalSkillGain
from guildhall.testing.workload.cooperative import create_cluster_spec


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the probe's task is not omitted")
def test_updates_are_still_applied_when_all_members_limit_one_skill():
    """With skill = TASK, 90% of the same updates are applied."""
    skill = "other-name"
    spec = create_cluster_spec(replace(_create_workload(1, 8, False), validation_sample_count=256))
    skills = tuple(replace(each, name=skill) for each in spec.skills if each.name == TASK)
    members = tuple(replace(member, rules=(MaxTotalSkillGain(skill),)) for member in spec.members)
    cooperative = create_cooperative(replace(spec, members=members, skills=skills))
    trainer = Trainer(cooperative, Scorer(cooperative.validation, 1, [8]))
    entries = np.array([trainer.run_step(step).entries for step in range(60)])
    assert (entries["status"][30:] == Status.APPLIED).mean() > 0.5
