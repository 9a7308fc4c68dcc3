"""Runs `guildhall proof` as a member of a LocalCluster."""

import json

from typer.testing import CliRunner

from guildhall.cli import proof
from guildhall.proofs.verification.auditor import CheckpointAuditor


def run_proof_command(*arguments):
    """Return the checks as {name: "STATUS: DETAIL"}, after asserting that the exit code agrees with them."""
    result = CliRunner().invoke(proof.app, [*map(str, arguments), "--json"], catch_exceptions=False)
    checks = json.loads(result.stdout)
    assert result.exit_code == any(check["status"] == "failed" for check in checks)
    return {check["name"]: f"{check['status']}: {check['detail']}" for check in checks}


def verify_as_member(cluster, directory, *options, member_id="member-000", api_url=None):
    admin = cluster.admin
    return run_proof_command(
        *("verify", directory, *options, "--api-url", api_url or ",".join(admin.api_urls)),
        *("--token-file", admin.get_token_file(member_id), "--ca-file", admin.ca_file),
    )


def show_evidence(directory):
    """Return the checks of the latest evidence in directory."""
    return run_proof_command("show", max(directory.glob("evidence-*.json")))


def select_failures(checks):
    return {name: text for name, text in checks.items() if text.startswith("failed")}


def assert_verified(checks):
    """Assert that there is no failure or warning."""
    assert all(text.startswith(("ok", "skipped")) for text in checks.values()), checks
    assert "entries" in checks


def audit_checkpoint(cluster, directory):
    """Verify and cosign a current checkpoint as an auditor that has just started, and return its key."""
    directory.mkdir(exist_ok=True)
    with cluster.create_client("auditor") as client:
        client.sign_checkpoint()
        auditor = CheckpointAuditor(client, directory, include_weights=True)
        auditor.verify_latest()
        auditor.cosign_checkpoint()
    return auditor.public_key


def assert_checkpoint_verifies(cluster, directory, member_id):
    audit_checkpoint(cluster, directory / "auditor")
    assert_verified(verify_as_member(cluster, directory / "proofs", member_id=member_id))
