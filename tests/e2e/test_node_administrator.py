"""Follows docs/node-administration.md on a real cluster."""

import stat

import pytest
from msgspec.structs import replace

from guildhall.client import Client
from guildhall.cluster.spec import MemberSpec
from guildhall.config import AgentConfig, ApiConfig, load_config, write_config
from guildhall.data.sources import open_dataset
from guildhall.errors import ConflictError, PermissionDeniedError
from guildhall.member.enrollment import enroll_node
from guildhall.member.preflight import run_preflight
from guildhall.transport.agent_handshake import AGENT_CHANNEL
from guildhall.transport.certificates import Authority, create_key_and_request
from guildhall.transport.node_credentials import read_identity
from guildhall.wire.protocols import WireProtocol
from tests.support.certificates import save_tls_config
from tests.support.cluster import run_cluster, wait_for_status, wait_for_steps
from tests.support.members import (
    create_member_runner,
    get_failures,
    run_agent_process,
    run_python_example,
    write_risk_examples,
)
from tests.support.training import create_training_spec, wait_for_entry
from tests.support.waiting import wait_until

PAGE = "docs/node-administration.md"
RUNNING_NODE = "member-000-node-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    spec = create_training_spec(1, orchestrator={"min_step_interval_seconds": 0.2})
    spec = replace(spec, members=(*spec.members, MemberSpec(member_id="clinic")))
    with run_cluster(tmp_path_factory.mktemp("cluster"), spec) as cluster:
        wait_for_entry(cluster, "member-000")
        yield cluster


def create_enrollment_client(cluster, member_id):
    with cluster.create_client(member_id) as client:
        return Client(client.api_urls, client.issue_token("enrollment", member_id).token, client.ca_file)


def get_next_step(cluster):
    status = wait_for_status(cluster)
    return status.model_version + status.steps_in_flight


def wait_for_visit(cluster):
    return wait_for_entry(cluster, "clinic", start_step=get_next_step(cluster))


def renew_certificate_twice(runner, cluster, key_file, log_path):
    """The second renewal invalidates the certificate with which the agent connected."""
    first_key, first_serial = key_file.read_text().splitlines()[2], read_identity(key_file).serial
    runner.run_section("Renew a certificate")
    assert first_key not in key_file.read_text()
    assert stat.S_IMODE(key_file.stat().st_mode) == 0o600
    wait_for_visit(cluster)
    runner.run_section("Run the preflight")
    wait_for_visit(cluster)
    assert "WARNING" not in log_path.read_text()
    runner.run_section("Renew a certificate")
    wait_until(lambda: f"serial={first_serial} is not enrolled" in log_path.read_text())
    assert wait_for_visit(cluster).status == "applied"


def revoke_and_restore_node(runner, cluster, config_path):
    runner.run_section("Revoke a node")
    start_step = get_next_step(cluster)
    assert "revoked" in runner.run_script("guildhall node list").stdout
    preflight = runner.run_script(f"guildhall node preflight --config {config_path}")
    assert preflight.returncode == 1
    assert "is not enrolled" in preflight.stdout
    assert (
        "not a valid certificate" in runner.run_script(f"guildhall node renew --config {config_path}").stderr
    )
    wait_for_status(cluster, lambda status: status.model_version > start_step + 3)
    with cluster.create_client("clinic") as client:
        assert {entry.status for entry in client.iterate_entries("clinic", start_step)} == {"skipped"}
    runner.run_section("Restore a revoked node")
    assert wait_for_visit(cluster).status == "applied"


def test_administrator_follows_the_documentation(cluster, tmp_path):
    config_path, key_file, log_path = (tmp_path / name for name in ("etc/agent.toml", "etc/node.pem", "log"))
    replacements = {
        "/etc/guildhall-agent": config_path.parent,
        "/var/lib/guildhall-agent": tmp_path / "state",
        "/srv/data": tmp_path,
    }
    write_risk_examples(tmp_path / "tickets.csv", 345)
    runner = create_member_runner(PAGE, tmp_path, cluster, "clinic", replacements)

    runner.run_section("Enroll a node")
    assert stat.S_IMODE(key_file.stat().st_mode) == 0o600
    reuse = runner.run_script("guildhall node enroll other other tickets.csv --token-file enrollment.token")
    assert reuse.returncode == 1
    assert "token" in reuse.stderr
    wait_for_steps(cluster, 3)
    assert "345 samples" in runner.run_section("Run the preflight")

    with run_agent_process(config_path, log_path) as agent:
        assert wait_for_visit(cluster).path[0].node_id == "archive-1"
        assert "345" in runner.run_section("Run the agent")
        renew_certificate_twice(runner, cluster, key_file, log_path)
        revoke_and_restore_node(runner, cluster, config_path)
        assert agent.poll() is None
    assert "ok data 345 samples" in run_python_example(runner, PAGE)
    assert runner.remaining_headings == []


