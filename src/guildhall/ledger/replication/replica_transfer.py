"""Carries requests and responses of any size in bounded frames, so other calls interleave with a large model.

The caller sends an encoded request as consecutive Fragments. The reply to the last one is the first
Fragment of the response, and the caller fetches the rest, so the server's output buffer stays small.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import msgspec
from msgspec import Struct

from guildhall.errors import InvalidInputError, UnavailableError
from guildhall.ledger.replication.replica_messages import (
    PutAsset,
    PutSettlement,
    ReplicaRequest,
    StorePayloads,
)
from guildhall.ledger.request_cost import attribute_cost
from guildhall.transport.rpc import RpcClient
from guildhall.transport.tls import PeerIdentity

FRAGMENT_BYTES = 4 << 20
# A larger response starts with an empty fragment, so that only one replica sends the data of a hedged read.
MAX_IMMEDIATE_RESPONSE_BYTES = 1 << 20
# The total size of the incomplete transfers of one server. Beyond it, the least recently used are dropped.
MAX_BUFFERED_BYTES = 4 << 30
TRANSFER_IDLE_TIMEOUT_SECONDS = 30.0


class Fragment(Struct, frozen=True, tag=True, array_like=True):
    transfer_id: str
    total_size: int
    offset: int
    data: memoryview
    # In the first fragment of a response: the CPU time that the request took on the replica.
    cost_seconds: float = 0.0


class FetchFragment(Struct, frozen=True, tag=True, array_like=True):
    transfer_id: str
    offset: int


class CancelTransfer(Struct, frozen=True, tag=True, array_like=True):
    """Releases the transfer's buffer and drops its read. A write that has started continues."""

    transfer_id: str


TransferMessage = Fragment | FetchFragment | CancelTransfer


@contextlib.contextmanager
def _cancel_if_abandoned(client: RpcClient, transfer_id: str) -> Iterator[None]:
    try:
        yield
    except asyncio.CancelledError:
        client.send_notification(CancelTransfer(transfer_id))
        raise


def _slice_fragment(transfer_id: str, message: bytes | bytearray, offset: int) -> Fragment:
    return Fragment(transfer_id, len(message), offset, memoryview(message)[offset : offset + FRAGMENT_BYTES])


async def send_request(client: RpcClient, encoded_request: bytes, timeout_seconds: float) -> Fragment:
    """Return the first fragment of the response. timeout_seconds applies to each fragment."""
    transfer_id = secrets.token_hex(16)
    with _cancel_if_abandoned(client, transfer_id):
        for offset in range(0, len(encoded_request), FRAGMENT_BYTES):
            fragment = _slice_fragment(transfer_id, encoded_request, offset)
            reply = await client.call(fragment, Fragment, timeout_seconds)
    return reply


async def receive_response(client: RpcClient, first: Fragment, timeout_seconds: float) -> bytearray:
    """Return the encoded response that starts with first."""
    response = bytearray(first.data)
    with _cancel_if_abandoned(client, first.transfer_id):
        while len(response) < first.total_size:
            request = FetchFragment(first.transfer_id, len(response))
            response += (await client.call(request, Fragment, timeout_seconds)).data
    return response


class TransferServer:
    """Reassembles requests for handle_request and fragments its responses."""

    def __init__(self, handle_request: Callable[[ReplicaRequest, PeerIdentity], Awaitable[object]]) -> None:
        self._handle_request = handle_request
        self._decoder: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(ReplicaRequest)
        # The time of last use and the partial request or whole response, by transfer_id, in order of use.
        self._transfers: dict[str, tuple[float, bytearray]] = {}
        self._read_tasks: dict[str, asyncio.Task[Any] | None] = {}

    async def handle_message(self, message: TransferMessage, peer: PeerIdentity) -> Fragment | None:
        self._expire_transfers()
        if isinstance(message, CancelTransfer):
            self._transfers.pop(message.transfer_id, None)
            if task := self._read_tasks.get(message.transfer_id):
                task.cancel()
            return None
        if isinstance(message, FetchFragment):
            return self._send_fragment(message.transfer_id, self._take_buffer(message), message.offset)
        buffer = self._take_buffer(message) if message.offset else bytearray()
        if len(buffer) != message.offset:
            raise InvalidInputError(f"fragment has offset={message.offset}; expected {len(buffer)}")
        buffer += message.data
        if len(buffer) < message.total_size:
            self._keep_buffer(message.transfer_id, buffer)
            return _slice_fragment(message.transfer_id, b"", 0)
        try:
            request = self._decoder.decode(buffer)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"malformed replica request: {error}") from error
        del buffer
        return await self._answer_request(message.transfer_id, request, peer)

    async def _answer_request(
        self, transfer_id: str, request: ReplicaRequest, peer: PeerIdentity
    ) -> Fragment:
        if not isinstance(request, StorePayloads | PutAsset | PutSettlement):
            self._read_tasks[transfer_id] = asyncio.current_task()
        response = bytearray()
        costs: list[float] = []
        try:
            with attribute_cost(costs.append):
                msgspec.msgpack.Encoder().encode_into(await self._handle_request(request, peer), response)
        finally:
            self._read_tasks.pop(transfer_id, None)
        if len(response) <= MAX_IMMEDIATE_RESPONSE_BYTES:
            return Fragment(transfer_id, len(response), 0, memoryview(response), sum(costs))
        self._keep_buffer(transfer_id, response)
        return Fragment(transfer_id, len(response), 0, memoryview(b""), sum(costs))

    def _send_fragment(self, transfer_id: str, response: bytearray, offset: int) -> Fragment:
        if offset + FRAGMENT_BYTES < len(response):
            self._keep_buffer(transfer_id, response)
        return _slice_fragment(transfer_id, response, offset)

    def _take_buffer(self, message: Fragment | FetchFragment) -> bytearray:
        if message.transfer_id not in self._transfers:
            raise UnavailableError(f"transfer_id={message.transfer_id} is unknown or has expired")
        return self._transfers.pop(message.transfer_id)[1]

    def _keep_buffer(self, transfer_id: str, buffer: bytearray) -> None:
        if len(buffer) > MAX_BUFFERED_BYTES:
            raise InvalidInputError(f"the message exceeds max_buffered_bytes={MAX_BUFFERED_BYTES}")
        self._transfers[transfer_id] = (time.monotonic(), buffer)
        while sum(len(other) for _, other in self._transfers.values()) > MAX_BUFFERED_BYTES:
            del self._transfers[next(iter(self._transfers))]

    def _expire_transfers(self) -> None:
        oldest_time = time.monotonic() - TRANSFER_IDLE_TIMEOUT_SECONDS
        self._transfers = {key: value for key, value in self._transfers.items() if value[0] > oldest_time}
