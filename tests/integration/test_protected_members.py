import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import MaxSkillGain, MaxUpdateNorm
from guildhall.config import AgentConfig, load_config
from guildhall.member.verification import verify_entry
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.protection import CORRUPTIONS, FAULTY_MEMBER_ID
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_entry

UNPROTECTED_ID = "member-000"
VETOING_ID = "member-002"
# The own noise of 8 such visits is their floor.
QUOTA = 320


def create_spec():
    policy = TrainingPolicy(target_batch_size=11 * QUOTA, min_quota=QUOTA, max_quota=QUOTA)
    spec = create_training_spec(11, policy=policy, worker_count=2)
    protected_members = (replace(member, disclosure="protected") for member in spec.members[1:])
    skills = *spec.skills, replace(spec.skills[1], name="own-labels", has_own_labels=True)
    return replace(spec, members=(spec.members[0], *protected_members), skills=skills)


def edit_profile(cluster, member_id, *rules):
    with cluster.create_client(member_id) as client:
        return client.edit_profile(member_id, client.get_profile(member_id).version, rules).effective_step


def wait_for_reason(cluster, member_id, reason, start_step=0):
    return wait_for_entry(cluster, member_id, lambda entry: entry.reason == reason, start_step)


def verify_own_entry(cluster, entry):
    config = load_config(cluster.get_config_path(entry.path[0].node_id), AgentConfig)
    with cluster.create_client(entry.member_id) as client:
        checks = verify_entry(client, entry.member_id, entry.step, [config])
    assert entry.path[0].is_protected and {check.status for check in checks} == {"ok"}, checks


def test_protected_members_train_exactly_and_are_skipped_only_without_a_custodian(tmp_path):
    spec = create_spec()
    with run_cluster(tmp_path, spec, "tests.support.protection:run_corrupting_agent") as cluster:
        recovered_entry = wait_for_reason(cluster, FAULTY_MEMBER_ID, None)
        start_step = edit_profile(cluster, VETOING_ID, MaxSkillGain(spec.skills[0].name))
        own_entries = [recovered_entry, wait_for_reason(cluster, VETOING_ID, "max_skill_gain", start_step)]
        start_step = edit_profile(cluster, VETOING_ID, MaxSkillGain("own-labels"))
        own_entries += [
            wait_for_reason(cluster, VETOING_ID, reason, start_step) for reason in ("max_skill_gain", None)
        ]

        # A node that was stopped during an edit applies it all the same.
        cluster.stop([f"{VETOING_ID}-node-0"])
        start_step = edit_profile(cluster, VETOING_ID, MaxUpdateNorm(0))
        cluster.start([f"{VETOING_ID}-node-0"])
        assert wait_for_entry(cluster, VETOING_ID, start_step=start_step).reason == "max_update_norm"

        start_step = max(
            edit_profile(cluster, each, MaxUpdateNorm(0)) for each in ("member-003", "member-004")
        )
        small_step = wait_for_reason(cluster, "member-005", None, start_step).step
        start_step = max(edit_profile(cluster, each) for each in ("member-003", "member-004"))
        active_step = wait_for_reason(cluster, "member-005", None, start_step).step

        cluster.kill_process("custodian-0")
        standby_step = wait_for_reason(cluster, "member-005", None, wait_for_steps(cluster, 3)).step
        cluster.kill_process("custodian-1")
        outage_step = wait_for_reason(cluster, "member-005", "no_custodian", wait_for_steps(cluster, 3)).step
        run = RecordedRun(cluster, spec)
        cluster.start(["custodian-0"])
        wait_for_reason(cluster, "member-005", None, outage_step)

        for entry in own_entries:
            verify_own_entry(cluster, entry)
        with cluster.create_client("auditor") as auditor:
            auditor.download_export(export_path := tmp_path / "export")

    assert audit_export(export_path).fingerprinted_step_count > outage_step
    run.verify_steps({*range(recovered_entry.step + 1), own_entries[1].step, outage_step})
    protected, unprotected, exact, first_order = map(sum, zip(*run.protected_scores, strict=True))
    # The sums can be near zero, but their curvature terms cannot. This ratio's standard deviation is 0.16.
    assert 0.5 < (first_order - protected) / (first_order - exact) < 1.75
    # An unprotected score is sampled, which gives this difference a standard deviation of 4e-5.
    assert protected == pytest.approx(unprotected, abs=2.5e-4)
    # Its curvature is far higher than that of the first steps, so it would dominate those sums.
    run.verify_steps({small_step, own_entries[2].step, own_entries[3].step})
    assert [each.member_id for each in run.steps[outage_step].entries if not each.reason] == [UNPROTECTED_ID]
    assert [each.reason for each in run.steps[small_step].entries] == [None] * 2 + ["max_update_norm"] * 3 + [
        None
    ] * 6
    invalid_entries = [entry for entry in run.list_entries() if entry.reason == "invalid"]
    assert [entry.member_id for entry in invalid_entries] == len(CORRUPTIONS) * [FAULTY_MEMBER_ID]
    # Only the change to the standby may abort steps, and it repeats them with every member.
    assert run.steps[recovered_entry.step].epoch == run.steps[active_step].epoch
    assert run.steps[active_step].epoch + 1 >= run.steps[standby_step].epoch == run.steps[-1].epoch
    reasons = {entry.reason for step in run.steps[active_step : standby_step + 1] for entry in step.entries}
    assert "no_custodian" not in reasons
