import pytest
from msgspec.structs import replace

from guildhall.config import Endpoint
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import InvalidInputError
from guildhall.ledger.etcd.supervisor import transitions
from guildhall.ledger.etcd.supervisor.generations import LogPosition, get_first_term, split_cluster_id
from guildhall.ledger.etcd.supervisor.guard import Guard, Inspect
from guildhall.ledger.etcd.supervisor.membership import Membership
from guildhall.ledger.etcd.supervisor.messages import ConfirmRound, GetStatus, Report, RoundId
from guildhall.ledger.etcd.supervisor.recovery import RecoveryBlockedError, RecoveryRound, choose_seed
from guildhall.ledger.etcd.supervisor.transitions import (
    Blocked,
    ReplicaState,
    check_desired_replicas,
    plan_transition,
)
from tests.support.etcd_simulation import create_configuration, create_topology
from tests.support.reconfiguration_simulation import NAMES, run_seeds

SHORT, LONG = (Report(LogPosition(get_first_term(1), index, 7)) for index in (5, 9))
LOST, NEW = Report(None), Report(None, is_new=True)


def create_version(voters, joint_voters="", version=2):
    names = sorted(set(voters + joint_voters))
    return replace(
        create_configuration(len(names), names),
        version=version,
        ledger_id=7,
        voters=tuple(voters),
        joint_voters=tuple(joint_voters),
    )


def plan_version(current, desired_names, members=None, **states):
    ready = ReplicaState(current.version, current.version, is_member_serving=True)
    membership = Membership(current, 0, 0, dict.fromkeys(members or current.voters, 1))
    desired = create_configuration(len(desired_names), desired_names)
    return plan_transition(membership, desired, dict.fromkeys(NAMES, ready) | states)


def list_voter_sets(current, desired_names, **states):
    voter_sets = []
    while current := plan_version(current, desired_names, **states):
        voter_sets.append("/".join(map("".join, current.voter_sets)))
    return voter_sets


@pytest.mark.parametrize(
    ("voters", "joint_voters", "desired_names", "expected"),
    [
        ("abc", "", "abd", "abc abc/abd abd/abc abd abd"),
        ("abc", "", "abcde", "abc abc/abcde abcde/abc abcde"),
        ("abcde", "", "abc", "abcde/abc abc/abcde abc abc"),
        ("abc", "", "ade", "abc abc/acd acd/abc acd acd acd/ade ade/acd ade ade"),
        ("abc", "abd", "abc", "abc abc"),
        ("abd", "abc", "abc", "abc/abd abc abc"),
        ("abc", "", "abc", ""),
    ],
)
def test_change_is_continued_or_undone_through_joint_versions(voters, joint_voters, desired_names, expected):
    assert list_voter_sets(create_version(voters, joint_voters), desired_names) == expected.split()


def test_failed_replica_is_replaced_first_and_is_not_needed():
    assert list_voter_sets(create_version("abc"), "ade", c=ReplicaState(problem="gone"))[1] == "abc/abd"


@pytest.mark.parametrize(("voters", "desired_names"), [("abc", "abd"), ("abc", "abcde"), ("abcde", "abc")])
def test_change_that_would_lose_the_majority_is_refused_before_its_first_version(voters, desired_names):
    blocked = plan_version(create_version(voters), desired_names, a=ReplicaState(problem="unreachable"))
    assert blocked.is_refusal and not blocked.is_copying
    assert "lose the majority: start or repair a (unreachable)" in blocked.reason


def test_voters_are_exchanged_only_once_the_joint_version_is_stored_and_the_data_is_complete():
    joint = create_version("abc", "abd")
    assert plan_version(joint, "abd", d=ReplicaState(2, complete_version=1)).is_copying
    unstored = ReplicaState(1, 2, is_member_serving=True)
    assert "is not stored on a, d" in plan_version(joint, "abd", a=unstored, d=unstored).reason
    assert plan_version(joint, "abd", a=unstored) == create_version("abd", "abc", version=3)


@pytest.mark.parametrize(("voters", "members"), [("abd", "abc"), ("abd", "abcd"), ("abcde", "abc")])
def test_joint_voters_stay_until_the_members_follow_the_voters(voters, members):
    assert isinstance(plan_version(create_version(voters, "abc"), voters, members), Blocked)


def test_even_count_and_changed_address_are_refused():
    with pytest.raises(InvalidInputError, match="would have 4 replicas"):
        check_desired_replicas(create_version("abc"), create_configuration(4))
    first, *others = create_configuration(3).replicas
    with pytest.raises(InvalidInputError, match="a is at localhost:1, and not at other:1"):
        desired = replace(create_version("abc"), replicas=(replace(first, host="other"), *others))
        check_desired_replicas(create_version("abc"), desired)


