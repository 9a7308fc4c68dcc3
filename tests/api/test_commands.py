"""The commands and examples of docs/administration.md and docs/api.md, on a running cluster."""

import asyncio
import json
import os
import re
from datetime import UTC, datetime, timedelta
from fractions import Fraction
from unittest import mock

import pytest
import typer
from msgspec.structs import replace

from guildhall.accounting.control.tokens import create_token, create_token_change, hash_token
from guildhall.accounting.profiles import DenyAll
from guildhall.api.app import OPERATIONS
from guildhall.cli.main import main
from guildhall.client import Client, statements
from guildhall.errors import PermissionDeniedError, UnavailableError
from guildhall.ledger.client import LedgerClient
from tests.accounting.test_reports import read_rows
from tests.support.api import assert_problem, create_examples, send_request
from tests.support.docs import REPOSITORY_DIRECTORY, DocumentRunner, extract_code_blocks
from tests.support.waiting import wait_until


@pytest.fixture
def replacements(cluster):
    urls = {f"https://api-{index}.example.org:8443": url for index, url in enumerate(cluster.admin.api_urls)}
    return urls | {"cooperative/admin": str(cluster.admin.directory)}


@pytest.fixture
def run_command(cluster, monkeypatch, capsys):
    """Runs a command as the operator in this process, asserts its exit code and returns its output."""
    monkeypatch.setenv("GUILDHALL_API_URL", ", ".join(cluster.admin.api_urls))
    monkeypatch.setenv("GUILDHALL_CA_FILE", str(cluster.admin.ca_file))
    monkeypatch.setenv("GUILDHALL_TOKEN_FILE", str(cluster.admin.token_files["operator"]))

    def run_main(*arguments, expected_exit_code=0):
        with pytest.raises(SystemExit) as exit_info:
            main(list(map(str, arguments)))
        output = "".join(capsys.readouterr())
        assert exit_info.value.code == expected_exit_code, output
        return output

    return run_main


def test_operator_follows_the_administration_page(clients, replacements, receiver, tmp_path):
    rows = [f"{example.text},{example.task},{example.label}" for example in create_examples("held-out", 40)]
    (tmp_path / "validation.csv").write_text("\r\n".join(["Text,Task,Label", *rows]), "utf-8-sig")
    replacements["https://hooks.example.org/guildhall"] = f"{receiver.url} --allow-private-address"
    runner, operator = DocumentRunner("docs/administration.md", tmp_path, replacements), clients["operator"]
    runner.run_section("Connect")
    output = runner.run_section("Inspect the cluster")
    assert all(text in output for text in ("Leader: orchestrator-0", "Totals at", "member-000-node-0"))
    assert re.search(r"sentiment\W+accuracy\W+[01]\.\d{3} \(\d\.\d{3}\)", output)
    assert re.search("northern-clinic.*departed", runner.run_section("Admit and remove members"))
    assert (tmp_path / "northern-clinic.token").stat().st_mode & 0o777 == 0o600

    assert "Events: " in runner.run_section("Notify a member")
    receiver.secret = (tmp_path / "member-000.secret").read_text().strip()
    wait_until(lambda: receiver.list_events("webhook.set"))
    operator.remove_webhook("member-000")

    runner.run_section("Manage tokens")
    auditor_hashes = [token.token_sha256 for token in operator.list_tokens() if token.role == "auditor"]
    assert auditor_hashes[1:] == [hash_token((tmp_path / "auditor.token").read_text().strip())]
    runner.run_section("Token expiry")
    assert "this token" in runner.run_script("guildhall token list --token-file recovered.token").stdout
    assert "paused by the operator" in runner.run_section("Pause and resume training")
    assert not operator.get_status().is_paused

    runner.run_section("Change the policies")
    cooperative = operator.get_cooperative()
    assert (cooperative.policy.learning_rate, cooperative.retention.keep_every) == (0.002, 100)
    assert "Wrote 40 samples" in runner.run_section("Replace the validation set")
    assert runner.remaining_headings == []


