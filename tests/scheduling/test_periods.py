import numpy as np
import pytest

from guildhall.accounting.steps.schedule import compute_step_quotas, find_illegal_period_changes
from guildhall.scheduling.durations import HIDDEN_SHARE, DurationEstimate, Visits
from guildhall.scheduling.periods import WAIT_BUDGET, choose_periods

STEP_SECONDS = 0.1
MEMBER_COUNT = 400
QUOTAS = np.full(MEMBER_COUNT, 10)
ONES = np.ones(MEMBER_COUNT, np.int64)


def create_round_trips(distant_seconds):
    return np.pad(distant_seconds, (0, MEMBER_COUNT - len(distant_seconds)), constant_values=0.001)


def choose_final_periods(distant_seconds, step_seconds=STEP_SECONDS, max_period=128):
    return choose_periods(0, QUOTAS, ONES, create_round_trips(distant_seconds), step_seconds, max_period)


@pytest.mark.parametrize("seconds", [0.07, 0.15, 0.3, 0.55, 0.8])
def test_period_is_the_shortest_that_bounds_the_wait(seconds):
    periods = choose_final_periods([seconds])

    share = (seconds - HIDDEN_SHARE * STEP_SECONDS) / (periods[0] * STEP_SECONDS)
    assert WAIT_BUDGET / 2 < share <= WAIT_BUDGET
    assert set(periods[1:]) == {1}


def test_members_at_many_distances_share_one_budget():
    seconds = np.array([0.06, 0.07, 0.09, 0.12, 0.16])
    periods = choose_final_periods(seconds)[:5]
    waits = [np.max((seconds - HIDDEN_SHARE * STEP_SECONDS) * (step % periods == 0)) for step in range(128)]
    assert WAIT_BUDGET / 2 < np.mean(waits) / STEP_SECONDS <= WAIT_BUDGET


def test_nearby_member_has_no_period_however_short_the_steps_are():
    assert set(choose_final_periods([0.05], step_seconds=0.001)) == {1}


def test_equally_distant_members_have_no_period():
    assert set(choose_final_periods(np.linspace(0.3, 0.32, MEMBER_COUNT))) == {1}


def test_policy_limits_the_period():
    assert [choose_final_periods([0.9], max_period=limit)[0] for limit in (1, 6, 8)] == [1, 4, 8]


def test_new_leader_keeps_the_periods_until_it_has_measurements():
    periods = choose_final_periods([0.9, 0.3, 0.12])
    assert (choose_periods(256, QUOTAS, periods, np.full(MEMBER_COUNT, np.nan), 1.0, 128) == periods).all()


@pytest.mark.parametrize("distant_count", [1, 30, 150, 390])
def test_changing_round_trips_bound_the_batch_and_change_no_period_midway(distant_count):
    generator = np.random.default_rng(distant_count)
    periods = ONES
    for step in range(1, 600):
        if step % 37 == 1:
            round_trips = create_round_trips(generator.lognormal(-1.5, 1, distant_count))
        previous_periods = periods
        periods = choose_periods(step, QUOTAS, periods, round_trips, STEP_SECONDS, 128)

        assert not len(find_illegal_period_changes(previous_periods, periods, step))
        assert compute_step_quotas(QUOTAS, periods, step).sum() <= 1.75 * QUOTAS.sum()


def record_steps(first_visits, worker_indexes=(0, 0, 0, 0), other_seconds=0.04):
    """first_visits has the duration and the round trip of each visit of the first of four members."""
    estimate = DurationEstimate()
    estimate.add_members(4)
    for seconds, round_trip in first_visits:
        visit_seconds = np.array([seconds, other_seconds, 0.04, 0.04])
        round_trips = np.array([round_trip, 0.001, 0.001, 0.001])
        visits = Visits(
            np.arange(4), np.array(worker_indexes), ONES[:4], QUOTAS[:4], visit_seconds, round_trips
        )
        estimate.record_step(visits, seconds + 0.02)
    return estimate


