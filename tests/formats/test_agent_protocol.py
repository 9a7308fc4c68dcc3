"""Agents of every release keep working. tests/e2e/test_upgrade.py sends their Hello to a worker."""

import msgspec
import pytest

from guildhall.formats.wire.agent_messages import (
    CertificateRenewed,
    MessageFromAgent,
    MessageToAgent,
    RenewCertificate,
)
from guildhall.formats.wire.protocols import AGENT_PROTOCOL
from guildhall.transport.connection import encode_frame
from tests.support.released import list_cases


def remove_additions(value, released):
    """Omit what the released decoder ignores: unknown keys, and elements after the last known one."""
    if isinstance(released, dict):
        return {name: remove_additions(value[name], field) for name, field in released.items()}
    if isinstance(released, list):
        return [remove_additions(*pair) for pair in zip(value, released, strict=False)]
    return value


@pytest.mark.parametrize(("release", "name"), list_cases("agent_frames"), ids=str)
def test_recorded_frame_decodes_and_its_current_encoding_suits_a_released_agent(release, name):
    released_frame = bytes.fromhex(release.expected["agent_frames"][name]["frame"])
    released_fields = msgspec.msgpack.decode(released_frame[5:])

    if "visit" in released_fields:
        # The fourth element of a visit's identity described lags. Every release reads its absence as 0.
        del released_fields["visit"][0][3:]

    message_type = MessageFromAgent | MessageToAgent | RenewCertificate | CertificateRenewed
    message = msgspec.msgpack.decode(released_frame[5:], type=message_type)
    frame = encode_frame(message, AGENT_PROTOCOL)
    fields = msgspec.msgpack.decode(frame[5:])

    assert type(message).__name__ == name
    assert set(message.__struct_fields__) >= set(release.expected["agent_frames"][name]["fields"])
    assert frame[:5] == released_frame[:1] + (len(frame) - 5).to_bytes(4, "big")
    # A released agent refuses unknown fields in the endpoints of a Route.
    assert (fields if name == "Route" else remove_additions(fields, released_fields)) == released_fields
