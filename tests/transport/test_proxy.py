"""HTTPS_PROXY, against a CONNECT proxy on loopback that forwards every host name to loopback."""

import asyncio
import base64
import contextlib
import dataclasses
import ssl

import msgspec
import pytest
import uvloop

from guildhall.config import Endpoint
from guildhall.errors import InvalidInputError, UnavailableError
from guildhall.transport.agent_handshake import AGENT_CHANNEL, connect_to_worker, receive_request
from guildhall.transport.connection import serve_connections
from guildhall.transport.http import FailoverSession
from guildhall.transport.proxy import find_proxy
from guildhall.transport.tls import create_tls_context
from guildhall.wire.agent_messages import Hello, MessageFromAgent, Route
from tests.support.certificates import save_tls_config

HOST = "service.invalid"
PASSWORD = "sä@cret"
HELLO = Hello("model", 1, "dataset")


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in "https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY":
        monkeypatch.delenv(name, raising=False)


async def copy_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError, RuntimeError):
        while data := await reader.read(1 << 16):
            writer.write(data)


async def handle_tunnel(reader, writer):
    request = await reader.readuntil(b"\r\n\r\n")
    if base64.b64encode(f"user:{PASSWORD}".encode()) not in request:
        writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
        writer.close()
        return
    port = int(request.split()[1].removeprefix(f"{HOST}:".encode()))
    server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
    writer.write(b"HTTP/1.0 200 Connection established\r\n")
    # The delay makes the client receive the response in two segments.
    await asyncio.sleep(0.05)
    writer.write(b"Proxy-agent: test\r\n\r\n")
    await asyncio.gather(copy_stream(reader, server_writer), copy_stream(server_reader, writer))


