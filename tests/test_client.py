"""Failover and retries of the client, against loopback servers with scripted responses."""

import contextlib
import inspect
import json
import re
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock

import httpx
import msgspec
import pytest

from guildhall import schemas
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.api.app import OPERATIONS
from guildhall.api.dispatch import BULK_DEADLINE_SECONDS
from guildhall.client import Client
from guildhall.errors import ConflictError, GuildhallError, InvalidInputError, UnavailableError
from guildhall.schemas import ProfileReceipt
from guildhall.schemas.operations import TICKET_HEADER, TRAITS_BY_OPERATION
from guildhall.schemas.problems import HEALTH_PATH, AuthenticationError, SupersededError
from guildhall.transport import http
from tests.support.certificates import CertificateFactory
from tests.support.waiting import wait_until

RECEIPT = {"version": 1, "effective_step": 7}


class ScriptedHandler(BaseHTTPRequestHandler):
    """Answers with the server's next outcome: a status code, "truncated" or "proxy". The last one repeats."""

    def do_PUT(self):
        bodies, outcomes = self.server.request_bodies, self.server.outcomes
        outcome = outcomes[min(len(bodies), len(outcomes) - 1)]
        bodies.append(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        self.server.tickets.append(self.headers.get(TICKET_HEADER))
        self.server.may_respond.wait()
        status = {"truncated": 200, "proxy": 429}.get(outcome, outcome)
        problem = {"title": "Error", "status": status, "detail": f"scripted {status}"}
        data = b"<html>" if outcome == "proxy" else json.dumps(RECEIPT if status == 200 else problem).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data[:5] if outcome == "truncated" else data)

    def do_GET(self):
        if self.path != HEALTH_PATH:
            self.do_PUT()
            return
        self.server.health_check_count += 1
        self.server.may_report_health.wait()
        self.send_response(200)
        self.end_headers()

    def do_POST(self):
        """Issue a ticket that counts the earlier attempts."""
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"ticket": str(len(self.server.tickets))}).encode())


@pytest.fixture
def certificates(tmp_path):
    return CertificateFactory(tmp_path / "certificates")


@pytest.fixture
def start_server(certificates, monkeypatch):
    monkeypatch.setattr(http, "STALL_SECONDS", 60)
    tls, context = certificates.create_service_tls("api-0", "api"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls.certificate_file, tls.key_file)

    def start_scripted_server(*outcomes):
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler))
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.outcomes, server.request_bodies, server.tickets = outcomes, [], []
        server.url = f"https://127.0.0.1:{server.server_port}"
        server.health_check_count = 0
        server.may_respond, server.may_report_health = threading.Event(), threading.Event()
        for event in (server.may_respond, server.may_report_health):
            event.set()
            stack.callback(event.set)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        stack.callback(server.shutdown)
        return server

    with contextlib.ExitStack() as stack:
        yield start_scripted_server


def create_client(certificates, servers, retry_seconds=60):
    return Client(
        [server.url for server in servers], "token", certificates.ca_file, retry_seconds=retry_seconds
    )


@pytest.mark.parametrize("failure", [429, 503, "truncated", "proxy"])
def test_request_moves_to_the_next_server_and_stays_there(certificates, start_server, failure):
    failing, healthy = start_server(failure), start_server(200)
    with create_client(certificates, [failing, healthy], retry_seconds=0) as client:
        receipts = [client.edit_profile("member-000", 0, []) for _ in range(2)]
    assert receipts == [ProfileReceipt(**RECEIPT)] * 2
    assert healthy.request_bodies == failing.request_bodies * 2


