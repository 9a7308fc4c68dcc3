import asyncio
import contextlib

import msgspec
import pytest
import uvloop

from guildhall.errors import FencedError, UnavailableError
from guildhall.transport import rpc
from guildhall.transport.connection import ConnectionClosedError, ProtocolError
from guildhall.transport.rpc import RpcClient, serve_rpc
from guildhall.wire.protocols import REPLICA_PROTOCOL
from tests.support.waiting import wait_until_async

TIMEOUT_SECONDS = 60


class Command(msgspec.Struct):
    text: str


class StaleEpochError(FencedError):
    pass


class Service:
    """Echoes a command's text. The texts "block", "fenced" and "bug" wait or raise first."""

    def __init__(self, link):
        self.link = link
        self.received_texts = []
        self.is_unblocked = asyncio.Event()
        self.client = RpcClient(
            link.endpoint, link.client_context, REPLICA_PROTOCOL, "ledger", TIMEOUT_SECONDS
        )

    def run_server(self):
        return self.link.run_server(
            serve_rpc, REPLICA_PROTOCOL, Command, ["api"], self.handle_request, TIMEOUT_SECONDS
        )

    async def handle_request(self, request, peer):
        self.received_texts.append(request.text)
        if request.text == "block":
            await self.is_unblocked.wait()
        elif request.text == "fenced":
            raise StaleEpochError("epoch=3")
        elif request.text == "bug":
            raise KeyError("key")
        return f"{peer.name}:{request.text}"

    def start_call(self, text, timeout_seconds=TIMEOUT_SECONDS):
        return asyncio.create_task(self.client.call(Command(text), str, timeout_seconds))


def with_service(test):
    async def run_scenario(service):
        async with service.run_server():
            with contextlib.closing(service.client):
                await test(service)

    return lambda link: uvloop.run(run_scenario(Service(link)))


@with_service
async def test_responses_overtake_a_blocked_request(service):
    blocked_call = service.start_call("block")
    texts = [str(index) * 2000 for index in range(200)]
    assert await asyncio.gather(*map(service.start_call, texts)) == [f"client:{text}" for text in texts]
    assert service.received_texts == ["block", *texts]
    service.is_unblocked.set()
    assert await blocked_call == "client:block"


@with_service
async def test_errors_reach_the_caller_and_leave_the_connection_usable(service):
    with pytest.raises(TypeError):
        await service.client.call(object(), str, TIMEOUT_SECONDS)
    with pytest.raises(FencedError, match="epoch=3"):
        await service.start_call("fenced")
    with pytest.raises(UnavailableError, match="Command failed on the server: KeyError"):
        await service.start_call("bug")
    with pytest.raises(ProtocolError, match="malformed response from server"):
        await service.client.call(Command("text"), int, TIMEOUT_SECONDS)
    assert await service.start_call("text") == "client:text"


@with_service
async def test_late_response_is_not_returned_to_another_call(service):
    await service.start_call("first")
    with pytest.raises(UnavailableError, match=r"did not answer Command within timeout_seconds=0\.05"):
        await service.start_call("block", timeout_seconds=0.05)
    service.is_unblocked.set()
    assert await service.start_call("next") == "client:next"


@with_service
async def test_concurrent_requests_are_bounded_per_peer(service):
    blocked_calls = [service.start_call("block") for _ in range(rpc.MAX_REQUESTS_PER_PEER)]
    with pytest.raises(UnavailableError, match="peer=client has more than"):
        await service.start_call("refused")
    context = service.link.create_client_context("other", "api")
    with contextlib.closing(
        RpcClient(service.link.endpoint, context, REPLICA_PROTOCOL, "ledger", TIMEOUT_SECONDS)
    ) as client:
        assert await client.call(Command("text"), str, TIMEOUT_SECONDS) == "other:text"
    service.is_unblocked.set()
    await asyncio.gather(*blocked_calls)
    assert await service.start_call("text") == "client:text"


@with_service
async def test_close_fails_pending_calls(service):
    blocked_call = service.start_call("block")
    await wait_until_async(lambda: service.received_texts)
    service.client.close()
    with pytest.raises(ConnectionClosedError, match="closed locally"):
        await blocked_call


def test_client_reconnects_without_repeating_a_request(link):
    async def run_scenario(service):
        with pytest.raises(ConnectionClosedError, match="cannot connect to server"):
            await service.start_call("too early")
        async with service.run_server():
            blocked_call = service.start_call("block")
            await wait_until_async(lambda: service.received_texts)
        with pytest.raises(ConnectionClosedError):
            await blocked_call
        async with service.run_server():
            await service.start_call("after restart")
        assert service.received_texts == ["block", "after restart"]

    uvloop.run(run_scenario(Service(link)))
