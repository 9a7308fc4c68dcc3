import pytest
from guildhall.worker.latency import LatencyTracker

from guildhall.formats.wire.agent_messages import ForwardReply, Hello, VisitFailed, VisitIdentity, VisitKey
from guildhall.transport.tls import PeerIdentity
from guildhall.worker.sessions import AgentSession, SessionRegistry

VISIT = VisitKey(VisitIdentity(1, 0, "0"), 0)


def create_tracker(latency_seconds):
    latency = LatencyTracker(1.0, 10.0)
    for index in range(100):
        latency.record_latency(f"member-{index}", latency_seconds)
    latency.update_typical_latency()
    return latency


def create_pending_session(latency):
    """Return a registry, and a session whose request was sent at time 0."""
    peer = PeerIdentity("node", "agent", "member-0", "serial")
    registry = SessionRegistry("worker-0", latency)
    session = AgentSession("link", peer, Hello("model", 1, "data"))
    list(registry.add_session(session))
    session.expect_reply(VISIT, ForwardReply, 0)
    return registry, session


def is_timed_out(registry, session, now):
    return registry.is_timed_out(session, session.get_waiting_seconds(VISIT, now), now)


def test_request_fails_before_its_deadline_only_if_a_ping_is_unanswered_too():
    registry, session = create_pending_session(create_tracker(0.5))
    session.send_ping(0.7)
    assert [is_timed_out(registry, session, now) for now in (1.05, 1.15)] == [False, True]

    registry.record_pong(session, 0.2)

    assert [is_timed_out(registry, session, now) for now in (1.95, 2.05)] == [False, True]


@pytest.mark.parametrize(("latency", "timeout"), [(create_tracker(0.01), 1), (LatencyTracker(1.0, 10.0), 10)])
def test_silent_node_has_the_minimum_deadline_or_in_the_first_step_the_maximum(latency, timeout):
    registry, session = create_pending_session(latency)

    session.send_ping(0.02)

    assert [is_timed_out(registry, session, timeout + offset) for offset in (-0.05, 0.05)] == [False, True]


def test_node_that_timed_out_returns_only_after_a_ping_within_the_minimum_deadline():
    registry, session = create_pending_session(create_tracker(0.5))
    registry.record_timeout(session, 1.1)

    registry.accept_reply(session, VisitFailed(VISIT), 1.5)
    registry.record_pong(session, 1.5)
    assert session.is_excluded

    registry.record_pong(session, 0.8)
    assert (session.is_excluded, session.delay_seconds) == (False, 0.8)


def test_node_is_excluded_by_its_second_slow_ping():
    registry, session = create_pending_session(create_tracker(0.5))
    registry.record_pong(session, 1.2)
    assert (session.is_excluded, session.delay_seconds) == (False, 1.2)

    registry.record_pong(session, 1.2)

    assert session.is_excluded


def test_replies_that_a_pause_delayed_do_not_disable_hedging():
    latency = create_tracker(0.02)

    for index in range(20):
        latency.record_latency(f"member-{index}", 6.0)
    latency.update_typical_latency()

    assert latency.get_hedge_delay("member-0") < 0.2


def test_visit_serials_differ_between_workers():
    registries = [SessionRegistry(name, LatencyTracker(1.0, 10.0)) for name in ("worker-1", "worker-11")]

    serials = {next(registry.visit_serials) for registry in registries for _ in range(20)}

    assert len(serials) == 40
