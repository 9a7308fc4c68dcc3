"""The procedure of docs/restore.md, on a cluster directory that release 0.1.0 wrote and stopped."""

import socket

import msgspec
import pytest

from guildhall.accounting.audit import audit_export
from guildhall.config import AgentConfig, load_config
from guildhall.formats.frames import encode_frames
from guildhall.formats.migrations import POLICY_MIGRATION
from guildhall.member.verification import verify_entry
from guildhall.transport.tls import create_tls_context
from tests.support.cluster import wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.members import get_failures
from tests.support.released import EXPECTED, assert_released_values, extract_cluster, read_files
from tests.support.training import wait_for_entry

MODEL_VERSION = EXPECTED["model"]["version"]
SETTLED_MONTH = EXPECTED["settlement"]["month"]
OPEN_MONTH = "2999-02"


@pytest.fixture
def cluster(tmp_path):
    with extract_cluster(tmp_path) as cluster:
        yield cluster


def assert_released_state(client):
    policy = dict(EXPECTED["policy"])
    POLICY_MIGRATION.migrate_fields(policy)
    assert_released_values(client.get_cooperative().policy, policy)
    assert_released_values(client.get_latest_model(), EXPECTED["model"])
    assert_released_values(client.get_balances(), EXPECTED["balances"])
    assert_released_values(client.list_members(), EXPECTED["members"])
    assert_released_values(client.get_settlement(SETTLED_MONTH), EXPECTED["settlement"])
    assert_released_values(client.list_payouts(SETTLED_MONTH), EXPECTED["payouts"])
    for member_id, profile in EXPECTED["profiles"].items():
        assert_released_values(client.get_profile(member_id), profile)
    for entry in EXPECTED["entries"].values():
        assert_released_values(client.get_entries(entry["member_id"], entry["step"], 1).entries, [entry])


def assert_entry_verifies(cluster, member_id, step):
    paths = (cluster.directory / "config").glob(f"{member_id}-node-*.toml")
    with cluster.create_client(member_id) as client:
        checks = verify_entry(client, member_id, step, [load_config(path, AgentConfig) for path in paths])
    assert get_failures(checks) == {}, (member_id, step)


def send_released_hello(config):
    """Return the worker's answer, using the framing of release 0.1.0."""
    worker = config.workers[0]
    context = create_tls_context(config.tls, is_server=False)
    with (
        socket.create_connection((worker.host, worker.port), timeout=60) as tcp_socket,
        context.wrap_socket(tcp_socket, server_hostname=worker.host) as tls_socket,
        tls_socket.makefile("rb") as stream,
    ):
        tls_socket.sendall(bytes.fromhex(EXPECTED["agent_frames"]["Hello"]["frame"]))
        while True:
            assert stream.read(1) == b"\x01"
            if body_size := int.from_bytes(stream.read(4), "big"):
                return msgspec.msgpack.decode(stream.read(body_size))


def test_released_cluster_opens_whole_and_continues(cluster, tmp_path):
    for name in cluster.list_names("agent"):
        path = cluster.get_config_path(name)
        path.write_text('disclosure = "operator"\n' + path.read_text())
    cluster.start()

    with cluster.create_client("operator") as operator, cluster.create_client("treasurer") as treasurer:
        with cluster.create_client("auditor") as auditor:
            assert_released_state(auditor)
        operator.set_paused(False)
        applied = wait_for_entry(cluster, "open", lambda entry: entry.status == "applied", MODEL_VERSION)
        # No step of the old release had embedded this profile.
        vetoed = wait_for_entry(cluster, "gain", start_step=MODEL_VERSION)
        assert (vetoed.status, vetoed.profile_version) == ("vetoed", EXPECTED["profiles"]["gain"]["version"])
        wait_for_steps(cluster, 10)
        operator.set_paused(True)

        assert_entry_verifies(cluster, "open", applied.step)
        for entry in EXPECTED["entries"].values():
            if entry["member_id"] in cluster.admin.member_ids:
                assert_entry_verifies(cluster, entry["member_id"], entry["step"])

        assert treasurer.mark_paid(SETTLED_MONTH, "loss", "transfer-2").is_paid
        treasurer.settle_month(OPEN_MONTH, 777, end_early=True)
        operator.download_export(tmp_path / "upgraded.export")

    report = audit_export(tmp_path / "upgraded.export", audit_export(tmp_path / "ledger.export"))
    assert report.fingerprinted_step_count == report.head.model_version > MODEL_VERSION
    assert list(report.settlements) == [SETTLED_MONTH, OPEN_MONTH]
    run_guildhall(
        "ledger", "backup", tmp_path / "backup", "--config", cluster.admin.directory / "operator.toml"
    )
    agent_config = load_config(cluster.get_config_path("open-node-0"), AgentConfig)
    assert send_released_hello(agent_config)["type"] == "Route"


def test_replica_refuses_records_of_a_later_release_without_a_write(cluster):
    directory = cluster.get_data_directory("ledger-0")
    with (directory / "store/segments/00000002/records").open("ab") as file:
        file.write(encode_frames([msgspec.msgpack.encode({"format_version": 3})]))
    files = read_files(directory)

    result = run_guildhall(
        "ledger", "run", "--config", cluster.get_config_path("ledger-0"), expected_exit_code=1
    )

    assert "has format_version=3, but this release reads up to format_version=2" in result.stderr
    assert read_files(directory) == files
