from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import MaxUpdateNorm
from tests.support.cluster import run_cluster, wait_for_status, wait_for_steps
from tests.support.replay import RecordedRun, list_applied_entries
from tests.support.training import create_training_spec, wait_for_entry, wait_for_members

CONSENTING_ID = "member-000"


def protect_other_members(spec):
    others = (replace(member, disclosure="operator") for member in spec.members[1:])
    return replace(spec, members=(spec.members[0], *others))


def list_applied_ids(step):
    return [entry.member_id for entry in list_applied_entries(step)]


def test_small_cooperative_trains_only_the_consenting_member_and_says_why(tmp_path):
    spec = protect_other_members(create_training_spec(3))
    with run_cluster(tmp_path, spec) as cluster, cluster.create_client("member-001") as client:
        wait_for_entry(cluster, CONSENTING_ID, lambda entry: entry.status == "applied")
        wait_for_steps(cluster, 10)
        with cluster.create_client("auditor") as auditor:
            assert not any(entry.path for entry in auditor.iterate_entries("member-001"))
        wait_for_status(cluster, lambda status: status.small_group_count == 2)
        wait_for_steps(cluster, 2)
        causes = {cause.code: cause.message for cause in client.explain_earnings("member-001").causes}
        assert 'disclosure="members"' in causes["small_group"]
        cluster.stop([f"{CONSENTING_ID}-node-0"])
        status = wait_for_status(cluster, lambda status: status.pause_reason)
        assert "takes 2,048 samples from at least 8 members" in status.pause_reason


def test_step_that_vetoes_make_too_small_changes_no_weight(tmp_path):
    policy = TrainingPolicy(target_batch_size=10 * 256, max_quota=256)
    spec = protect_other_members(create_training_spec(10, policy=policy, worker_count=2))
    with run_cluster(tmp_path, spec) as cluster:
        wait_for_members(cluster)
        wait_for_entry(cluster, "member-001", lambda entry: entry.status == "applied")
        for member in spec.members[-3:]:
            with cluster.create_client(member.member_id) as client:
                receipt = client.edit_profile(member.member_id, 0, (MaxUpdateNorm(0),))
        wait_for_entry(cluster, CONSENTING_ID, lambda entry: True, receipt.effective_step + 40)
        run = RecordedRun(cluster, spec)

    run.verify_steps()
    for step in run.steps:
        applied_ids = list_applied_ids(step)
        assert len(applied_ids) >= 8 or set(applied_ids) <= {CONSENTING_ID}, step.step
    small_steps = run.steps[receipt.effective_step :]
    withheld_steps = [step for step in small_steps if step.entries[1].path]
    assert withheld_steps
    for step in withheld_steps:
        assert [entry.reason for entry in step.entries] == 7 * ["small_group"] + 3 * ["max_update_norm"]
        assert (run.weights[step.step + 1] == run.weights[step.step]).all()
    assert sum(list_applied_ids(step) == [CONSENTING_ID] for step in small_steps) > len(small_steps) / 2
