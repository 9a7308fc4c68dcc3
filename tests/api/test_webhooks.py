"""Webhooks over a ledger in memory. Requests go only to a receiver that the test has started."""

import asyncio
import contextlib
import ipaddress
import socket
import ssl
import time
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.profiles import DenyAll, ExcludeTask
from guildhall.accounting.steps.absences import LONG_ABSENCE_STEP_COUNT
from guildhall.accounting.steps.progress import Progress
from guildhall.api.webhooks import delivery, outbox, sender
from guildhall.client.webhooks import create_secret, sign_request, verify_request
from guildhall.errors import InvalidInputError, PermissionDeniedError
from guildhall.ledger.export import stream_export
from guildhall.ledger.training.leadership import LeaderStatus, decode_node_indexes, encode_node_indexes
from guildhall.schemas.webhooks import WebhookEvent, WebhookRequest
from guildhall.transport.certificates import Authority, _create_serial_number
from tests.api.test_delayed_writes import WEBHOOK, WEBHOOKS, Write, connect_api, create_api
from tests.support.coroutines import run_async
from tests.support.memory_ledger import MemoryLedger
from tests.support.waiting import wait_until_async
from tests.support.webhook_receiver import run_receiver

EVENT = WebhookEvent("evt_1", "webhook.set", 0, "test", "alder", {})


@pytest.fixture
def clock(monkeypatch):
    """Adding to offset lets time pass for the senders, and skew changes only their Unix time."""
    clock = SimpleNamespace(offset=0.0, skew=0.0)
    clock.time, clock.monotonic = lambda: time.time() + clock.skew, lambda: time.monotonic() + clock.offset
    for module in sender, delivery:
        monkeypatch.setattr(module, "time", clock)
    return clock


def create_request(receiver, **fields):
    return WebhookRequest(url=receiver.url, secret=receiver.secret, allow_private_address=True, **fields)


async def create_subscribed_api(receiver):
    async def get_progress(head):
        return api.progress

    api = await create_api()
    api.progress, api.ledger.replicas.get_progress = Progress(), get_progress
    await api.complete_write(Write(WEBHOOK.operation, "operator", create_request(receiver)))
    return api


async def run_senders(*senders):
    async with asyncio.TaskGroup() as tasks:
        for each in senders:
            await each.start_deliveries(tasks)


async def get_webhook(api):
    return (
        await (await api.prepare_request(Write("GET /v1/members/{member_id}/webhook", "member")))()
    ).json()


def summarize_events(receiver):
    return [(event.type, event.data) for event in receiver.list_events()]


@run_async
async def test_two_servers_announce_each_later_fact_of_the_member_once(receiver):
    api = await create_subscribed_api(receiver)
    ledger, senders = api.ledger, [sender.WebhookSender(api.ledger) for _ in range(2)]
    await run_senders(*senders)
    expiry_time = datetime.now(UTC).replace(microsecond=0) + timedelta(days=59)
    edit = await ledger.metadata.append_change(events.ProfileEdited("alder", 1, (ExcludeTask("task"),)))
    for change in (
        events.ProfileEdited("birch", 1, (DenyAll(),)),
        events.NodeEnrolled("alder", "node", (f"{_create_serial_number(expiry_time):x}",)),
        events.NodeEnrolled("alder", "new", (f"{_create_serial_number(expiry_time + timedelta(days=2)):x}",)),
    ):
        await ledger.metadata.append_change(change)
    await ledger.commit_step()
    await ledger.treasury.settle_month("2027-02", 987654321, end_early=True)

    for _ in range(3):
        await run_senders(*senders)

    assert summarize_events(receiver) == [
        ("webhook.set", {}),
        ("profile.changed", {"version": 1, "effective_step": edit.effective_step}),
        ("month.settled", {"month": "2027-02"}),
        ("certificate.expiring", {"node_id": "node", "expiry_time": expiry_time.isoformat()}),
    ]
    assert len({event.id for event in receiver.list_events()}) == 4
    assert {path for path, _, _ in receiver.requests} == {"/secret-path?key=1"}
    assert (await get_webhook(api))["delivered_count"] == 4


