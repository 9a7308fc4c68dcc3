import pytest
from msgspec.structs import replace

from guildhall.ledger.etcd.supervisor.generations import LogPosition, get_first_term
from guildhall.ledger.etcd.supervisor.guard import Guard, Inspect, RunMember, Wait
from guildhall.ledger.etcd.supervisor.messages import GetStatus, JoinRound, Report, RoundId, StartGeneration
from guildhall.ledger.etcd.supervisor.recovery import RecoveryBlockedError, RecoveryRound, choose_seed
from tests.support.etcd_simulation import create_configuration, create_topology

TOPOLOGY = create_topology(3)
ROUND_ID = RoundId(2, "round")


def create_report(index, generation=1, ledger_id=7, storage_error=None):
    return Report(LogPosition(get_first_term(generation), index, ledger_id), storage_error)


def add_sums(report, revision_sums):
    position = report.position
    return Report(position, revision_sums=revision_sums, last_indexes={position.term: position.index})


SHORT, LONG, LOST = create_report(5), create_report(9), Report(None)
LONG_BUT_FULL = create_report(9, storage_error="disk full")
BOOTSTRAP = create_report(1, generation=0)
FOREIGN = create_report(99, ledger_id=8)
TORN = replace(SHORT, is_torn=True)


@pytest.mark.parametrize(
    ("replica_count", "reports", "expected_name"),
    [
        (3, [SHORT, SHORT, LONG], "c"),
        (3, [LOST, LONG, SHORT], "b"),
        (3, [LONG, LONG, create_report(6, generation=2)], "c"),
        (3, [LONG_BUT_FULL, SHORT, LONG], "c"),
        (3, [add_sums(LONG, {4: 8}), add_sums(LONG, {4: 9}), SHORT], "b"),
        # The only longest log lacks an old record, then its latest revisions.
        (3, [add_sums(LONG, {4: 7, 5: 12}), add_sums(SHORT, {4: 9}), create_report(2)], "b"),
        (3, [add_sums(LONG, {3: 5}), add_sums(SHORT, {3: 5, 4: 9}), create_report(2)], "b"),
        # A shorter log that is corrupt, old or divergent does not exclude the longest one.
        (3, [add_sums(LONG, {4: 9, 5: 6}), add_sums(SHORT, {4: 7}), create_report(2)], "a"),
        (3, [add_sums(LONG, {4: 9}), add_sums(SHORT, {4: 11}), add_sums(SHORT, {4: 9})], "a"),
        (3, [add_sums(LONG, {40: 40}), add_sums(SHORT, {4: 99}), LOST], "a"),
        (3, [add_sums(create_report(9, generation=2), {4: 7}), add_sums(SHORT, {4: 9}), LOST], "a"),
        (3, [FOREIGN, LONG, SHORT], "b"),
        (3, [BOOTSTRAP, BOOTSTRAP, SHORT], "c"),
        (3, [BOOTSTRAP] * 3, "a"),
        (3, [create_report(1, generation=0, ledger_id=ledger_id) for ledger_id in (1, 2, 3)], "c"),
        (3, [TORN] * 3, "a"),
        (5, [TORN, SHORT, SHORT, LONG], "d"),
        (5, [TORN, TORN, SHORT, SHORT, LONG], "e"),
        (5, [LOST, SHORT, SHORT, LONG], "d"),
        (5, [LOST, LOST, SHORT, SHORT, LONG], "e"),
    ],
)
def test_seed_has_the_latest_usable_log(replica_count, reports, expected_name):
    seed_name, _ = choose_seed(create_configuration(replica_count), dict(zip("abcde", reports, strict=False)))
    assert seed_name == expected_name


@pytest.mark.parametrize(
    ("replica_count", "reports", "expected_message"),
    [
        (3, [LONG, LONG], "start or reconnect c$"),
        (5, [LONG] * 3, "start or reconnect 1 of d, e$"),
        (3, [LOST, LONG, LOST], "absent or corrupt on a, c"),
        (3, [LOST, LONG, LOST], "disks, or restore a backup on every replica$"),
        (3, [LOST] * 3, "disks, or restore a backup on every replica; only a new deployment"),
        (3, [LOST, BOOTSTRAP, LOST], "disks, or initialize or restore every replica$"),
        (5, [LOST, LOST, LONG, LONG], "absent or corrupt on a, b, e: first start or reconnect e;"),
        (3, [SHORT, LONG_BUT_FULL, SHORT], r"working storage on b \(disk full\)"),
        (3, [LONG, LONG_BUT_FULL, LONG_BUT_FULL], "working storage on b .*, c"),
        (3, [BOOTSTRAP, BOOTSTRAP, LOST], "initialize and start c$"),
        (3, [FOREIGN, BOOTSTRAP, BOOTSTRAP], "another, used one is on a: reattach its other disks"),
        (3, [replace(BOOTSTRAP, bootstrap_digest=1), BOOTSTRAP, BOOTSTRAP], "initialize and start a$"),
        (3, [BOOTSTRAP, BOOTSTRAP, replace(BOOTSTRAP, storage_error="disk full")], "working storage on c"),
        (5, [TORN, TORN, SHORT, SHORT], "a, b end in an incomplete record.*start or reconnect e$"),
        (5, [BOOTSTRAP] * 4, "initialize and start e$"),
    ],
)
def test_unsafe_recovery_names_the_needed_replicas(replica_count, reports, expected_message):
    with pytest.raises(RecoveryBlockedError, match=expected_message):
        choose_seed(create_configuration(replica_count), dict(zip("abcde", reports, strict=False)))


