import asyncio
from types import SimpleNamespace

import httpx
import pytest

from guildhall.accounting.control.events import TokenIssued
from guildhall.accounting.control.tokens import hash_token
from guildhall.api import anonymous, rate_limits
from guildhall.api.responses import encode_result
from tests.support.api import assert_problem, create_headers
from tests.support.coroutines import run_async
from tests.support.memory_ledger import MemoryLedger

BURST_SIZE = 3


class LimitedServer:
    def __init__(self):
        self._metadata = MemoryLedger().metadata
        self._app = anonymous.AnonymousRequestLimit(encode_result(None), lambda: self._metadata.latest_view)

    async def issue_token(self, token):
        await self._metadata.append_change(TokenIssued(hash_token(token), "auditor"))
        await self._metadata.read_view()

    async def send_request(self, token, path="/v1/status", address="127.0.0.1"):
        async with httpx.AsyncClient(transport=httpx.ASGITransport(self._app, client=(address, 1))) as http:
            return await http.get(f"http://localhost{path}", headers=create_headers(token))


@pytest.fixture
@run_async
async def server(monkeypatch):
    """The default address has used up its limit."""
    monkeypatch.setattr(rate_limits, "ANONYMOUS_REQUESTS_PER_SECOND", 0)
    monkeypatch.setattr(rate_limits, "ANONYMOUS_BURST_SIZE", BURST_SIZE)
    monkeypatch.setattr(anonymous, "REFUSAL_DELAY_SECONDS", 0)
    server = LimitedServer()
    await server.issue_token("valid")
    for _ in range(BURST_SIZE):
        assert (await server.send_request("unknown")).is_success
    return server


@pytest.mark.parametrize("token", [None, "unknown"])
def test_request_beyond_the_limit_does_not_reach_the_application(server, token):
    assert_problem(asyncio.run(server.send_request(token)), 429, "address=127.0.0.1")


@run_async
async def test_flood_refuses_no_valid_token_health_check_or_other_address(server):
    assert (await server.send_request("valid")).is_success
    assert (await server.send_request(None, "/healthz")).is_success
    assert (await server.send_request(None, address="127.0.0.2")).is_success


@pytest.mark.parametrize("path", ["/", "/dashboard", "/dashboard/", "/dashboard/main.js"])
def test_flood_refuses_no_file_of_the_dashboard(server, path):
    assert asyncio.run(server.send_request(None, path)).is_success


@run_async
async def test_token_that_becomes_known_during_the_delay_is_admitted(server, monkeypatch):
    monkeypatch.setattr(anonymous, "asyncio", SimpleNamespace(sleep=lambda _: server.issue_token("new")))
    assert (await server.send_request("new")).is_success
