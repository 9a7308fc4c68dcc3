import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from guildhall.testing.checks.requests import find_request_shortfalls
from guildhall.testing.recording import traffic
from guildhall.testing.recording.history import (
    FaultRecord,
    Operation,
    Request,
    list_outcomes,
    read_json_lines,
)
from guildhall.testing.recording.session import RecordingSession
from guildhall.testing.workload.spec import Service, Traffic, Workload
from tests.support.coroutines import run_async
from tests.support.scenarios import list_unexpected_failures

FAILED_READ = Operation(
    request_id=0,
    request=Request("balance", "alder"),
    server="",
    scheduled_time=100,
    invocation_time=100,
    response_time=115,
    status_code=0,
)


def list_shortfalls(operations=(), faults=(), client_utilization=0.2):
    evidence = SimpleNamespace(
        operations=operations,
        faults=faults,
        interval=SimpleNamespace(client_utilization=client_utilization),
        ledger=SimpleNamespace(nodes=[("alder", "alder-node")]),
    )
    return list(find_request_shortfalls(evidence))


@pytest.mark.parametrize(
    ("target", "start_time", "is_valid"),
    [
        ("ledger-0", 90, True),
        ("api-1", 110, True),
        ("ledger-0", 80, False),
        ("ledger-0", 116, False),
        ("worker-0", 100, False),
        ("alder-node", 100, False),
    ],
)
def test_failed_request_needs_a_fault_that_explains_it(target, start_time, is_valid):
    fault = FaultRecord(kind="kill", targets=(target,), start_time=start_time, end_time=start_time + 10)
    assert (not list_shortfalls([FAILED_READ], [fault])) == is_valid


def create_fault(*targets, kind="kill", start_time=90, end_time=120):
    return FaultRecord(kind=kind, targets=targets, start_time=start_time, end_time=end_time)


@pytest.mark.parametrize(
    ("replica_count", "faults", "is_excused"),
    [
        (3, [], False),
        (3, [create_fault("api-0"), create_fault("api-0", start_time=110)], False),
        (3, [create_fault("api-0", "ledger-0", "worker-0", "worker-1", "orchestrator-0")], False),
        (3, [create_fault("api-0"), create_fault("api-1")], True),
        (3, [create_fault("ledger-0", "ledger-1")], True),
        (5, [create_fault("ledger-0", "ledger-1")], False),
        (5, [create_fault("ledger-0", "ledger-1", "ledger-2")], True),
        # The request lasts from 100 to 115, and a process has 5 s to recover.
        (3, [create_fault("api-0", "api-1", end_time=95)], True),
        (3, [create_fault("api-0", "api-1", end_time=94)], False),
        (3, [create_fault("api-0", "api-1", start_time=116)], False),
        (3, [create_fault("ledger-0", end_time=91), create_fault("ledger-1")], False),
        (3, [create_fault("ledger-0", kind="old_disk ledger", end_time=91), create_fault("ledger-1")], True),
        (
            3,
            [
                create_fault("ledger-0", kind="old_disk ledger", end_time=91),
                create_fault("ledger-1", start_time=92),
            ],
            False,
        ),
    ],
)
def test_fault_test_excuses_a_request_only_without_an_api_server_or_a_majority(
    replica_count, faults, is_excused
):
    answered_read = replace(FAILED_READ, request_id=1, server="api-0", status_code=200)
    workload = Workload(service=Service(replica_count=replica_count))
    evidence = SimpleNamespace(workload=workload, operations=[FAILED_READ, answered_read], faults=faults)

    assert list_unexpected_failures(evidence) == ([] if is_excused else [FAILED_READ])


def test_saturated_client_is_reported():
    assert not list_shortfalls()
    assert "saturated at 97%" in list_shortfalls(client_utilization=0.97)[0]


@run_async
async def test_drain_ends_and_records_unanswered_requests(tmp_path, monkeypatch):
    async def withhold_response(*_):
        stop.set()
        await asyncio.Future()

    stop = asyncio.Event()
    monkeypatch.setattr(traffic, "DRAIN_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(traffic, "READ_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(RecordingSession, "_exchange_messages", withhold_response)
    admin = SimpleNamespace(api_urls=("https://localhost",), token_files={}, ca_file=None, key_directories=())
    async with asyncio.timeout(60), RecordingSession(admin, tmp_path / "history") as session:
        await traffic.TrafficGenerator(Workload(traffic=Traffic(edits_per_second=0)), session).generate_load(
            stop
        )
    outcomes = list_outcomes(read_json_lines(tmp_path / "history", Operation))
    assert outcomes
    assert not any(outcome.is_final for outcome in outcomes)


@run_async
async def test_requests_avoid_a_server_for_as_long_as_it_is_silent(tmp_path, monkeypatch):
    async def exchange_messages(_, operation, __):
        servers.append(operation.server)
        if operation.server == "https://paused":
            await has_resumed.wait()
        return replace(operation, status_code=200)

    async def list_used_servers():
        servers.clear()
        for _ in range(4):
            await session.send_request(Request("status", "alder"))
        return list(servers)

    servers, has_resumed, urls = [], asyncio.Event(), ("https://paused", "https://running")
    monkeypatch.setattr(RecordingSession, "_exchange_messages", exchange_messages)
    monkeypatch.setattr("guildhall.testing.recording.session.SERVER_EXCLUSION_SECONDS", 0)
    admin = SimpleNamespace(api_urls=urls, token_files={}, ca_file=None, key_directories=())
    async with asyncio.timeout(60), RecordingSession(admin, tmp_path / "history") as session:
        assert (await list_used_servers()).count("https://paused") == 1
        has_resumed.set()
        await asyncio.sleep(0)
        assert set(await list_used_servers()) == set(urls)
