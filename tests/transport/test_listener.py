"""A server process with few file descriptors, and more connections than it has descriptors."""

import asyncio
import contextlib
import errno
import multiprocessing
import os
import resource
import socket

import msgspec
import pytest
import uvloop

from guildhall.system.runtime import exit_with_parent
from guildhall.transport import listener
from guildhall.transport.connection import Channel, ConnectionClosedError, open_connection, serve_connections
from guildhall.transport.tls import create_tls_context
from guildhall.wire.protocols import WireProtocol
from tests.support.coroutines import run_async
from tests.support.waiting import is_listening, wait_until, wait_until_async

DESCRIPTOR_LIMIT = 128
FILE_COUNT = 8
TIMEOUT_SECONDS = 20


class OpenedFiles(msgspec.Struct):
    count: int


CHANNEL = Channel(WireProtocol("test", 1), msgspec.msgpack.Decoder(OpenedFiles), idle_timeout_seconds=600)


async def open_files(connection):
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(os.devnull)) for _ in range(FILE_COUNT)]
    connection.send_message(OpenedFiles(len(files)))
    await connection.receive_message()


def run_server(endpoint, tls, min_handshake_seconds):
    exit_with_parent()
    listener.MIN_HANDSHAKE_SECONDS = min_handshake_seconds
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    channels = dict.fromkeys(["api", "agent"], CHANNEL)
    context = create_tls_context(tls, is_server=True)
    uvloop.run(serve_connections(endpoint.host, endpoint.port, context, channels, open_files))


@pytest.fixture
def server(link, request):
    """The parameter is MIN_HANDSHAKE_SECONDS. By default no handshake is cancelled, however slow it is."""
    arguments = link.endpoint, link.server_tls, getattr(request, "param", TIMEOUT_SECONDS)
    # A fork would inherit objects whose finalizers close descriptor numbers that the server has reused.
    process = multiprocessing.get_context("spawn").Process(target=run_server, args=arguments)
    process.start()
    try:
        wait_until(lambda: is_listening(link.endpoint))
        yield link
    finally:
        process.kill()
        process.join()


async def connect_client(server, context, stack):
    """Return whether the server accepted the connection and could still open files."""
    try:
        connection = await open_connection(server.endpoint, context, "ledger", CHANNEL, TIMEOUT_SECONDS)
        stack.callback(connection.close)
        return await connection.receive_message() == OpenedFiles(FILE_COUNT)
    except ConnectionClosedError:
        return False


@pytest.mark.parametrize("server", [0.5], indirect=True)
@run_async
async def test_unfinished_handshakes_do_not_exclude_a_client(server):
    with contextlib.ExitStack() as stack:
        for _ in range(DESCRIPTOR_LIMIT + 10):
            stack.enter_context(socket.create_connection((server.endpoint.host, server.endpoint.port)))

        assert await connect_client(server, server.client_context, stack)


@run_async
async def test_burst_above_the_limit_on_handshakes_is_served(server):
    with contextlib.ExitStack() as stack:
        clients = [connect_client(server, server.client_context, stack) for _ in range(DESCRIPTOR_LIMIT // 3)]

        assert all(await asyncio.gather(*clients))


@pytest.mark.parametrize("server", [0.5, listener.MIN_HANDSHAKE_SECONDS], indirect=True)
@run_async
async def test_burst_of_clients_that_retry_is_served_although_old_handshakes_are_cancelled(server):
    with contextlib.ExitStack() as stack:
        clients = [
            wait_until_async(lambda: connect_client(server, server.client_context, stack))
            for _ in range(DESCRIPTOR_LIMIT // 3)
        ]

        assert all(await asyncio.gather(*clients))


@run_async
async def test_agents_leave_descriptors_for_services_and_files(server):
    agent_context = server.create_client_context("node", "agent")
    with contextlib.ExitStack() as stack:
        results = [await connect_client(server, agent_context, stack) for _ in range(DESCRIPTOR_LIMIT)]

        assert DESCRIPTOR_LIMIT // 2 < sum(results) < DESCRIPTOR_LIMIT
        assert await connect_client(server, server.client_context, stack)


@run_async
async def test_address_of_an_unsupported_family_is_skipped(link, monkeypatch):
    create_server, host, port = socket.create_server, link.endpoint.host, link.endpoint.port
    results = [(socket.AF_INET6, socket.SOCK_STREAM, 0, "", ("::1", port, 0, 0))]

    def create_ipv4_server(address, *, family, backlog):
        if family != socket.AF_INET:
            raise OSError(errno.EAFNOSUPPORT, os.strerror(errno.EAFNOSUPPORT))
        return create_server(address, backlog=backlog)

    async def resolve_host(*_, **__):
        return results

    monkeypatch.setattr(socket, "create_server", create_ipv4_server)
    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_host)
    with pytest.raises(OSError, match="no address family of host='localhost'"):
        await listener.open_listener(asyncio.Protocol, "localhost", port, link.server_context)

    results.append((socket.AF_INET, socket.SOCK_STREAM, 0, "", (host, port)))
    server = await listener.open_listener(asyncio.Protocol, "localhost", port, link.server_context)
    with contextlib.closing(server):
        assert is_listening(link.endpoint)
