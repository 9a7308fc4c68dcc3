"""Follows docs/restore.md on a real cluster whose backup lacks a veto, revocations and a payment."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.pay.payment_file import read_payments
from guildhall.accounting.profiles import DenyAll
from guildhall.cli.token import TOKEN_ID_LENGTH
from guildhall.config import AgentConfig, load_config, write_config
from guildhall.errors import ConflictError
from guildhall.schemas.problems import AuthenticationError
from tests.accounting.test_reports import read_rows
from tests.support.api import create_client
from tests.support.cluster import create_test_spec, run_cluster, wait_for_status, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.docs import DocumentRunner
from tests.support.waiting import wait_until

VETOING_ID, REMOVED_ID, TRAINING_ID, SILENT_ID = (f"member-00{index}" for index in range(4))
REVOKED_NODE_ID = f"{TRAINING_ID}-node-0"


def connect_as(cluster, name):
    return create_client(cluster, cluster.admin.read_token(name))


def assert_token_refused(cluster, token, expected_message):
    with create_client(cluster, token) as client, pytest.raises(AuthenticationError, match=expected_message):
        client.get_identity()


def make_changes_after_the_backup(cluster, month, leaked_token, payment_file):
    with connect_as(cluster, VETOING_ID) as member:
        member.edit_profile(VETOING_ID, 0, [DenyAll()])
    with connect_as(cluster, "operator") as operator:
        operator.revoke_token(leaked_token.token_sha256)
        operator.revoke_node(TRAINING_ID, REVOKED_NODE_ID)
        operator.remove_member(REMOVED_ID)
    with connect_as(cluster, "treasurer") as treasurer:
        treasurer.settle_month(month, 1_250_000)
        amounts = treasurer.get_settlement(month).amounts
        payouts = [
            treasurer.mark_paid(month, member_id, "Wire 1") for member_id in amounts if member_id != SILENT_ID
        ]
    rows = (f"{payout.payout_id},{payout.amount_cents},Wire 1\n" for payout in payouts)
    payment_file.write_text("".join(["payout_id,amount_cents,payment_reference\n", *rows]))
    return payouts


def test_restore_overrides_no_later_change(tmp_path):
    spec = create_test_spec(orchestrator_count=1, worker_count=1, api_count=1)
    with run_cluster(tmp_path / "cluster", spec) as cluster, connect_as(cluster, "treasurer") as treasurer:
        wait_for_steps(cluster, 5)
        month = treasurer.end_month(treasurer.get_status().open_month).month
        with connect_as(cluster, "operator") as operator:
            leaked_token = operator.issue_token("operator")
        replacements = {"2027-01": month, "0123456789abcdef": leaked_token.token_sha256[:TOKEN_ID_LENGTH]}
        runner = DocumentRunner("docs/restore.md", tmp_path, replacements)
        runner.run_section("Back up")
        payouts = make_changes_after_the_backup(cluster, month, leaked_token, tmp_path / "paid.csv")

        runner.run_section("Restore")
        for token in (leaked_token.token, *map(cluster.admin.read_token, cluster.admin.token_files)):
            assert_token_refused(cluster, token, "suspended")

        assert "To confirm: 3 profiles" in runner.run_section("Operator: review")
        assert_token_refused(cluster, leaked_token.token, "revoked")
        restored_step = treasurer.get_restore_status().step
        status = wait_for_status(cluster, lambda status: "restore" in (status.pause_reason or ""))
        assert status.model_version == restored_step

        with pytest.raises(ConflictError, match="reconcile"):
            treasurer.settle_month(month, 1)
        with pytest.raises(ConflictError, match="reconcile"):
            treasurer.list_payouts(month)
        (tmp_path / "settled.txt").write_text(f"{month} = $12,500.00\r\n\r\n", "utf-16")
        with pytest.raises(ConflictError, match="may differ from the lost settlement"):
            treasurer.reconcile_payments({month: 1_250_000}, read_payments(tmp_path / "paid.csv"))
        runner.replacements["paid.csv --yes"] = "paid.csv --accept-differences --yes"
        runner.run_section("Treasurer: reconcile")
        assert treasurer.list_payouts(month) == payouts
        unpaid_rows = read_rows((tmp_path / "payments.csv").read_bytes())
        amounts = treasurer.get_settlement(month).amounts
        assert [row["member_id"] for row in unpaid_rows] == [SILENT_ID] * bool(amounts[SILENT_ID])

        with connect_as(cluster, TRAINING_ID) as member:
            member.confirm_profile(TRAINING_ID, 0)
        wait_for_steps(cluster, 5)
        (tmp_path / "profile.toml").write_text(
            f'member_id = "{VETOING_ID}"\nbase_version = 0\n[[rules]]\ntype = "deny_all"\n'
        )
        assert "deny_all" in runner.run_section("Members: confirm")

        def list_reasons(member_id):
            return {entry.reason for entry in treasurer.iterate_entries(member_id, restored_step)}

        wait_until(lambda: "deny_all" in list_reasons(VETOING_ID))
        assert list_reasons(VETOING_ID) == {"unconfirmed", "deny_all"}
        assert list_reasons(SILENT_ID) == {"unconfirmed"}
        assert list_reasons(REMOVED_ID) == set()
        entries = treasurer.iterate_entries(TRAINING_ID, restored_step)
        assert {visit.node_id for entry in entries for visit in entry.path} == {f"{TRAINING_ID}-node-1"}
        with connect_as(cluster, "auditor") as auditor:
            auditor.download_export(tmp_path / "ledger.export")
    assert audit_export(tmp_path / "ledger.export").restored_steps == [restored_step]
    assert runner.remaining_headings == []


def test_training_resumes_after_a_restore_from_before_a_model_change(tmp_path):
    spec = create_test_spec(3, 1, orchestrator_count=1, worker_count=1, api_count=1)
    with run_cluster(tmp_path / "cluster", spec) as cluster:
        runner = DocumentRunner("docs/restore.md", tmp_path)

        def change_model(sequence_length):
            path = tmp_path / "cooperative.toml"
            write_config(path, replace(spec, model=replace(spec.model, sequence_length=sequence_length)))
            run_guildhall("model", "change", cluster.directory, "--cooperative", path, "--yes")

        def wait_for_applied_entry():
            with connect_as(cluster, TRAINING_ID) as member:
                member.confirm_profile(TRAINING_ID, 0)
                step = member.get_status().model_version
                wait_until(
                    lambda: any(e.status == "applied" for e in member.iterate_entries(TRAINING_ID, step))
                )

        change_model(sequence_length=40)
        runner.run_section("Back up")
        change_model(sequence_length=48)
        runner.run_section("Restore")
        result = runner.run_script(
            """
            eval "$(guildhall cluster env cluster)"
            guildhall restore token --config cluster/admin/operator.toml --output recovery.token
            guildhall restore reinstate --all --yes --token-file recovery.token
            """
        )
        assert result.returncode == 0, result.stderr
        with pytest.raises(AssertionError, match="restore reconcile"):
            change_model(sequence_length=48)
        with connect_as(cluster, "treasurer") as treasurer:
            treasurer.reconcile_payments({}, [])
        wait_for_applied_entry()

        copies = (cluster.directory / "config").glob(f"{TRAINING_ID}-node-0.before-*.toml")
        lengths = {load_config(path, AgentConfig).model.sequence_length for path in copies}
        assert lengths == {spec.model.sequence_length, 40, 48}

        change_model(sequence_length=48)
        wait_for_applied_entry()
