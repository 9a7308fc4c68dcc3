"""Work that grows with the number of simultaneous callers. The tests count that work, and time nothing."""

import asyncio
import contextlib
from concurrent.futures import Future
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import httpx
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.months import Month
from guildhall.accounting.pay.reports import list_range_boundaries
from guildhall.accounting.steps.progress import Progress
from guildhall.api.reader import LedgerReader
from guildhall.api.webhooks import delivery, sender
from guildhall.client import statements
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Put
from guildhall.ledger.months import month_history
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT
from guildhall.transport import http
from tests.api.test_delayed_writes import CSR_PEM, NODE_PATH, OPEN_MONTH, WEBHOOK, Write, create_api
from tests.support.certificates import CertificateFactory
from tests.support.coroutines import run_async


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each slow request starts its own checks")
def test_simultaneous_slow_requests_share_one_health_check_per_server(tmp_path, monkeypatch):
    """Each check opens a TLS connection to a server that is already slow."""
    monkeypatch.setattr(http, "time", SimpleNamespace(monotonic=lambda: 0.0))
    urls = ["https://127.0.0.1:1", "https://127.0.0.1:2"]
    session = http.FailoverSession(urls, "token", CertificateFactory(tmp_path).ca_file, retry_seconds=0)
    session.close()
    answer_check = Mock(side_effect=lambda request: httpx.Response(200))
    session._http = httpx.Client(transport=httpx.MockTransport(answer_check))

    for _ in range(10):
        session._is_stalled(0, Future(), grace_seconds=60)

    assert answer_check.call_count <= len(urls)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the versions exceed the cache and are replayed"
)
@run_async
async def test_second_members_statement_of_three_months_replays_no_steps():
    """A replica reads the balances at the end of a segment from its snapshot, and replays all others."""
    months = [range(start, start + 40_000) for start in (1, 40_001, 80_001)]
    api = await create_api()
    view = await api.ledger.metadata.read_view()
    view = replace(view, head=replace(view.head, model_version=months[-1].stop))
    replicas = AsyncMock()
    reader = LedgerReader(replicas)

    for _ in range(2):
        replicas.reset_mock()
        for steps in months:
            for version in list_range_boundaries(steps)[1:-1]:
                await reader.get_balances(view, version)

    assert not [call for call in replicas.get_balances.await_args_list if call.args[1] % STEPS_PER_SEGMENT]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each step is a request with all entries")
def test_statements_of_all_members_need_fewer_requests_than_steps(monkeypatch):
    monkeypatch.setattr(statements, "format_statement", Mock())
    client, step_count = Mock(), 500
    client.list_months.return_value = [Month(OPEN_MONTH, 0, step_count)]
    client.get_step.return_value.entries = []
    breakdowns = [
        SimpleNamespace(member_id=f"member-{index}", amount_cents=0, cents_by_month={}, counted_months=[])
        for index in range(4000)
    ]

    list(statements.create_statements(client, SimpleNamespace(month=OPEN_MONTH), breakdowns))

    assert len(client.method_calls) <= step_count / 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each preview computes all members' totals")
@run_async
async def test_previews_of_one_head_share_their_computation(monkeypatch):
    api = await create_api()
    await api.ledger.commit_step()
    headers = {"Authorization": f"Bearer {await api.issue_token('member')}"}
    compute_totals = Mock(wraps=month_history.compute_month_totals)
    monkeypatch.setattr(month_history, "compute_month_totals", compute_totals)

    for revenue_cents in (100, 200):
        compute_totals.reset_mock()
        path = f"/v1/months/{OPEN_MONTH}/settlement/preview?revenue_cents={revenue_cents}"
        (await api.http.get(path, headers=headers)).raise_for_status()

    assert compute_totals.call_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first attempt has consumed the token")
@run_async
async def test_retry_of_an_enrollment_whose_response_was_lost_receives_a_certificate():
    api = await create_api()
    body = {"csr_pem": CSR_PEM, "replace_existing": True}
    send_attempt = await api.prepare_request(Write(f"POST {NODE_PATH}/enrollment", "enrollment", body))
    (await send_attempt(1)).raise_for_status()

    assert (await send_attempt(2)).status_code == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all receivers share the same slots")
@run_async
async def test_receivers_that_keep_hanging_do_not_delay_a_healthy_one(monkeypatch):
    api, delivered_ids = await create_api(), []
    api.ledger.replicas.get_progress = AsyncMock(return_value=Progress())
    await api.complete_write(WEBHOOK)
    outbox = sender.decode_outbox(api.ledger.store.values[keys.WEBHOOKS + "alder"])
    for member_id, failure_count in {"alder": 3, "birch": 3, "cedar": 0}.items():
        pending = (replace(outbox.pending[0], member_id=member_id),)
        value = keys.encode_value(replace(outbox, pending=pending, failure_count=failure_count))
        api.ledger.store.execute_transaction([], [Put(keys.WEBHOOKS + member_id, value)])

    async def deliver_event(webhook, event):
        if event.member_id != "cedar":
            await asyncio.Future()
        delivered_ids.append(event.member_id)

    monkeypatch.setattr(delivery, "deliver_event", deliver_event)
    monkeypatch.setattr(delivery, "MAX_CONCURRENT_DELIVERIES", 2)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as timeout, asyncio.TaskGroup() as tasks:
            await sender.WebhookSender(api.ledger).start_deliveries(tasks)
            # The ledger in memory waits only for iterations of the event loop.
            for _ in range(1000):
                await asyncio.sleep(0)
            timeout.reschedule(0)

    assert "cedar" in delivered_ids
