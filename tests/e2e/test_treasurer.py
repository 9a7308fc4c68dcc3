"""Follows docs/treasurer.md and docs/audit.md on a real cluster."""

import csv
import shlex
from fractions import Fraction

from tests.support.cluster import run_cluster, wait_for_status, wait_for_steps
from tests.support.docs import DocumentRunner, extract_code_blocks

REVENUE_CENTS = 1_250_000


def read_rows(path):
    with path.open(newline="", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def assert_refused(runner, command, message, input_text=""):
    result = runner.run_script(f"guildhall {command}", input_text)
    assert result.returncode == 1
    assert message in result.stderr
    assert "Traceback" not in result.stderr


def remove_highest_earner(cluster, month):
    with cluster.create_client("treasurer") as treasurer, cluster.create_client("operator") as operator:
        weights = treasurer.preview_settlement(month, 0).weights
        return operator.remove_member(max(weights, key=weights.get)).member_id


def set_paused(cluster, is_paused):
    with cluster.create_client("operator") as operator:
        operator.set_paused(is_paused)


def settle_month(runner, directory, month):
    (directory / "revenue.txt").write_text("$12,500.00\r\n", "utf-8-sig")
    assert "open" in runner.run_section("Connect")
    assert "12500.00 USD" in runner.run_section("Preview")
    assert_refused(runner, f"month settle {month} --revenue 12,500 --end-early", "ambiguous")
    assert_refused(runner, f"month settle {month} --revenue-file revenue.txt --yes", "--end-early")
    command = f"month settle {month} --end-early --revenue $12500"
    assert_refused(runner, f"{command} --yes", "--revenue-file")
    assert_refused(runner, command, "the command received 2500.00 USD", input_text="$12500\n")
    assert_refused(runner, command, "not a nonnegative amount", input_text="y\n")
    command = f"restore reconcile --settled {month}=$12500"
    assert_refused(runner, f"{command} --yes", "--settled-file")
    assert_refused(runner, command, "the command received 2500.00 USD", input_text="12500\ny\n")
    assert_refused(runner, f"payout mark-paid {month} --member member-000 --reference x", "not settled")
    assert f"{month} is settled" in runner.run_section("Settle")
    assert_refused(runner, f"month settle {month} --revenue 1", "already settled", input_text="1.00\n")


def pay_members(runner, directory, settlement):
    runner.run_section("Export the payments")
    amounts = {
        row["member_id"]: Fraction(row["amount"]) * 100 for row in read_rows(directory / "payments.csv")
    }
    assert amounts == {member_id: cents for member_id, cents in settlement.amounts.items() if cents}
    assert sum(amounts.values()) == REVENUE_CENTS
    command = f"payout mark-paid {settlement.month} --reference other --member member-000"
    assert_refused(runner, f"{command} --member unknown", "'unknown' does not exist")
    output = runner.run_section("Mark payouts as paid")
    assert output.count(" paid ") == len(amounts)
    assert_refused(runner, command, "already paid with payment_reference='Wire 4471'")
    assert "Wrote 0 payments" in runner.run_section("Export the payments")


def verify_statements(directory, settlement, member_ids):
    assert len(list(directory.iterdir())) == 3 * len(member_ids)
    for member_id in member_ids:
        assert f"{member_id} receives" in (directory / f"{settlement.month}-{member_id}.txt").read_text()
        *rows, total = read_rows(directory / f"{settlement.month}-{member_id}.csv")
        assert [int(row["step"]) for row in rows] == list(range(len(rows)))
        assert {row["time_zone"] for row in (*rows, total)} == {"UTC"}
        share_total = sum(Fraction(row["share_cents"]) for row in rows)
        assert share_total == int(total["share_cents"]) == settlement.amounts[member_id]


def audit_ledger(runner):
    assert "unchecked" not in runner.run_section("Run an audit")
    assert "lacks the weights for 5 steps" in runner.run_section("Compare with an earlier export")
    (program,) = extract_code_blocks("docs/audit.md", "python")["File format"]
    assert runner.run_script(f"python -c {shlex.quote(program)}").stdout.startswith("-1 0\n0 ")
    runner.run_script("truncate --size=-1 first.export")
    assert_refused(runner, "audit first.export", "truncated")
    # tests/proofs/test_histories.py runs these.
    assert runner.remaining_headings == [
        "Follow as an auditor",
        "Verify as a member",
        "Receipts and statements",
    ]


def create_connected_runner(page, directory, status, identity):
    environment = {
        "GUILDHALL_API_URL": ",".join(status.api_urls),
        "GUILDHALL_CA_FILE": str(status.ca_file),
        "GUILDHALL_TOKEN_FILE": str(status.token_files[identity]),
    }
    return DocumentRunner(page, directory, environment=environment)


def test_treasurer_and_auditor_follow_the_documentation(tmp_path):
    with run_cluster(tmp_path / "cluster") as cluster, cluster.create_client("treasurer") as treasurer:
        status, month = cluster.get_status(), wait_for_status(cluster).open_month
        replacements = {
            "2027-01": month,
            "https://api-0.example.org:8443,https://api-1.example.org:8443": ",".join(status.api_urls),
            "service-ca.crt": status.ca_file,
            "treasurer.token": status.token_files["treasurer"],
        }
        runner = DocumentRunner("docs/treasurer.md", tmp_path, replacements)
        wait_for_steps(cluster, 40)
        departed_id = remove_highest_earner(cluster, month)
        wait_for_steps(cluster, 5)

        settle_month(runner, tmp_path, month)
        # Keeps the exports small.
        set_paused(cluster, True)
        settlement = treasurer.get_settlement(month)
        assert settlement.amounts[departed_id] > 0
        member_runner = create_connected_runner("docs/treasurer.md", tmp_path, status, departed_id)
        result = member_runner.run_script(
            f"guildhall payout request {month}; guildhall payout statements {month} own-statements"
        )
        assert result.returncode == 0, result.stderr
        verify_statements(tmp_path / "own-statements", settlement, [departed_id])
        assert "requested" in runner.run_script(f"guildhall payout list {month}").stdout

        pay_members(runner, tmp_path, settlement)
        runner.run_section("Write statements")
        verify_statements(tmp_path / "statements", settlement, status.member_ids)
        set_paused(cluster, False)
        audit_ledger(create_connected_runner("docs/audit.md", tmp_path, status, "auditor"))
        output = runner.run_section("Reproduce a settlement offline")

    offline = runner.run_script(f"guildhall month reproduce {month} ledger.export")
    assert "equals the recorded settlement" in offline.stdout
    assert output.endswith(offline.stdout)
    assert_refused(runner, "audit ledger.export", "has no hash chain")
    assert runner.remaining_headings == []
