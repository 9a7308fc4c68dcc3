import asyncio
import contextlib
import socket
import time
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
import uvloop

from guildhall.transport.connection import (
    FRAME_HEADER,
    MAX_QUEUED_MESSAGES,
    TCP_RTO_MAX_MS,
    Channel,
    Connection,
    ConnectionClosedError,
    ProtocolError,
    _tune_socket,
    encode_frame,
    open_connection,
    serve_connections,
)
from guildhall.transport.tls import create_tls_context
from guildhall.wire.protocols import AGENT_PROTOCOL, WireProtocol

TIMEOUT_SECONDS = 60


class Message(msgspec.Struct):
    data: memoryview


PROTOCOL = WireProtocol("test", 7)
CHANNEL = Channel(PROTOCOL, msgspec.msgpack.Decoder(Message), TIMEOUT_SECONDS, max_frame_bytes=4 << 20)


@contextlib.asynccontextmanager
async def accept_connections(link, channel=CHANNEL):
    """Yield a queue of the server's ends of connections."""
    connections = asyncio.Queue()

    async def handle_connection(connection):
        connections.put_nowait(connection)
        await asyncio.Future()

    async with link.run_server(serve_connections, {"api": channel}, handle_connection):
        yield connections


@contextlib.asynccontextmanager
async def connect_stream(link, channel=CHANNEL):
    """Yield the client's end as a plain stream, and the server's end."""
    async with accept_connections(link, channel) as connections:
        _, writer = await asyncio.open_connection(
            link.endpoint.host, link.endpoint.port, ssl=link.client_context
        )
        try:
            yield writer, await connections.get()
        finally:
            writer.transport.abort()


def test_queue_seconds_counts_from_the_arrival_in_the_kernel(link):
    async def run_scenario():
        async with connect_stream(link) as (writer, connection):
            await asyncio.sleep(0.2)
            start_time = time.monotonic()
            writer.write(encode_frame(Message(memoryview(b"data")), PROTOCOL))
            await connection.receive_message()
            time.sleep(0.1)
            return connection.measure_queue_seconds(), time.monotonic() - start_time

    queue_seconds, elapsed_seconds = uvloop.run(run_scenario())
    tick_seconds = 0.011
    assert 0.1 - tick_seconds <= queue_seconds <= elapsed_seconds + tick_seconds


def test_messages_arrive_in_order_across_fragments_and_a_full_queue(link):
    payloads = [bytes([index % 256]) * (index * 37) for index in range(5 * MAX_QUEUED_MESSAGES)] + [
        bytes(3 << 20)
    ]
    stream = b"".join(encode_frame(Message(memoryview(payload)), PROTOCOL) for payload in payloads)

    async def run_scenario():
        async with connect_stream(link) as (writer, connection):
            for offset in range(40):
                writer.write(stream[offset : offset + 1])
                await asyncio.sleep(0)
            writer.write(stream[40:])
            return [await connection.receive_message() for _ in payloads]

    assert [bytes(message.data) for message in uvloop.run(run_scenario())] == payloads


