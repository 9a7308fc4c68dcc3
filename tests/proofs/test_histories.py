"""Follows docs/audit.md on a real cluster, through failover, a departure, a rollback and a restore."""

import contextlib
import json
import re
import subprocess

import pytest

from guildhall.accounting.profiles import DenyAll
from guildhall.errors import IntegrityError
from tests.support.cluster import create_test_spec, run_cluster, wait_for_status, wait_for_steps
from tests.support.commands import GUILDHALL_COMMAND
from tests.support.docs import DocumentRunner, extract_code_blocks
from tests.support.etcd import copy_directory
from tests.support.proofs import (
    assert_verified,
    audit_checkpoint,
    run_proof_command,
    select_failures,
    show_evidence,
    verify_as_member,
)
from tests.support.training import wait_for_entry
from tests.support.waiting import wait_until

MEMBER_ID = "member-000"
MONTH = "2100-01"
HISTORY = "history since state.json"


def create_spec(api_count):
    return create_test_spec(
        3, 1, orchestrator_count=1, worker_count=1, api_count=api_count, first_month=MONTH
    )


@contextlib.contextmanager
def follow_ledger(cluster, directory):
    """Run the documented command, and yield a function that waits for a pattern in its output."""
    (command,) = extract_code_blocks("docs/audit.md")["Follow as an auditor"]
    admin, log_path = cluster.admin, directory / "auditor.log"
    arguments = [*GUILDHALL_COMMAND, *command.split()[1:], "--api-url", ",".join(admin.api_urls)]
    arguments += ["--token-file", admin.get_token_file("auditor"), "--ca-file", admin.ca_file]
    with (
        log_path.open("w") as log,
        subprocess.Popen(arguments, cwd=directory, stdout=log, stderr=log) as process,
    ):

        def find_pattern(pattern):
            assert process.poll() is None, log_path.read_text()
            return re.search(pattern, log_path.read_text())

        try:
            yield lambda pattern: wait_until(lambda: find_pattern(pattern), timeout_seconds=120)
        finally:
            process.terminate()


def test_member_and_auditor_follow_the_ledger_through_failover_and_a_restore(tmp_path):
    with (
        run_cluster(tmp_path / "cluster", create_spec(api_count=2)) as cluster,
        follow_ledger(cluster, tmp_path) as wait_for_output,
    ):
        config_path = cluster.get_config_path(f"{MEMBER_ID}-node-0")
        replacements = {
            "AUDITOR_KEY": wait_for_output("auditor-key`: ([0-9a-f]+)\n")[1],
            "node/agent.toml": config_path,
            "2027-01": MONTH,
        }
        runner = DocumentRunner("docs/audit.md", tmp_path, replacements)
        wait_for_entry(cluster, MEMBER_ID)
        wait_for_steps(cluster, 5)
        with cluster.create_client("treasurer") as treasurer:
            treasurer.settle_month(MONTH, 100_000, end_early=True)
        result = runner.run_script(
            f'eval "$(guildhall cluster env cluster --as {MEMBER_ID})"\n'
            f"guildhall payout statements {MONTH} statements\n"
            f"guildhall payout request {MONTH} --json > payout.json"
        )
        assert result.returncode == 0, result.stderr
        assert run_proof_command("show", tmp_path / "payout.json")["receipt"].startswith("ok")
        receipt = json.loads((tmp_path / "payout.json").read_text())
        (tmp_path / "altered.json").write_text(json.dumps(receipt | {"amount_cents": 100_000}))
        assert list(select_failures(run_proof_command("show", tmp_path / "altered.json"))) == ["receipt"]
        output = runner.run_section("Verify as a member")
        for name in ("auditor", "entries", "statement", "log of", f"history since {MONTH}"):
            assert f"ok      {name}" in output
        assert "ok      receipt" in runner.run_section("Receipts and statements")

        restore_runner = DocumentRunner("docs/restore.md", tmp_path)
        restore_runner.run_section("Back up")
        cluster.kill_process("api-0")
        with cluster.create_client("operator") as operator:
            operator.remove_member("member-001")
            operator.admit_member("newcomer")
        with cluster.create_client(MEMBER_ID) as member:
            member.edit_profile(MEMBER_ID, 0, [DenyAll()])
        wait_for_steps(cluster, 5)
        assert_verified(checks := verify_as_member(cluster, tmp_path / "proofs", "--config", config_path))
        assert checks["auditor"].startswith("ok")
        assert_verified(verify_as_member(cluster, tmp_path / "departed", member_id="member-001"))

        restore_runner.run_section("Restore")
        result = restore_runner.run_script(
            'eval "$(guildhall cluster env cluster)"\n'
            "guildhall restore token --config cluster/admin/operator.toml --output recovery.token\n"
            "guildhall restore reinstate --all --yes --token-file recovery.token"
        )
        assert result.returncode == 0, result.stderr
        wait_for_output("Note: the ledger was restored from a backup before step [0-9]+: the steps from")
        checks = verify_as_member(cluster, tmp_path / "proofs", "--config", config_path)
        assert not select_failures(checks)
        assert re.match("warning: .* announced a restore .* profile version 1 was lost", checks[HISTORY])
        assert show_evidence(tmp_path / "proofs")["history"] == checks[HISTORY]
        assert_verified(verify_as_member(cluster, tmp_path / "proofs", "--config", config_path))


