"""Two agents that connect to one worker as the same node."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import NodeDataChanged
from guildhall.wire.agent_messages import Ping
from guildhall.worker.actions import Reject, Send
from guildhall.worker.duplicates import CONTEST_SECONDS, PING_TIMEOUT_SECONDS
from guildhall.worker.sessions import AgentSession
from tests.support.worker import MEMBER_IDS, NODE_IDS, WorkerHarness

ORIGINAL_LINK = MEMBER_IDS[0], NODE_IDS[0]


@pytest.fixture
def worker():
    return WorkerHarness()


def connect_copy(worker, link, now, dataset_digest="data", answers_pings=True):
    """Return the link that the worker rejects."""
    original = next(
        each
        for each in worker.sessions.by_link.values()
        if each.peer.name == NODE_IDS[0] and each.peer.member_id == MEMBER_IDS[0]
    )
    session = AgentSession(link, original.peer, replace(original.hello, dataset_digest=dataset_digest))
    actions = worker.admission.admit_agent(session, worker.core.control, now=now)
    for action in actions:
        if isinstance(action, Send) and isinstance(action.message, Ping) and answers_pings:
            worker.sessions.record_pong(worker.sessions.by_link[action.link], now, now + 0.1)
    (rejection,) = (action for action in actions if isinstance(action, Reject))
    assert "another agent" in rejection.reason
    return rejection.link


def test_agent_with_the_recorded_data_keeps_its_session_while_it_answers(worker):
    assert {connect_copy(worker, "copy", now, "other data") for now in range(100, 200, 4)} == {"copy"}


def test_silent_agent_is_replaced_after_the_ping_timeout(worker):
    times = 100, 100 + PING_TIMEOUT_SECONDS / 2, 100 + PING_TIMEOUT_SECONDS

    rejected_links = [connect_copy(worker, "new", now, "other data", answers_pings=False) for now in times]

    assert rejected_links == ["new", "new", ORIGINAL_LINK]
    # Until the ledger records its data, the new agent has no precedence.
    assert connect_copy(worker, "returned", 103) == "new"


def test_agent_without_samples_has_no_precedence(worker):
    original = worker.sessions.by_link[ORIGINAL_LINK]
    hello, original.hello = original.hello, replace(original.hello, sample_count=0, dataset_digest="empty")
    worker.append_change(NodeDataChanged(*ORIGINAL_LINK, 0, "empty"))

    worker.admission.admit_agent(AgentSession("copy", original.peer, hello), worker.core.control)

    assert "copy" in worker.sessions.by_link


def test_reconnection_replaces_the_previous_session_at_once(worker):
    assert connect_copy(worker, "second", 100, answers_pings=False) == ORIGINAL_LINK
    assert connect_copy(worker, "third", 100 + CONTEST_SECONDS, answers_pings=False) == "second"


def test_exact_copies_stop_replacing_each_other(worker):
    assert connect_copy(worker, "copy", 100) == ORIGINAL_LINK
    assert {connect_copy(worker, "original", now) for now in range(101, 200, 4)} == {"original"}
