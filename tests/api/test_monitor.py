"""The pause reason that an API server reports while replicas do not answer or accept no steps."""

import asyncio
from types import SimpleNamespace

import pytest

from guildhall.api import monitor
from guildhall.config.cluster import ConfigurationTracker
from tests.api.test_delayed_writes import create_api
from tests.support.coroutines import run_async
from tests.support.etcd_simulation import create_topology

ANSWER = SimpleNamespace(pause_reason=None)
OUTAGE_REASON = "no majority of the replicas answers; ledger-1: unreachable; ledger-2: unreachable"
REFUSAL = SimpleNamespace(pause_reason="stalled write")
REFUSAL_REASON = "ledger-1: stalled write; ledger-2: stalled write"


@pytest.mark.parametrize(
    ("fault", "answer_count", "steps_per_poll", "poll_count", "expected"),
    [
        (fault, *case)
        for fault, reason in ((None, OUTAGE_REASON), (REFUSAL, REFUSAL_REASON))
        for case in ((1, 0, 5, reason), (1, 0, 3, None), (1, 1, 5, None), (2, 0, 5, None))
    ],
)
@run_async
async def test_stalled_head_without_a_majority_of_replicas_is_a_pause(
    monkeypatch, fault, answer_count, steps_per_poll, poll_count, expected
):
    view = SimpleNamespace(
        head=SimpleNamespace(model_version=0), leader_status=SimpleNamespace(pause_reason=None)
    )
    clock = SimpleNamespace(seconds=0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(monitor, "time", clock)
    monkeypatch.setattr(monitor, "POLL_INTERVAL_SECONDS", 0)

    async def get_statuses():
        if clock.seconds == poll_count:
            raise asyncio.CancelledError
        clock.seconds += 1
        view.head.model_version += steps_per_poll
        return {f"ledger-{index}": ANSWER if index < answer_count else fault for index in range(3)}

    ledger = SimpleNamespace(
        replicas=SimpleNamespace(get_statuses=get_statuses), metadata=SimpleNamespace(latest_view=view)
    )
    cluster_monitor = monitor.ClusterMonitor(
        ledger, ConfigurationTracker(create_topology(3, [f"ledger-{index}" for index in range(3)]))
    )
    with pytest.raises(asyncio.CancelledError):
        await cluster_monitor.poll_replicas()
    assert cluster_monitor.get_pause_reason(view) == expected


@run_async
async def test_status_has_the_pause_reason_of_the_monitor(monkeypatch):
    monkeypatch.setattr(monitor.ClusterMonitor, "get_pause_reason", lambda self, view: OUTAGE_REASON)
    api = await create_api()
    headers = {"Authorization": f"Bearer {await api.issue_token('operator')}"}
    assert (await api.http.get("/v1/status", headers=headers)).json()["pause_reason"] == OUTAGE_REASON
