import itertools
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import SkillRegistered
from guildhall.accounting.profiles import DenyAll, MaxSkillGain, Profile
from guildhall.config import Disclosure, Endpoint
from guildhall.errors import PermissionDeniedError
from guildhall.transport.agent_handshake import receive_first_route
from guildhall.transport.tls import PeerIdentity
from guildhall.wire.agent_messages import MESSAGE_VERSION, Hello, Route
from guildhall.wire.step_messages import SessionKey, UpdateDemands
from guildhall.worker.actions import Send
from guildhall.worker.admission import ROUTE_INTERVAL_SECONDS, AgentAdmission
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


def test_preflight_receives_the_session_keys(worker):
    keys = (SessionKey(b"key", b"signature"),)
    running = next(iter(worker.sessions.by_link.values()))
    session = AgentSession("preflight", running.peer, replace(running.hello, is_preflight=True))
    [action] = worker.admission.admit_agent(session, worker.core.control, keys)
    assert action.message.session_keys == keys


@pytest.mark.parametrize("is_preflight", [False, True])
@pytest.mark.parametrize(
    ("min_member_count", "needs_confirmation", "expected_reason"),
    [(100, False, "demands min_member_count=100"), (1, True, "guildhall profile confirm")],
)
def test_only_the_preflight_fails_for_a_node_that_every_step_would_skip(
    worker, is_preflight, min_member_count, needs_confirmation, expected_reason
):
    running, control = next(iter(worker.sessions.by_link.values())), worker.core.control
    member = replace(control.members[running.peer.member_id], needs_confirmation=needs_confirmation)
    control = replace(control, members=control.members | {member.member_id: member})
    hello = replace(running.hello, is_preflight=is_preflight, min_member_count=min_member_count)
    *_, action = worker.admission.admit_agent(AgentSession("new", running.peer, hello), control)
    assert expected_reason in action.reason if is_preflight else isinstance(action.message, Route)


@pytest.mark.parametrize(
    ("disclosure", "other_minimums", "other_rules", "is_accepted"),
    [
        (Disclosure.PROTECTED, (0, 0), (), False),
        (Disclosure.PROTECTED, (0, 1), (), False),
        (Disclosure.PROTECTED, (1, 0), (), True),
        (Disclosure.PROTECTED, (9, 0), (), False),
        (Disclosure.PROTECTED, (1, 0), (DenyAll(),), False),
        (Disclosure.PROTECTED, (1, 0), (MaxSkillGain("own", is_projected=True),), False),
        (Disclosure.PROTECTED, (), (), True),
        (Disclosure.OPERATOR, (0, 0), (), False),
        (Disclosure.OPERATOR, (0, 2), (), True),
        (Disclosure.OPERATOR, (1, 0), (), True),
    ],
)
def test_preflight_counts_only_the_members_that_a_step_would_count(
    worker, disclosure, other_minimums, other_rules, is_accepted
):
    running, control = next(iter(worker.sessions.by_link.values())), worker.core.control
    members = {
        key: member if key == running.peer.member_id else replace(member, profile=Profile(1, other_rules))
        for key, member in control.members.items()
    }
    skills = {"own": SkillRegistered("own", "0" * 64, 64, labels=("no", "yes"))}
    control = replace(control, members=members, skills=control.skills | skills)
    worker.admission.demands = UpdateDemands(np.array([other_minimums] * len(members), "<u2").tobytes())
    hello = replace(running.hello, is_preflight=True, disclosure=disclosure, min_member_count=2)
    *_, action = worker.admission.admit_agent(AgentSession("new", running.peer, hello), control)
    assert isinstance(action, Send) == is_accepted


def test_admitted_agent_is_told_every_worker():
    workers = tuple(Endpoint(name=f"worker-{index}", host="localhost", port=1 + index) for index in range(4))
    admission = AgentAdmission(SessionRegistry(), workers, "digest", (), ())
    admission.update_routes({"archive": ("worker-0", "worker-1")})
    hello = Hello("digest", 1, "data", disclosure=Disclosure.MEMBERS, message_version=MESSAGE_VERSION)
    [action] = admission.admit_agent(AgentSession("link", Mock(member_id="archive"), hello), None)
    assert action.message == Route(workers[:2], all_workers=workers, message_version=MESSAGE_VERSION)


@run_async
async def test_agent_refuses_a_worker_of_an_earlier_release():
    connection = Mock(receive_message=AsyncMock(return_value=Route(())))
    with pytest.raises(PermissionDeniedError, match=r"before 0\.6\.0: the operator must upgrade"):
        await receive_first_route(connection)


def test_routes_that_keep_a_worker_are_sent_gradually_and_by_member():
    workers = tuple(Endpoint(name=f"worker-{index}", host="localhost", port=1 + index) for index in range(4))
    sessions, member_ids = SessionRegistry(), ["alder", "birch", "cedar", "maple"]
    admission = AgentAdmission(sessions, workers, "digest", (), ())
    for index, member_id in itertools.product(range(2), member_ids):
        peer = PeerIdentity(f"node-{index}", "agent", member_id, "1")
        list(sessions.add_session(AgentSession((member_id, index), peer, Mock())))
    first_routes = dict.fromkeys(member_ids, ("worker-0", "worker-1"))
    assert len(admission.update_routes(first_routes)) == 8

    def list_members(sends):
        return [send.link[0] for send in sends]

    routes = dict.fromkeys(member_ids, ("worker-0", "worker-2")) | {"maple": ("worker-2", "worker-3")}
    assert list_members(admission.update_routes(routes)) == 2 * ["maple"]
    assert list_members(admission.send_delayed_routes(0)) == 2 * ["alder"]
    assert admission.send_delayed_routes(ROUTE_INTERVAL_SECONDS) == []
    # birch has not been sent a route that it would now have to revert.
    assert admission.update_routes(routes | {"birch": first_routes["birch"]}) == []
    sends = admission.send_delayed_routes(2 * ROUTE_INTERVAL_SECONDS)
    assert list_members(sends) == 2 * ["cedar"]
    assert sends[0].message == Route((workers[0], workers[2]))
    assert admission.send_delayed_routes(60) == []
