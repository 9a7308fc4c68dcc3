"""Consent, and the expiry and renewal of certificates, on a real cluster."""

import asyncio
import json
import re
import ssl
from datetime import UTC, datetime, timedelta

import httpx
import psutil
import pytest
from cryptography import x509
from msgspec.structs import replace

from guildhall.accounting.control.events import NodeEnrolled
from guildhall.agent.renewal import renew_certificate
from guildhall.cluster.spec import MemberSpec
from guildhall.config import AgentConfig, ApiConfig, WorkerConfig, load_config, write_config
from guildhall.errors import PermissionDeniedError
from guildhall.ledger.client import LedgerClient
from guildhall.member.preflight import run_preflight
from guildhall.transport import certificates
from guildhall.transport.node_credentials import read_identity
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.members import get_failures, run_agent_process, write_risk_examples
from tests.support.training import create_training_spec, wait_for_entry
from tests.support.waiting import wait_until

MEMBER_IDS = ("protected", "withdrawing", "renewing", "expiring", "revoked")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    spec = create_training_spec(1, orchestrator={"min_step_interval_seconds": 0.2})
    spec = replace(spec, members=(*spec.members, *(MemberSpec(member_id=name) for name in MEMBER_IDS)))
    with run_cluster(tmp_path_factory.mktemp("cluster"), spec) as cluster:
        wait_for_entry(cluster, "member-000")
        yield cluster


def run_with_token(cluster, token_file, *arguments):
    options = ["--api-url", cluster.admin.api_urls[0], "--ca-file", cluster.admin.ca_file]
    return run_guildhall(*arguments, *options, "--token-file", token_file).stdout


def enroll_node(cluster, member_id, directory, *options):
    """Return the path of the agent's configuration, and the command's output."""
    with cluster.create_client(member_id) as client:
        (directory / "token").write_text(client.issue_token("enrollment", member_id).token)
    paths = write_risk_examples(directory / "data.csv", 50).paths
    arguments = ["node", "enroll", "archive", directory / "node", *paths, *options]
    return directory / "node/agent.toml", run_with_token(cluster, directory / "token", *arguments)


def shorten_certificate(cluster, config, validity):
    """Give the node an enrolled certificate that expires after validity, and return its identity."""
    api = load_config(cluster.get_config_path("api-0"), ApiConfig)
    authority = certificates.Authority.load(api.agent_ca_file, api.agent_ca_key_file)
    member_id = read_identity(config.tls.certificate_file).member_id
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(certificates, "AGENT_VALIDITY", validity)
        credentials = authority.issue_agent_certificate(member_id, config.name)

    async def append_serial():
        async with LedgerClient(api.topology, api.tls) as ledger:
            await ledger.metadata.append_change(NodeEnrolled(member_id, config.name, (credentials.serial,)))

    credentials.save_bundle(config.tls.certificate_file)
    asyncio.run(append_serial())
    return read_identity(config.tls.certificate_file)


def read_metrics(cluster, name, config_type):
    port = load_config(cluster.get_config_path(name), config_type).metrics_port
    lines = httpx.get(f"http://127.0.0.1:{port}/metrics", trust_env=False).text.splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples}


def test_node_without_consent_sends_nothing_and_says_why(cluster, tmp_path):
    config_path, output = enroll_node(cluster, "protected", tmp_path)
    expected_advice = "to consent, set disclosure"
    assert expected_advice in output
    assert "the operator can recover most words" in output
    assert expected_advice in get_failures(run_preflight(load_config(config_path, AgentConfig)))["disclosure"]
    # A configuration of release 0.1.0 has no disclosure key.
    write_config(config_path, replace(load_config(config_path, AgentConfig), disclosure=None))
    with run_agent_process(config_path, tmp_path / "log") as agent:
        wait_until(lambda: expected_advice in (tmp_path / "log").read_text())
        wait_for_steps(cluster, 10)
        assert psutil.Process(agent.pid).net_connections() == []
    with cluster.create_client("protected") as client:
        assert client.get_member("protected").nodes["archive"].dataset_digest == ""
        assert {entry.status for entry in client.iterate_entries("protected")} == {"skipped"}


def test_running_agent_obeys_each_saved_configuration(cluster, tmp_path):
    config_path, _ = enroll_node(cluster, "withdrawing", tmp_path, "--disclosure", "members")
    consenting_text = config_path.read_text()
    withdrawals = {
        "to consent, set disclosure": consenting_text.replace('"members"', '"protected"'),
        "until its configuration is corrected": consenting_text.replace('"members"', "protected"),
        "home directory": re.sub(r'ca_file = "', 'ca_file = "~no-such-user/', consenting_text),
        "idna": re.sub(r'host = "', 'host = "worker..', consenting_text),
    }
    with run_agent_process(config_path, tmp_path / "log") as agent:
        for expected_message, text in withdrawals.items():
            config_path.write_text(consenting_text)
            wait_for_entry(cluster, "withdrawing", start_step=wait_for_steps(cluster, 1))
            config_path.write_text(text)
            # Replies that were sent before the save can join the steps that are in progress.
            first_step = wait_for_steps(cluster, 3)
            wait_for_steps(cluster, 5)
            with cluster.create_client("withdrawing") as client:
                entries = list(client.iterate_entries("withdrawing", first_step))
            assert {entry.status for entry in entries} == {"skipped"}
            wait_until(lambda message=expected_message: message in (tmp_path / "log").read_text())
            assert psutil.Process(agent.pid).net_connections() == []


