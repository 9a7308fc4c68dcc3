import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from guildhall.member.preflight import run_preflight
from guildhall.protection.sealing import SeedOpener, format_custodian_key
from guildhall.wire.agent_messages import MESSAGE_VERSION, Route
from tests.support.file_node import FileNode, RecordingWorker, run_recording_worker

PINNED_KEY, OTHER_KEY = (ec.derive_private_key(value, ec.SECP256R1()) for value in (2, 3))


@pytest.mark.parametrize(
    ("authority_keys", "expected_status"),
    [([PINNED_KEY], "ok"), ([OTHER_KEY], "failed"), ([], "failed"), (None, "skipped")],
)
def test_preflight_compares_the_custodian_with_the_pinned_key(
    tmp_path, monkeypatch, authority_keys, expected_status
):
    keys = None if authority_keys is None else tuple(SeedOpener(key).session_key for key in authority_keys)

    async def answer_preflight(_, connection):
        await connection.receive_message()
        connection.send_message(Route((), keys, message_version=MESSAGE_VERSION))
        await connection.receive_message()

    monkeypatch.setattr(RecordingWorker, "serve_agent", answer_preflight)
    node, custodian_key = FileNode(tmp_path), format_custodian_key(PINNED_KEY.public_key())
    with run_recording_worker(node.certificates) as worker:
        node.save_config(workers=(worker.endpoint,), disclosure="protected", custodian_key=custodian_key)
        statuses = {check.name: check.status for check in run_preflight(node.config)}
    assert (statuses["worker-0"], statuses["custodian"]) == ("ok", expected_status)
