"""Follows docs/profiles.md on a real cluster, and compares previews and verifications with its ledger."""

import contextlib
import json
import shutil
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import DenyAll, MaxSkillGain, MaxSkillLoss, MaxUpdateNorm
from guildhall.cluster.spec import MemberSpec
from guildhall.config import AgentConfig, load_config
from guildhall.data.documents import Example
from guildhall.errors import ConflictError, ExpiredError, IntegrityError, InvalidInputError
from guildhall.member.preview import preview_draft
from guildhall.member.profile_edits import apply_draft, create_draft, wait_for_profile
from guildhall.member.recomputation import MissingNodeError
from guildhall.member.verification import verify_entry
from tests.support.cluster import run_cluster, wait_for_status, wait_for_steps
from tests.support.members import create_member_runner, get_failures, run_python_example, write_risk_examples
from tests.support.models import create_small_spec
from tests.support.training import create_training_spec, wait_for_entry, wait_for_members

PAGE = "docs/profiles.md"
# Has two nodes and a constant profile that vetoes some of its updates.
MEMBER_ID = "member-000"
EDITING_MEMBER_ID = "member-001"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("ethics")
    spec = create_training_spec(
        2, 2, orchestrator={"min_step_interval_seconds": 0.15}, model=create_small_spec(dropout=0.1)
    )
    members = (
        replace(spec.members[0], rules=(MaxUpdateNorm(1000), MaxSkillGain("insurance-risk"))),
        spec.members[1],
        MemberSpec(
            member_id="clinic",
            nodes=(write_risk_examples(directory / "records.csv", 200),),
            disclosure="members",
        ),
    )
    with run_cluster(directory / "cluster", replace(spec, members=members)) as cluster:
        wait_for_members(cluster)
        wait_for_steps(cluster, 20)
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client(MEMBER_ID) as client:
        yield client


def load_configs(cluster, member_id=MEMBER_ID):
    names = [name for name in cluster.list_names("agent") if name.startswith(member_id)]
    return [load_config(cluster.get_config_path(name), AgentConfig) for name in names]


def find_entry(cluster, status, member_id=MEMBER_ID, start_step=0):
    return wait_for_entry(cluster, member_id, lambda entry: entry.status == status, start_step)


def verify_forged_entry(cluster, entry, **fields):
    with cluster.create_client(entry.member_id) as client:
        step = replace(client.get_step(entry.step), entries=[replace(entry, **fields)])
        client.get_step = lambda _: step
        configs = load_configs(cluster, entry.member_id)
        return set(get_failures(verify_entry(client, entry.member_id, entry.step, configs)))


@contextlib.contextmanager
def pause_training(cluster):
    with cluster.create_client("operator") as operator:
        operator.set_paused(True)
        try:
            wait_for_status(cluster, lambda status: status.pause_reason and not status.steps_in_flight)
            yield
        finally:
            operator.set_paused(False)


def register_skills(runner, directory):
    write_risk_examples(directory / "patient-risk.csv", 256)
    write_risk_examples(directory / "small.csv", 255)
    assert "255 examples" in runner.run_script("guildhall skill register tiny small.csv").stdout
    output = runner.run_section("Register a skill")
    assert "Registered patient-risk with 256 samples" in output
    assert "tiny" not in output
    rows = (f"Applicant {index} {('runs,good', 'smokes,bad')[index % 2]}\n" for index in range(256))
    (directory / "risk-scoring.csv").write_text("text,label\n" + "".join(rows))
    assert "add --own-labels" in runner.run_script("guildhall skill register risk risk-scoring.csv").stderr
    assert "Its labels are: bad, good." in runner.run_section("A skill without a task")
    assert (
        "Registered"
        in runner.run_script("guildhall skill register tiny small.csv --allow-small-probe").stdout
    )


def refuse_unsafe_edits(runner, directory):
    with (directory / "colleague.toml").open("a") as file:
        file.write('[[rules]]\ntype = "deny_all"\n')
    assert "now version=1" in runner.run_script("guildhall profile apply colleague.toml --yes").stderr
    (directory / "cleared.toml").write_text('member_id = "clinic"\nbase_version = 1\nrules = []\n')
    result = runner.run_script("guildhall profile apply cleared.toml")
    assert result.returncode == 1
    assert "removes or changes these rules:\n  exclude_task task=sentiment" in result.stderr