def test_member_follows_the_api_page(replacements, tmp_path):
    runner = DocumentRunner("docs/api.md", tmp_path, replacements, {"no_proxy": "*"})
    assert '"version":1,"effective_step"' in runner.run_section("HTTP")
    [code] = extract_code_blocks("docs/api.md", "python")["Python"]
    for example, value in replacements.items():
        code = code.replace(example, value)
    result = runner.run_script("python -", f"{code}\nimport sys\nsys.exit('torch' in sys.modules)")
    assert result.returncode == 0, result.stderr
    assert "ProfileReceipt(version=2" in result.stdout


def test_api_page_lists_every_endpoint_with_its_roles_and_client_method():
    page = (REPOSITORY_DIRECTORY / "docs/api.md").read_text()
    rows = re.findall(r"^\| `(\w+) (\S+)` \| (\w+) \| `(\w+)`", page, re.MULTILINE)
    assert {(method, f"/v1{path}"): set(roles.lower()) for method, path, roles, _ in rows} == {
        (operation.method, operation.path): {role[0] for role in operation.roles} for operation in OPERATIONS
    }
    assert all(hasattr(Client, method_name) for *_, method_name in rows)


def test_token_is_revoked_by_its_identifier(run_command, tmp_path):
    token, token_file = (
        run_command("token", "issue", "member", "--member", "member-001").strip(),
        tmp_path / "token",
    )
    token_file.write_text(f"{token}\r\n", "utf-8-sig")
    balances = json.loads(run_command("balance", "--json", "--token-file", token_file))["balances"]
    assert list(balances) == ["member-001"]
    run_command("token", "revoke", hash_token(token)[:16])
    assert "revoked" in run_command("balance", "--token-file", token_file, expected_exit_code=1)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a file")
def test_renewal_keeps_the_owner_and_mode_of_the_token_file(clients, run_command, tmp_path):
    (path := tmp_path / "token").write_text(old_token := clients["operator"].issue_token("auditor").token)
    os.chown(path, 1234, 5678)
    path.chmod(0o640)

    run_command("token", "renew", "--token-file", path)

    status = path.stat()
    assert (status.st_uid, status.st_gid, status.st_mode & 0o777) == (1234, 5678, 0o640)
    assert path.read_text().strip() != old_token


def test_repeated_renewal_revokes_the_token_of_the_interrupted_one(clients, run_command, tmp_path):
    def list_hashes():
        return {token.token_sha256 for token in clients["operator"].list_tokens()}

    token_file, other_hashes = tmp_path / "token", list_hashes()
    run_command("token", "issue", "auditor", "--output", token_file)
    with mock.patch.object(Client, "revoke_token", side_effect=UnavailableError("no server answers")):
        run_command("token", "renew", "--token-file", token_file, expected_exit_code=1)
    run_command("token", "renew", "--token-file", token_file)
    token_sha256 = hash_token(token_file.read_text().strip())
    assert list_hashes() == other_hashes | {token_sha256}
    assert list(tmp_path.iterdir()) == [token_file]
    clients["operator"].revoke_token(token_sha256)


def issue_expired_token(cluster, role, member_id=None):
    token, config = create_token(), cluster.admin_config

    async def append_token():
        async with LedgerClient(config.topology, config.tls) as ledger:
            await ledger.metadata.append_change(create_token_change(token, role, member_id, validity_days=-1))

    asyncio.run(append_token())
    return token


def test_tokens_are_listed_with_their_expiry(cluster, clients, run_command):
    token = run_command("token", "issue", "treasurer", "--validity-days", 7).strip()
    expiry_times = {item.token_sha256: item.expiry_time for item in clients["treasurer"].list_tokens()}
    for secret, expected_days in (token, 7), (cluster.admin.read_token("treasurer"), 365):
        remaining_time = expiry_times[hash_token(secret)] - datetime.now(UTC)
        assert round(remaining_time / timedelta(days=1)) == expected_days
    expired_token = issue_expired_token(cluster, "treasurer")
    output = run_command("token", "list", "--token-file", cluster.admin.token_files["treasurer"])
    assert re.search(f"{hash_token(token)[:16]}.*{expiry_times[hash_token(token)]:%Y-%m-%d}", output)
    assert re.search(f"{hash_token(expired_token)[:16]}.*expired", output)


