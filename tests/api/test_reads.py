"""Reads of models, steps, credit and settlements on a running cluster."""

import hashlib

import pytest
from msgspec.structs import asdict, replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.manifest import RetentionPolicy
from guildhall.errors import ConflictError, ExpiredError, NotFoundError
from guildhall.formats.weights import decode_checkpoint
from guildhall.schemas.pay_schemas import describe_findings
from tests.support.api import open_http, send_request
from tests.support.waiting import wait_until

FUTURE_STEP = 10**9


def test_weights_have_the_published_sha256(clients):
    client = clients["member-000"]
    for model in (client.get_model(0), client.get_latest_model()):
        assert hashlib.sha256(client.download_weights(model.version)).hexdigest() == model.sha256


@pytest.mark.parametrize("method", ["get_step", "get_model", "download_weights", "download_optimizer_state"])
def test_uncommitted_objects_are_not_found(clients, method):
    with pytest.raises(NotFoundError, match="not committed"):
        getattr(clients["auditor"], method)(FUTURE_STEP)


def test_model_version_never_decreases_across_servers(cluster):
    token = cluster.admin.read_token("auditor")
    with open_http(cluster, 0) as first, open_http(cluster, 1) as second:
        requests = [(first, "/v1/status"), (second, "/v1/balances")] * 100
        versions = [send_request(http, "GET", path, token).json()["model_version"] for http, path in requests]
    assert versions == sorted(versions)


def test_treasurer_sees_scores_but_no_measurement_of_an_update(clients):
    def read_entries(client):
        return [*client.get_entries("member-000", 0, 8).entries, *client.get_step(7).entries]

    entries = read_entries(clients["auditor"])
    assert any(entry.fingerprint for entry in entries)
    expected = [replace(entry, fingerprint=None, measurement=None, skill_gains=()) for entry in entries]
    assert read_entries(clients["treasurer"]) == expected


def test_treasurer_sees_no_running_average_of_the_updates(clients):
    auditor, treasurer = clients["auditor"], clients["treasurer"]
    version = auditor.get_latest_model().version
    checkpoint = decode_checkpoint(auditor.download_optimizer_state(version))
    assert all(array.size for array in vars(checkpoint).values())
    for client in (treasurer, clients["member-000"]):
        visible = decode_checkpoint(client.download_optimizer_state(version))
        assert [name for name, array in vars(visible).items() if array.size] == ["second_moment"]
        assert (visible.second_moment == checkpoint.second_moment).all()

    def list_field_names(client):
        values = asdict(client.list_standings()[0])
        return {name for name, value in values.items() if value is not None}

    assert list_field_names(treasurer) == {"member_id", "quota", "discount", "findings"}
    assert {"norm_ratio", "agreement_ratio"} < list_field_names(auditor)
    assert {"norm_ratio", "agreement_ratio"} < list_field_names(clients["member-000"])
    assert describe_findings(replace(treasurer.list_standings()[0], findings=["wrong_labels"])) == {
        "wrong_labels": "wrong labels"
    }


def test_balances_equal_the_sums_of_entries(clients):
    table = clients["auditor"].get_balances()
    assert any(totals.credit for totals in table.balances.values())
    for member_id, totals in table.balances.items():
        scores = [
            entry.score for entry in clients[member_id].iterate_entries(member_id, 0, table.model_version)
        ]
        assert len(scores) == table.model_version
        assert totals.credit == sum(max(score, 0) for score in scores)
        assert totals.penalty == sum(max(-score, 0) for score in scores)


def test_earlier_balance_covers_only_the_steps_below_its_version(clients):
    client = clients["member-000"]
    for version in (0, 7):
        balance = client.get_balance("member-000", version)
        expected = sum(entry.score for entry in client.iterate_entries("member-000", 0, version))
        assert (balance.model_version, balance.credit - balance.penalty) == (version, expected)
    with pytest.raises(NotFoundError, match="not committed"):
        client.get_balance("member-000", FUTURE_STEP)