def test_ethics_officer_follows_the_documentation(cluster, tmp_path):
    replacements = {"/etc/guildhall-agent/agent.toml": cluster.get_config_path("clinic-node-0")}
    # The clinic has no examples of another task than the page's.
    replacements['task = "insurance-risk"'] = 'task = "sentiment"'
    runner = create_member_runner(PAGE, tmp_path, cluster, "clinic", replacements)
    register_skills(runner, tmp_path)
    runner.run_section("Write the profile")
    shutil.copy(tmp_path / "profile.toml", tmp_path / "colleague.toml")
    preview = runner.run_section("Preview the cost")
    assert "Veto rate: " in preview
    assert "Forgone credit: " in preview
    runner.replacements["--update-count 50"] = "--update-count 1"
    assert "you would lose about" in runner.run_section("Try the draft")

    printed_receipt = runner.run_section("Apply the profile")
    refuse_unsafe_edits(runner, tmp_path)
    assert runner.run_section("Apply the profile") == printed_receipt
    assert "base_version = 1" in (tmp_path / "profile.toml").read_text()
    receipt = json.loads((tmp_path / "receipt.json").read_text())
    assert receipt["version"] == 1
    assert receipt["rules"] == [
        {"type": "exclude_task", "task": "sentiment"},
        {"type": "max_total_skill_gain", "skill": "patient-risk", "limit": 0},
    ]
    assert receipt["probes"]["patient-risk"] in printed_receipt
    runner.run_section("Wait for steps in flight")

    step = find_entry(cluster, "vetoed", "clinic").step
    runner.replacements[" 1234"] = f" {step}"
    assert "ok      verdict: vetoed by max_total_skill_gain" in runner.run_section("Verify an entry")
    assert "name='verdict', status='ok'" in run_python_example(runner, PAGE)
    assert runner.remaining_headings == []


def test_preview_evaluates_a_skill_without_a_task(cluster, client):
    examples = [Example(f"case {index} {index % 2}", label=str(index % 2)) for index in range(32)]
    client.register_skill("taskless", examples, allow_small_probe=True, has_own_labels=True)
    rules = MaxSkillGain("taskless", 1.0), MaxSkillGain("taskless"), MaxSkillLoss("taskless")
    draft = replace(create_draft(client, MEMBER_ID), rules=rules)
    preview = preview_draft(client, draft, load_configs(cluster), 5)
    # Each update either raises or lowers the skill, by far less than 1.
    assert (preview.vetoed_counts_by_rule[0], preview.veto_rate) == (0, 1)


def test_every_committed_entry_verifies(cluster, client):
    for step in range(20):
        assert get_failures(verify_entry(client, MEMBER_ID, step, load_configs(cluster))) == {}


def test_verification_detects_forged_entries(cluster):
    applied, vetoed = find_entry(cluster, "applied"), find_entry(cluster, "vetoed")
    scaled_fingerprint = [1.02 * value for value in applied.fingerprint]
    shifted_path = (replace(applied.path[0], sample_start=applied.path[0].sample_start + 1),)
    assert verify_forged_entry(cluster, applied) == verify_forged_entry(cluster, vetoed) == set()
    assert verify_forged_entry(cluster, applied, fingerprint=scaled_fingerprint) == {"fingerprint"}
    assert "fingerprint" in verify_forged_entry(cluster, applied, path=shifted_path)
    assert verify_forged_entry(cluster, applied, path=()) == {"verdict"}
    assert verify_forged_entry(cluster, applied, status="vetoed", score=0) == {"verdict"}
    assert verify_forged_entry(cluster, vetoed, status="applied") == {"verdict", "fingerprint"}
    assert verify_forged_entry(cluster, vetoed, rule_index=0) == {"verdict"}
    assert verify_forged_entry(cluster, vetoed, measurement=vetoed.measurement + 0.001) == {"verdict"}
    assert verify_forged_entry(cluster, vetoed, reason="deny_all", path=()) == {"verdict"}
    assert verify_forged_entry(cluster, vetoed, score=1) == {"score"}


def test_verification_detects_other_weights(cluster, client):
    step, other_weights = find_entry(cluster, "applied", start_step=10).step, client.download_weights(0)
    client.download_weights = lambda _: other_weights
    with pytest.raises(IntegrityError, match="sha256"):
        verify_entry(client, MEMBER_ID, step, load_configs(cluster))