@pytest.mark.parametrize(
    ("part_count", "part_seconds", "expected_count"),
    [(1, 5, 0), (10, 0.001, 0), (10, 0.06, 4 * 4), (10, 0.5, 4 * 9)],
)
def test_only_frames_that_arrive_slowly_report_a_transfer(
    monkeypatch, part_count, part_seconds, expected_count
):
    now, handle_transfer, connection = time.monotonic(), Mock(), Connection({})
    monkeypatch.setattr("guildhall.transport.connection.time", Mock(monotonic=lambda: now))
    connection._channel, connection._transport = CHANNEL, Mock()
    connection.report_transfers(handle_transfer)
    frame = encode_frame(Message(memoryview(bytes(1000))), PROTOCOL)
    for _ in range(4):
        now += 1
        for index in range(part_count):
            now += part_seconds
            data = frame[index * len(frame) // part_count : (index + 1) * len(frame) // part_count]
            connection.get_buffer(len(data))[: len(data)] = data
            connection.buffer_updated(len(data))

    assert (len(connection._messages), handle_transfer.call_count) == (4, expected_count)


@pytest.mark.parametrize("option", [TCP_RTO_MAX_MS, 9999], ids=["this kernel", "earlier kernel"])
def test_both_ends_of_an_agents_link_notice_soon_that_a_partition_has_healed(link, monkeypatch, option):
    monkeypatch.setattr("guildhall.transport.connection.TCP_RTO_MAX_MS", option)
    channel = replace(CHANNEL, protocol=AGENT_PROTOCOL)

    def get_max_backoff_seconds(connection):
        get_option = connection._socket.getsockopt
        with contextlib.suppress(OSError):
            return get_option(socket.IPPROTO_TCP, option) / 1000
        assert get_option(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        # No retransmission timeout exceeds the time since the first transmission.
        return (get_option(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) or 240_000) / 2000

    async def run_scenario():
        async with accept_connections(link, channel) as connections:
            client = await open_connection(link.endpoint, link.client_context, "ledger", channel, 10)
            with contextlib.closing(client):
                return [get_max_backoff_seconds(each) for each in (client, await connections.get())]

    assert max(uvloop.run(run_scenario())) <= 3


@pytest.mark.parametrize(("is_agent_link", "expected"), [(True, b"bbr"), (False, b"reno")])
def test_agents_link_uses_a_congestion_control_that_tolerates_random_loss(is_agent_link, expected):
    if "bbr" not in Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control").read_text().split():
        pytest.skip("this host does not offer BBR")
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket() as client:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        # Between equal addresses, every link uses Reno.
        client.bind(("127.0.0.2", 0))
        client.connect(server.getsockname())
        _tune_socket(client, is_agent_link=is_agent_link)
        assert client.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0") == expected


def test_receive_buffer_follows_the_received_bytes_and_is_released_between_frames():
    connection = Connection({})
    connection._channel = replace(CHANNEL, max_frame_bytes=1 << 30)
    connection._transport = Mock()

    def receive_bytes(data):
        connection.get_buffer(len(data))[: len(data)] = data
        connection.buffer_updated(len(data))

    receive_bytes(encode_frame(Message(memoryview(bytes(1 << 16))), PROTOCOL))
    assert len(connection.get_buffer(1)) < 1024
    receive_bytes(FRAME_HEADER.pack(PROTOCOL.version, 1 << 30))
    receive_bytes(bytes(4096))
    assert len(connection.get_buffer(1)) < 2 << 20


@pytest.mark.parametrize(
    ("frame", "expected_message"),
    [
        (FRAME_HEADER.pack(PROTOCOL.version + 1, 0), "protocol_version=8; expected 7 on the test link"),
        (FRAME_HEADER.pack(PROTOCOL.version, 5 << 20), "exceeds max_frame_bytes="),
        (FRAME_HEADER.pack(PROTOCOL.version, 1) + b"\x01", "malformed message"),
    ],
)
def test_invalid_frame_closes_the_connection_after_earlier_messages(link, frame, expected_message):
    async def run_scenario():
        async with connect_stream(link) as (writer, connection):
            writer.write(encode_frame(Message(memoryview(b"valid")), PROTOCOL) + frame)
            assert (await connection.receive_message()).data == b"valid"
            with pytest.raises(ProtocolError, match=expected_message):
                await connection.receive_message()

    uvloop.run(run_scenario())


def test_peer_without_heartbeats_times_out(link):
    async def run_scenario():
        async with connect_stream(link, replace(CHANNEL, idle_timeout_seconds=0.1)) as (_, connection):
            with pytest.raises(ConnectionClosedError, match="no data within idle_timeout_seconds"):
                await connection.receive_message()

    uvloop.run(run_scenario())


def test_heartbeats_keep_an_idle_connection_open(link):
    channel = replace(CHANNEL, idle_timeout_seconds=0.2)

    async def run_scenario():
        async with accept_connections(link, channel) as connections:
            client = await open_connection(
                link.endpoint, link.client_context, "ledger", channel, TIMEOUT_SECONDS
            )
            server = await connections.get()
            await asyncio.sleep(4 * channel.idle_timeout_seconds)
            assert server.peer.name == "client"
            for sender, receiver in (client, server), (server, client):
                sender.send_message(message := Message(memoryview(b"data")))
                assert await receiver.receive_message() == message

    uvloop.run(run_scenario())


def test_unsent_output_is_bounded(link):
    async def run_scenario():
        async with connect_stream(link, replace(CHANNEL, max_buffered_bytes=1 << 20)) as (_, connection):
            for _ in range(64):
                connection.send_message(Message(memoryview(bytes(1 << 20))))
                await asyncio.sleep(0)
            with pytest.raises(ConnectionClosedError, match="exceeds max_buffered_bytes"):
                await connection.receive_message()

    uvloop.run(run_scenario())


def test_unexpected_roles_and_authorities_are_refused(link):
    agent_tls, _ = link.certificates.create_agent_tls("member", "node")
    contexts = [link.create_client_context("other", "worker"), create_tls_context(agent_tls, is_server=False)]

    async def receive_first_message(context, peer_role):
        connection = await open_connection(link.endpoint, context, peer_role, CHANNEL, TIMEOUT_SECONDS)
        await connection.receive_message()

    async def run_scenario():
        async with accept_connections(link) as connections:
            for context in contexts:
                with pytest.raises(ConnectionClosedError):
                    await receive_first_message(context, "ledger")
            assert connections.empty()
            with pytest.raises(ProtocolError, match="role='ledger' is not one of"):
                await receive_first_message(link.client_context, "worker")

    uvloop.run(run_scenario())


def test_handshake_that_outlasts_the_server_is_closed(link):
    async def run_scenario():
        async with accept_connections(link):
            reader, writer = await asyncio.open_connection(link.endpoint.host, link.endpoint.port)
            # Connections are accepted in order, so the server has then accepted the plain one.
            later = await open_connection(
                link.endpoint, link.client_context, "ledger", CHANNEL, TIMEOUT_SECONDS
            )
            later.close()
        with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
            await writer.start_tls(link.client_context, server_hostname=link.endpoint.host)
            await asyncio.wait_for(reader.read(), TIMEOUT_SECONDS / 2)
            assert reader.at_eof()

    uvloop.run(run_scenario())
