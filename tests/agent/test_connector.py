import asyncio

import pytest

from guildhall.agent import connector
from guildhall.config import Endpoint
from guildhall.errors import UnavailableError
from guildhall.testing.simulator.loop import Scheduler, VirtualLoop
from tests.support.coroutines import run_async
from tests.support.waiting import wait_until_async

SEED, FIRST, SECOND = (
    Endpoint(name=f"worker-{index}", host="127.0.0.1", port=index + 1) for index in range(3)
)


def test_agent_follows_its_route_and_returns_to_a_seed_when_the_route_is_lost(monkeypatch):
    for name in ("MIN_RETRY_SECONDS", "MAX_RETRY_SECONDS", "DRAIN_SECONDS"):
        monkeypatch.setattr(connector, name, 0.01)
    live_workers, route, connected_workers = {SEED, FIRST, SECOND}, [FIRST, SECOND], set()

    async def serve_worker(endpoint):
        if endpoint in live_workers:
            agent.set_route(endpoint, tuple(route))
            connected_workers.add(endpoint)
        try:
            while endpoint in live_workers:
                await asyncio.sleep(0.001)
        finally:
            connected_workers.discard(endpoint)
        raise UnavailableError(f"{endpoint.name} is down")

    async def wait_for_route():
        async with asyncio.timeout(30):
            while connected_workers != set(route):
                await asyncio.sleep(0.001)
        return set(connected_workers)

    async def run_scenario():
        task = asyncio.create_task(agent.run())
        assert await wait_for_route() == {FIRST, SECOND}
        live_workers.difference_update(route)
        route[:] = [SEED]
        assert await wait_for_route() == {SEED}
        task.cancel()

    agent = connector.Connector([SEED], serve_worker)
    asyncio.run(run_scenario())


@run_async
async def test_agent_leaves_workers_that_do_not_know_its_route(monkeypatch):
    for name in ("SEARCH_INTERVAL_SECONDS", "DRAIN_SECONDS"):
        monkeypatch.setattr(connector, name, 0.01, raising=False)
    choices, connected_workers = iter([SEED, FIRST, SECOND]), set()
    monkeypatch.setattr(connector.random, "choice", lambda _: next(choices))

    async def serve_worker(endpoint):
        connected_workers.add(endpoint)
        agent.set_route(endpoint, (SECOND,) if endpoint == SECOND else ())
        try:
            await asyncio.Future()
        finally:
            connected_workers.remove(endpoint)

    agent = connector.Connector([SEED, FIRST, SECOND], serve_worker)
    task = asyncio.create_task(agent.run())
    await wait_until_async(lambda: connected_workers == {SECOND}, timeout_seconds=30)
    task.cancel()


@pytest.mark.parametrize(("outage_seconds", "max_delay_seconds"), [(1, 0.26), (10, 1.26), (600, 4.01)])
def test_delay_after_an_outage_is_a_fraction_of_it(outage_seconds, max_delay_seconds):
    scheduler, connect_times = Scheduler(seed=0), []

    async def serve_worker(_):
        if scheduler.now < outage_seconds:
            raise UnavailableError("the worker is down")
        connect_times.append(scheduler.now)
        await asyncio.Future()

    process = VirtualLoop("agents", scheduler)
    for _ in range(20):
        process.start_main(connector.Connector([SEED], serve_worker).run)
    scheduler.advance_time(outage_seconds + max_delay_seconds)
    process.kill_process()

    assert len(connect_times) == 20


def test_agent_with_one_worker_dials_the_other_about_once_a_second():
    scheduler, attempt_times = Scheduler(seed=0), []

    async def serve_worker(endpoint):
        if endpoint == SECOND:
            attempt_times.append(scheduler.now)
            raise UnavailableError("the worker is down")
        agent.set_route(endpoint, (FIRST, SECOND))
        await asyncio.Future()

    agent, process = connector.Connector([FIRST], serve_worker), VirtualLoop("agent", scheduler)
    process.start_main(agent.run)
    scheduler.advance_time(4)
    process.kill_process()

    assert 4 <= len(attempt_times) <= 9