def exchange_messages(recovery_round, guards):
    for name, guard in guards.items():
        request = recovery_round.get_request(name)
        recovery_round.handle_response(name, request, guard.handle_request(request))


def collect_reports(reports):
    guards = {name: Guard(TOPOLOGY, name, "first", promised_generation=1) for name in "abc"}
    nonces = {name: guard.handle_request(GetStatus()).nonce for name, guard in guards.items()}
    recovery_round = RecoveryRound(create_configuration(3), ROUND_ID, nonces)
    exchange_messages(recovery_round, guards)
    for guard, report in zip(guards.values(), reports, strict=True):
        assert guard.task == Inspect(ROUND_ID)
        guard.handle_report(report)
    exchange_messages(recovery_round, guards)
    return recovery_round, guards


def test_round_starts_each_member_once_and_only_the_seed_with_a_log():
    recovery_round, guards = collect_reports([SHORT, LONG, SHORT])
    exchange_messages(recovery_round, guards)
    start_request = recovery_round.get_request("a")
    assert isinstance(start_request, StartGeneration)
    exchange_messages(recovery_round, guards)
    assert recovery_round.is_finished
    assert [bool(guard.task.seeded_replicas) for guard in guards.values()] == [False, True, False]

    guards["a"].handle_task_failure()
    guards["a"].handle_request(start_request)
    assert guards["a"].task == Wait()


def test_round_aborts_if_a_reporter_restarts_before_the_confirmation():
    recovery_round, guards = collect_reports([LONG, SHORT, SHORT])
    guards["c"] = Guard(TOPOLOGY, "c", "second", promised_generation=0)
    for _ in range(2):
        exchange_messages(recovery_round, guards)
    assert recovery_round.is_finished
    assert not any(isinstance(guard.task, RunMember) for guard in guards.values())


def test_round_aborts_if_a_log_has_reached_its_generation():
    recovery_round, guards = collect_reports([create_report(9, generation=6), SHORT, SHORT])
    assert recovery_round.is_finished
    assert guards["a"].handle_request(GetStatus()).promised_generation == 6


def test_delayed_join_request_does_not_stop_a_later_member():
    guard = Guard(TOPOLOGY, "a", "first", promised_generation=1)
    delayed_request = JoinRound(ROUND_ID, guard.handle_request(GetStatus()).nonce)
    guard.handle_registration(cluster_id=1, member_id=5)
    guard.handle_request(delayed_request)
    assert guard.task == RunMember(1, 5)


@pytest.mark.parametrize(("serving_names", "expected_task"), [("bc", Wait()), ("b", RunMember(1, 5))])
def test_stalled_member_is_replaced_only_if_a_quorum_serves_without_it(serving_names, expected_task):
    guards = {name: Guard(TOPOLOGY, name, "first", promised_generation=1) for name in "abc"}
    for name, guard in guards.items():
        guard.handle_registration(cluster_id=1, member_id=5)
        guard.handle_probe(is_committed=name in serving_names)
        guards["a"].handle_response(name, GetStatus(), guard.handle_request(GetStatus()))
    guards["a"].handle_stalled_start()
    assert guards["a"].task == expected_task


def test_member_that_does_not_commit_has_a_pause_reason_although_every_guard_answers():
    guards = {name: Guard(TOPOLOGY, name, "first", promised_generation=1) for name in "abc"}
    for name, guard in guards.items():
        guard.handle_registration(cluster_id=1, member_id=5)
        guard.handle_probe(is_committed=True)
        guard.handle_probe(is_committed=False)
        guards["a"].handle_response(name, GetStatus(), guard.handle_request(GetStatus()))
    guard = guards["a"]
    guard.advance_time(3 * TOPOLOGY.failure_timeout_seconds)
    assert guard.pause_reason == "the etcd member of a is not serving"
    guard.handle_task_failure("address already in use")
    assert guard.pause_reason == "the etcd member of a is not serving: address already in use"
    guard.handle_registration(cluster_id=1, member_id=6)
    guard.handle_probe(is_committed=True)
    assert guard.pause_reason is None


@pytest.mark.parametrize("late_answer_count", [1, 3, 7])
def test_recovery_finishes_although_most_answers_of_a_starved_replica_are_late(late_answer_count):
    guards = {name: Guard(TOPOLOGY, name, "first", promised_generation=1) for name in "abc"}
    coordinator = guards["a"]
    for tick in range(200):
        for name, guard in guards.items():
            request = coordinator.get_request(name)
            status = guard.handle_request(request)
            is_late = name == "b" and tick % (late_answer_count + 1)
            coordinator.handle_response(name, request, None if is_late else status)
            if isinstance(guard.task, Inspect):
                guard.handle_report(LONG)
        coordinator.advance_time(0.3)
    assert all(isinstance(guard.task, RunMember) for guard in guards.values())
    assert len({guard.task.cluster_id for guard in guards.values()}) == 1