def test_write_leaves_a_stalled_server_before_its_timeout_as_a_numbered_retry(
    certificates, start_server, monkeypatch
):
    monkeypatch.setattr(http, "STALL_SECONDS", 0.1)
    monkeypatch.setattr(http, "CONNECT_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr("guildhall.client.REQUEST_TIMEOUT_SECONDS", 3600)
    stalled, healthy = start_server(200), start_server(409)
    stalled.may_respond.clear()
    stalled.may_report_health.clear()
    with create_client(certificates, [stalled, healthy], retry_seconds=0) as client:
        monkeypatch.setattr(client, "create_ticket", lambda: Mock(ticket="7"))
        with pytest.raises(ConflictError, match="scripted 409"):
            client.set_paused(True)
    wait_until(lambda: stalled.tickets, timeout_seconds=30)
    assert (stalled.tickets, healthy.tickets) == (["7.1"], ["7.2"])


def test_long_request_stays_on_a_server_that_answers_health_checks(certificates, start_server, monkeypatch):
    monkeypatch.setattr(http, "STALL_SECONDS", 0.01)
    monkeypatch.setattr(http, "WRITE_STALL_FACTOR", 6000)
    monkeypatch.setattr("guildhall.client.REQUEST_TIMEOUT_SECONDS", 3600)
    busy, idle = start_server(200), start_server(200)
    busy.may_respond.clear()
    with create_client(certificates, [busy, idle]) as client, ThreadPoolExecutor() as executor:
        receipt = executor.submit(client.edit_profile, "member-000", 0, [])
        wait_until(lambda: busy.health_check_count >= 3, timeout_seconds=30)
        busy.may_respond.set()
        assert receipt.result() == ProfileReceipt(**RECEIPT)
    assert not idle.request_bodies


def test_refusal_is_not_retried(certificates, start_server):
    server = start_server(503, 409, 200)
    with create_client(certificates, [server]) as client, pytest.raises(ConflictError, match="scripted 409"):
        client.edit_profile("member-000", 0, [])
    assert len(server.request_bodies) == 2


def test_superseded_write_is_repeated_only_if_no_attempt_can_have_taken_effect(certificates, start_server):
    server = start_server(412, 503, 412, 200)
    with create_client(certificates, [server]) as client, pytest.raises(SupersededError):
        client.set_paused(True)
    assert server.tickets == ["0.1", "1.1", "1.2"]


def test_unknown_outcome_is_reported_even_after_a_rate_limit(certificates, start_server):
    servers = [start_server(503), start_server(429)]
    with create_client(certificates, servers, retry_seconds=0) as client, pytest.raises(UnavailableError):
        client.edit_profile("member-000", 0, [])


def test_interrupted_export_keeps_the_existing_file(certificates, start_server, tmp_path):
    server, path = start_server("truncated", "truncated", 200), tmp_path / "ledger.export"
    path.write_text("earlier export")
    with create_client(certificates, [server], retry_seconds=0) as client, pytest.raises(UnavailableError):
        client.download_export(path)
    assert path.read_text() == "earlier export"
    assert list(tmp_path.glob("*.partial")) == []
    with create_client(certificates, [server]) as client:
        client.download_export(path)
    assert json.loads(path.read_text()) == RECEIPT


def test_token_is_not_sent_to_a_server_of_another_authority(start_server, tmp_path):
    server = start_server(200)
    client = create_client(CertificateFactory(tmp_path / "other"), [server], retry_seconds=0)
    with client, pytest.raises(UnavailableError, match=r"CERTIFICATE_VERIFY_FAILED.*ca_file"):
        client.get_status()
    assert server.request_bodies == []


def test_response_of_another_version_names_the_remedy(certificates, start_server):
    client = create_client(certificates, [start_server(200)])
    with client, pytest.raises(GuildhallError, match="install the Guildhall version"):
        client.get_status()


def test_identifier_cannot_change_the_url(certificates, start_server):
    with (
        create_client(certificates, [start_server(200)]) as client,
        pytest.raises(InvalidInputError, match="member_id="),
    ):
        client.remove_member("member-000/nodes/node-0/certificates")


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ({"api_urls": []}, "api_urls is empty"),
        ({"api_urls": "http://127.0.0.1"}, "https://HOST:PORT"),
        ({"token": "two\nlines"}, "token must be"),
        ({"ca_file": "absent.crt"}, "ca_file=absent"),
    ],
)
def test_invalid_setting_is_named(certificates, arguments, expected_message):
    defaults = {"api_urls": "https://127.0.0.1", "token": "token", "ca_file": certificates.ca_file}
    with pytest.raises(InvalidInputError, match=expected_message):
        Client(**defaults | arguments)


