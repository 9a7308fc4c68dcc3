import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import DenyAll, MaxSkillGain, MaxSkillLoss, MaxUpdateNorm
from guildhall.cluster.spec import SkillSpec, SyntheticProbe
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_entry

PROFILES = [
    (),
    (MaxSkillGain("insurance-risk"),),
    (MaxUpdateNorm(10), MaxSkillGain("insurance-risk", 1e-3), MaxSkillGain("clinical-triage")),
    (MaxSkillLoss("own-probe"),),
    (MaxUpdateNorm(1e-6),),
    (DenyAll(),),
]


@pytest.mark.parametrize(("worker_count", "is_exact"), [(1, True), (3, True), (3, False)])
def test_results_match_serial_float64_evaluation_in_any_arrival_order(tmp_path, worker_count, is_exact):
    spec = create_training_spec(len(PROFILES), worker_count=worker_count)
    if is_exact:
        spec = replace(spec, policy=replace(spec.policy, scoring="direct"))
    members = [replace(member, rules=rules) for member, rules in zip(spec.members, PROFILES, strict=True)]
    own_skill = SkillSpec(name="own-probe", probe=SyntheticProbe(task_index=0, seed=1), owner_id="member-003")
    spec = replace(spec, members=tuple(members), skills=(*spec.skills, own_skill))
    with run_cluster(tmp_path, spec, "tests.support.interceptors:run_jittering_agent") as cluster:
        for member in members[:-1]:
            wait_for_entry(cluster, member.member_id)
        wait_for_steps(cluster, 25)
        run = RecordedRun(cluster, spec)

    run.verify_steps()
    entries = run.list_entries()
    veto_reasons = {entry.reason for entry in entries if entry.status == "vetoed"}
    assert veto_reasons == {"max_skill_gain", "max_skill_loss", "max_update_norm", "deny_all"}
    assert len({entry.member_id for entry in entries if entry.status == "applied"}) == 4
    assert len({visit.worker for entry in entries for visit in entry.path}) == worker_count
    assert {backend.split()[0] for step in run.steps for backend in step.backends} == {"compiled"}
