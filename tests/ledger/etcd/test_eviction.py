import pytest

from guildhall.ledger.etcd.eviction import EvictionState
from guildhall.ledger.etcd.generations import LogPosition, get_first_term
from guildhall.ledger.etcd.guard import Guard
from guildhall.ledger.etcd.messages import GetStatus, Phase, Report, Vacancy
from guildhall.ledger.etcd.recovery import RecoveryBlockedError, choose_seed
from tests.support.etcd_simulation import create_topology

TOPOLOGY = create_topology(3)
VACANCY = Vacancy("c", frozenset({30}))


def create_report(index, member_ids, vacancy=None):
    position = LogPosition(get_first_term(1), index, ledger_id=7)
    return Report(position, member_ids=frozenset(member_ids), vacancy=vacancy)


SURVIVOR = create_report(5, {1, 2, 30}, VACANCY)
OLD_DISK = create_report(2, {1, 2, 3})


@pytest.mark.parametrize(
    ("restarted_report", "expected_name"),
    [(Report(None), "a"), (OLD_DISK, "a"), (create_report(6, {1, 2, 30}), "b")],
)
def test_two_replicas_recover_while_the_latest_log_has_the_vacancy(restarted_report, expected_name):
    seed_name, _ = choose_seed(TOPOLOGY, {"a": SURVIVOR, "b": restarted_report})
    assert seed_name == expected_name


@pytest.mark.parametrize(
    ("first_report", "second_report"),
    [
        pytest.param(create_report(5, {1, 2, 30}), OLD_DISK, id="both restarted"),
        pytest.param(Report(None, vacancy=VACANCY), create_report(5, {1, 2, 30}), id="survivor is corrupt"),
        pytest.param(create_report(7, {1, 2, 4}, VACANCY), create_report(5, {1, 2, 30}), id="third rejoined"),
        pytest.param(SURVIVOR, create_report(7, {1, 2, 4}), id="survivor lost the end of its log"),
    ],
)
def test_two_replicas_wait_for_the_third_without_a_current_vacancy(first_report, second_report):
    with pytest.raises(RecoveryBlockedError, match="start or reconnect c"):
        choose_seed(TOPOLOGY, {"a": first_report, "b": second_report})


@pytest.mark.parametrize(("excluded_name", "expected_vacancy"), [("c", VACANCY), ("b", None), (None, None)])
def test_vacancy_ends_with_a_round_that_includes_the_evicted_replica(excluded_name, expected_vacancy):
    state = EvictionState(TOPOLOGY, "a")
    state.add_vacancy(VACANCY)
    state.join_round(excluded_name)
    assert state.vacancy == expected_vacancy


@pytest.mark.parametrize("phase", Phase)
def test_restarted_replica_adopts_a_vacancy_only_once_it_commits(phase):
    survivor = Guard(TOPOLOGY, "a", "incarnation", promised_generation=1)
    survivor.handle_eviction("c", 30)
    state = EvictionState(TOPOLOGY, "b")
    state.advance_time(0.1, {"a": survivor.handle_request(GetStatus())}, phase)
    assert state.vacancy == (VACANCY if phase is Phase.SERVING else None)
