import pytest

from guildhall.ledger.training.leadership import Leader, LeaderStatus
from guildhall.orchestrator.election import CutOffDetector, Election, IsolatedError, OutageTimer

OTHER_LEADER = Leader(4, "other", heartbeat_revision=10)
OWN_LEADER = Leader(4, "self", heartbeat_revision=10)


def find_takeover_time(election, leader, has_workers=True):
    return next(
        now for now in range(100) if election.observe_leader(leader, now, now, has_workers=has_workers)
    )


@pytest.mark.parametrize(
    ("leader", "has_workers", "expected_time"),
    [
        (Leader(0), False, 0),
        (OWN_LEADER, True, 0),
        (OTHER_LEADER, True, 10),
        (OTHER_LEADER, False, 30),
        (OWN_LEADER, False, 30),
    ],
)
def test_takeover_time_without_heartbeats(leader, has_workers, expected_time):
    assert find_takeover_time(Election("self", 10), leader, has_workers) == expected_time


def test_orchestrator_that_yielded_waits_longer_than_a_standby():
    election = Election("self", 10)
    election.record_yield(OWN_LEADER.epoch)

    assert find_takeover_time(election, OWN_LEADER) == 30


def test_heartbeats_prevent_a_takeover():
    election = Election("self", 1)

    assert not any(
        election.observe_leader(Leader(4, "other", now), now, now, has_workers=True)
        for now in range(0, 50, 5)
    )


def test_leader_that_most_workers_have_lost_needs_a_recent_heartbeat():
    def list_decisions(get_revision):
        election = Election("self", 10)
        leaders = ((now, Leader(4, "other", get_revision(now))) for now in range(7))
        return [
            election.observe_leader(each, now, now, has_workers=True, is_lost=True) for now, each in leaders
        ]

    assert list_decisions(lambda _: 1) == [False] * 5 + [True] * 2
    assert not any(list_decisions(lambda now: now // 2))


def test_slow_reads_do_not_count_as_missing_heartbeats():
    election = Election("self", 1)

    assert not election.observe_leader(OTHER_LEADER, 0.0, 5.0, has_workers=True)
    assert not election.observe_leader(OTHER_LEADER, 5.5, 20.0, has_workers=True)


def test_leader_has_time_to_send_a_heartbeat_after_an_etcd_election():
    election = Election("self", 1)
    reads = [(0.0, 0.0), (0.1, 0.1), (0.2, 1.0), (1.1, 1.1), (1.4, 1.4), (1.5, 1.5)]

    decisions = [election.observe_leader(OTHER_LEADER, *read, has_workers=True) for read in reads]

    assert decisions == [False] * 5 + [True]


def test_persistently_slow_reads_do_not_prevent_a_takeover():
    election = Election("self", 1)

    assert any(election.observe_leader(OTHER_LEADER, now, now + 0.9, has_workers=True) for now in range(4))


def test_outage_is_measured_from_the_last_contact():
    timer = OutageTimer("any worker", 2, now=0)
    timer.observe_reachability(True, 5)
    timer.observe_reachability(False, 6)

    with pytest.raises(IsolatedError, match="any worker"):
        timer.observe_reachability(False, 7)


@pytest.mark.parametrize(
    ("live_workers", "member_count", "expected_times"),
    [
        (("worker-1",), 0, [5, 16, 37, 78]),
        # The agents may have left, so one takeover is all that a smaller count causes.
        (("worker-1",), 4, [5]),
        (("worker-1",), 6, []),
        # The status of a model change.
        ((), 0, []),
        (("worker-0", "worker-1"), 0, []),
    ],
)
def test_takeovers_from_a_leader_that_lacks_agents(live_workers, member_count, expected_times):
    detector, status = CutOffDetector(1), LeaderStatus(live_workers, ready_member_count=member_count)
    detector.record_own_status(LeaderStatus(("worker-0", "worker-1"), ready_member_count=10))

    assert [now for now in range(100) if detector.observe_status(status, ["worker-0"], now)] == expected_times
