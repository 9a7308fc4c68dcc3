"""Follows docs/keys.md on a real cluster, whose workers can be told to state a false profile."""

import re
import shutil
import stat

import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.accounting.profiles import ExcludeTask, MaxUpdateNorm
from guildhall.client import Client
from guildhall.cluster.spec import MemberSpec
from guildhall.config import AgentConfig, load_config
from guildhall.errors import ConflictError, PermissionDeniedError
from guildhall.member.enrollment import enroll_node
from guildhall.system.durable_files import write_file_atomically
from tests.e2e.test_node_administrator import create_enrollment_client, get_next_step
from tests.support.cluster import run_cluster
from tests.support.docs import DocumentRunner
from tests.support.false_profiles import get_claim_path
from tests.support.members import run_agent_process, write_risk_examples
from tests.support.training import create_training_spec, wait_for_entry

PAGE = "docs/keys.md"
VETO = MaxUpdateNorm(0)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    spec = create_training_spec(3, orchestrator={"min_step_interval_seconds": 0.1}, worker_count=1)
    spec = replace(
        spec, members=(*spec.members, *(MemberSpec(member_id=name) for name in ("clinic", "archive")))
    )
    directory = tmp_path_factory.mktemp("cluster")
    with run_cluster(directory, spec, main_module="tests.support.false_profiles") as cluster:
        yield cluster


def wait_for_reason(cluster, member_id, reason):
    return wait_for_entry(cluster, member_id, lambda entry: entry.reason == reason, get_next_step(cluster))


def edit_profile(cluster, member_id, *rules):
    with cluster.create_client(member_id) as client:
        return client.edit_profile(member_id, client.get_profile(member_id).version, rules).effective_step


def get_claim(cluster, member_id):
    with cluster.create_client(member_id) as client:
        context = client.get_signing_context(member_id)
    return ClaimedProfile(context.terms.rules, context.terms.probes, context.signed_profile)


def enroll_file_node(cluster, member_id, directory, **options):
    directory.mkdir()
    source = write_risk_examples(directory / "rows.csv", 100, directory.name)
    with create_enrollment_client(cluster, member_id) as client:
        return enroll_node(
            client, directory.name, directory / "etc", source.paths, disclosure="members", **options
        )


def test_node_refuses_an_unsigned_relaxation_and_an_older_signed_profile(cluster):
    member_id, node_id = "member-000", "member-000-node-0"
    with cluster.create_client(member_id) as client:
        exclusions = [ExcludeTask(task.name) for task in client.get_cooperative().manifest.model.tasks]
    older_claim = get_claim(cluster, member_id)
    edit_profile(cluster, member_id, VETO)
    edit_profile(cluster, member_id, exclusions[0])
    signed_claim = get_claim(cluster, member_id)
    start_step = edit_profile(cluster, member_id, *exclusions)
    wait_for_reason(cluster, member_id, "all_excluded")

    path = get_claim_path(cluster.directory, member_id)
    for claim, message in (signed_claim, "without a signature"), (older_claim, "this node has seen"):
        write_file_atomically(path, msgspec.json.encode(claim))
        wait_for_reason(cluster, member_id, "profile_refused")
        assert message in cluster.read_log_tail(node_id)
        cluster.kill_process(node_id)
        cluster.start([node_id])
        wait_for_reason(cluster, member_id, "profile_refused")
    with cluster.create_client(member_id) as client:
        assert {entry.status for entry in client.iterate_entries(member_id, start_step)} == {"skipped"}
        assert "profile_refused" in [cause.code for cause in client.explain_earnings(member_id).causes]

    path.unlink()
    edit_profile(cluster, member_id)
    wait_for_reason(cluster, member_id, None)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_node_with_a_lost_disk_honors_the_current_profile_and_trains_again(cluster, tmp_path, disk):
    member_id, node_id = "member-001", "member-001-node-0"
    data_directory = cluster.get_data_directory(node_id)
    edit_profile(cluster, member_id, MaxUpdateNorm(1000))
    wait_for_reason(cluster, member_id, None)
    cluster.stop([node_id])
    shutil.copytree(data_directory, tmp_path / "old")
    cluster.start([node_id])
    edit_profile(cluster, member_id)
    start_step = edit_profile(cluster, member_id, VETO)
    wait_for_reason(cluster, member_id, "max_update_norm")

    cluster.kill_process(node_id)
    shutil.rmtree(data_directory)
    if disk == "old":
        shutil.copytree(tmp_path / "old", data_directory)
    cluster.start([node_id])
    wait_for_reason(cluster, member_id, "max_update_norm")
    with cluster.create_client(member_id) as client:
        assert {entry.reason for entry in client.iterate_entries(member_id, start_step)} <= {
            "max_update_norm",
            "absent",
        }
    edit_profile(cluster, member_id)
    wait_for_reason(cluster, member_id, None)


