"""Invalid requests, the OpenAPI document, and a server without a current answer."""

import json
import re
import socket
import ssl

import httpx
import pytest

from guildhall.api.operations import DEFAULT_MAX_BODY_BYTES
from guildhall.api.server import MAX_HEADER_BYTES
from tests.support.api import assert_problem, create_headers, send_request
from tests.support.waiting import wait_until

PROFILE_PATH = "/v1/members/member-000/profile"
NORM_RULE = {"type": "max_update_norm", "limit": 1}


@pytest.fixture(scope="module")
def token(cluster):
    return cluster.admin.read_token("member-000")


@pytest.mark.parametrize(
    ("body", "expected_detail"),
    [
        (b"", "truncated"),
        (b"[]", "Expected `object`"),
        (b'{"rules": []}', "base_version"),
        (b'{"base_version": -1, "rules": []}', "base_version"),
        (b'{"base_version": true, "rules": []}', "base_version"),
        (b'{"base_version": 0, "rules": [], "rule": []}', "unknown field `rule`"),
        (b'{"base_version": 0, "rules": [{"type": "allow_all"}]}', "allow_all"),
        (b'{"base_version": 0, "rules": [{"type": "max_update_norm", "limit": NaN}]}', "malformed"),
        (b'{"base_version": 0, "rules": [{"type": "max_update_norm", "limit": 1e999}]}', "limit"),
        (b'{"base_version": 0, "rules": [{"type": "max_skill_gain", "skill": "\xff"}]}', "UTF-8"),
        (b'{"base_version": 0, "rules": [{"type": "max_skill_gain", "skill": "absent"}]}', "skill='absent'"),
        (json.dumps({"base_version": 0, "rules": [NORM_RULE] * 33}).encode(), "rule_count=33"),
        (b'{"base_version": 0, "rules": [{"limit": ' + b"[" * 60000, "ProfileEdit"),
    ],
    ids=lambda value: value if isinstance(value, str) else "body",
)
def test_invalid_body_is_refused_without_effect(clients, http, token, body, expected_detail):
    assert_problem(send_request(http, "PUT", PROFILE_PATH, token, content=body), 422, expected_detail)
    assert clients["member-000"].get_profile("member-000").version == 0


@pytest.mark.parametrize("is_chunked", [False, True])
def test_oversized_body_is_refused(http, token, is_chunked):
    body = b" " * (DEFAULT_MAX_BODY_BYTES + 1)
    response = send_request(http, "PUT", PROFILE_PATH, token, content=[body] if is_chunked else body)
    assert_problem(response, 413, f"max_body_bytes={DEFAULT_MAX_BODY_BYTES}")


def test_unterminated_header_is_refused(cluster):
    url, context = (
        httpx.URL(cluster.admin.api_urls[0]),
        ssl.create_default_context(cafile=cluster.admin.ca_file),
    )
    with context.wrap_socket(
        socket.create_connection((url.host, url.port), 60), server_hostname=url.host
    ) as stream:
        stream.sendall(b"GET /v1/status HTTP/1.1\r\nPadding: ".ljust(MAX_HEADER_BYTES + 1, b"x"))
        response = stream.recv(4096)
    assert response.startswith(b"HTTP/1.1 400")
    assert b"application/problem+json" in response


@pytest.mark.parametrize(
    ("method", "path", "expected_status", "expected_detail"),
    [
        ("GET", "/v1/absent", 404, ""),
        ("POST", "/v1/status", 405, ""),
        ("GET", "/v1/steps/-1", 422, "step='-1'"),
        ("GET", f"/v1/steps/{10**30}", 422, "step="),
        ("GET", "/v1/models/newest/weights", 422, "version='newest'"),
        ("GET", "/v1/members/absent/balance", 404, "member_id='absent'"),
        ("GET", "/v1/members/member-000/entries?limit=1001", 422, "limit='1001'"),
        ("PUT", "/v1/members/Upper%20Case", 422, "lower-case"),
        ("GET", "/v1/months/2027-13/settlement", 422, "YYYY-MM"),
        ("GET", "/v1/months/1999-01/settlement", 404, "month=1999-01"),
        ("GET", "/v1/months/1999-01/settlement/preview", 422, "revenue_cents"),
    ],
)
def test_invalid_url_gets_a_problem(cluster, http, method, path, expected_status, expected_detail):
    response = send_request(http, method, path, cluster.admin.read_token("operator"))
    assert_problem(response, expected_status, expected_detail)


@pytest.mark.parametrize("revenue_cents", [-1, 1.5, "100", True, 10**40])
def test_invalid_revenue_does_not_end_the_month(cluster, clients, http, revenue_cents):
    month, body = (
        clients["treasurer"].get_status().open_month,
        {"revenue_cents": revenue_cents, "end_early": True},
    )
    token = cluster.admin.read_token("treasurer")
    assert_problem(
        send_request(http, "POST", f"/v1/months/{month}/settlement", token, json=body), 422, "revenue_cents"
    )
    assert clients["treasurer"].get_status().open_month == month


def test_path_with_a_trailing_slash_gets_a_problem_instead_of_a_redirect(http, token):
    body = {"base_version": 0, "rules": [{"type": "deny_all"}]}
    assert_problem(send_request(http, "PUT", f"{PROFILE_PATH}/", token, json=body), 404)


def test_openapi_document_is_complete(http):
    response = http.get("/openapi.json")
    document = response.json()
    for section, name in re.findall(r'"#/components/(\w+)/(\w+)"', response.text):
        assert name in document["components"][section]
    for methods in document["paths"].values():
        for operation in methods.values():
            assert operation["description"].strip()
            assert "204" in operation["responses"] or operation["responses"]["200"]["content"]
    edit = document["paths"]["/v1/members/{member_id}/profile"]["put"]
    assert edit["requestBody"]["content"]["application/json"]["schema"]["$ref"].endswith("/ProfileEdit")


def test_server_without_a_quorum_returns_503_and_recovers(cluster, clients, http, token):
    version = clients["auditor"].get_status().model_version
    assert send_request(http, "GET", "/healthz", None).json() == {"status": "ok"}
    cluster.kill_process("ledger-0")
    wait_until(lambda: not clients["auditor"].get_health().replicas[0].is_reachable)
    cluster.kill_process("ledger-1")
    wait_until(lambda: http.get("/healthz").status_code == 503)
    for path in ("/v1/status", "/v1/steps/0", "/v1/members/member-000/balance"):
        assert_problem(http.get(path, headers=create_headers(token)), 503, "ledger-0")
    cluster.start(["ledger-0", "ledger-1"])
    assert clients["auditor"].get_status().model_version >= version