@contextlib.asynccontextmanager
async def run_proxy(monkeypatch, password):
    with contextlib.closing(await asyncio.start_server(handle_tunnel, "127.0.0.1", 0)) as proxy:
        monkeypatch.setenv(
            "HTTPS_PROXY", f"http://user:{password}@127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        )
        yield


def create_server_context(factory):
    credentials = factory.service_authority.issue_service_certificate("worker-0", "worker", [HOST])
    tls = save_tls_config(credentials, factory.directory, "worker-0", factory.worker_ca_file)
    return create_tls_context(tls, is_server=True)


async def connect_through_proxy(link, monkeypatch, password):
    """Return the worker's answer to HELLO."""

    async def answer_hello(connection):
        assert await connection.receive_message() == HELLO
        connection.send_message(Route(()))
        await connection.receive_message()

    link.server_context = create_server_context(link.certificates)
    channels = {
        "agent": dataclasses.replace(AGENT_CHANNEL, decoder=msgspec.msgpack.Decoder(MessageFromAgent))
    }
    tls, _ = link.certificates.create_agent_tls("clinic", "archive")
    endpoint = Endpoint(name="worker-0", host=HOST, port=link.endpoint.port)
    async with link.run_server(serve_connections, channels, answer_hello), run_proxy(monkeypatch, password):
        with contextlib.closing(await connect_to_worker(endpoint, tls, HELLO)) as connection:
            return await receive_request(connection)


def test_agent_reaches_a_worker_through_the_proxy(link, monkeypatch):
    assert uvloop.run(connect_through_proxy(link, monkeypatch, PASSWORD)) == Route(())


def test_refusal_names_the_proxy_without_its_password(link, monkeypatch):
    with pytest.raises(UnavailableError, match=r"HTTPS_PROXY refused.*407") as error:
        uvloop.run(connect_through_proxy(link, monkeypatch, "mistyped"))
    assert "mistyped" not in str(error.value)


def test_client_reaches_the_api_through_the_proxy(link, monkeypatch):
    async def answer_request(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
        writer.close()

    def send_request(port):
        session = FailoverSession([f"https://{HOST}:{port}"], "token", link.certificates.ca_file, 0)
        with contextlib.closing(session):
            return session.send_request(
                "GET", "/", lambda response: response.read(), query={}, timeout_seconds=30
            )

    async def run_servers():
        context = create_server_context(link.certificates)
        context.verify_mode = ssl.CERT_NONE
        server = await asyncio.start_server(answer_request, "127.0.0.1", 0, ssl=context)
        async with server, run_proxy(monkeypatch, PASSWORD):
            return await asyncio.to_thread(send_request, server.sockets[0].getsockname()[1])

    assert asyncio.run(run_servers()) == b"ok"


@pytest.mark.parametrize("host", ["localhost", "127.0.0.1", "::1", "worker.internal.invalid"])
def test_loopback_and_no_proxy_hosts_are_direct(monkeypatch, host):
    monkeypatch.setenv("HTTPS_PROXY", "proxy.invalid:3128")
    monkeypatch.setenv("NO_PROXY", ".internal.invalid")
    assert find_proxy(host, 443) is None
    assert find_proxy(HOST, 443).url == "http://proxy.invalid:3128"


@pytest.mark.parametrize(
    ("no_proxy", "host", "is_direct"),
    [
        ("*.corp.invalid", "a.corp.invalid", True),
        ("*.corp.invalid", "acorp.invalid", False),
        ("other.invalid CORP.invalid.", "a.corp.invalid", True),
        ("other.invalid, *", HOST, True),
        ("corp.invalid:443", "corp.invalid", True),
        ("corp.invalid:8443", "corp.invalid", False),
        ("192.0.2.0/25", "192.0.2.7", True),
        ("192.0.2.0/25", "192.0.2.200", False),
        ("[2001:db8::1]:443", "2001:db8::1", True),
        (",.,", HOST, False),
    ],
)
def test_no_proxy_accepts_the_common_notations(monkeypatch, no_proxy, host, is_direct):
    monkeypatch.setenv("https_proxy", "proxy.invalid")
    monkeypatch.setenv("no_proxy", no_proxy)
    assert (find_proxy(host, 443) is None) == is_direct


@pytest.mark.parametrize(
    ("credentials", "expected"),
    [("u:%C3%A4%2F", "u:ä/".encode()), ("u:%E4", b"u:\xe4"), ("token", b"token:"), ("D\\u:a:b", b"D\\u:a:b")],
)
def test_credentials_are_sent_as_the_bytes_that_the_url_encodes(monkeypatch, credentials, expected):
    monkeypatch.setenv("HTTPS_PROXY", f"http://{credentials}@proxy.invalid:3128/")
    assert base64.b64decode(find_proxy(HOST, 443).headers["Proxy-Authorization"].split()[1]) == expected


@pytest.mark.parametrize("url", ["socks5://127.0.0.1:1", "user:12/secret@127.0.0.1:1", "127.0.0.1:secret"])
def test_invalid_proxy_url_is_refused_without_its_password(link, monkeypatch, url):
    monkeypatch.setenv("HTTPS_PROXY", url)
    with pytest.raises(InvalidInputError, match="HTTPS_PROXY must have the form") as error:
        FailoverSession([f"https://{HOST}"], "token", link.certificates.ca_file, 0)
    assert "secret" not in str(error.value)


def test_unreachable_proxy_is_named_by_the_agent_and_the_client(link, monkeypatch):
    # The port is reserved for this test, and its server is not running.
    monkeypatch.setenv("HTTPS_PROXY", f"127.0.0.1:{link.endpoint.port}")
    tls, _ = link.certificates.create_agent_tls("clinic", "archive")
    with pytest.raises(UnavailableError, match="the proxy in HTTPS_PROXY"):
        uvloop.run(connect_to_worker(Endpoint(name="worker-0", host=HOST, port=443), tls, HELLO))
    session = FailoverSession([f"https://{HOST}"], "token", link.certificates.ca_file, 0)
    with contextlib.closing(session), pytest.raises(UnavailableError, match="the proxy in HTTPS_PROXY"):
        session.send_request("GET", "/", lambda response: response.read(), query={}, timeout_seconds=30)
