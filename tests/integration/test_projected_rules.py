"""Projected rules on a real cluster, for each disclosure."""

import json

import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain, MaxTotalSkillGain, list_projected_rules
from guildhall.config import AgentConfig, load_config
from guildhall.errors import PermissionDeniedError
from guildhall.member.preview import preview_draft
from guildhall.member.profile_edits import apply_draft, create_draft
from guildhall.member.verification import verify_entry
from tests.support.cluster import run_cluster, wait_for_status, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.training import create_training_spec, wait_for_entry

DISCLOSURES = "members", "operator", "protected", "protected"
STEP_COUNT = 20


def create_spec():
    spec = create_training_spec(len(DISCLOSURES), worker_count=2)
    members = (
        replace(member, disclosure=each) for member, each in zip(spec.members, DISCLOSURES, strict=True)
    )
    skills = *spec.skills, replace(spec.skills[1], name="own-labels", has_own_labels=True)
    return replace(spec, members=tuple(members), skills=skills)


def apply_rules(cluster, member_id, rules):
    with cluster.create_client(member_id) as client:
        draft = create_draft(client, member_id)
        with pytest.raises(PermissionDeniedError, match="switching on the projection"):
            client.edit_profile(member_id, draft.base_version, rules, allows_signing=False)
        assert not list_projected_rules(client.get_profile(member_id).rules)
        return apply_draft(client, replace(create_draft(client, member_id), rules=rules)).effective_step


def check_member(cluster, member_id, rules, start_step):
    configs = [load_config(cluster.get_config_path(f"{member_id}-node-0"), AgentConfig)]
    with cluster.create_client(member_id) as client:
        held_out = client.get_held_out_gains(member_id)
        entries = list(client.iterate_entries(member_id, 0, held_out.model_version))
        visited = [entry for entry in entries[start_step:] if entry.status != "skipped"]
        applied = [entry for entry in visited if entry.status == "applied"]
        assert len(applied) > len(visited) / 2
        for entry in *applied[:2], *[entry for entry in visited if entry.status == "vetoed"][:1]:
            checks = verify_entry(client, member_id, entry.step, configs)
            assert {check.status for check in checks} == {"ok"}, checks
        # The refused edit has saved its unprojected rules, whose gains are not held out.
        version = client.get_profile(member_id).version
        gains = [sum(entry.skill_gains[:1]) for entry in entries if entry.profile_version == version]
        assert held_out.gains[rules[0].skill] == sum(gains) != 0
        preview = preview_draft(client, create_draft(client, member_id), configs, 8)
        assert preview.vetoed_count < preview.evaluated_count and preview.held_out_gains[rules[0].skill]


def test_projected_updates_pass_and_verify_and_their_leakage_is_summed(tmp_path):
    spec = create_spec()
    first, second, own = (MaxSkillGain(spec.skills[index].name, is_projected=True) for index in (0, 2, -1))
    profiles = {
        "member-000": (own, ExcludeTask(spec.model.tasks[3].name)),
        "member-001": (first, second),
        "member-002": (first, MaxTotalSkillGain(first.skill, 1), own),
    }
    with run_cluster(tmp_path, spec) as cluster:
        start_step = max(apply_rules(cluster, member_id, rules) for member_id, rules in profiles.items())
        for member_id in profiles:
            wait_for_entry(cluster, member_id, start_step=start_step)
        wait_for_steps(cluster, STEP_COUNT)
        with cluster.create_client("operator") as operator:
            operator.set_paused(True)
        wait_for_status(cluster, lambda status: not status.steps_in_flight)
        for member_id, rules in profiles.items():
            check_member(cluster, member_id, rules, start_step)

        status = cluster.get_status()
        options = "--api-url", status.api_urls[0], "--ca-file", status.ca_file
        command = "profile", "leakage", *options, "--token-file", status.token_files["member-002"]
        assert json.loads(run_guildhall(*command, "--json").stdout)["gains"].keys() == {
            first.skill,
            own.skill,
        }
        assert f"Leakage of {own.skill}: " in run_guildhall(*command).stdout
        with cluster.create_client("member-003") as client:
            assert client.get_held_out_gains("member-003").gains == {}
            with pytest.raises(PermissionDeniedError):
                client.get_held_out_gains("member-002")
        with cluster.create_client("auditor") as auditor:
            auditor.download_export(export_path := tmp_path / "export")
    assert audit_export(export_path).fingerprinted_step_count > STEP_COUNT
