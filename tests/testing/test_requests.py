import asyncio
from types import SimpleNamespace

import pytest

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
from guildhall.testing.workload.spec import Traffic, Workload
from tests.support.coroutines import run_async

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
    admin = SimpleNamespace(api_urls=("https://localhost",), token_files={}, ca_file=None)
    async with asyncio.timeout(60), RecordingSession(admin, tmp_path / "history") as session:
        await traffic.TrafficGenerator(Workload(traffic=Traffic(edits_per_second=0)), session).generate_load(
            stop
        )
    outcomes = list_outcomes(read_json_lines(tmp_path / "history", Operation))
    assert outcomes
    assert not any(outcome.is_final for outcome in outcomes)
