import asyncio
from collections import defaultdict
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from guildhall.accounting.entries import decode_entries
from guildhall.agent import connector as connector_module
from guildhall.agent import visits
from guildhall.agent.connector import Connector
from guildhall.config import Endpoint
from guildhall.errors import UnavailableError
from guildhall.formats.wire.agent_messages import Hello, Route
from guildhall.formats.wire.step_messages import SessionKey
from guildhall.testing.simulator import agent as simulated_agent
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.network import Partition
from guildhall.transport.tls import PeerIdentity
from guildhall.worker.actions import Reject, Send
from guildhall.worker.admission import AgentAdmission
from guildhall.worker.core import ROUTE_EXPIRY_SECONDS
from guildhall.worker.sessions import AgentSession, SessionRegistry
from tests.support.coroutines import run_async
from tests.support.worker import ARCHIVE_LINKS


def test_worker_without_a_leader_withdraws_its_routes_once(worker):
    worker.admission.update_routes({"archive": ("worker-0",)})
    worker.advance_time(1)
    worker.core.leader_link = None
    worker.actions.clear()
    worker.advance_time(ROUTE_EXPIRY_SECONDS - 1)
    assert worker.list_actions(Route) == []
    worker.advance_time(2 * ROUTE_EXPIRY_SECONDS)
    assert [action.message for action in worker.list_actions(Route)] == [Route(())] * len(ARCHIVE_LINKS)


def test_agents_before_0_4_0_learn_every_worker_but_dial_only_their_route(monkeypatch):
    def record_connection(connector, endpoint):
        dialed_workers[connector].add(endpoint)
        return run_connection(connector, endpoint)

    dialed_workers, run_connection = defaultdict(set), Connector._run_connection
    monkeypatch.setattr(Connector, "_run_connection", record_connection)
    monkeypatch.setattr(visits, "Hello", lambda *values, precise_output, **fields: Hello(*values, **fields))
    monkeypatch.setattr(
        simulated_agent, "Connector", lambda workers, serve_worker: Connector(workers[:1], serve_worker)
    )
    shape = ClusterShape(worker_count=5, nodes_per_member=1, client_count=0, min_step_interval_seconds=1)
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= 3, 30)
    assert len(dialed_workers) == shape.member_count
    for connector, workers in dialed_workers.items():
        assert len(workers) < len(connector._known_workers) == shape.worker_count


def test_agents_before_0_4_0_leave_a_worker_that_no_leader_reaches(monkeypatch):
    def has_complete_step():
        return any(not decode_entries(each.entries)["reason"].any() for each in cluster.checker.records[-1:])

    monkeypatch.setattr(Connector, "_search_route", AsyncMock())
    monkeypatch.setattr(visits, "Hello", lambda *values, precise_output, **fields: Hello(*values, **fields))
    shape = ClusterShape(member_count=6, nodes_per_member=1, client_count=0, min_step_interval_seconds=1)
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        leaders = frozenset(cluster.list_hosts("orchestrator"))
        cluster.network.add_partition(Partition(leaders, frozenset({"worker-0"})), 1000)
        assert not cluster.scheduler.run_until(has_complete_step, 15)
        assert cluster.scheduler.run_until(has_complete_step, 45)


def test_preflight_receives_the_session_keys(worker):
    keys = (SessionKey(b"key", b"signature"),)
    running = next(iter(worker.sessions.by_link.values()))
    session = AgentSession("preflight", running.peer, replace(running.hello, is_preflight=True))
    [action] = worker.admission.admit_agent(session, worker.core.control, keys)
    assert action.message.session_keys == keys


def test_preflight_before_0_4_0_fails_while_the_agent_of_its_node_is_refused(worker):
    running = next(iter(worker.sessions.by_link.values()))
    hello = replace(running.hello, precise_output=(), supports_noise=False, discloses_to_members=False)

    def admit_agent(**fields):
        session = AgentSession("new", running.peer, replace(hello, **fields))
        return worker.admission.admit_agent(session, worker.core.control)[-1]

    assert isinstance(admit_agent(is_preflight=True), Send)
    assert isinstance(admit_agent(), Reject)
    assert "upgrade Guildhall on the node" in admit_agent(is_preflight=True).reason
    assert isinstance(admit_agent(is_preflight=True, precise_output=(1.0,)), Send)
    assert isinstance(admit_agent(discloses_to_members=True), Send)
    assert isinstance(admit_agent(is_preflight=True), Send)


def test_admitted_agent_is_told_every_worker():
    workers = tuple(Endpoint(name=f"worker-{index}", host="localhost", port=1 + index) for index in range(4))
    admission = AgentAdmission(SessionRegistry(), workers, "digest", (), ())
    admission.update_routes({"archive": ("worker-0", "worker-1")})
    hello = Hello("digest", 1, "data", discloses_to_members=True, precise_output=(1.0,))
    [action] = admission.admit_agent(AgentSession("link", Mock(member_id="archive"), hello), None)
    assert action.message == Route(workers[:2], all_workers=workers)


@pytest.mark.parametrize("has_route_at_admission", [False, True])
@run_async
async def test_agent_before_0_4_0_finds_a_worker_outside_its_route(monkeypatch, has_route_at_admission):
    """Like such an agent, serve_worker ignores all_workers. worker-0 and worker-1 retire after the routes."""
    monkeypatch.setattr(connector_module, "MIN_RETRY_SECONDS", 0)
    workers = tuple(Endpoint(name=f"worker-{index}", host="localhost", port=1 + index) for index in range(3))
    admission = AgentAdmission(SessionRegistry(), workers, "digest", (), ())
    routes = {"archive": ("worker-0", "worker-1")}
    admission.update_routes(routes if has_route_at_admission else {})
    peer = PeerIdentity("node", "agent", "archive", "1")
    session = AgentSession("link", peer, Hello("digest", 1, "data", discloses_to_members=True))
    sends = [*admission.admit_agent(session, None), *admission.update_routes(routes)]
    assert sends[-1].message.workers == workers[:2]
    assert admission.update_routes({"archive": ("worker-0",)}) == [Send("link", Route(workers[:1]))]
    is_found = asyncio.Event()

    async def serve_worker(endpoint):
        while sends:
            send = sends.pop(0)
            for route in filter(None, (send.preceding_message, send.message)):
                connector.set_route(endpoint, route.workers)
        if endpoint == workers[2]:
            is_found.set()
        raise UnavailableError("the worker is retired")

    connector = Connector(workers[:2], serve_worker)
    task = asyncio.create_task(connector.run())
    await asyncio.wait_for(is_found.wait(), 20)
    task.cancel()
