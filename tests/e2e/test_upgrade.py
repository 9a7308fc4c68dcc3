"""The procedure of docs/upgrade.md, on a cluster directory that each release wrote and stopped."""

import re
import socket

import msgspec
import pytest

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.pay.valuation import RULE_VERSION
from guildhall.config import AgentConfig, load_config
from guildhall.formats.frames import encode_frames
from guildhall.formats.migrations import POLICY_MIGRATION
from guildhall.formats.versions import RECORD_FORMAT
from guildhall.member.verification import verify_entry
from guildhall.transport.tls import create_tls_context
from tests.support.cluster import wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.members import get_failures
from tests.support.proofs import assert_checkpoint_verifies
from tests.support.released import RELEASE_0_1, RELEASES, assert_released_values, read_files
from tests.support.training import wait_for_entry

ENDED_MONTH = "2998-12"
SETTLED_MONTH = "2999-01"
OPEN_MONTH = "2999-02"


@pytest.fixture(params=RELEASES, ids=str)
def release(request):
    return request.param


@pytest.fixture
def cluster(release, tmp_path):
    with release.extract_cluster(tmp_path) as cluster:
        yield cluster


def assert_released_state(release, client):
    policy = dict(release.expected["policy"])
    if release is RELEASE_0_1:
        POLICY_MIGRATION.migrate_fields(policy)
    else:
        assert_released_values(client.get_pay_rules(), release.expected["pay_rules"])
    assert_released_values(client.get_cooperative().policy, policy)
    assert_released_values(client.get_latest_model(), release.expected["model"])
    assert_released_values(client.get_balances(), release.expected["balances"])
    assert_released_values(client.list_members(), release.expected["members"])
    assert_released_values(client.get_settlement(SETTLED_MONTH), release.expected["settlement"])
    assert_released_values(client.list_payouts(SETTLED_MONTH), release.expected["payouts"])
    for member_id, profile in release.expected["profiles"].items():
        assert_released_values(client.get_profile(member_id), profile)
    for entry in release.expected["entries"].values():
        assert_released_values(client.get_entries(entry["member_id"], entry["step"], 1).entries, [entry])


def assert_ended_month_keeps_its_rule(release, client):
    """The earlier release must be able to reconcile that month's payments after going back."""
    if release.format_version >= 3:
        assert client.preview_settlement(ENDED_MONTH, 1).rule_version == release.format_version - 2
    if expected := release.expected.get("unsettled_month"):
        assert_released_values(client.preview_settlement(ENDED_MONTH, expected["revenue_cents"]), expected)
    # It has only steps of the earlier release so far.
    assert client.preview_settlement(OPEN_MONTH, 1).rule_version == RULE_VERSION


def assert_quality_spans_the_upgrade(release, client):
    points = client.get_quality(point_count=512).points
    assert any(point.version <= release.model_version for point in points) == (release.format_version >= 3)
    for point in points:
        has_metrics = {quality.metric is not None for quality in point.tasks.values()}
        assert has_metrics == {release.format_version >= 5 or point.version > release.model_version}


def assert_entry_verifies(cluster, member_id, step):
    with cluster.create_client(member_id) as client:
        model = client.get_model_manifest(step).manifest.model
        paths = (cluster.directory / "config").glob(f"{member_id}-node-*.toml")
        configs = [config for path in paths if (config := load_config(path, AgentConfig)).model == model]
        checks = verify_entry(client, member_id, step, configs)
    assert get_failures(checks) == {}, (member_id, step)


def send_released_hello(release, config):
    """Return the worker's answer, using the framing of the released agents."""
    worker = config.workers[0]
    context = create_tls_context(config.tls, is_server=False)
    with (
        socket.create_connection((worker.host, worker.port), timeout=60) as tcp_socket,
        context.wrap_socket(tcp_socket, server_hostname=worker.host) as tls_socket,
        tls_socket.makefile("rb") as stream,
    ):
        tls_socket.sendall(bytes.fromhex(release.expected["agent_frames"]["Hello"]["frame"]))
        while True:
            assert stream.read(1) == b"\x01"
            if body_size := int.from_bytes(stream.read(4), "big"):
                return msgspec.msgpack.decode(stream.read(body_size))


def test_released_cluster_opens_whole_and_continues(release, cluster, tmp_path):
    noisy_names = release.expected.get("noise_keys", {}).keys()
    for path in map(cluster.get_config_path, cluster.list_names("agent") - noisy_names):
        path.write_text('disclosure = "members"\n' + re.sub("disclosure = .*\n", "", path.read_text()))
    cluster.start()

    with cluster.create_client("operator") as operator, cluster.create_client("treasurer") as treasurer:
        with cluster.create_client("auditor") as auditor:
            assert_released_state(release, auditor)
            assert_ended_month_keeps_its_rule(release, auditor)
        operator.set_paused(False)
        applied = wait_for_entry(
            cluster, "open", lambda entry: entry.status == "applied", release.model_version
        )
        # No step of the old release had embedded this profile.
        vetoed = wait_for_entry(cluster, "gain", start_step=release.model_version)
        assert (vetoed.status, vetoed.profile_version) == (
            "vetoed",
            release.expected["profiles"]["gain"]["version"],
        )
        wait_for_steps(cluster, 10)
        operator.set_paused(True)
        assert_quality_spans_the_upgrade(release, operator)

        assert_entry_verifies(cluster, "open", applied.step)
        for entry in release.expected["entries"].values():
            if entry["member_id"] in cluster.admin.member_ids:
                assert_entry_verifies(cluster, entry["member_id"], entry["step"])

        assert treasurer.mark_paid(SETTLED_MONTH, "loss", "transfer-2").is_paid
        treasurer.settle_month(OPEN_MONTH, 777, end_early=True)
        operator.download_export(tmp_path / "upgraded.export")
        assert_checkpoint_verifies(cluster, tmp_path, "gain")

    report = audit_export(tmp_path / "upgraded.export", audit_export(tmp_path / "ledger.export"))
    assert report.head.model_version > release.model_version
    assert report.fingerprinted_step_count == report.head.model_version - len(report.model_change_steps)
    assert list(report.settlements) == [SETTLED_MONTH, OPEN_MONTH]
    run_guildhall(
        "ledger", "backup", tmp_path / "backup", "--config", cluster.admin.directory / "operator.toml"
    )
    agent_config = load_config(cluster.get_config_path("open-node-0"), AgentConfig)
    answer = send_released_hello(release, agent_config)
    assert "upgrade Guildhall on the node to release 0.6.0" in answer["reason"]


def test_replica_refuses_records_of_a_later_release_without_a_write(cluster):
    directory = cluster.get_data_directory("ledger-0")
    with (directory / "store/segments/00000002/records").open("ab") as file:
        file.write(encode_frames([msgspec.msgpack.encode({"format_version": 9})]))
    files = read_files(directory)

    result = run_guildhall(
        "ledger", "run", "--config", cluster.get_config_path("ledger-0"), expected_exit_code=1
    )

    assert (
        f"has format_version=9, but this release reads up to format_version={RECORD_FORMAT.version}"
        in result.stderr
    )
    assert read_files(directory) == files
