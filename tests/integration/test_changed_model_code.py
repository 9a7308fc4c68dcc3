import os

import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import MaxSkillLoss
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.models import create_small_spec
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_members
from tests.support.waiting import wait_until

FACTORY_SOURCE = """from torch import nn
from guildhall.models.standin import create_standin


def create_model(spec):
    model = create_standin(spec)
    {statement}
    return model
"""
# By the field that detects the change.
STATEMENTS = {
    "reference_output": "model.trunk.layers[2] = nn.Tanh()",
    "precise_output": "model.trunk.register_forward_hook(lambda _layer, _inputs, logits: 2 * logits)",
}


@pytest.mark.parametrize("field_name", STATEMENTS)
def test_worker_that_restarts_with_other_code_decides_no_verdict_or_score(tmp_path, monkeypatch, field_name):
    factory_path = tmp_path / "changing_factory.py"
    factory_path.write_text(FACTORY_SOURCE.format(statement="pass"))
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    spec = create_training_spec(
        4, model=replace(create_small_spec(), factory="changing_factory:create_model")
    )
    pairs = list(zip(spec.members, spec.skills, strict=False))
    spec = replace(
        spec,
        members=tuple(replace(member, rules=(MaxSkillLoss(skill.name),)) for member, skill in pairs),
        skills=tuple(replace(skill, owner_id=member.member_id) for member, skill in pairs),
    )
    (tmp_path / "cluster").mkdir()
    with run_cluster(tmp_path / "cluster", spec) as cluster:
        wait_for_members(cluster)
        factory_path.write_text(FACTORY_SOURCE.format(statement=STATEMENTS[field_name]))
        cluster.stop(["worker-1"])
        cluster.start(["worker-1"], wait=False)
        wait_until(lambda: field_name in cluster.get_log_path("worker-1").read_text(), 180)
        version = wait_for_steps(cluster, 30)
        run = RecordedRun(cluster, spec)

    steps = range(version - 30, version)
    run.verify_steps(steps)
    assert {"applied", "vetoed"} <= {entry.status for entry in run.list_entries() if entry.step in steps}
