import pytest

from guildhall.accounting.control.enforced_profiles import EnforcedProfile, verify_claim
from guildhall.config import encode_config
from guildhall.config.stored_profile import StoredProfile, get_profile_path
from guildhall.formats.versions import CONFIG_FORMAT
from guildhall.member.preflight import run_preflight
from guildhall.wire.agent_messages import MESSAGE_VERSION, Route
from tests.agent.test_profile_guard import INITIAL
from tests.support.file_node import FileNode, RecordingWorker, run_recording_worker

OWN_PROFILE, OTHER_PROFILE = verify_claim(INITIAL, ""), EnforcedProfile(recovery_key="a" * 64)


@pytest.mark.parametrize(
    ("pinned", "stored", "expected_status"),
    [(OWN_PROFILE, None, "ok"), (OTHER_PROFILE, None, "failed"), (None, OTHER_PROFILE, "failed")],
)
def test_preflight_fails_if_the_node_would_refuse_the_current_profile(
    tmp_path, monkeypatch, pinned, stored, expected_status
):
    async def answer_preflight(_, connection):
        await connection.receive_message()
        connection.send_message(Route((), message_version=MESSAGE_VERSION, profile=INITIAL))
        await connection.receive_message()

    monkeypatch.setattr(RecordingWorker, "serve_agent", answer_preflight)
    node = FileNode(tmp_path)
    with run_recording_worker(node.certificates) as worker:
        node.save_config(workers=(worker.endpoint,), profile=pinned)
        if stored:
            (path := get_profile_path(node.config)).parent.mkdir(exist_ok=True)
            path.write_bytes(encode_config(StoredProfile(stored), CONFIG_FORMAT))
        (check,) = (check for check in run_preflight(node.config) if check.name == "profile")
    assert check.status == expected_status
    assert ("node pin-profile" in check.detail) == (expected_status == "failed")