def test_expired_member_token_submits_a_veto_and_nothing_else(cluster, clients, http, run_command, tmp_path):
    member_id = "member-003"
    token = issue_expired_token(cluster, "member", member_id)
    (tmp_path / "token").write_text(token)
    options = "--token-file", tmp_path / "token"
    profile_file = tmp_path / "profile.toml"
    run_command("profile", "init", profile_file, *options)
    profile_file.write_text(f'{profile_file.read_text()}\n[[rules]]\ntype = "deny_all"\n')
    run_command("profile", "apply", profile_file, "--wait", *options)
    profile_file.write_text(f'member_id = "{member_id}"\nbase_version = 1\nrules = []\n')
    output = run_command("profile", "apply", profile_file, "--yes", *options, expected_exit_code=1)
    assert "can only make the profile stricter" in output
    assert clients[member_id].get_profile(member_id).rules == (DenyAll(),)
    clients[member_id].edit_profile(member_id, 1, ())

    for method, path in ((each.method, each.path) for each in OPERATIONS if not each.traits.serves_veto):
        response = send_request(http, method, re.sub(r"\{.*?\}", member_id, path), token)
        assert_problem(response, 401, "the member token expired at")


def test_existing_token_file_is_not_overwritten(clients, run_command, tmp_path):
    token_file, tokens = tmp_path / "token", clients["operator"].list_tokens()
    token_file.write_text("earlier token")
    assert "exists" in run_command(
        "token", "issue", "treasurer", "--output", token_file, expected_exit_code=1
    )
    assert (token_file.read_text(), clients["operator"].list_tokens()) == ("earlier token", tokens)


def test_sample_limit_applies_until_it_is_removed(clients, run_command):
    original = clients["operator"].get_member("member-001")
    output = run_command("member", "limit", "member-001", 7)
    assert output.startswith("At most 7 samples")
    assert f"report {original.sample_count:,}" in output
    assert "The limit is only 0%" in output
    assert "only" not in run_command("member", "limit", "member-001", original.sample_count)
    run_command("member", "limit", "member-001", 7)
    assert "At most 7 samples" in run_command("member", "show", "--member", "member-001")
    run_command("member", "limit", "member-001", "--remove")
    assert clients["operator"].get_member("member-001") == replace(original, max_sample_count=None)


def test_lengths_and_tasks_of_hundreds_of_members_are_recorded(cluster_spec, clients, run_command):
    operator, member_ids = clients["operator"], [f"{index:060}" for index in range(150)]
    rules, task = operator.get_pay_rules(), cluster_spec.model.tasks[0].name
    for member_id in member_ids:
        operator.admit_member(member_id)
        operator.remove_member(member_id)
    arguments = "member", "limit", member_ids[0], 2503, "--tokens", 9, "--task", task
    assert "default_token_count=COUNT" in run_command(*arguments, expected_exit_code=1)
    assignments = [f"mean_token_counts.{each}=8" for each in member_ids]
    assignments += (f"member_tasks.{each}={task}" for each in member_ids[1:])
    run_command("pay", "adopt", "default_token_count=12", *assignments)
    output = run_command(*arguments)
    assert all(text in output for text in ("9 tokens", task, "At most 2,503 samples", "No node has reported"))
    run_command("pay", "adopt", "max_rate_percent=150")
    scheduled = operator.get_pay_rules().scheduled
    assert scheduled.mean_token_counts == dict.fromkeys(member_ids, 8) | {member_ids[0]: 9}
    assert scheduled.member_tasks == dict.fromkeys(member_ids, task)
    operator.schedule_pay_rules(rules.scheduled or rules.current)


def test_null_restores_unlimited_retention(run_command):
    run_command("training", "retention", "keep_latest=5000", "keep_month_ends=false", "--yes")
    output = run_command("training", "retention", "keep_latest=null")
    assert {"keep_latest=null", "keep_month_ends=false"} <= set(output.split())


