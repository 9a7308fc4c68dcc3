"""The pool of connections to an etcd member."""

import asyncio
import ssl

import pytest
from aiohttp import test_utils, web

from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client import gateway as gateway_module
from guildhall.ledger.etcd.client.gateway import SPARE_CONNECTIONS_PER_MEMBER, Gateway, create_session
from tests.support.coroutines import run_async
from tests.support.waiting import wait_until_async

BURST_REQUEST_COUNT = 16


@run_async
async def test_sequential_requests_leave_the_connections_of_a_burst_idle_so_that_they_expire():
    transports = []

    async def answer_request(request):
        transports.append(request.transport)
        return web.json_response({})

    app = web.Application()
    app.router.add_post("/v3/test", answer_request)
    async with test_utils.TestServer(app) as server, create_session(ssl.create_default_context()) as session:
        gateway = Gateway(session, str(server.make_url("")), timeout_seconds=60)
        await asyncio.gather(*(gateway.post_request("test", {}, dict) for _ in range(BURST_REQUEST_COUNT)))
        burst_transports = set(transports)
        transports.clear()
        for _ in range(BURST_REQUEST_COUNT):
            await gateway.post_request("test", {}, dict)
    assert len(burst_transports) == BURST_REQUEST_COUNT
    assert len(set(transports)) == SPARE_CONNECTIONS_PER_MEMBER
    assert set(transports) < burst_transports


@run_async
async def test_transactions_do_not_each_start_a_handshake_with_a_silent_member(monkeypatch):
    monkeypatch.setattr(gateway_module, "STALLED_HANDSHAKE_SECONDS", 0)
    monkeypatch.setattr(gateway_module, "STALLED_HANDSHAKE_INTERVAL_SECONDS", 3600)
    writers = []
    server = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", 0)
    async with create_session(ssl.create_default_context()) as session:
        gateway = Gateway(session, f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}", 30)
        requests = [asyncio.create_task(gateway.run_transaction([], []))]
        await wait_until_async(lambda: writers)

        with pytest.raises(UnavailableError, match="a handshake has taken"):
            await gateway.run_transaction([], [])
        # A failover needs the status of a slow member.
        requests.append(asyncio.create_task(gateway.read_status()))
        await wait_until_async(lambda: len(writers) == 2)

        for each in (server, *writers):
            each.close()
        await asyncio.gather(*requests, return_exceptions=True)
