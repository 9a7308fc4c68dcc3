import asyncio
import contextlib
import threading
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.agent import service
from guildhall.agent.config_file import ConfigChangedError
from guildhall.config import Endpoint
from guildhall.data.sources import DatasetChangedError
from guildhall.system.computation_runner import ComputationRunner
from guildhall.system.exception_groups import raise_first_error
from guildhall.transport.agent_handshake import AGENT_CHANNEL
from guildhall.transport.connection import Connection, encode_frame
from guildhall.wire.agent_messages import (
    ForwardReply,
    ForwardRequest,
    Hello,
    Ping,
    Route,
    VisitIdentity,
    VisitKey,
)
from tests.support.coroutines import run_async

EMPTY = memoryview(b"")
REQUEST = ForwardRequest(VisitKey(VisitIdentity(0, 0), 0), 0, 0, 0, 0, 1, ClaimedProfile(), EMPTY)
COMPUTATION_SECONDS = 0.02
QUEUE_SECONDS = 3.0
inline_and_threaded = pytest.mark.parametrize("estimated_seconds", [0.0, 1.0])


def compute_reply(request):
    time.sleep(COMPUTATION_SECONDS)
    return ForwardReply(request.visit, EMPTY, EMPTY, EMPTY, None)


async def serve_request(
    monkeypatch,
    estimated_seconds,
    run_request,
    check_consent,
    intercept_reply,
    unwrap_errors=raise_first_error,
):
    """Return the agent's first reply to REQUEST, or raise the error that ends its service."""
    connection = Connection({})
    connection._channel = AGENT_CHANNEL
    reply = asyncio.get_running_loop().create_future()
    connection.send_message, connection.close = reply.set_result, Mock()
    connection.measure_queue_seconds = lambda: QUEUE_SECONDS

    def receive_request():
        frame = encode_frame(REQUEST, AGENT_CHANNEL.protocol)
        connection.get_buffer(len(frame))[: len(frame)] = frame
        connection.buffer_updated(len(frame))

    async def connect_to_worker(*_):
        asyncio.get_running_loop().call_soon(receive_request)
        return connection

    monkeypatch.setattr(service, "connect_to_worker", connect_to_worker)
    monkeypatch.setattr(service, "receive_first_route", AsyncMock(return_value=Route(())))
    config = Mock(
        workers=(Endpoint(name="worker-0", host="localhost", port=1),), data_directory=Path("absent")
    )
    runner = SimpleNamespace(
        hello=Hello("", 1, ""), estimate_seconds=lambda _: estimated_seconds, run_request=run_request
    )
    agent = service.AgentService(config, runner, ComputationRunner(), check_consent, intercept_reply)
    task = asyncio.create_task(agent.run())
    await asyncio.wait([task, reply], timeout=30, return_when=asyncio.FIRST_COMPLETED)
    if reply.done():
        task.cancel()
        return reply.result()
    with unwrap_errors():
        return task.result()


@run_async
async def test_request_after_one_that_blocked_the_event_loop_runs_on_the_thread(monkeypatch):
    """The estimate of a request does not cover a slow disk, and a blocked agent answers no ping."""
    thread_names, send_reply = [], service.AgentService._send_reply
    monkeypatch.setattr(service, "MAX_BLOCKING_SECONDS", COMPUTATION_SECONDS / 2)

    def record_thread(request):
        thread_names.append(threading.current_thread().name)
        return compute_reply(request)

    def repeat_request(agent, connection, *arguments):
        if len(thread_names) > 1:
            return send_reply(agent, connection, *arguments)
        body = memoryview(msgspec.msgpack.encode(REQUEST))
        return asyncio.get_running_loop().call_soon(connection._enqueue_message, body)

    monkeypatch.setattr(service.AgentService, "_send_reply", repeat_request)
    await serve_request(monkeypatch, 0.0, record_thread, Mock(), None)

    assert [name.startswith("computation") for name in thread_names] == [False, True]


@inline_and_threaded
@run_async
async def test_busy_seconds_covers_queueing_and_work_but_no_later_delay(monkeypatch, estimated_seconds):
    elapsed_seconds = []
    start_time = time.monotonic()

    def delay_reply(request, reply, send_message):
        elapsed_seconds.append(time.monotonic() - start_time)
        asyncio.get_running_loop().call_later(0.2, send_message, reply)

    reply = await serve_request(monkeypatch, estimated_seconds, compute_reply, Mock(), delay_reply)

    assert COMPUTATION_SECONDS <= reply.busy_seconds - QUEUE_SECONDS <= elapsed_seconds[0]


@inline_and_threaded
@run_async
async def test_reply_is_withheld_if_the_configuration_changes_before_it_is_sent(
    monkeypatch, estimated_seconds
):
    check_consent = Mock()

    def change_configuration(request, reply, send_message):
        check_consent.side_effect = ConfigChangedError
        asyncio.get_running_loop().call_soon(send_message, reply)

    with pytest.raises(ConfigChangedError):
        await serve_request(
            monkeypatch, estimated_seconds, compute_reply, check_consent, change_configuration
        )


@inline_and_threaded
@run_async
async def test_changed_dataset_ends_the_service(monkeypatch, estimated_seconds):
    with pytest.raises(DatasetChangedError):
        await serve_request(
            monkeypatch, estimated_seconds, Mock(side_effect=DatasetChangedError), Mock(), None
        )


@run_async
async def test_request_behind_the_ping_that_finds_a_saved_configuration_raises_no_other_error(monkeypatch):
    """After a pause, the connection has both messages, and receives the second while the service ends."""
    requests = iter([Ping(0.0), REQUEST])

    async def receive_request(_):
        await asyncio.sleep(0)
        return next(requests, None) or await asyncio.Event().wait()

    monkeypatch.setattr(service, "receive_request", receive_request)
    monkeypatch.setattr(Connection, "offer_messages", Mock())
    check_consent = Mock(side_effect=ConfigChangedError)
    with pytest.raises(ExceptionGroup) as raised:
        await serve_request(monkeypatch, 1.0, compute_reply, check_consent, None, contextlib.nullcontext)
    assert raised.value.split(ConfigChangedError)[1] is None