def test_refused_enrollment_keeps_the_token_and_the_running_node(cluster, tmp_path):
    paths = write_risk_examples(tmp_path / "data.csv", 4).paths
    with create_enrollment_client(cluster, "member-000") as client:
        with pytest.raises(ConflictError, match=RUNNING_NODE):
            enroll_node(client, RUNNING_NODE, tmp_path / "node", paths)
        assert enroll_node(client, "second", tmp_path / "node", paths).is_file()
    assert get_failures(run_preflight(load_config(cluster.get_config_path(RUNNING_NODE), AgentConfig))) == {}


def test_enrollment_token_does_not_enroll_another_member(cluster):
    with create_enrollment_client(cluster, "clinic") as client, pytest.raises(PermissionDeniedError):
        client.enroll_node("member-000", "other", create_key_and_request()[1])


@pytest.mark.parametrize("is_authority_trusted", [False, True])
def test_agent_with_another_members_identity_is_refused(cluster, tmp_path, is_authority_trusted):
    api = load_config(cluster.get_config_path("api-0"), ApiConfig)
    authority = Authority.load(api.agent_ca_file, api.agent_ca_key_file)
    authority = authority if is_authority_trusted else Authority.create("other")
    config = load_config(cluster.get_config_path(RUNNING_NODE), AgentConfig)
    credentials = authority.issue_agent_certificate("member-000", RUNNING_NODE)
    config = replace(
        config,
        tls=save_tls_config(credentials, tmp_path, "node", config.tls.ca_file),
        data=write_risk_examples(tmp_path / "data.csv", 50),
        data_directory=tmp_path / "index",
        disclosure="members",
    )
    write_config(tmp_path / "agent.toml", config)
    expected_message = (
        f"serial={credentials.serial} is not enrolled" if is_authority_trusted else "to worker-"
    )

    with cluster.create_client("auditor") as client:
        expected_node = client.get_member("member-000").nodes[RUNNING_NODE]
        with run_agent_process(tmp_path / "agent.toml", tmp_path / "log"):
            wait_until(lambda: expected_message in (tmp_path / "log").read_text())
            end_step = wait_for_steps(cluster, 5)
        assert client.get_member("member-000").nodes[RUNNING_NODE] == expected_node
        assert {entry.status for entry in client.iterate_entries("member-000", end_step - 5)} == {"applied"}
    assert "rejected" not in cluster.get_log_path(RUNNING_NODE).read_text()
    assert set(get_failures(run_preflight(config))) == {worker.name for worker in config.workers}


def test_preflight_with_another_model_fails_and_preserves_the_index(cluster, tmp_path):
    config = load_config(cluster.get_config_path(RUNNING_NODE), AgentConfig)
    config = replace(
        config,
        data=write_risk_examples(tmp_path / "data.csv", 9),
        data_directory=tmp_path,
        disclosure="members",
    )
    assert get_failures(run_preflight(config)) == {}
    open_dataset(config.data, config.model, config.data_directory)
    (index_file,) = tmp_path.glob("*/catalog")

    failures = get_failures(run_preflight(replace(config, model=replace(config.model, sequence_length=9))))
    assert "model_digest" in failures["worker-0"]
    assert list(tmp_path.glob("*/catalog")) == [index_file]
    assert "rejected" not in cluster.get_log_path(RUNNING_NODE).read_text()


def test_preflight_names_another_protocol_version(cluster, monkeypatch):
    monkeypatch.setattr(AGENT_CHANNEL, "protocol", WireProtocol("agent-worker", 200))
    failures = get_failures(run_preflight(load_config(cluster.get_config_path(RUNNING_NODE), AgentConfig)))
    assert "; expected 200" in failures["worker-0"]
