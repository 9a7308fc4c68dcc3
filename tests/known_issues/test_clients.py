"""The README's known issues of renewals, tokens, payment batches and webhook events."""

import asyncio
import contextlib
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

import httpx
import msgspec
import pytest
from msgspec.structs import replace
from starlette.responses import Response

from guildhall.accounting.control import events
from guildhall.api.responses import encode_error
from guildhall.api.routes.certificates import get_earliest_node_expiry
from guildhall.api.server import serve_https
from guildhall.api.webhooks import sender
from guildhall.cluster.ports import allocate_ports
from guildhall.config import Endpoint, Topology
from guildhall.errors import ConflictError, UnavailableError
from guildhall.ledger.months import payout_table
from guildhall.ledger.training.leadership import LeaderStatus, encode_node_indexes
from guildhall.schemas import NodeCertificate
from guildhall.schemas.problems import AuthenticationError
from guildhall.transport.certificates import _create_serial_number
from guildhall.transport.http import FailoverSession
from guildhall.wire.agent_messages import RenewCertificate, SignedRenewal
from guildhall.worker.certificates import CertificateGuard
from tests.api.test_webhooks import clock, create_subscribed_api, run_senders  # noqa: F401
from tests.support.certificates import CertificateFactory
from tests.support.coroutines import run_async
from tests.support.faulty_store import InterleavingStore
from tests.support.memory_ledger import FIRST_MONTH, MEMBER_IDS, MemoryLedger
from tests.support.waiting import is_listening, wait_until_async
from tests.support.webhook_receiver import run_receiver


@pytest.mark.parametrize(
    "https_authority",
    [
        "service",
        pytest.param(
            "other",
            marks=pytest.mark.xfail(
                strict=True, raises=UnavailableError, reason="a worker trusts only ca_file"
            ),
        ),
    ],
)
@run_async
async def test_worker_relays_a_renewal_whichever_authority_issued_the_https_certificate(
    tmp_path, https_authority
):
    factories = {name: CertificateFactory(tmp_path / name) for name in ("service", "other")}
    endpoint = Endpoint(name="api-0", host="127.0.0.1", port=allocate_ports(1)[0])
    certificate = NodeCertificate(member_id="alder", node_id="node", certificate_pem="renewed", serial="1")
    tls = factories[https_authority].create_service_tls("api-0", "api")
    server = asyncio.create_task(
        serve_https(Response(msgspec.json.encode(certificate)), endpoint.host, endpoint.port, tls)
    )
    config = Mock(
        api_urls=(f"https://{endpoint.host}:{endpoint.port}",),
        tls=factories["service"].create_service_tls("worker-0", "worker"),
        topology=Topology(replicas=(), workers=(), round_trip_seconds=15),
    )
    try:
        await wait_until_async(lambda: is_listening(endpoint))
        request = RenewCertificate(SignedRenewal("certificate", "request", b"signature"))
        reply = await asyncio.to_thread(CertificateGuard(config, None)._request_certificate, request)
    finally:
        server.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await server
    assert reply.certificate_pem == "renewed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stoppage is counted in committed steps")
@run_async
async def test_node_is_announced_as_stopped_while_no_member_can_train(clock):  # noqa: F811
    with run_receiver() as receiver:
        ledger = (await create_subscribed_api(receiver)).ledger
        await ledger.metadata.append_change(events.NodeDataChanged("alder", "node", 1, "d"))
        nodes = encode_node_indexes([ledger.control.members["alder"].nodes["node"].index])
        status = LeaderStatus(agent_count=1, pause_reason="no custodian is reachable", connected_nodes=nodes)
        await ledger.leadership.send_heartbeat(ledger.epoch, status)
        running_sender = sender.WebhookSender(ledger)
        for _ in range(2):
            await run_senders(running_sender)
            clock.offset += 3600
        assert receiver.list_events("node.stopped")


@pytest.mark.xfail(
    strict=True, raises=AuthenticationError, reason="the client leaves a server only after 429 or 503"
)
def test_client_asks_another_server_if_one_takes_a_valid_token_for_expired(tmp_path):
    def answer_request(request):
        if request.url.host == "correct-clock.invalid":
            return httpx.Response(200)
        problem = encode_error(AuthenticationError("the member token expired at 2999-01-01"))
        return httpx.Response(problem.status_code, headers=problem.headers, content=problem.body)

    urls = ["https://wrong-clock.invalid", "https://correct-clock.invalid"]
    session = FailoverSession(urls, "token", CertificateFactory(tmp_path).ca_file, 0, uses_proxy=False)
    session._http = httpx.Client(transport=httpx.MockTransport(answer_request))
    assert session.send_request(
        "GET", "/v1/status", lambda each: each.is_success, query={}, timeout_seconds=60
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a large batch takes several transactions")
@run_async
async def test_refused_batch_of_payments_marks_none(monkeypatch):
    async def pay_last_member(result):
        if await ledger.treasury.list_payouts(FIRST_MONTH):
            with contextlib.suppress(ConflictError):
                await ledger.treasury.mark_paid(FIRST_MONTH, MEMBER_IDS[-1], "single")

    monkeypatch.setattr(payout_table, "MAX_PAYMENTS_PER_WRITE", 1)
    ledger = MemoryLedger()
    await ledger.commit_step(dict.fromkeys(MEMBER_IDS, 1))
    await ledger.treasury.settle_month(FIRST_MONTH, 300, end_early=True)
    treasury = ledger.create_treasury(InterleavingStore(ledger.store, pay_last_member))
    with contextlib.suppress(ConflictError):
        await treasury.mark_all_paid(FIRST_MONTH, MEMBER_IDS, "batch")

    references = [payout.payment_reference for payout in await ledger.treasury.list_payouts(FIRST_MONTH)]
    assert references.count("batch") in (0, len(MEMBER_IDS))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the latest certificate is reported")
@run_async
async def test_expiry_is_reported_until_the_node_has_used_its_renewed_certificate():
    ledger, now = MemoryLedger(), datetime.now(UTC)
    serials = tuple(f"{_create_serial_number(now + timedelta(days=days)):x}" for days in (42, 730))
    change = events.NodeEnrolled("alder", "node", serials)
    await ledger.metadata.append_change(replace(change, certificate_serials=serials[:1]))
    await ledger.metadata.append_change(change)

    assert (
        get_earliest_node_expiry(await ledger.metadata.read_view()) < (now + timedelta(days=43)).timestamp()
    )