@pytest.mark.parametrize("reason", ["disconnected", "no_data", "skipped"])
@run_async
async def test_node_is_announced_once_per_stoppage_that_exceeds_the_timeout(receiver, clock, reason):
    api = await create_subscribed_api(receiver)
    ledger, first_sender = api.ledger, sender.WebhookSender(api.ledger)
    member = ledger.control.members["alder"]

    async def count_stoppages(is_stopped, seconds, running_sender=first_sender):
        state = reason if is_stopped else None
        indexes = [] if state == "disconnected" else [member.nodes["node"].index]
        status = LeaderStatus(connected_nodes=encode_node_indexes(indexes))
        await ledger.leadership.send_heartbeat(ledger.epoch, status)
        await ledger.metadata.append_change(
            events.NodeDataChanged("alder", "node", int(state != "no_data"), "d")
        )
        api.progress = Progress(
            absences={member.index: -LONG_ABSENCE_STEP_COUNT} if state == "skipped" else {}
        )
        await run_senders(running_sender)
        clock.offset += seconds
        await run_senders(running_sender)
        return len(receiver.list_events("node.stopped"))

    assert await count_stoppages(True, 200) == 0
    assert await count_stoppages(False, 400) == 0
    assert await count_stoppages(True, 200) == 0
    assert await count_stoppages(True, 200) == 1
    assert await count_stoppages(True, 400, sender.WebhookSender(ledger)) == 1
    assert await count_stoppages(False, 0) == 1
    assert await count_stoppages(True, 400) == 2
    assert summarize_events(receiver)[-1] == ("node.stopped", {"node_id": "node", "reason": reason})


async def create_api_with_stopped_node(receiver):
    api = await create_subscribed_api(receiver)
    await api.ledger.metadata.append_change(events.NodeDataChanged("alder", "node", 1, "d"))
    await api.ledger.leadership.send_heartbeat(
        api.ledger.epoch, LeaderStatus(connected_nodes=encode_node_indexes([]))
    )
    return api


@run_async
async def test_stoppage_is_not_announced_again_after_a_time_without_a_leader(receiver, clock):
    ledger = (await create_api_with_stopped_node(receiver)).ledger
    for connected_nodes in encode_node_indexes([]), None, encode_node_indexes([]):
        await ledger.leadership.send_heartbeat(ledger.epoch, LeaderStatus(connected_nodes=connected_nodes))
        new_sender = sender.WebhookSender(ledger)
        for _ in range(2):
            await run_senders(new_sender)
            clock.offset += 400
        assert len(receiver.list_events("node.stopped")) == 1


@run_async
async def test_time_without_membership_is_no_stoppage(receiver, clock):
    ledger = (await create_api_with_stopped_node(receiver)).ledger
    running_sender = sender.WebhookSender(ledger)
    for change in events.MemberRemoved("alder"), events.MemberAdmitted("alder"):
        await ledger.metadata.append_change(change)
        await run_senders(running_sender)
        clock.offset += 400
    assert receiver.list_events("node.stopped") == []

    await run_senders(running_sender)
    assert len(receiver.list_events("node.stopped")) == 1


@pytest.mark.parametrize("indexes", [set(), {0}, {7, 8, 19_999}])
def test_node_indexes_survive_their_encoding(indexes):
    assert decode_node_indexes(encode_node_indexes(indexes)) == indexes


@run_async
async def test_another_server_repeats_the_attempt_of_a_failed_one_with_the_same_id(receiver, clock):
    api = await create_subscribed_api(receiver)
    receiver.is_answering.clear()
    failing_server = asyncio.create_task(sender.WebhookSender(api.ledger).send_periodically())
    await wait_until_async(lambda: receiver.requests)
    failing_server.cancel()
    receiver.is_answering.set()
    successor = sender.WebhookSender(api.ledger)

    await run_senders(successor)
    assert len(receiver.requests) == 1
    clock.offset += 2 * delivery.TIMEOUT_SECONDS
    await run_senders(successor)

    first, second = receiver.list_events()
    assert first == second
    assert (await get_webhook(api))["pending_count"] == 0