def test_distance_is_the_least_recent_round_trip_and_is_no_overrun():
    estimate = record_steps([(0.95, 0.92), (0.93, 0.9), (1.1, 1.07)])

    assert estimate.round_trip_seconds[0] == 0.9
    assert not estimate.overrun_seconds.any()
    assert estimate.step_seconds < 0.2
    assert estimate.estimate_visit_seconds(ONES[:4]) == pytest.approx([0.94, 0.04, 0.04, 0.04], abs=0.002)


@pytest.mark.parametrize(
    ("durations", "is_slow"),
    [([1, 1], False), ([1, 1, 1], True), ([1, 0.04, 1, 0.04, 1], True), ([1, 1, 1, 0.04], False)],
)
def test_nodes_are_slow_after_three_overruns_until_a_prompt_visit(durations, is_slow):
    estimate = record_steps([(seconds, 0.001) for seconds in durations])
    assert estimate.overrun_seconds.astype(bool).tolist() == [is_slow, False, False, False]


def test_stalls_of_a_worker_are_not_attributed_to_its_members():
    estimate = record_steps([(1, 0.001)] * 5, worker_indexes=(0, 0, 2, 2), other_seconds=1)
    assert not estimate.overrun_seconds.any()


def test_slow_nodes_are_visited_again_after_a_time_in_proportion_to_their_overrun():
    estimate = record_steps([(1, 0.001)] * 3)
    estimate.record_plan(np.ones(4, bool), 100)

    assert [estimate.find_slow_members(now).tolist() for now in (104, 105)] == [
        [True, False, False, False],
        [False] * 4,
    ]


@pytest.mark.parametrize(
    ("round_trips", "expected_seconds"),
    [
        ([0.9] * 2, None),
        ([0.12] * 3, 0.12),
        ([0.01] + [0.12] * 7, 0.01),
        ([0.01] + [0.12] * 8, 0.12),
        ([0.9] * 9 + [0.01], 0.01),
    ],
)
def test_distance_is_the_least_of_three_to_eight_round_trips(round_trips, expected_seconds):
    estimate = record_steps([(each + 0.04, each) for each in round_trips])
    assert (estimate.round_trip_seconds[0] if estimate.is_distance_known[0] else None) == expected_seconds


def test_longer_route_is_no_overrun_even_after_earlier_overruns():
    estimate = record_steps([(1, 0.001)] * 3 + [(0.04, 0.001), (0.94, 0.9)])
    assert not estimate.overrun_seconds.any()


def test_round_trip_that_is_long_in_two_of_three_visits_is_an_overrun():
    estimate = record_steps([(0.04, 0.001), (0.94, 0.9), (0.94, 0.9)] * 5)
    assert estimate.overrun_seconds[0] > 0.5


def test_delayed_replies_do_not_become_the_expected_duration():
    estimate = record_steps([(0.04, 0.001)] + [(2.04, 2.0)] * 5)
    assert estimate.estimate_visit_seconds(ONES[:4])[0] < 0.2


@pytest.mark.parametrize(("veto_seconds", "expected_seconds"), [(0.06, 0.18), (0.002, 0.002)])
def test_distance_of_a_protected_member_is_that_of_its_visits_with_an_upload(veto_seconds, expected_seconds):
    estimate = DurationEstimate()
    estimate.add_members(1)
    for has_update in [False, False, True] * 3 + [False]:
        seconds = np.array([0.18 if has_update else veto_seconds])
        visits = Visits(0 * ONES[:1], 0 * ONES[:1], ONES[:1], QUOTAS[:1], seconds + 0.02, seconds)
        estimate.record_step(visits._replace(has_update=np.array([has_update])), 0.3)
    assert estimate.round_trip_seconds[0] == expected_seconds


def test_quarter_on_slow_links_leaves_every_second_step_when_the_batch_is_full():
    generator = np.random.default_rng(0)
    is_cable = np.arange(MEMBER_COUNT) < 100
    seconds = np.where(is_cable, 0.13, 0.03) + np.where(is_cable, 0.06, 0.02) * generator.lognormal(
        0, 0.5, 400
    )
    periods = choose_periods(0, QUOTAS, ONES, seconds, 0.3, 32)
    assert periods[is_cable].min() == 2 and np.count_nonzero(periods[~is_cable] > 1) < 20