@pytest.mark.parametrize(
    ("command", "expected_message"),
    [
        ("training policy rate=1", "learning_rate"),
        ("training policy task_weights.absent=2", "task_weights has unknown tasks"),
        ("training policy task_weights.sentiment=0", "task_weights.sentiment=0 is invalid"),
        ("training policy learning_rate=nan", "learning_rate=nan is invalid"),
        ("training policy min_quota=9 max_quota=3", "min_quota=9 exceeds max_quota=3"),
        ("member admit Northern", "lower-case"),
        ("member show", "pass --member"),
        ("member limit member-000", "either max_sample_count or --remove"),
        ("member limit member-000 5 --remove", "either max_sample_count or --remove"),
        ("member limit member-000 0", "max_sample_count"),
        ("member limit absent 5", "member_id='absent' does not exist"),
        ("member remove absent --yes", "member_id='absent' does not exist"),
        ("step show 999999999", "not committed"),
        ("token revoke a", "at least 16 characters"),
        ("status --token-file absent.token", "token_file=absent.token"),
        ("validation replace absent.csv", "absent.csv"),
    ],
)
def test_invalid_command_names_the_cause(run_command, command, expected_message):
    assert expected_message in run_command(*command.split(), expected_exit_code=1)


def test_statement_of_a_long_month_lists_step_ranges(clients, run_command, tmp_path, monkeypatch):
    monkeypatch.setattr(statements, "MAX_ITEMIZED_STEPS", -1)
    month = clients["treasurer"].get_status().open_month
    settlement = clients["treasurer"].settle_month(month, 1000, end_early=True)
    run_command("payout", "statements", month, tmp_path, "--member", "member-000")
    header, *_, total = (tmp_path / f"{month}-member-000.csv").read_text().splitlines()
    assert header.startswith("start_step,end_step,")
    assert total.endswith(f",{settlement.amounts['member-000']},{month},UTC")


@pytest.mark.parametrize("max_itemized_steps", [-1, 10_000])
def test_statements_of_all_members_equal_individual_statements(clients, monkeypatch, max_itemized_steps):
    monkeypatch.setattr(statements, "MAX_ITEMIZED_STEPS", max_itemized_steps)
    monkeypatch.setattr(statements, "MIN_MEMBERS_FOR_STEP_READS", 2)
    treasurer, member_ids = clients["treasurer"], ["member-000", "member-001"]
    status = treasurer.get_status()
    wait_until(lambda: treasurer.get_status().model_version > status.model_version + 1, timeout_seconds=60)
    settlement = treasurer.settle_month(status.open_month, 1000, end_early=True)
    breakdowns = [treasurer.get_breakdown(settlement.month, member_id) for member_id in member_ids]
    expected = [
        next(statements.create_statements(clients[each.member_id], settlement, [each])) for each in breakdowns
    ]
    assert list(statements.create_statements(treasurer, settlement, breakdowns)) == expected
    with pytest.raises(PermissionDeniedError):
        next(statements.create_statements(clients["member-000"], settlement, breakdowns))


def test_files_with_members_data_are_private(cluster, clients, run_command, tmp_path):
    month = clients["treasurer"].get_status().open_month
    clients["treasurer"].settle_month(month, 1000, end_early=True)
    (tmp_path / "ledger.export").write_text("an earlier, world-readable export")
    previous_umask = os.umask(0)
    try:
        run_command("export", tmp_path / "ledger.export", "--no-weights", "--assets")
        run_command("payout", "export", month, tmp_path / "payments.csv")
        run_command("payout", "statements", month, tmp_path, "--member", "member-000")
        token_file = cluster.admin.token_files["member-000"]
        run_command("profile", "init", tmp_path / "profile.toml", "--token-file", token_file)
    finally:
        os.umask(previous_umask)
    assert [path.stat().st_mode & 0o777 for path in tmp_path.iterdir()] == [0o600] * 6


