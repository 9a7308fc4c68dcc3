"""Follows docs/models.md on a real cluster: a new task, label and length, then a new base model."""

import json
import shutil

import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.manifest import Task
from guildhall.accounting.profiles import DenyAll, MaxSkillGain
from guildhall.config import AgentConfig, load_config, write_config
from guildhall.data.examples import Example
from guildhall.errors import InvalidInputError
from guildhall.member.recomputation import OtherModelError
from guildhall.member.verification import verify_entry
from guildhall.models.prediction import Predictor
from tests.support.api import create_client
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.docs import DocumentRunner
from tests.support.proofs import assert_checkpoint_verifies
from tests.support.waiting import wait_until

RULE_ID, DENYING_ID, PLAIN_ID = (f"member-00{index}" for index in range(3))
NODE_ID = f"{RULE_ID}-node-0"
PROBE_ROW = {"text": "what should this cost", "task": "support-intent", "label": "billing"}
RISK_EXAMPLES = [Example(f"applicant {index}", label="ab"[index % 2]) for index in range(8)]


def connect_as(cluster, name):
    return create_client(cluster, cluster.admin.read_token(name))


def wait_for_applied_step(client, member_id, start_step):
    def list_steps():
        return [
            entry.step for entry in client.iterate_entries(member_id, start_step) if entry.status == "applied"
        ]

    return wait_until(list_steps, timeout_seconds=120)[0]


def list_reasons(client, member_id, start_step):
    return {entry.reason for entry in client.iterate_entries(member_id, start_step)}


def assert_entry_verifies(member, step, config_path):
    checks = verify_entry(member, RULE_ID, step, [load_config(config_path, AgentConfig)])
    assert {check.name: check.status for check in checks} == dict.fromkeys(
        ("profile", "data", "verdict", "fingerprint"), "ok"
    )


def test_ledger_continues_across_model_changes(tmp_path):
    spec = create_test_spec(3, 1, orchestrator_count=1, worker_count=1, api_count=1)
    with (
        run_cluster(tmp_path / "cluster", spec) as cluster,
        connect_as(cluster, RULE_ID) as member,
        connect_as(cluster, "auditor") as auditor,
        connect_as(cluster, "treasurer") as treasurer,
    ):
        config_path = cluster.get_config_path(NODE_ID)
        runner = DocumentRunner("docs/models.md", tmp_path, {"node/agent.toml": config_path})
        runner.run_script(f'eval "$(guildhall cluster env cluster --as {RULE_ID})"')

        def change_model(model):
            write_config(tmp_path / "cooperative.toml", replace(spec, model=model))
            output = runner.run_section("Operator: change")
            return output, auditor.get_model_manifest(auditor.get_status().model_version).first_version

        member.register_skill("pricing", [Example(**PROBE_ROW)], allow_small_probe=True)
        member.register_skill("risk", RISK_EXAMPLES, allow_small_probe=True, has_own_labels=True)
        profile = member.edit_profile(RULE_ID, 0, [MaxSkillGain(name, 100) for name in ("pricing", "risk")])
        with connect_as(cluster, DENYING_ID) as denying_member:
            denial = denying_member.edit_profile(DENYING_ID, 0, [DenyAll()])
        old_step = wait_for_applied_step(auditor, RULE_ID, profile.effective_step)
        auditor.download_export(tmp_path / "earlier.export")
        assert_checkpoint_verifies(cluster, tmp_path, RULE_ID)

        first_task, *other_tasks = spec.model.tasks
        first_task = replace(first_task, labels=("sarcastic", *first_task.labels))
        tasks = (first_task, *other_tasks, Task("spam", ("no", "yes")))
        output, second_version = change_model(replace(spec.model, tasks=tasks, sequence_length=40))
        assert f"must confirm their profile: {RULE_ID}, {DENYING_ID}\n" in output
        (tmp_path / "probe.jsonl").write_text(json.dumps(PROBE_ROW))
        assert runner.run_script("guildhall skill verify pricing probe.jsonl").returncode == 0
        member.confirm_profile(RULE_ID, profile.version)
        new_step = wait_for_applied_step(auditor, RULE_ID, second_version)
        old_config_path = config_path.with_suffix(f".before-{second_version}.toml")
        assert_entry_verifies(member, new_step, config_path)
        with pytest.raises(OtherModelError, match="update-model"):
            assert_entry_verifies(member, old_step, config_path)

        output, third_version = change_model(replace(spec.model, vocabulary_size=4096, options={"width": 32}))
        assert f"must confirm their profile: {RULE_ID}, {DENYING_ID}\n" in output
        cluster.stop([NODE_ID])
        shutil.copy(old_config_path, config_path)
        cluster.start([NODE_ID])
        wait_until(
            lambda: "guildhall node update-model" in cluster.read_log_tail(NODE_ID), timeout_seconds=120
        )
        runner.run_section("Members: update each node")
        cluster.stop([NODE_ID])
        cluster.start([NODE_ID])
        wait_for_applied_step(auditor, PLAIN_ID, third_version)
        with pytest.raises(InvalidInputError, match="earlier model"):
            member.confirm_profile(RULE_ID, profile.version)
        wait_for_steps(cluster, 3)
        assert list_reasons(auditor, RULE_ID, third_version - 1) == {"unconfirmed"}
        assert {skill.name for skill in member.list_skills() if skill.is_outdated} == {"pricing", "risk"}
        member.register_skill("risk", RISK_EXAMPLES, allow_small_probe=True, has_own_labels=True)
        runner.run_section("Members: confirm")
        assert_entry_verifies(member, wait_for_applied_step(auditor, RULE_ID, third_version), config_path)

        assert_entry_verifies(member, old_step, old_config_path)
        assert runner.run_script(f"guildhall model export old --version {second_version - 1}").returncode == 0
        assert Predictor(tmp_path / "old").classify_text("good", "sentiment").probabilities.keys() == set(
            spec.model.tasks[0].labels
        )
        assert list_reasons(auditor, DENYING_ID, denial.effective_step) == {"deny_all", "unconfirmed"}
        assert auditor.get_history().points[-1].version > third_version
        month = treasurer.end_month(treasurer.get_status().open_month).month
        treasurer.settle_month(month, 100_000)
        auditor.download_export(tmp_path / "ledger.export", include_assets=True)
        assert_checkpoint_verifies(cluster, tmp_path, RULE_ID)
    report = audit_export(tmp_path / "ledger.export", audit_export(tmp_path / "earlier.export"))
    assert report.model_change_steps == [second_version - 1, third_version - 1]
    assert report.fingerprinted_step_count == report.head.model_version - 2
    assert report.settlements[month].end_step > third_version
    # tests/examples/test_model_examples.py runs these.
    assert runner.remaining_headings == ["Train MiniLM", "Export and predict", "Train a convolutional model"]
