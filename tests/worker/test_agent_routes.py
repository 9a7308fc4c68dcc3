from msgspec.structs import replace

from guildhall.formats.wire.agent_messages import Route
from guildhall.formats.wire.step_messages import SessionKey
from guildhall.worker.core import ROUTE_EXPIRY_SECONDS
from guildhall.worker.sessions import AgentSession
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
