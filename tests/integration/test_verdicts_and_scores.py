import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import DenyAll, MaxSkillGain, MaxSkillLoss, MaxUpdateNorm
from guildhall.cluster.spec import SkillSpec, SyntheticProbe
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_entry
from tests.support.waiting import wait_until

PROFILES = [
    (),
    (MaxSkillGain("insurance-risk"),),
    (MaxUpdateNorm(10), MaxSkillGain("insurance-risk", 1e-3), MaxSkillGain("clinical-triage")),
    (MaxSkillLoss("own-probe"), MaxSkillGain("own-labels", 1e-4)),
    (MaxUpdateNorm(1e-6),),
    (DenyAll(),),
]
# Each of three workers is on the routes of several visited members, so that each gets one at any speed.
MEMBER_IDS = [f"member-{index:03d}" for index in (0, 1, 6, 8, 9, 10)]


def collect_workers(client, members):
    entries = (entry for member in members for entry in client.iterate_entries(member.member_id, 0))
    return {visit.worker for entry in entries for visit in entry.path}


@pytest.mark.parametrize(("worker_count", "is_exact"), [(1, True), (3, True), (3, False)])
def test_results_match_serial_float64_evaluation_in_any_arrival_order(tmp_path, worker_count, is_exact):
    spec = create_training_spec(len(PROFILES), worker_count=worker_count)
    if is_exact:
        spec = replace(spec, policy=replace(spec.policy, scoring="direct"))
    members = [
        replace(member, member_id=member_id, rules=rules)
        for member, member_id, rules in zip(spec.members, MEMBER_IDS, PROFILES, strict=True)
    ]
    own_skill = SkillSpec(
        name="own-probe", probe=SyntheticProbe(task_index=0, seed=1), owner_id=MEMBER_IDS[3]
    )
    skills = *spec.skills, own_skill, replace(own_skill, name="own-labels", has_own_labels=True)
    spec = replace(spec, members=tuple(members), skills=skills)
    with run_cluster(tmp_path, spec, "tests.support.interceptors:run_jittering_agent") as cluster:
        for member in members[:-1]:
            wait_for_entry(cluster, member.member_id)
        # A node can connect to its second worker after the first step, and members move only once a second.
        with cluster.create_client("auditor") as client:
            wait_until(lambda: len(collect_workers(client, members)) == worker_count, 180)
        wait_for_steps(cluster, 25)
        run = RecordedRun(cluster, spec)

    run.verify_steps()
    entries = run.list_entries()
    veto_reasons = {entry.reason for entry in entries if entry.status == "vetoed"}
    assert veto_reasons == {"max_skill_gain", "max_skill_loss", "max_update_norm", "deny_all"}
    assert len({entry.member_id for entry in entries if entry.status == "applied"}) == 4
    assert len({visit.worker for entry in entries for visit in entry.path}) == worker_count
    assert {backend.split()[0] for step in run.steps for backend in step.backends} == {"compiled"}