@run_async
async def test_redirect_is_a_failure_whose_retries_slow_down_and_end(receiver, clock):
    api = await create_subscribed_api(receiver)
    receiver.status, running_sender = 307, sender.WebhookSender(api.ledger)

    while clock.offset < 4 * 86_400:
        await run_senders(running_sender)
        clock.offset += 600

    webhook = await get_webhook(api)
    assert (webhook["pending_count"], webhook["dropped_count"]) == (0, 1)
    assert webhook["last_error"] == "the receiver answered with status=307"
    assert {path for path, _, _ in receiver.requests} == {"/secret-path?key=1"}
    assert len(receiver.requests) == outbox.MAX_ATTEMPT_COUNT


@run_async
async def test_server_whose_clock_is_ahead_neither_loses_nor_repeats_events(receiver, clock, monkeypatch):
    async def deliver_recent_event(webhook, event):
        return "the timestamp was refused" if clock.skew else await deliver_event(webhook, event)

    deliver_event = delivery.deliver_event
    monkeypatch.setattr(delivery, "deliver_event", deliver_recent_event)
    api = await create_subscribed_api(receiver)
    serial = f"{_create_serial_number(datetime.now(UTC) + timedelta(days=90)):x}"
    await api.ledger.metadata.append_change(events.NodeEnrolled("alder", "node", (serial,)))
    senders_by_skew = {skew: sender.WebhookSender(api.ledger) for skew in (45 * 86_400, 0)}

    while clock.offset < 300:
        for clock.skew, running_sender in senders_by_skew.items():
            await run_senders(running_sender)
        clock.offset += 1

    assert [event.type for event in receiver.list_events()] == ["webhook.set", "certificate.expiring"]
    assert (await get_webhook(api))["dropped_count"] == 0


@run_async
async def test_replacement_receives_the_pending_events_and_a_removal_discards_them(receiver, clock):
    api = await create_subscribed_api(receiver)
    receiver.status, running_sender = 500, sender.WebhookSender(api.ledger)
    await run_senders(running_sender)
    with run_receiver() as replacement:
        await api.complete_write(Write(WEBHOOK.operation, "operator", create_request(replacement)))
        clock.offset += 10
        for _ in range(2):
            await run_senders(running_sender)
        await api.ledger.metadata.append_change(events.ProfileEdited("alder", 1, (DenyAll(),)))
        await api.complete_write(WEBHOOKS[1])
        await run_senders(running_sender)

        assert replacement.list_events()[0] == receiver.list_events()[0]
        assert (len(receiver.requests), len(replacement.requests)) == (1, 2)
    assert (await get_webhook(api))["status"] == 404


@run_async
async def test_full_outbox_drops_its_oldest_event(receiver):
    view = await MemoryLedger().metadata.read_view()
    box = outbox.Outbox(create_request(receiver), frozenset())
    for version in range(outbox.MAX_PENDING_COUNT + 2):
        box = box.add_event(view, "alder", outbox.Fact("profile.changed", {"version": version}), 0)
    assert (len(box.pending), box.dropped_count) == (outbox.MAX_PENDING_COUNT, 2)
    assert box.pending[0].data == {"version": 2}


@run_async
async def test_url_and_secret_reach_no_export_or_log_and_survive_a_restore(receiver, clock, caplog):
    caplog.set_level("DEBUG")
    api = await create_subscribed_api(receiver)
    receiver.status = 500
    await run_senders(sender.WebhookSender(api.ledger))
    await api.ledger.commit_step()
    export = b"".join([chunk async for chunk in stream_export(api.ledger)])
    for text in receiver.secret, "secret-path":
        assert text.encode() not in export + msgspec.json.encode(api.ledger.replicas.records)
        assert text not in caplog.text
    assert receiver.secret not in str(await get_webhook(api))

    await api.ledger.restore_from_dump()
    await api.ledger.metadata.append_change(events.MemberReinstated("alder"))
    await run_senders(restored_sender := sender.WebhookSender(api.ledger))
    clock.offset += 10
    await run_senders(restored_sender)
    assert len(receiver.list_events("webhook.set")) == 2


