"""The README's known issue of the services' memory."""

import asyncio
import ssl

import pytest
from aiohttp import test_utils, web

from guildhall.ledger.etcd.gateway import Gateway, create_session
from tests.support.coroutines import run_async

BURST_REQUEST_COUNT = 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="aiohttp uses its pooled connections in turn")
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
        transports.clear()
        for _ in range(BURST_REQUEST_COUNT):
            await gateway.post_request("test", {}, dict)
    assert len(set(transports)) == 1
