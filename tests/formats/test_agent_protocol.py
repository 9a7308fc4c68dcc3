"""An agent of every release can be told to upgrade. tests/e2e/test_upgrade.py sends its Hello to a worker."""

import msgspec
import pytest

from guildhall.formats.entries import NOISE_NONCE_BYTES
from guildhall.transport.connection import encode_frame
from guildhall.wire.agent_messages import (
    CertificateRenewed,
    MessageFromAgent,
    MessageToAgent,
    RenewCertificate,
)
from guildhall.wire.protocols import AGENT_PROTOCOL
from tests.support.released import list_cases

HANDSHAKE_NAMES = ("Hello", "Rejection", "RenewCertificate", "CertificateRenewed")
HANDSHAKE_CASES = [case for case in list_cases("agent_frames") if case[1] in HANDSHAKE_NAMES]


@pytest.mark.parametrize(("release", "name"), HANDSHAKE_CASES, ids=str)
def test_handshake_of_a_released_agent_decodes_and_suits_that_agent(release, name):
    released_frame = bytes.fromhex(release.expected["agent_frames"][name]["frame"])
    released_fields = msgspec.msgpack.decode(released_frame[5:])

    message_type = MessageFromAgent | MessageToAgent | RenewCertificate | CertificateRenewed
    message = msgspec.msgpack.decode(released_frame[5:], type=message_type)
    frame = encode_frame(message, AGENT_PROTOCOL)
    fields = msgspec.msgpack.decode(frame[5:])

    assert type(message).__name__ == name
    assert frame[:5] == released_frame[:1] + (len(frame) - 5).to_bytes(4, "big")
    if name == "Hello":
        assert message.message_version == (5 if release.format_version == 5 else 0)
    else:
        assert fields == released_fields


HELLO = {"type": "Hello", "model_digest": "ab", "sample_count": 1, "dataset_digest": "ab:cd"}
VISIT_FAILED = {"type": "VisitFailed", "visit": [[1, 2], 0]}
SHARE_REPLY = VISIT_FAILED | {"type": "ShareReply", "row_count": 1, "noise_nonce": bytes(NOISE_NONCE_BYTES)}
SHARE_REPLY |= {"skill_gains": [], "share": b"", "sealed_seed": b""}
PONG = {"type": "Pong", "send_time": 1.0}


@pytest.mark.parametrize(
    ("fields", "name", "value"),
    [
        (HELLO, "dataset_digest", "GHL1\x04\0\0\0"),
        (HELLO, "dataset_digest", "ab\n"),
        (HELLO, "dataset_digest", "a" * 129),
        (HELLO, "model_digest", "\x1b[2J"),
        (HELLO, "region", "a" * 64),
        (HELLO, "reference_output", [0.0] * 257),
        (HELLO, "min_member_count", 0),
        (SHARE_REPLY, "busy_seconds", float("inf")),
        (SHARE_REPLY, "skill_gains", [0] * 1000),
        (PONG, "send_time", float("-inf")),
        (PONG, "send_time", float("nan")),
    ],
)
def test_invalid_field_of_an_agent_is_refused(fields, name, value):
    decoder = msgspec.msgpack.Decoder(MessageFromAgent)
    decoder.decode(msgspec.msgpack.encode(fields))
    with pytest.raises(msgspec.ValidationError, match=name):
        decoder.decode(msgspec.msgpack.encode(fields | {name: value}))
