"""The smoothed settlement rule."""

import random

import numpy as np
import pytest

from guildhall.accounting.control.adjustments import Adjustment
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import Status
from guildhall.accounting.pay.month_values import ModelTasks
from guildhall.accounting.pay.weighted_totals import WeightedTotals
from guildhall.testing.checks.reference_weights import compute_reference_weights
from tests.support.random_steps import MEMBER_IDS, MONTH_NAMES, create_step, get_percentages, settle_months

LEARNING_RATES = [1000] * 5
LEARNING_MONTH = [create_step(LEARNING_RATES)] * 100
THREE_TASKS = ModelTasks(has_heads=True, suspicions={"topic": 0, "tags": 0, "pairs": 0})


def compute_relative_pay(*months, **options):
    """Return each member's amount in percent of that of member 0."""
    member_count = 1 + max(step.entries["member_index"].max() for month in months for step in month)
    percentages = get_percentages(settle_months(*months, **options), member_count)
    return np.rint(100 * percentages / percentages[0]).tolist()


def test_learning_month_pays_by_score_beyond_the_tolerance():
    month = [create_step([1000] * 7 + [0, 400, 90_000, -300])]
    assert compute_relative_pay(month) == [100] * 7 + [0, 80, 120, 0]
    assert list(settle_months(month).excess_scores) == [MEMBER_IDS[9]]


@pytest.mark.parametrize(
    ("token_count", "quota", "rate", "expected_percent"),
    [
        pytest.param(200, 10, 10_000, 1000, id="long"),
        pytest.param(200, 1, 10_000, 100, id="equal_tokens"),
        # The norm limit counts samples, so a text has nearly the same score at any length.
        pytest.param(7, 10, 800, 35, id="short"),
        pytest.param(200, 10, 1200, 1000, id="long_and_clipped"),
        pytest.param(200, 10, 0, 0, id="useless"),
    ],
)
def test_verified_length_pays_for_tokens_unless_they_are_useless(token_count, quota, rate, expected_percent):
    month = [create_step([1000] * 7 + [rate], [10] * 7 + [quota])] * 100
    rules = PayRules(mean_token_counts={MEMBER_IDS[7]: token_count}, default_token_count=20)
    assert compute_relative_pay(month, pay_rules=rules) == [100] * 7 + [expected_percent]


def test_verified_task_compares_a_member_only_with_that_tasks_members():
    month = [create_step([9000] * 6 + [1000, 1000, 1000, 400] + [9000] * 6)] * 100
    tasks = dict.fromkeys(MEMBER_IDS[6:10], "tags")
    options = {"pay_rules": PayRules(member_tasks=tasks), "model_tasks": THREE_TASKS}
    assert compute_relative_pay(month, **options)[6:10] == [100, 100, 100, 80]


@pytest.mark.parametrize("task_scale", [0.11, 9])
@pytest.mark.parametrize("joiner_count", [1, 3])
def test_members_of_a_task_earn_alike_although_some_miss_the_first_steps(task_scale, joiner_count):
    scales = np.array([1] * 10 + [task_scale] * 4)
    joiners = range(14 - joiner_count, 14)
    month = [
        create_step(10**6 * np.exp(-step / 60) * scales, departed=joiners if step < 100 else ())
        for step in range(300)
    ]
    rules = PayRules(member_tasks=dict.fromkeys(MEMBER_IDS[10:14], "tags"))
    expected = [100] * (14 - joiner_count) + [67] * joiner_count
    assert compute_relative_pay(month, pay_rules=rules, model_tasks=THREE_TASKS) == pytest.approx(
        expected, abs=5
    )


@pytest.mark.parametrize("offset", [0, -500], ids=["converged", "overfitted"])
@pytest.mark.parametrize("first_quota", [10, 200], ids=["equal", "dominant"])
def test_noise_does_not_separate_equal_members(offset, first_quota):
    month = [create_step(np.array([20, 849, -400, -300, 350]) + offset, [first_quota, 10, 10, 10, 10])]
    percentages = np.array(compute_relative_pay(month)[1:]) * first_quota / 10
    assert 90 <= percentages.min() <= percentages.max() <= 120


def test_distant_member_is_paid_in_full_although_a_dominant_step_clips_its_visit():
    # The step with a third of all credit clips every update, so four times the samples score 70% per sample.
    due_steps = [
        create_step([rate] * 19 + [0.7 * rate], [10] * 19 + [40]) for rate in (1000, 1000, 1000, 7500)
    ]
    other_steps = [create_step([1000] * 20, absent=[19])] * 12
    assert compute_relative_pay(due_steps + other_steps)[-1] >= 90


def test_two_rates_that_coincide_by_chance_do_not_make_the_third_an_outlier():
    month = [create_step([3000, -3000, -200]), create_step([-2800, 3200, -200])] * 50
    assert compute_relative_pay(month) == [100, 100, 100]