def test_entry_pages_continue_at_next_step(clients):
    client = clients["member-002"]
    first = client.get_entries("member-002", limit=3)
    second = client.get_entries("member-002", first.next_step, limit=3)
    assert first.entries + second.entries == [client.get_step(step).entries[0] for step in range(6)]
    beyond_head = client.get_entries("member-002", FUTURE_STEP)
    assert (beyond_head.entries, beyond_head.next_step) == ([], None)


def test_member_sees_only_its_own_entry_of_a_step(cluster, clients):
    step = clients["auditor"].get_step(9)
    assert tuple(entry.member_id for entry in step.entries) == cluster.admin.member_ids
    assert step.parent_hash == clients["auditor"].get_step(8).hash
    assert clients["member-001"].get_step(9).entries == [step.entries[1]]


def test_applied_entry_names_its_path_and_inputs(clients):
    client = clients["member-001"]
    entry = wait_until(
        lambda: [each for each in client.iterate_entries("member-001") if each.status == "applied"]
    )[0]
    [visit] = entry.path
    inputs = client.get_step_inputs("member-001", entry.step)
    assert (entry.reason, len(entry.fingerprint), visit.worker) == (None, 4, "worker-0")
    assert inputs.member.nodes[visit.node_id].index == visit.node_index
    assert inputs.policy.min_quota <= visit.sample_count <= inputs.policy.target_batch_size


def test_member_receives_optimizer_state_without_cursors(clients):
    complete = decode_checkpoint(clients["auditor"].download_optimizer_state(10))
    limited = decode_checkpoint(clients["member-000"].download_optimizer_state(10))
    assert (limited.second_moment == complete.second_moment).all()
    assert (len(limited.cursors), len(complete.cursors)) == (0, 4)


def test_history_spans_all_versions(clients):
    history = clients["member-000"].get_history(point_count=5)
    first, *_, last = history.points
    assert len(history.points) <= 5
    assert (first.version, history.steps_per_second > 0) == (0, True)
    assert last.validation_loss == clients["auditor"].get_model(last.version).validation_loss
    assert last.applied_count + last.vetoed_count + last.skipped_count == 4


def test_month_is_settled_and_paid_once(clients):
    treasurer, member, revenue_cents = clients["treasurer"], clients["member-000"], 2**64 + 1
    month = treasurer.get_status().open_month
    with pytest.raises(ConflictError, match="not settled"):
        member.request_payout(month, "member-000")
    with pytest.raises(ConflictError, match="end_early"):
        treasurer.settle_month(month, revenue_cents)

    settlement = treasurer.settle_month(month, revenue_cents, end_early=True)
    assert sum(settlement.amounts.values()) + settlement.unallocated_cents == revenue_cents
    assert treasurer.settle_month(month, revenue_cents, end_early=True) == settlement
    assert [each.state for each in member.list_months()] == ["settled", "open"]
    with pytest.raises(ConflictError, match="already settled"):
        treasurer.settle_month(month, 1, end_early=True)

    visible = member.get_settlement(month)
    assert list(visible.amounts) == list(visible.weights) == ["member-000"]
    assert member.preview_settlement(month, revenue_cents) == visible
    receipt = member.request_payout(month, "member-000")
    assert receipt.amount_cents == settlement.amounts["member-000"]
    for member_id in ("member-000", "member-001"):
        treasurer.mark_paid(month, member_id, f"transfer-{member_id}")
    assert member.request_payout(month, "member-000") == receipt
    assert [payout.payment_reference for payout in member.list_payouts(month)] == ["transfer-member-000"]


def test_export_passes_the_audit(clients, tmp_path):
    clients["auditor"].download_export(tmp_path / "ledger.export", include_assets=True)
    assert audit_export(tmp_path / "ledger.export").currency == "USD"
    assert [path.name for path in tmp_path.iterdir()] == ["ledger.export"]


def test_expired_weights_are_gone_and_entries_remain(cluster, clients, http):
    auditor, token = clients["auditor"], cluster.admin.read_token("auditor")
    clients["operator"].set_retention(RetentionPolicy(keep_latest=2, keep_month_ends=False))
    wait_until(lambda: send_request(http, "GET", "/v1/models/3/weights", token).status_code == 410, 300)
    with pytest.raises(ExpiredError):
        auditor.download_weights(3)
    assert auditor.get_step(2).weights_sha256 == auditor.get_model(3).sha256
