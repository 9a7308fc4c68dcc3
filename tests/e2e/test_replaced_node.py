"""A restore does not revive a certificate whose successor still connects."""

from guildhall.config import AgentConfig, load_config
from guildhall.transport.certificates import create_key_and_request
from guildhall.transport.node_credentials import replace_credentials
from tests.support.api import create_client
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.docs import DocumentRunner
from tests.support.waiting import wait_until

MEMBER_ID, NODE_ID = "member-000", "member-000-node-0"


def test_certificate_that_was_replaced_after_the_backup_is_revoked_again(tmp_path):
    spec = create_test_spec(1, 2, orchestrator_count=1, worker_count=1, api_count=1)
    with run_cluster(tmp_path / "cluster", spec) as cluster:
        wait_for_steps(cluster, 1)
        runner = DocumentRunner("docs/restore.md", tmp_path)
        runner.run_section("Back up")
        with create_client(cluster, cluster.admin.read_token(MEMBER_ID)) as member:
            token = member.issue_token("enrollment", MEMBER_ID).token
        key_pem, csr_pem = create_key_and_request()
        with create_client(cluster, token) as node:
            certificate = node.enroll_node(MEMBER_ID, NODE_ID, csr_pem, replace_existing=True)
        config = load_config(cluster.directory / f"config/{NODE_ID}.toml", AgentConfig)
        replace_credentials(config.tls, key_pem, certificate.certificate_pem)

        runner.run_section("Restore")
        token_file = tmp_path / "recovery.token"
        run_guildhall(
            "restore", "token", "--config", cluster.directory / "admin/operator.toml", "--output", token_file
        )
        with create_client(cluster, token_file.read_text()) as operator:
            wait_until(lambda: not operator.get_member(MEMBER_ID).nodes[NODE_ID].certificate_serials, 180)
            assert operator.get_member(MEMBER_ID).nodes[f"{MEMBER_ID}-node-1"].certificate_serials