def test_members_whose_rates_swap_order_move_no_share():
    amounts = [
        compute_relative_pay([create_step([9500, rate, 400, 100], [32, 10, 10, 10])]) for rate in (9499, 9501)
    ]
    assert amounts[0] == amounts[1]


@pytest.mark.parametrize(("noise", "expected_percent"), [(0, 0), (3000, 100)])
def test_negative_rate_after_convergence_costs_only_beyond_the_members_own_noise(noise, expected_percent):
    rates = [10, -10] * 20
    month = [create_step([*(sign * np.array(rates)), sign * noise - 500]) for sign in (1, -1)] * 50
    assert compute_relative_pay(month)[-1] == expected_percent


def test_rare_task_with_two_thirds_of_the_median_rate_is_paid_in_full():
    assert compute_relative_pay([create_step([900] * 8 + [600])]) == [100] * 9


def test_equal_members_differ_little_by_chance_whatever_their_number_of_applied_steps():
    """The last member vetoes nine of ten updates. A score's standard deviation is twice its mean."""
    percentages = []
    for seed in range(20):
        all_rates = np.random.default_rng(seed).normal(1000, 2000, (200, 9))
        month = [create_step(rates, vetoed=[8] if step % 10 else []) for step, rates in enumerate(all_rates)]
        percentages.append(get_percentages(settle_months(month, max_rate_percent=None), 9) * ([1] * 8 + [10]))
    ratios = percentages / np.median(percentages, axis=1, keepdims=True)
    assert 0.95 <= ratios.min() <= ratios.max() <= 1.05


def test_useless_member_among_three_earns_nothing():
    assert compute_relative_pay([create_step([1000, 1010, 0])]) == [100, 100, 0]


def test_joiner_is_compared_with_the_others_in_its_own_steps():
    month = [create_step([800] * 6, departed=[5])] * 50 + [create_step([200] * 6)] * 50
    assert compute_relative_pay(month) == [100] * 5 + [50]


def test_joiner_is_paid_in_full_and_departed_member_is_not():
    month = [create_step([10] * 7, departed=[3, 6])] * 50 + [create_step([10] * 7, departed=[3])] * 50
    assert compute_relative_pay(LEARNING_MONTH, LEARNING_MONTH, month) == [100, 100, 100, 0, 100, 100, 50]


def test_joiner_earns_like_a_founder_after_the_quotas_have_grown():
    assert compute_relative_pay(LEARNING_MONTH, [create_step([10] * 6, quotas=80)] * 100) == [100] * 6


@pytest.mark.parametrize("step_count", [0, 1, 25, 100])
def test_departed_member_loses_its_share_over_100_steps(step_count):
    month = [create_step(LEARNING_RATES, departed=[3])] * step_count
    assert compute_relative_pay(LEARNING_MONTH * 5, month)[3] == 100 - step_count


@pytest.mark.parametrize("paused_month", [[], [create_step(LEARNING_RATES, absent=range(5))] * 3])
def test_month_without_applied_updates_repeats_the_last_amounts(paused_month):
    months = LEARNING_MONTH, [create_step([5, -9, 0, 0, 4], vetoed=[3])] * 40
    assert settle_months(*months, *[paused_month] * 5).amounts == settle_months(*months).amounts


def test_paused_month_pays_for_entries_without_sample_counts():
    assert compute_relative_pay([create_step([300, 100], is_migrated=1)], []) == [100, 33]


def test_vetoed_samples_earn_nothing_in_their_own_month_and_cost_nothing_later():
    month = [create_step(LEARNING_RATES, vetoed=[3])] * 100
    assert compute_relative_pay(LEARNING_MONTH, LEARNING_MONTH, month)[3] == 0
    assert compute_relative_pay(LEARNING_MONTH, month, LEARNING_MONTH)[3] == 100


def test_absence_of_a_third_of_the_batch_changes_no_pay_per_sample():
    month = [create_step([1000] * 3), create_step([1000] * 3, absent=[2])]
    assert compute_relative_pay(month) == [100, 100, 50]


@pytest.mark.parametrize("member_count", [3, 4, 6, 9, 60])
@pytest.mark.parametrize("starts_month", [False, True])
def test_member_that_trains_alone_for_600_steps_gains_at_most_15_percent(member_count, starts_month):
    rates = [1000] * member_count
    shared, alone = (
        [create_step(rates)] * 300,
        [create_step(rates, absent=range(1, member_count))] * 600,
    )
    settlement = settle_months(shared, alone) if starts_month else settle_months(shared + alone)
    assert 100 < member_count * get_percentages(settlement, 1)[0] <= 115


def test_short_months_do_not_replace_the_month_that_trained_the_model():
    trained_month = [create_step(LEARNING_RATES, absent=[4])] * 1000
    short_month = [create_step(LEARNING_RATES, absent=[0])]
    # The last member earns like a joiner, and the first keeps its pay.
    assert compute_relative_pay(trained_month, *[short_month] * 6) == pytest.approx([100] * 4 + [6], abs=1)