def test_rollback_of_every_disk_and_the_second_history_after_it_leave_evidence(tmp_path):
    def set_paused(is_paused):
        with cluster.create_client("operator") as operator:
            operator.set_paused(is_paused)

    with run_cluster(tmp_path / "cluster", create_spec(api_count=1)) as cluster:
        wait_for_steps(cluster, 3)
        set_paused(True)
        names = cluster.list_names("ledger") + cluster.list_names("api") + cluster.list_names("orchestrator")
        directories = [cluster.get_data_directory(name) for name in cluster.list_names("ledger")]
        cluster.stop(names)
        for directory in directories:
            copy_directory(directory, tmp_path / directory.name)
        cluster.start(names)
        with cluster.create_client(MEMBER_ID) as member:
            member.edit_profile(MEMBER_ID, 0, [DenyAll()])
        set_paused(False)
        wait_for_steps(cluster, 5)
        set_paused(True)
        audit_checkpoint(cluster, tmp_path / "auditor")
        assert_verified(verify_as_member(cluster, tmp_path / "proofs"))
        lost_version = wait_for_status(cluster).model_version

        # No process remains that could remember the later commits.
        cluster.stop()
        for directory in directories:
            directory.rename(tmp_path / f"current-{directory.name}")
            (tmp_path / directory.name).rename(directory)
        cluster.start()
        failure = select_failures(verify_as_member(cluster, tmp_path / "proofs"))[HISTORY]
        assert re.search("the steps from .* were lost.*profile version 1 was lost.*no restore", failure)
        assert show_evidence(tmp_path / "proofs")["history"] == failure
        with pytest.raises(IntegrityError, match="were lost"):
            audit_checkpoint(cluster, tmp_path / "auditor")

        # The operator hides the rollback: every counter passes its earlier value.
        with cluster.create_client(MEMBER_ID) as member:
            member.edit_profile(MEMBER_ID, 0, [DenyAll()])
        with cluster.create_client("operator") as operator:
            for index in range(3):
                operator.issue_token("auditor", validity_days=index + 1)
                operator.sign_checkpoint()
        set_paused(False)
        wait_for_status(cluster, lambda status: status.model_version > lost_version)
        failure = select_failures(verify_as_member(cluster, tmp_path / "proofs"))[HISTORY]
        assert failure.startswith("failed: the service has signed two different histories")
        assert show_evidence(tmp_path / "proofs")["history"] == failure
        # The auditor first verifies the replaced checkpoints, in which the steps are still missing.
        with pytest.raises(IntegrityError, match=r"the steps from .* were lost.*no restore"):
            audit_checkpoint(cluster, tmp_path / "auditor")