@pytest.mark.parametrize("is_enrolled", [True, False])
@run_async
async def test_restored_webhook_is_listed_and_receives_nothing_before_its_review(receiver, is_enrolled):
    async def list_suspended_webhooks():
        response = await (await api.prepare_request(Write("GET /v1/restore", "operator")))()
        return response.json()["suspended_webhook_member_ids"]

    ledger = (await create_subscribed_api(receiver)).ledger
    if not is_enrolled:
        await ledger.metadata.append_change(events.MemberRemoved("alder"))
    await ledger.commit_step()
    await ledger.restore_from_dump()
    api = connect_api(ledger)

    await run_senders(sender.WebhookSender(ledger))
    assert receiver.requests == []
    assert await list_suspended_webhooks() == ["alder"]

    if is_enrolled:
        await api.complete_write(Write("POST /v1/restore/review", "operator", {"member_ids": ["alder"]}))
    else:
        await api.complete_write(Write(WEBHOOK.operation, "operator", create_request(receiver)))
    await run_senders(sender.WebhookSender(ledger))
    assert receiver.requests and await list_suspended_webhooks() == []


@run_async
async def test_attempt_ends_at_its_timeout(receiver, monkeypatch):
    monkeypatch.setattr(delivery, "TIMEOUT_SECONDS", 0.1)
    receiver.is_answering.clear()
    assert "did not answer within 0.1 s" in await delivery.deliver_event(create_request(receiver), EVENT)


@pytest.mark.parametrize(
    ("host", "is_trusted", "is_delivered"),
    [("localhost", True, True), ("localhost", False, False), ("other.invalid", True, False)],
)
@run_async
async def test_receiver_needs_a_trusted_certificate_of_its_host(
    tmp_path, monkeypatch, host, is_trusted, is_delivered
):
    authority = Authority.create("receivers")
    authority.issue_https_certificate("receiver", [host]).save_bundle(tmp_path / "receiver.pem")
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(tmp_path / "receiver.pem")
    if is_trusted:
        context = ssl.create_default_context(cadata=authority.certificate_pem)
        monkeypatch.setattr(delivery, "_get_tls_context", lambda: context)
    with run_receiver(server_context) as receiver:
        resolve = socket.getaddrinfo
        monkeypatch.setattr(
            socket, "getaddrinfo", lambda _, port, **options: resolve("127.0.0.1", port, **options)
        )
        error = await delivery.deliver_event(create_request(receiver), EVENT)
    assert error is None if is_delivered else "TLS" in error
    hosts = [headers["Host"] for _, headers, _ in receiver.requests]
    assert hosts == [f"localhost:{receiver.server_port}"] * is_delivered


@pytest.mark.parametrize(
    ("address", "needs_permission"),
    [
        *(
            (each, True)
            for each in ("127.0.0.1", "::1", "10.0.0.1", "100.64.0.1", "fd00::1", "::ffff:10.0.0.1")
        ),
        *((each, False) for each in ("169.254.0.1", "fe80::1", "0.0.0.0", "224.0.0.1", "64:ff9b::a00:1")),
    ],
)
def test_address_that_is_not_public_is_refused(address, needs_permission):
    with pytest.raises(InvalidInputError):
        delivery.check_address(ipaddress.ip_address(address), "https", False)
    if needs_permission:
        delivery.check_address(ipaddress.ip_address(address), "http", True)
    else:
        with pytest.raises(InvalidInputError):
            delivery.check_address(ipaddress.ip_address(address), "https", True)


@pytest.mark.parametrize(
    ("address", "is_public"),
    [
        *((each, True) for each in ("64:ff9b::c000:9", "2002:c000:9::1")),
        *((each, False) for each in ("2002:a00:1::1", "2002:7f00:1::", "64:ff9b::e000:1", "fec0::1")),
    ],
)
def test_ipv6_address_is_judged_by_its_embedded_address_and_scope(address, is_public):
    with contextlib.nullcontext() if is_public else pytest.raises(InvalidInputError):
        delivery.check_address(ipaddress.ip_address(address), "https", False)


@pytest.mark.parametrize(
    ("target", "expected_target"),
    [
        ("/a%3Ab%2f/../%7E?x=%3A%2F%40+%zz&y", None),
        ("/\u00e9?\u00e9#fragment", "/%C3%A9?%C3%A9"),
        ("?a", "/?a"),
    ],
)
@run_async
async def test_request_target_is_that_of_the_url(receiver, target, expected_target):
    receiver.url = f"http://127.0.0.1:{receiver.server_port}{target}"
    assert await delivery.deliver_event(create_request(receiver), EVENT) is None
    assert [path for path, _, _ in receiver.requests] == [expected_target or target]