def test_samples_count_less_below_a_fifth_of_the_ordinary_squared_norm():
    norms = np.sqrt([1] * 37 + [0.2, 0.1, 0])
    month = [create_step([1000] * 40, update_norm=norms * np.sqrt(10))]
    assert compute_relative_pay(month)[37:] == pytest.approx([100, 25, 0], abs=1)


def test_majority_of_newcomers_with_larger_norms_costs_the_founders_nothing():
    norms = np.sqrt([1, 0.6, 1.3] + [6] * 6)
    assert compute_relative_pay([create_step([1000] * 9, update_norm=norms)]) == [100] * 9


def create_adjustments(*percents):
    return tuple(
        Adjustment(member_id=MEMBER_IDS[1], discount_percent=each, reason="r", timestamp=0, token_sha256="")
        for each in percents
    )


@pytest.mark.parametrize(
    ("earlier_percents", "percents", "step_count", "expected_percent"),
    [
        ([100], [], 0, 0),
        ([100], [], 40, 40),
        ([100], [], 100, 100),
        ([100, 0], [], 0, 100),
        ([50], [50], 0, 50),
        ([50], [20], 50, 65),
        ([20], [50], 50, 50),
    ],
)
def test_adjustment_applies_once_wherever_its_months_samples_count(
    earlier_percents, percents, step_count, expected_percent
):
    options = {
        "adjustments": create_adjustments(*percents),
        "earlier_adjustments": {MONTH_NAMES[0]: create_adjustments(*earlier_percents)},
    }
    month = LEARNING_MONTH[:step_count]
    assert compute_relative_pay(LEARNING_MONTH, month, [], **options)[1] == expected_percent


def test_difference_of_totals_is_exact_after_their_sums_have_wrapped():
    step = WeightedTotals.create_empty().add_step(*LEARNING_MONTH[0])
    start = WeightedTotals.create_from_rows([[2**63 - 1] * len(row) for row in step.list_rows()])
    assert (start.add_step(*LEARNING_MONTH[0]) - start).list_rows() == step.list_rows()


def create_random_step(generator, member_count):
    def draw_values(*choices):
        return generator.choices(choices, k=member_count)

    def draw_indexes():
        return generator.sample(range(member_count), generator.choice((0, generator.randrange(member_count))))

    return create_step(
        draw_values(0, 1, generator.randint(-(10**6), 10**7), generator.randint(0, 10**7)),
        draw_values(2, 10, 7001, 65535),
        *(draw_indexes() for _ in range(3)),
        discount=draw_values(0, 0, 500, 990),
        norm_discount=0,
        size_discount=draw_values(0, 0, 300),
        excluded_count=draw_values(0, 1),
        backlog=draw_values(0, 0, 5),
        period_exponent=draw_values(0, 0, 2),
        update_norm=draw_values(0, 1e-9, generator.random(), 3),
    )


@pytest.mark.parametrize("has_lengths", [False, True])
@pytest.mark.parametrize(("rule", "version"), [("monthly", 4), ("smoothed", 4), ("smoothed", 3)])
def test_weights_equal_the_reference_and_require_an_applied_update(rule, version, has_lengths):
    generator = random.Random(1)
    for _ in range(120):
        member_count, max_rate_percent = generator.randint(1, 7), generator.choice((None, 100, 120))
        months = [
            [create_random_step(generator, member_count) for _ in range(generator.randint(0, 3))]
            * generator.choice((1, 1, 60))
            for _ in range(generator.randint(1, 6))
        ]
        adjustments, *logs = (
            create_adjustments(*generator.sample((0, 33, 100), generator.randint(0, 2))) for _ in months
        )
        suspicions = {name: generator.choice((0, 400, 1000)) for name in generator.choice(("a", "ab", "bc"))}
        model_tasks = ModelTasks(generator.random() < 0.5, suspicions, *generator.choices((0, 0, 300), k=2))
        token_counts = {key: generator.choice((3, 17, 256)) for key in MEMBER_IDS[: 5 * has_lengths : 2]}
        tasks = {key: generator.choice("ab") for key in MEMBER_IDS[: 4 * has_lengths]}
        rules = PayRules(mean_token_counts=token_counts, default_token_count=21, member_tasks=tasks)
        settlement = settle_months(
            *months,
            rule=rule,
            max_rate_percent=max_rate_percent,
            adjustments=adjustments,
            version=version,
            pay_rules=rules,
            model_tasks=model_tasks,
            earlier_adjustments=dict(zip(MONTH_NAMES, logs, strict=False)),
        )
        expected = compute_reference_weights(settlement, MEMBER_IDS, months, rule, max_rate_percent, rules)
        assert settlement.weights == dict.fromkeys(settlement.weights, 0) | expected
        contributors = {
            MEMBER_IDS[index]
            for month in months
            for entries, _ in month
            for index in entries["member_index"][entries["status"] == Status.APPLIED]
        }
        assert {key for key, cents in settlement.amounts.items() if cents} <= contributors
        if rule == "smoothed" and contributors and not (adjustments or any(logs)):
            assert settlement.unallocated_cents == 0