def test_exactly_the_bulk_requests_outlast_the_servers_bulk_deadline(monkeypatch):
    session = Mock(**{"send_request.side_effect": UnavailableError})
    monkeypatch.setattr("guildhall.client.FailoverSession", Mock(return_value=session))
    monkeypatch.setattr(Client, "create_ticket", Mock())
    other_arguments = {"revenue_cents_by_month": {}, "earlier": None}
    for name, method in inspect.getmembers(Client([], "token", "ca.crt"), inspect.ismethod):
        if not name.startswith("_"):
            with contextlib.suppress(UnavailableError):
                # 2027-01 is a valid month, identifier and path segment.
                parameters = inspect.signature(method).parameters
                arguments = other_arguments | ({"rules": PayRules()} if name == "schedule_pay_rules" else {})
                method(*(arguments.get(each, "2027-01") for each in parameters))
    bulk_routes = {
        (operation.method, operation.path)
        for operation in OPERATIONS
        for (method, path, _), options in session.send_request.call_args_list
        if options["timeout_seconds"] > BULK_DEADLINE_SECONDS
        and method == operation.method
        and re.fullmatch(re.sub(r"{\w+}", "[^/]+", operation.path), path)
    }
    assert bulk_routes == {(each.method, each.path) for each in OPERATIONS if each.kind == "bulk"}
    traits_by_operation = {f"{each.method} {each.path}": each.traits for each in OPERATIONS}
    assert {
        name: traits for name, traits in traits_by_operation.items() if any(traits)
    } == TRAITS_BY_OPERATION


def create_mock_client(certificates, answer_request):
    """No request reaches a socket. answer_request receives all but those for tickets."""

    def route_request(request):
        is_ticket = request.url.path == "/v1/tickets"
        return httpx.Response(200, json={"ticket": "1"}) if is_ticket else answer_request(request)

    client = Client(["https://127.0.0.1:1", "https://127.0.0.1:2"], "token", certificates.ca_file)
    client.close()
    client._session._http = httpx.Client(transport=httpx.MockTransport(route_request))
    return client


def create_problem(status):
    return httpx.Response(status, json={"title": "Error", "status": status, "detail": f"scripted {status}"})


@pytest.mark.parametrize(
    ("first_outcome", "expected_error"),
    [
        (create_problem(503), UnavailableError),
        (httpx.ReadTimeout("scripted"), UnavailableError),
        (create_problem(429), AuthenticationError),
        (httpx.ConnectError("scripted"), AuthenticationError),
    ],
)
def test_enrollment_is_reported_as_refused_only_if_no_attempt_can_have_taken_effect(
    certificates, first_outcome, expected_error
):
    client = create_mock_client(certificates, Mock(side_effect=[first_outcome, create_problem(401)]))
    with pytest.raises(expected_error, match="scripted 401"):
        client.enroll_node("alder", "node", "request")


def test_enrollment_is_not_repeated_because_its_server_stalls(certificates, monkeypatch):
    monkeypatch.setattr(http, "STALL_SECONDS", 0)
    monkeypatch.setattr(http.FailoverSession, "_is_stalled", lambda *_: True)
    expected = schemas.NodeCertificate(member_id="alder", node_id="node", certificate_pem="pem", serial="1")
    responses = [httpx.Response(200, content=msgspec.json.encode(expected)), create_problem(401)]

    def answer_slowly(request):
        response = responses.pop(0)
        time.sleep(0.1)
        return response

    assert create_mock_client(certificates, answer_slowly).enroll_node("alder", "node", "request") == expected


@pytest.mark.parametrize("token_count", [0, 2 * schemas.MAX_REVIEW_SIZE + 1])
def test_any_number_of_tokens_is_reinstated(certificates, token_count):
    expected = [f"member-{index}" for index in range(6000)], [f"{index:064x}" for index in range(token_count)]
    member_ids, token_sha256s = [], []

    def answer_review(request):
        body = msgspec.json.decode(request.content, type=schemas.ReviewRequest)
        member_ids.extend(body.member_ids)
        token_sha256s.extend(body.token_sha256s)
        status = schemas.RestoreStatus(
            step=0,
            suspended_tokens=[],
            unreviewed_member_ids=expected[0][len(member_ids) :],
            unconfirmed_member_ids=[],
            needs_reconciliation=False,
        )
        return httpx.Response(200, content=msgspec.json.encode(status))

    status = create_mock_client(certificates, answer_review).reinstate_credentials(*expected)

    assert (member_ids, token_sha256s) == expected
    assert status.unreviewed_member_ids == []