def test_agent_renews_a_due_certificate_and_trains_with_the_new_one(cluster, tmp_path):
    config_path, _ = enroll_node(cluster, "renewing", tmp_path, "--disclosure", "members")
    config = load_config(config_path, AgentConfig)
    old_node = shorten_certificate(cluster, config, timedelta(days=100))
    old_key_line = config.tls.key_file.read_text().splitlines()[2]
    with run_agent_process(config_path, tmp_path / "log"):
        wait_until(lambda: (tmp_path / "log").read_text().count("serving sample_count") >= 2)
        assert wait_for_entry(cluster, "renewing", start_step=wait_for_steps(cluster, 5)).status == "applied"
        metrics = read_metrics(cluster, "worker-0", WorkerConfig)
    node = read_identity(config.tls.certificate_file)
    assert node.expiry_time - datetime.now(UTC) > timedelta(days=700)
    assert old_key_line not in config.tls.key_file.read_text()
    assert (
        metrics["guildhall_worker_agent_certificate_expiry_timestamp_seconds"]
        > old_node.expiry_time.timestamp()
    )
    with cluster.create_client("renewing") as client:
        nodes = {row.name: row.expiry_time for row in client.list_certificates() if row.kind == "node"}
    assert nodes == {"renewing/archive": node.expiry_time}


def test_revoked_node_cannot_renew(cluster, tmp_path):
    config = load_config(enroll_node(cluster, "revoked", tmp_path)[0], AgentConfig)
    expected_node = shorten_certificate(cluster, config, timedelta(days=100))
    with cluster.create_client("revoked") as client:
        client.revoke_node("revoked", "archive")
        with pytest.raises(PermissionDeniedError, match="revoked or replaced"):
            asyncio.run(renew_certificate(config))
        assert client.get_member("revoked").nodes["archive"].certificate_serials == ()
    assert read_identity(config.tls.certificate_file) == expected_node


def test_session_ends_at_expiry_and_both_sides_name_the_cause(cluster, tmp_path):
    config_path, _ = enroll_node(cluster, "expiring", tmp_path, "--disclosure", "members")
    config = load_config(config_path, AgentConfig)
    token_file = cluster.admin.get_token_file("expiring")
    with run_agent_process(config_path, tmp_path / "log"), cluster.create_client("expiring") as client:
        wait_for_entry(cluster, "expiring")
        # The agent reconnects with this certificate, and next checks whether it is due in an hour.
        node = shorten_certificate(cluster, config, timedelta(seconds=10))
        wait_for_entry(cluster, "expiring", start_step=wait_for_steps(cluster, 5))
        expected_cause = f"the certificate expired at {node.expiry_time}"
        wait_until(lambda: expected_cause in (tmp_path / "log").read_text())
        status = client.get_status()
        wait_for_steps(cluster, status.steps_in_flight + 5)
        entries = client.iterate_entries("expiring", status.model_version + status.steps_in_flight)
        assert {entry.status for entry in entries} == {"skipped"}
        assert f"member_id='expiring': {expected_cause}" in cluster.get_log_path("worker-0").read_text()
        assert expected_cause in get_failures(run_preflight(config))["worker-0"]
        assert "expiring/archive expired" in run_with_token(cluster, token_file, "status")
        assert "expired" in run_with_token(cluster, token_file, "node", "list")
        metrics = read_metrics(cluster, "api-0", ApiConfig)
        assert metrics["guildhall_node_certificate_expiry_timestamp_seconds"] == node.expiry_time.timestamp()

        run_with_token(cluster, token_file, "node", "renew", "--config", config_path)
        assert wait_for_entry(cluster, "expiring", start_step=wait_for_steps(cluster, 1)).status == "applied"


def test_every_service_certificate_and_authority_is_reported(cluster):
    expected = {
        (cluster.get_role(name), name) for name in cluster.list_names() if cluster.get_role(name) != "agent"
    }
    expected |= {
        ("https", "api-0"),
        *(("authority", f"guildhall {name} authority") for name in ("agent", "service")),
    }

    def list_reported():
        output = run_with_token(
            cluster, cluster.admin.get_token_file("auditor"), "certificate", "list", "--json"
        )
        return {(row["kind"], row["name"]) for row in json.loads(output) if row["kind"] != "node"}

    wait_until(lambda: list_reported() == expected)
    metric_name = 'guildhall_certificate_expiry_timestamp_seconds{kind="https",name="api-0"}'
    assert read_metrics(cluster, "api-0", ApiConfig)[metric_name] > datetime.now(UTC).timestamp()


def test_service_certificates_are_renewed_and_https_is_within_the_browser_limit(cluster):
    api = load_config(cluster.get_config_path("api-0"), ApiConfig)
    worker = load_config(cluster.get_config_path("worker-0"), WorkerConfig)

    def fetch_https_certificate():
        return x509.load_pem_x509_certificate(ssl.get_server_certificate(("127.0.0.1", api.port)).encode())

    old_https = fetch_https_certificate()
    paths = [config.tls.certificate_file for config in (api, worker, cluster.admin_config)]
    old_contents = {path.read_text() for path in paths}
    # Configurations of release 0.1.0 lack these two keys.
    write_config(cluster.get_config_path("api-0"), replace(api, https_credentials_file=None))
    write_config(cluster.get_config_path("worker-0"), replace(worker, api_urls=()))

    run_guildhall("certificate", "renew", cluster.directory)
    run_guildhall("cluster", "down", cluster.directory, "--name", "api-0", "--name", "orchestrator-0")
    cluster.start()

    wait_for_steps(cluster, 3)
    assert old_contents.isdisjoint(path.read_text() for path in paths)
    assert load_config(cluster.get_config_path("worker-0"), WorkerConfig) == worker
    new_https = fetch_https_certificate()
    assert new_https.not_valid_after_utc > old_https.not_valid_after_utc
    for certificate in old_https, new_https:
        assert certificate.not_valid_after_utc - certificate.not_valid_before_utc <= timedelta(days=825)
