"""Members that use one skill name are each measured on their own probe."""

from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.profiles import MaxSkillGain, MaxTotalSkillGain
from guildhall.accounting.records import compute_sha256
from guildhall.cluster.spec import SkillSpec, SyntheticProbe
from guildhall.config import AgentConfig, load_config
from guildhall.member.profile_edits import get_receipt
from guildhall.member.verification import verify_entry
from tests.support.cluster import run_cluster
from tests.support.training import create_training_spec, wait_for_entry

NAME = "patient-risk"
RULES = MaxTotalSkillGain(NAME, 1000), MaxSkillGain(NAME, 1000, is_projected=True)
# The disclosure, the probe's size, and whether it has its own labels. 1,024 samples give an interval.
MEMBERS = (("members", 1024, False), ("operator", 32, True), ("protected", 48, False))


def create_spec():
    spec = create_training_spec(len(MEMBERS), worker_count=1)
    members, skills = [], []
    for index, (member, (disclosure, size, has_labels)) in enumerate(zip(spec.members, MEMBERS, strict=True)):
        members.append(replace(member, disclosure=disclosure))
        probe = SyntheticProbe(task_index=index, seed=index + 100, sample_count=size)
        skills.append(SkillSpec(name=NAME, probe=probe, owner_id=member.member_id, has_own_labels=has_labels))
    return replace(spec, members=tuple(members), skills=tuple(skills))


def test_each_member_has_its_own_probe_under_a_shared_name(tmp_path):
    spec = create_spec()
    with run_cluster(tmp_path, spec) as cluster, cluster.create_client("auditor") as auditor:
        for member, (_, size, _) in list(zip(spec.members, MEMBERS, strict=True))[1:]:
            member_id = member.member_id
            with cluster.create_client(member_id) as client:
                (skill,) = client.list_skills()
                assert (skill.name, skill.owner_id, skill.sample_count) == (NAME, member_id, size)
                assert compute_sha256(client.download_probe(NAME)) == skill.probe
                assert compute_sha256(auditor.download_probe(NAME, member_id=member_id)) == skill.probe
                step = client.edit_profile(member_id, 0, RULES).effective_step
                assert get_receipt(auditor, member_id).probes == {NAME: skill.probe}
                wait_for_entry(cluster, member_id, lambda entry: entry.status == "applied", step + 4)
                entries = list(client.iterate_entries(member_id, step))
                assert "profile_cost" not in {entry.reason for entry in entries}
                entry = [each for each in entries if each.status == "applied"][-1]
                assert all(entry.skill_gains[:2])
                configs = [load_config(cluster.get_config_path(f"{member_id}-node-0"), AgentConfig)]
                checks = verify_entry(client, member_id, entry.step, configs)
                assert {check.status for check in checks} == {"ok"}, checks
        auditor.download_export(export_path := tmp_path / "export")
    audit_export(export_path)