def test_changed_data_is_detected_and_a_copy_of_the_original_verifies(cluster, tmp_path):
    (config,) = load_configs(cluster, "clinic")
    step, path = find_entry(cluster, "applied", "clinic").step, tmp_path / "records.csv"
    configs = [replace(config, data=write_risk_examples(path, 200))]
    with cluster.create_client("clinic") as client:
        assert get_failures(verify_entry(client, "clinic", step, configs)) == {}
        path.write_text(path.read_text().replace("smoker", "runner", 1))
        assert "differs from what step" in get_failures(verify_entry(client, "clinic", step, configs))["data"]
        preview = preview_draft(client, create_draft(client, "clinic"), configs, 5)
    assert (preview.changed_data_count, preview.veto_rate) == (5, None)


def test_verification_names_the_required_node(cluster, client):
    entry = find_entry(cluster, "applied")
    other_configs = [config for config in load_configs(cluster) if config.name != entry.path[0].node_id]
    with pytest.raises(MissingNodeError, match=entry.path[0].node_id):
        verify_entry(client, MEMBER_ID, entry.step, other_configs)
    with pytest.raises(InvalidInputError, match="distinct nodes of member_id"):
        verify_entry(client, MEMBER_ID, entry.step, load_configs(cluster, "clinic"))


def test_preview_agrees_with_the_ledger(cluster, client):
    draft, configs = create_draft(client, MEMBER_ID), load_configs(cluster)
    with pause_training(cluster):
        current = preview_draft(client, draft, configs, 20)
        cleared = preview_draft(client, replace(draft, rules=()), configs, 20)
        denying = preview_draft(client, replace(draft, rules=(DenyAll(),)), configs, 20)
        partial = preview_draft(client, draft, configs[:1], 20)
    entries = list(client.iterate_entries(MEMBER_ID, current.start_step, current.end_step))
    veto_count = sum(entry.status == "vetoed" for entry in entries)
    missing_count = sum(entry.path[0].node_id == configs[1].name for entry in entries)

    assert (current.vetoed_counts_by_rule, current.forgone_credit) == ([0, veto_count], 0)
    assert (current.veto_rate, current.unscored_count) == (veto_count / 20, 0)
    assert (cleared.veto_rate, cleared.unscored_count) == (0, veto_count)
    assert denying.forgone_credit == denying.earned_credit == sum(entry.score for entry in entries)
    assert partial.missing_node_counts[configs[1].name] == missing_count == 20 - partial.evaluated_count


def test_preview_counts_expired_models(cluster, client):
    client.download_weights = Mock(side_effect=ExpiredError("removed"))
    preview = preview_draft(client, create_draft(client, MEMBER_ID), load_configs(cluster), 7)
    assert (preview.expired_count, preview.evaluated_count) == (7, 0)


@pytest.mark.parametrize("rule", [MaxSkillGain("insurance-rsik"), MaxSkillLoss("insurance-risk")])
def test_preview_refuses_a_rule_that_the_service_would_refuse(cluster, client, rule):
    draft = replace(create_draft(client, MEMBER_ID), rules=(rule,))
    with pytest.raises(InvalidInputError, match=rule.skill):
        preview_draft(client, draft, load_configs(cluster), 5)


def test_edit_during_a_pause_takes_effect_and_refuses_a_concurrent_edit(cluster):
    with cluster.create_client(EDITING_MEMBER_ID) as client:
        draft, previous = create_draft(client, EDITING_MEMBER_ID), client.get_profile(EDITING_MEMBER_ID)
        with pause_training(cluster):
            receipt = apply_draft(client, replace(draft, rules=(DenyAll(),)))
            wait_for_profile(client, receipt.effective_step, timeout_seconds=60)
            next_step = client.get_status().model_version
        entry = wait_for_entry(cluster, EDITING_MEMBER_ID, lambda _: True, next_step)
        assert (entry.reason, entry.profile_version) == ("deny_all", receipt.version)
        assert verify_forged_entry(cluster, entry) == set()
        # effective_step is an upper bound, so it can exceed next_step.
        entry = find_entry(cluster, "vetoed", EDITING_MEMBER_ID, max(next_step, receipt.effective_step))
        assert "profile" in verify_forged_entry(cluster, entry, profile_version=0)

        with pytest.raises(InvalidInputError, match=r"removes \[deny_all\]"):
            apply_draft(client, replace(draft, base_version=receipt.version))
        # The first edit commits between this caller's read and its write.
        client.get_profile = lambda _: previous
        with pytest.raises(ConflictError):
            apply_draft(client, replace(draft, rules=(MaxUpdateNorm(1),)))
