"""The pool of connections to an etcd member."""

import asyncio
import ssl

from aiohttp import test_utils, web

from guildhall.ledger.etcd.gateway import SPARE_CONNECTIONS_PER_MEMBER, Gateway, create_session
from tests.support.coroutines import run_async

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