def test_first_of_five_enrollments_creates_the_keys_that_all_nodes_pin(cluster, tmp_path):
    key_files = []
    paths = [
        enroll_file_node(cluster, "archive", tmp_path / f"node-{index}", report_key_files=key_files.extend)
        for index in range(5)
    ]
    assert [stat.S_IMODE(path.stat().st_mode) for path in key_files] == [0o600, 0o600]
    with cluster.create_client("archive") as client:
        recovery_key = client.get_member("archive").recovery_key
    assert {load_config(path, AgentConfig).profile.recovery_key for path in paths} == {recovery_key}
    with pytest.raises(ConflictError, match="expected 0000"):
        enroll_file_node(cluster, "archive", tmp_path / "other", recovery_key="0" * 64)

    edit_profile(cluster, "archive", VETO)
    with cluster.create_client("operator") as operator:
        token = operator.issue_token("member", "archive").token
    client = Client(cluster.admin.api_urls, token, cluster.admin.ca_file, key_directories=[tmp_path])
    with client, pytest.raises(PermissionDeniedError, match="needs the signing key"):
        client.edit_profile("archive", 1, [])
    edit_profile(cluster, "archive")


def test_existing_member_follows_the_documentation(cluster, tmp_path, key_directory, monkeypatch):
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr("guildhall.member.enrollment.create_first_keys", lambda *_: None)
        config_path = enroll_file_node(cluster, "clinic", tmp_path / "node")
    environment = {
        "GUILDHALL_API_URL": ",".join(cluster.admin.api_urls),
        "GUILDHALL_CA_FILE": str(cluster.admin.ca_file),
        "GUILDHALL_TOKEN_FILE": str(cluster.admin.token_files["clinic"]),
    }
    replacements = {"/etc/guildhall-agent": config_path.parent, "/media/offline": tmp_path}
    runner = DocumentRunner(PAGE, tmp_path, replacements, environment)

    def count_warnings():
        return runner.run_script("guildhall status; guildhall profile show").stdout.count("has no keys")

    def run_key_creation(heading):
        output = runner.run_section(heading)
        replacements["PUBLIC_RECOVERY_KEY"] = re.search(r"Public recovery key: (\w+)", output)[1]
        shutil.move(re.search(r"Recovery key: (\S+)\. ", output)[1], tmp_path / "clinic.recovery.key")

    def remove_rules():
        script = "printf 'member_id = \"clinic\"\\nbase_version = %s\\nrules = []\\n' > profile.toml"
        with cluster.create_client("clinic") as client:
            script %= client.get_profile("clinic").version
        return runner.run_script(f"{script}; guildhall profile apply profile.toml --yes")

    with run_agent_process(config_path, log_path := tmp_path / "log"):
        assert count_warnings() == 2
        edit_profile(cluster, "clinic", VETO)
        run_key_creation("Create your keys")
        assert count_warnings() == 0
        wait_for_reason(cluster, "clinic", "max_update_norm")

        (signing_key_file,) = key_directory.glob("clinic.*.signing.key")
        signing_key_file.rename(tmp_path / signing_key_file.name)
        assert "needs the signing key" in remove_rules().stderr
        runner.run_section("Replace the signing key")
        with monkeypatch.context() as thief:
            thief.setenv("GUILDHALL_KEY_DIRECTORY", str(tmp_path))
            with (
                Client(
                    cluster.admin.api_urls, cluster.admin.read_token("clinic"), cluster.admin.ca_file
                ) as client,
                pytest.raises(PermissionDeniedError, match="was replaced"),
            ):
                client.edit_profile("clinic", 1, [])
        assert remove_rules().returncode == 0
        wait_for_reason(cluster, "clinic", None)

        run_key_creation("Replace the recovery key")
        renewal = runner.run_script(
            "guildhall token issue enrollment --output enrollment.token\n"
            f"guildhall node renew --config {config_path} --token-file enrollment.token"
        )
        assert renewal.returncode == 0, renewal.stderr
        wait_for_reason(cluster, "clinic", "profile_refused")
        assert "node pin-profile" in log_path.read_text()
        assert re.search(r"Latest signature: 2\d{3}-", runner.run_section("Pin your profile on a node"))
        wait_for_reason(cluster, "clinic", None)

    write_risk_examples(tmp_path / "patient-risk.csv", 256)
    runner.run_script("guildhall skill register patient-risk patient-risk.csv")
    runner.run_section("Verify a probe")
    write_risk_examples(tmp_path / "other.csv", 256)
    assert "but the examples in" in runner.run_script("guildhall skill verify patient-risk other.csv").stderr

    assert not runner.remaining_headings
    with cluster.create_client("auditor") as auditor:
        auditor.download_export(tmp_path / "export", weights_from=None)
    audit_export(tmp_path / "export")