@run_async
async def test_reply_with_large_headers_confirms_the_event(receiver):
    receiver.reply_headers = {f"X-{index}": "a" for index in range(200)} | {"X-Policy": "a" * 60_000}
    assert await delivery.deliver_event(create_request(receiver), EVENT) is None
    receiver.reply_headers["X-Policy"] *= 2
    assert "one above 65536 bytes" in await delivery.deliver_event(create_request(receiver), EVENT)


@run_async
async def test_address_that_drops_packets_does_not_block_the_next(receiver, monkeypatch):
    port = receiver.server_port
    # Linux drops the connection requests for a listener whose queue is full.
    with socket.create_server(("127.0.0.2", port), backlog=0), socket.create_connection(("127.0.0.2", port)):
        results = [(0, 0, 0, "", (address, port)) for address in ("127.0.0.2", "127.0.0.1")]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: results)
        receiver.url = f"http://receiver.invalid:{port}/"
        assert await delivery.deliver_event(create_request(receiver), EVENT) is None
    assert receiver.list_events() == [EVENT]


@pytest.mark.parametrize("template", ["{}\n", "\N{BYTE ORDER MARK}{}\r\n"])
def test_receiver_accepts_the_content_of_the_secret_file(template):
    secret, body = create_secret(), msgspec.json.encode(EVENT)
    headers = sign_request(secret, EVENT.id, int(time.time()), body)
    assert verify_request(template.format(secret), headers, body) == EVENT


def test_public_address_needs_https():
    delivery.check_address(ipaddress.ip_address("1.2.3.4"), "https", False)
    with pytest.raises(InvalidInputError, match="needs https"):
        delivery.check_address(ipaddress.ip_address("1.2.3.4"), "http", True)


@run_async
async def test_name_with_a_private_address_gets_no_connection(monkeypatch):
    results = [(0, 0, 0, "", (address, 443)) for address in ("1.2.3.4", "10.0.0.1")]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: results)
    monkeypatch.setattr(aiohttp, "ClientSession", None)
    request = WebhookRequest(url="https://receiver.invalid/", secret=create_secret())
    assert "private address" in await delivery.deliver_event(request, EVENT)


@pytest.mark.parametrize(
    ("fields", "expected_detail"),
    [
        *(
            ({"url": url}, "url must have the form")
            for url in (
                "",
                "http://a.invalid/",
                "ftp://a.invalid/",
                "https://user:password@a.invalid/",
                "https://a.invalid:99999/",
                "https://a.invalid/\r\nX: y",
                "https://[",
            )
        ),
        ({"url": "https://10.0.0.1/"}, "needs allow_private_address"),
        ({"secret": "whsec_c2hvcnQ="}, "secret must be"),
        ({"secret": "whsec_\u00e9"}, "secret must be"),
        ({"node_timeout_seconds": 0}, "node_timeout_seconds"),
    ],
)
@run_async
async def test_invalid_webhook_is_not_stored(fields, expected_detail):
    api = await create_api()
    send_attempt = await api.prepare_request(Write(WEBHOOK.operation, "operator", WEBHOOK.body | fields))
    with api.expect_no_write():
        response = await send_attempt()
    assert response.status_code == 422
    assert expected_detail in response.json()["detail"]


def test_receiver_refuses_an_altered_unsigned_or_old_request():
    secret, body, now = create_secret(), msgspec.json.encode(EVENT), int(time.time())
    headers = sign_request(secret, EVENT.id, now, body)
    assert verify_request(secret, headers, body) == EVENT
    for arguments in [
        (create_secret(), headers, body),
        (secret, headers, msgspec.json.encode(replace(EVENT, member_id="birch"))),
        (secret, headers | {"webhook-id": "evt_2"}, body),
        (secret, headers | {"webhook-timestamp": str(now + 1)}, body),
        (secret, {}, body),
        (secret, sign_request(secret, EVENT.id, now - 600, body), body),
    ]:
        with pytest.raises(PermissionDeniedError):
            verify_request(*arguments)
