"""Connection timeouts of the HTTPS server, with an application that needs no ledger."""

import asyncio
import contextlib
import ssl

import pytest
import uvloop
from starlette.responses import JSONResponse

from guildhall.api import server
from guildhall.api.responses import encode_result
from guildhall.cluster.ports import allocate_ports
from tests.support.certificates import CertificateFactory
from tests.support.waiting import wait_until_async

DOWNLOAD_BYTES = 64 << 20


@contextlib.asynccontextmanager
async def connect_to_server(directory, app):
    tls, (port,) = CertificateFactory(directory).create_service_tls("api-0", "api"), allocate_ports(1)

    async def open_connection():
        with contextlib.suppress(ConnectionRefusedError):
            context = ssl.create_default_context(cafile=tls.ca_file)
            return await asyncio.open_connection("127.0.0.1", port, ssl=context)

    async with asyncio.TaskGroup() as tasks, asyncio.timeout(60):
        serving = tasks.create_task(server.serve_https(app, "127.0.0.1", port, tls))
        reader, writer = await wait_until_async(open_connection)
        with contextlib.closing(writer):
            yield reader, writer
        serving.cancel()


@contextlib.asynccontextmanager
async def start_download(directory):
    """Yield the client's reader, and an event that is set when the application has returned."""
    is_complete = asyncio.Event()

    async def send_download(scope, receive, send):
        await encode_result(bytes(DOWNLOAD_BYTES))(scope, receive, send)
        is_complete.set()

    async with connect_to_server(directory, send_download) as (reader, writer):
        writer.write(b"GET / HTTP/1.1\r\nHost: api\r\n\r\n")
        yield reader, is_complete


@pytest.mark.parametrize(
    ("answered_request", "remaining_data"),
    [
        (b"", b""),
        (b"", b"GET / HTTP/1.1\r\n"),
        (b"GET / HTTP/1.1\r\nHost: api\r\n\r\n", b"GET / HTTP/1.1\r\n"),
        (b"PUT / HTTP/1.1\r\nHost: api\r\nContent-Length: 2\r\n\r\n", b"{}"),
    ],
    ids=["no_request", "incomplete_request", "incomplete_second_request", "body_after_the_response"],
)
def test_connection_without_a_request_is_closed(tmp_path, monkeypatch, answered_request, remaining_data):
    monkeypatch.setattr(server, "KEEP_ALIVE_SECONDS", 1)

    async def read_until_closed():
        async with connect_to_server(tmp_path, JSONResponse({}, 404)) as (reader, writer):
            if answered_request:
                writer.write(answered_request)
                await reader.readuntil(b"}")
            writer.write(remaining_data)
            return await reader.read()

    assert uvloop.run(read_until_closed()) == b""


def test_download_stays_active_until_the_client_has_read_most_of_it(tmp_path):
    """The keep-alive timeout starts when the application returns, and would truncate a slow download."""

    async def download_body():
        async with start_download(tmp_path) as (reader, is_complete):
            assert b"content-length: %d" % DOWNLOAD_BYTES in await reader.readuntil(b"\r\n\r\n")
            assert not is_complete.is_set()
            return await reader.readexactly(DOWNLOAD_BYTES)

    assert len(uvloop.run(download_body())) == DOWNLOAD_BYTES


def test_download_that_the_client_never_reads_is_released(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "WRITE_TIMEOUT_SECONDS", 1)

    async def wait_for_release():
        async with start_download(tmp_path) as (_, is_complete):
            return await is_complete.wait()

    assert uvloop.run(wait_for_release())


@pytest.mark.parametrize("has_known_token", [False, True])
def test_connection_limit_closes_only_a_connection_without_a_token(tmp_path, monkeypatch, has_known_token):
    monkeypatch.setattr(server, "MAX_ANONYMOUS_CONNECTIONS", 1)

    async def send_response(scope, receive, send):
        scope[server.KNOWN_TOKEN_KEY] = has_known_token
        await encode_result(None)(scope, receive, send)

    async def is_answered(reader, writer):
        writer.write(b"GET / HTTP/1.1\r\nHost: api\r\n\r\n")
        with contextlib.suppress(ConnectionError):
            return bool(await reader.read(4096))
        return False

    async def open_two_connections():
        async with connect_to_server(tmp_path, send_response) as (reader, writer):
            assert await is_answered(reader, writer)
            address, context = map(writer.get_extra_info, ("peername", "sslcontext"))
            new_reader, new_writer = await asyncio.open_connection(*address, ssl=context)
            with contextlib.closing(new_writer):
                return await is_answered(new_reader, new_writer), await is_answered(reader, writer)

    assert uvloop.run(open_two_connections()) == (True, has_known_token)
