import asyncio

import msgspec
import pytest

from guildhall.errors import InvalidInputError, UnavailableError
from guildhall.ledger.replication import replica_transfer
from guildhall.ledger.replication.replica_messages import PutAsset
from guildhall.ledger.replication.replica_transfer import (
    CancelTransfer,
    TransferServer,
    receive_response,
    send_request,
)


class EchoClient:
    """Calls a TransferServer that answers PutAsset with its data."""

    def __init__(self):
        self._server = TransferServer(lambda request, peer: asyncio.sleep(0, request.data))

    async def call(self, message, response_type, timeout_seconds):
        return await self._server.handle_message(message, None)

    def start_call(self, data):
        return asyncio.run(send_request(self, msgspec.msgpack.encode(PutAsset(data)), 1))

    def finish_call(self, fragment):
        return msgspec.msgpack.decode(asyncio.run(receive_response(self, fragment, 1)))


@pytest.fixture
def client(monkeypatch):
    monkeypatch.setattr(replica_transfer, "FRAGMENT_BYTES", 16)
    monkeypatch.setattr(replica_transfer, "MAX_IMMEDIATE_RESPONSE_BYTES", 8)
    monkeypatch.setattr(replica_transfer, "MAX_BUFFERED_BYTES", 300)
    return EchoClient()


def test_messages_around_fragment_boundaries_arrive_intact(client):
    for size in range(70):
        assert client.finish_call(client.start_call(bytes(range(size)))) == bytes(range(size))


def test_abandoned_responses_do_not_block_new_transfers(client):
    fragments = [client.start_call(bytes([index]) * 100) for index in range(5)]
    assert client.finish_call(fragments[4]) == bytes([4]) * 100
    with pytest.raises(UnavailableError, match="unknown or has expired"):
        client.finish_call(fragments[0])


def test_cancellation_releases_the_response(client):
    fragment = client.start_call(bytes(100))
    assert not fragment.data
    asyncio.run(client.call(CancelTransfer(fragment.transfer_id), None, 1))
    with pytest.raises(UnavailableError, match="unknown or has expired"):
        client.finish_call(fragment)


def test_oversized_and_malformed_requests_are_refused(client):
    with pytest.raises(InvalidInputError, match="max_buffered_bytes=300"):
        client.start_call(bytes(400))
    with pytest.raises(InvalidInputError, match="malformed"):
        asyncio.run(send_request(client, b"\xc1", 1))
