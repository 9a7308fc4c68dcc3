"""Follows docs/operations.md on a running cluster whose authorities are about to expire."""

from datetime import UTC, datetime, timedelta

from guildhall.config import AgentConfig, load_config
from guildhall.transport import certificates
from guildhall.transport.node_credentials import read_identity
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.docs import DocumentRunner
from tests.support.training import create_training_spec, wait_for_entry
from tests.support.waiting import wait_until

INITIAL_VALIDITY = timedelta(days=50)


def test_authorities_are_renewed_without_enrolling_or_restarting_a_node(tmp_path, monkeypatch):
    other_authority = certificates.Authority.create("other")
    # The renewal runs in another process, which has the default validity.
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY", INITIAL_VALIDITY)
    spec = create_training_spec(1, orchestrator={"min_step_interval_seconds": 0.2})
    with run_cluster(tmp_path / "cluster", spec) as cluster, cluster.create_client("auditor") as client:
        min_expiry_time = datetime.now(UTC) + timedelta(days=700)
        agent_name = cluster.list_names("agent")[0]
        agent_pid, agent_log = cluster.get_pid(agent_name), cluster.get_log_path(agent_name)
        tls = load_config(cluster.get_config_path(agent_name), AgentConfig).tls
        wait_until(lambda: "the operator must run `guildhall certificate renew`" in agent_log.read_text())
        assert "renewed service-ca.crt" in agent_log.read_text()
        tls.ca_file.write_text(tls.ca_file.read_text() + other_authority.certificate_pem)

        DocumentRunner("docs/operations.md", tmp_path).run_section("Renew certificates")
        for names in (
            ("ledger-0", "api-0", "worker-0"),
            ("ledger-1", "worker-1"),
            ("ledger-2", "orchestrator-0"),
        ):
            run_guildhall("cluster", "down", cluster.directory, *(f"--name={name}" for name in names))
            cluster.start(names)
            wait_for_steps(cluster, 3)

        # client loaded the old service authority.
        wait_until(lambda: min(client.list_certificates()).expiry_time > min_expiry_time)
        wait_until(lambda: read_identity(tls.certificate_file).expiry_time > min_expiry_time)
        assert (
            wait_for_entry(cluster, "member-000", start_step=wait_for_steps(cluster, 1)).status == "applied"
        )
        assert cluster.get_pid(agent_name) == agent_pid
        outdated_certificates = [
            certificate
            for path in cluster.directory.rglob("*.crt")
            for certificate in certificates.read_certificates(path)
            if certificate.not_valid_after_utc < min_expiry_time
        ]
        assert outdated_certificates == []
        assert other_authority.certificate_pem in tls.ca_file.read_text()