def test_joint_recovery_needs_both_sets_and_counts_a_new_replica_as_intact():
    moving, growing = create_version("abd", "abc"), create_version("abcde", "abc")
    with pytest.raises(RecoveryBlockedError, match=r"start or reconnect c$"):
        choose_seed(moving, {"a": LONG, "b": LONG, "d": LONG})
    assert choose_seed(moving, {"a": LOST, "b": SHORT, "c": LONG, "d": NEW})[0] == "c"
    assert choose_seed(create_version("bcd", "abc"), {"a": LONG, "b": LONG, "c": SHORT, "d": NEW})[0] == "b"
    assert choose_seed(growing, {"a": LOST, "b": SHORT, "c": LONG, "d": NEW, "e": NEW})[0] == "c"
    with pytest.raises(RecoveryBlockedError, match="absent or corrupt on a, d, e"):
        choose_seed(growing, {"a": LOST, "b": SHORT, "c": LONG, "d": LOST, "e": LOST})


def test_round_ends_if_its_confirmation_shows_a_later_version():
    configuration = create_version("abc")
    guards = {name: Guard(create_topology(3), name, name, 1, configuration) for name in "abc"}
    nonces = {name: guard.handle_request(GetStatus()).nonce for name, guard in guards.items()}
    recovery_round = RecoveryRound(configuration, RoundId(2, "round"), nonces)
    for name, guard in guards.items():
        guard.handle_request(request := recovery_round.get_request(name))
        guard.handle_report(LONG)
        recovery_round.handle_response(name, request, guard.handle_request(request))
    guards["a"].handle_configuration(create_version("abc", "abd", version=3))
    request = recovery_round.get_request("a")
    assert isinstance(request, ConfirmRound)
    recovery_round.handle_response("a", request, guards["a"].handle_request(request))
    assert recovery_round.is_finished
    assert all(isinstance(guard.task, Inspect) for guard in guards.values())


def test_files_decide_the_addresses_and_workers_only_until_the_first_change():
    worker = Endpoint(name="added", host="localhost", port=5)
    first, *others = create_topology(3).replicas
    topology = replace(
        create_topology(3), replicas=(replace(first, host="moved"), *others), workers=(worker,)
    )
    tracker = ConfigurationTracker(topology)
    tracker.update_configuration(create_version("abc", version=1))
    assert tracker.topology == topology
    for version in (3, 2):
        tracker.update_configuration(create_version("abc", version=version))
        assert (tracker.configuration.version, tracker.topology) == (3, create_topology(3))
    tracker.update_configuration(replace(create_version("abc", version=1), ledger_id=8))
    assert tracker.topology == topology


def test_changes_under_faults_lose_no_entry_and_complete():
    event_counts = run_seeds(range(10))
    phases = {event[0] for event in event_counts if isinstance(event, tuple)}
    assert phases == {"copying", "joint", "replacing", "growing", "shrinking", "finished"}
    assert all(event_counts[name] >= 10 for name in ("change", "joint generation", "old_disk", "empty_disk"))


def test_simulation_detects_a_change_of_several_voters_at_once(monkeypatch):
    def choose_all_voters(voters, desired_voters, _):
        return desired_voters if set(voters) != set(desired_voters) else ()

    monkeypatch.setattr(transitions, "_choose_next_voters", choose_all_voters)
    monkeypatch.setattr(transitions, "_check_remaining_voters", lambda *_: None)
    with pytest.raises(AssertionError, match="a minority of the replicas committed"):
        run_seeds(range(100))


@pytest.mark.parametrize("coordinator_name", "ab")
def test_ledger_that_has_stored_no_configuration_recovers_beside_a_disk_of_another(coordinator_name):
    foreign = replace(create_version("abc"), ledger_id=8)
    reports = {"a": Report(LogPosition(get_first_term(2), 9, 8)), "b": SHORT, "c": LONG}
    guards = {
        name: Guard(create_topology(3), name, name, 2, foreign if name == "a" else None) for name in "abc"
    }
    coordinator = guards[coordinator_name]
    for _ in range(100):
        for name, guard in guards.items():
            request = coordinator.get_request(name)
            coordinator.handle_response(name, request, guard.handle_request(request))
            if isinstance(guard.task, Inspect):
                guard.handle_report(reports[name])
        coordinator.advance_time(0.1)
    assert split_cluster_id(guards["c"].task.cluster_id)[0] == 7
    assert guards["c"].task.seeded_replicas
