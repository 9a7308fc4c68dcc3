"""On a running cluster, nodes that hide repeats or send random labels are reported and discounted."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.audit.pay_audit import PayAuditor
from guildhall.accounting.control.pay_rules import PayRules, VerifiedData
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.export_format import read_export
from guildhall.cluster.spec import MemberSpec
from guildhall.config import SyntheticSource
from guildhall.errors import IntegrityError, PermissionDeniedError
from guildhall.formats.weights import decode_checkpoint
from guildhall.testing.checks.ledger import ExportedLedger
from guildhall.testing.checks.settlements import check_amounts_follow_from_the_entries
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.waiting import wait_until

TASK = create_test_spec().model.tasks[0].name
SOURCE_FIELDS = {
    **{f"honest-{index}": {} for index in range(3)},
    "repeater": {"distinct_sample_count": 61},
    "random": {"label_noise": 1.0},
}


def run_pay_command(cluster, *arguments, **options):
    admin = cluster.admin
    connection = [
        "--api-url",
        admin.api_urls[0],
        "--ca-file",
        admin.ca_file,
        "--token-file",
        admin.token_files["operator"],
    ]
    return run_guildhall("pay", *arguments, *connection, **options)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    members = tuple(
        MemberSpec(member_id=member_id, nodes=(SyntheticSource(seed=seed, sample_count=10**6, **fields),))
        for seed, (member_id, fields) in enumerate(SOURCE_FIELDS.items())
    )
    overrides = {"orchestrator": {"min_step_interval_seconds": 0.02}}
    spec = create_test_spec(members=members, orchestrator_count=1, worker_count=1, overrides=overrides)
    with (
        run_cluster(tmp_path_factory.mktemp("cluster"), spec) as cluster,
        cluster.create_client("operator") as client,
    ):
        wait_until(lambda: all(each.discount > 900 for each in client.list_standings()[3:]), 120)
        yield cluster


@pytest.fixture(scope="module")
def export_file(cluster, tmp_path_factory):
    """Covers a change of the rules and a restart of the orchestrator."""
    lengths = "default_token_count=16", "mean_token_counts.honest-0=4", f"member_tasks.honest-0={TASK}"
    assert (
        "max_rate_percent=100" in run_pay_command(cluster, "adopt", "max_rate_percent=100", *lengths).stdout
    )
    with cluster.create_client("treasurer") as client:
        client.settle_month(client.get_status().open_month, 10_000, end_early=True)
        cluster.kill_process("orchestrator-0")
        cluster.start()
        wait_for_steps(cluster, 5)
        client.settle_month(client.get_status().open_month, 10_000, end_early=True)
    path = tmp_path_factory.mktemp("export") / "ledger.export"
    with cluster.create_client("auditor") as client:
        client.download_export(path, weights_from=None)
    return path


def test_operator_sees_the_findings_and_a_member_only_its_own(cluster):
    with cluster.create_client("operator") as client:
        *honest, repeater, random = client.list_standings()
    assert all(not {"repeats", "copies", "validation_overlap"} & set(each.findings) for each in honest)
    assert "repeats" in repeater.findings and "wrong_labels" in random.findings
    assert "of samples are repeats" in run_pay_command(cluster, "standings").stdout
    with cluster.create_client("repeater") as client:
        assert [each.member_id for each in client.list_standings()] == ["repeater"]
        checkpoint = decode_checkpoint(client.download_optimizer_state(client.get_status().model_version))
        assert checkpoint.standings.size == 0
        with pytest.raises(PermissionDeniedError):
            client.schedule_pay_rules(PayRules())


@pytest.mark.parametrize(
    ("assignments", "message"),
    [
        ("max_rate_percent=99", ">= 100"),
        ("member_tasks.random=nothing", "unknown tasks=['nothing']"),
        ("default_token_count=9 mean_token_counts.nobody=4", "unknown member_ids=['nobody']"),
        ("default_token_count=9 mean_token_counts.random=2560", "no sample has a mean of 2560 tokens"),
    ],
)
def test_invalid_rules_are_refused(cluster, assignments, message):
    assert message in run_pay_command(cluster, "adopt", *assignments.split(), expected_exit_code=1).stderr


def test_verified_length_counts_from_the_next_month_and_is_hidden_from_other_members(cluster, export_file):
    first, second = audit_export(export_file).settlements.values()
    assert (first.verified_data, second.verified_data) == (UNSET, {"honest-0": VerifiedData(250, TASK)})
    assert second.amounts["honest-0"] < 0.5 * max(second.amounts.values())
    assert not [
        *check_amounts_follow_from_the_entries(
            SimpleNamespace(ledger=ExportedLedger(read_export(export_file)))
        )
    ]
    for member_id, expected_counts in ("honest-0", {"honest-0": 4}), ("honest-1", {}):
        with cluster.create_client(member_id) as client:
            rules = client.get_pay_rules().current
            assert (rules.mean_token_counts, rules.member_tasks.keys()) == (
                expected_counts,
                expected_counts.keys(),
            )
            assert (client.get_settlement(second.month).verified_data or {}).keys() == expected_counts.keys()


def test_audit_reproduces_discounts_and_amounts_across_a_restart(export_file):
    first, second = audit_export(export_file).settlements.values()
    assert (first.max_rate_percent, second.max_rate_percent) == (PayRules().max_rate_percent, 100)
    ledger = ExportedLedger(read_export(export_file))
    first_step_of_epoch = np.argmax([record.epoch for record in ledger.steps])
    assert first_step_of_epoch > 0
    assert ledger.entries["discount"][first_step_of_epoch, 3:].min() > 500


@pytest.mark.parametrize(
    "name", ["discount", "sample_count", "batch_size", "max_rate_percent", "verified_data"]
)
def test_audit_detects_a_wrong_limit(export_file, name):
    ledger = ExportedLedger(read_export(export_file))
    control = apply_events(None, ledger.records[0].events)
    auditor = PayAuditor(control)
    with pytest.raises(IntegrityError, match=f"has {name}="):
        for record in ledger.steps:
            control = apply_events(control, record.events)
            entries = decode_entries(record.entries)
            if name in entries.dtype.names:
                entries[name][0] += 1
            auditor.verify_step(
                replace(record, batch_size=record.batch_size + (name == "batch_size")), entries, control
            )
        terms = (
            {"verified_data": {"random": VerifiedData(2000)}}
            if name == "verified_data"
            else {"max_rate_percent": None}
        )
        auditor.verify_months(ledger.months, [replace(ledger.settlements[0].settlement, **terms)])