def test_recorded_decimal_count_cannot_change(cluster, clients, run_command):
    month = clients["treasurer"].get_status().open_month
    clients["treasurer"].settle_month(month, 1000, end_early=True)
    command = ("month", "confirm-currency", "--token-file", cluster.admin.token_files["treasurer"])
    assert "USD has 2 decimal places" in run_command(*command, "--decimals", 2, "--yes")
    assert "permanently" in run_command(*command, "--decimals", 0, "--yes", expected_exit_code=1)
    with mock.patch("typer.confirm", side_effect=typer.Abort):
        assert f"{month}: 1000 USD" in run_command(*command, "--decimals", 0, expected_exit_code=1)


def test_member_sees_an_adjustment_and_a_paused_month_in_money(cluster, clients, run_command, tmp_path):
    operator, treasurer = clients["operator"], clients["treasurer"]
    member_options = "--token-file", cluster.admin.token_files["member-000"]
    run_command("training", "pause")
    try:
        wait_until(lambda: operator.get_status().steps_in_flight == 0, timeout_seconds=60)
        trained_month = treasurer.end_month(treasurer.get_status().open_month).month
        month = treasurer.end_month(treasurer.get_status().open_month).month
    finally:
        run_command("training", "resume")
    full_amounts = treasurer.preview_settlement(month, 100_000).amounts
    assert full_amounts == treasurer.preview_settlement(trained_month, 100_000).amounts

    run_command("month", "adjust", month, "member-000", "--discount", 50, "--reason", "Copied [rows]")
    assert "Reason: Copied [rows]" in run_command("month", "adjustments", month, *member_options)
    assert "would receive" in run_command("explain", "--month", month, "--revenue", "1000", *member_options)
    settlement = treasurer.settle_month(month, 100_000)
    assert settlement.unallocated_cents == 0
    other_view = clients["member-001"].get_settlement(month)
    assert (other_view.adjustments, list(other_view.net_scores)) == ((), ["member-001"])
    assert clients["member-001"].list_adjustments(month) == []

    breakdown = clients["member-000"].get_breakdown(month, "member-000")
    assert 0 < breakdown.amount_cents == settlement.amounts["member-000"] < full_amounts["member-000"]
    output = run_command("explain", "--month", month, *member_options)
    assert "The model was not trained in this month." in " ".join(output.split())
    assert "The operator's reason: Copied [rows]" in output
    run_command("payout", "statements", month, tmp_path, *member_options, "--member", "member-000")
    assert (tmp_path / f"{month}-member-000.txt").read_text() == output
    *rows, _ = read_rows((tmp_path / f"{month}-member-000.csv").read_bytes())
    applied_rows = [row for row in rows if row["status"] == "applied" and row["month"] < month]
    assert sum(Fraction(row["share_cents"]) for row in applied_rows) == breakdown.amount_cents
    assert "is settled with" in run_command(
        "explain", "--month", month, "--revenue", "5", *member_options, expected_exit_code=1
    )


@pytest.mark.parametrize(
    ("command", "method_name", "assignments"),
    [
        ("training policy", "set_policy", ("max_period=4", "probe_sample_budget=600")),
        ("training retention --yes", "set_retention", ("keep_latest=54321", "keep_every=7")),
        ("pay adopt", "schedule_pay_rules", ("max_rate_percent=321", "settlement_rule=monthly")),
    ],
)
def test_concurrent_commands_keep_each_others_keys(
    run_command, monkeypatch, command, method_name, assignments
):
    write_setting = getattr(Client, method_name)

    def write_after_other_command(*arguments):
        monkeypatch.setattr(Client, method_name, write_setting)
        run_command(*command.split(), assignments[0])
        return write_setting(*arguments)

    def write_twice(*arguments):
        write_setting(*arguments)
        return write_setting(*arguments)

    monkeypatch.setattr(Client, method_name, write_after_other_command)
    assert "have changed since" in run_command(*command.split(), assignments[1], expected_exit_code=1)
    # A retry after a lost response is no conflict.
    monkeypatch.setattr(Client, method_name, write_twice)
    assert set(assignments) <= set(run_command(*command.split(), assignments[1]).split())
