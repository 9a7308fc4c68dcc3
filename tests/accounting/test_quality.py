"""Without evidence against its labels, a member's task, quota and length do not change its pay per sample."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import Reason
from guildhall.accounting.pay.model_tasks import (
    interpolate_model_tasks,
    list_measurement_steps,
    list_sampled_steps,
    may_be_sampled,
    measure_model_tasks,
)
from guildhall.accounting.pay.month_values import SINGLE_TASK, ModelTasks
from tests.accounting.test_smoothed_rule import THREE_TASKS, compute_relative_pay
from tests.support.memory_ledger import MemoryLedger
from tests.support.random_steps import MEMBER_IDS, create_step, get_percentages, settle_months
from tests.support.task_kinds import MIXED_SPEC

SHARED_HEAD = replace(THREE_TASKS, has_heads=False)
UNLEARNED_TAGS = replace(THREE_TASKS, suspicions=THREE_TASKS.suspicions | {"tags": 1000})


def create_noisy_steps(rates, deviations, step_count=300, seed=0, **options):
    generator = np.random.default_rng(seed)
    return [create_step(generator.normal(rates, deviations), **options) for _ in range(step_count)]


def record_task(indexes, task="tags"):
    return PayRules(member_tasks={MEMBER_IDS[index]: task for index in indexes})


def test_kinds_earn_alike_without_member_tasks():
    """These are the scores per sample of three archives, a clinic and a translator in the example."""
    month = [create_step([127, 127, 128, 14, 12])] * 100
    assert compute_relative_pay(month, model_tasks=THREE_TASKS) == [100] * 5


@pytest.mark.parametrize("model_tasks", [THREE_TASKS, SHARED_HEAD], ids=["heads", "shared_head"])
@pytest.mark.parametrize("is_recorded", [False, True])
@pytest.mark.parametrize("seed", range(8))
def test_honest_minority_is_paid_in_full_whatever_the_rate_of_its_task(seed, is_recorded, model_tasks):
    generator = np.random.default_rng(seed)
    rate, count = generator.choice([-43_000, 0, 450, 4500, 4_500_000]), generator.integers(1, 4)
    rates = np.array([45_000] * 6 + [rate] * count)
    month = create_noisy_steps(rates, np.abs(rates) / 2 + 100, 100, seed)
    rules = record_task(range(6, 6 + count)) if is_recorded else None
    assert compute_relative_pay(month, pay_rules=rules, model_tasks=model_tasks) == [100] * len(rates)


def test_kind_with_small_norms_does_not_count_as_memorized():
    month = [create_step([1000] * 12, update_norm=np.sqrt([1] * 11 + [0.01]))]
    assert compute_relative_pay(month, model_tasks=THREE_TASKS) == [100] * 12
    assert compute_relative_pay(month, model_tasks=SHARED_HEAD, pay_rules=record_task([11])) == [100] * 12


@pytest.mark.parametrize("model_tasks", [SINGLE_TASK, THREE_TASKS], ids=["one_task", "three_tasks"])
@pytest.mark.parametrize("exponent", [0.35, 0.5, 1])
@pytest.mark.parametrize("quotas", [[390] * 5 + [98], [140] * 11 + [512], [121, 63], [512] * 5 + [8]])
def test_quota_changes_no_pay_per_sample(quotas, exponent, model_tasks):
    """The measured scores per sample fall with the quota to the power of 0.35 to 0.5."""
    month = [create_step(10**6 / np.power(quotas, exponent), quotas)] * 100
    expected = np.rint(100 * np.array(quotas) / quotas[0]).tolist()
    assert compute_relative_pay(month, model_tasks=model_tasks) == expected


@pytest.mark.parametrize("period", [4, 16, 32])
def test_long_period_costs_nothing_although_a_dominant_step_clips_its_visit(period):
    """The first step has nearly all credit. The norm limit grows only with the root of a visit's size."""
    due_step = create_step([10**6] * 99 + [10**6 / np.sqrt(period)], [10] * 99 + [10 * period])
    other_step = create_step([1000] * 100, absent=[99])
    other_step.entries["reason"][99] = Reason.NOT_DUE
    assert compute_relative_pay([due_step] + [other_step] * (period - 1)) == [100] * 100


@pytest.mark.parametrize("model_tasks", [THREE_TASKS, SHARED_HEAD], ids=["heads", "shared_head"])
@pytest.mark.parametrize("is_recorded", [False, True])
def test_random_labels_earn_little_for_the_steps_before_their_discount(is_recorded, model_tasks):
    """The member is the only one of its task. Its scores are pure noise, which is as large as the signal."""
    rates, discounts = [1000] * 9 + [0], [0] * 9 + [990]
    learning = create_noisy_steps(rates, 1000, 100) + create_noisy_steps(rates, 1000, 100, discount=discounts)
    converged = create_noisy_steps([0] * 10, 1000, 100, discount=discounts)
    options = {"model_tasks": model_tasks, "pay_rules": record_task([9]) if is_recorded else None}
    assert compute_relative_pay(learning, **options)[9] <= 20
    assert compute_relative_pay(learning, converged, **options)[9] <= 5


def test_joiner_with_random_labels_earns_little_in_a_converged_month():
    month = create_noisy_steps([0] * 6, 1000, 40) + create_noisy_steps(
        [0] * 6, 1000, 160, discount=[0] * 5 + [990]
    )
    earlier = create_noisy_steps([1000] * 6, 1000, departed=[5])
    assert compute_relative_pay(earlier, month, model_tasks=THREE_TASKS)[5] <= 5


@pytest.mark.parametrize("discount", [487, 658, 990])
def test_constant_discount_of_a_small_dataset_is_no_evidence_against_its_labels(discount):
    columns = {"quotas": [32] * 3 + [2], "discount": [0] * 3 + [discount]}
    month = create_noisy_steps([1000] * 4, [500] * 3 + [20_000], **columns)
    percentages = get_percentages(settle_months(month, model_tasks=SHARED_HEAD), 4)
    assert percentages[3] / percentages[0] == pytest.approx(2 / 32 * (1 - discount / 1000), rel=0.001)


@pytest.mark.parametrize("later_discount", [0, 400])
def test_change_of_a_small_datasets_discount_is_no_evidence_against_its_labels(later_discount):
    def create_steps(step_count, discount):
        columns = dict.fromkeys(("discount", "size_discount"), [0] * 3 + [discount])
        return create_noisy_steps([1000] * 3 + [0], 500, step_count, quotas=[32] * 3 + [2], **columns)

    month = create_steps(240, 830) + create_steps(60, later_discount)
    percentages = get_percentages(settle_months(month, model_tasks=SHARED_HEAD), 4)
    expected = 2 / 32 * (0.8 * 0.17 + 0.2 * (1 - later_discount / 1000))
    assert percentages[3] / percentages[0] == pytest.approx(expected, rel=0.001)


@pytest.mark.parametrize("discounted_step_count", [0, 40])
def test_corrected_labels_earn_in_full_in_the_month_in_which_their_discount_has_ended(discounted_step_count):
    rates, discounts = [1000] * 3 + [-300], [0] * 3 + [990]
    wrong = create_noisy_steps(rates, 500, 40) + create_noisy_steps(rates, 500, 400, discount=discounts)
    corrected = create_noisy_steps([0] * 4, 100, discounted_step_count, discount=discounts)
    corrected += create_noisy_steps([0] * 4, 100, 200 - discounted_step_count)
    percent = compute_relative_pay(wrong, corrected, [], model_tasks=SHARED_HEAD)[3]
    assert percent == 100 - discounted_step_count / 2


def test_discounted_member_with_helpful_updates_loses_only_its_discount():
    month = create_noisy_steps([1000] * 5 + [50], [500] * 5 + [25], discount=[0] * 5 + [500])
    assert compute_relative_pay(month, model_tasks=THREE_TASKS) == [100] * 5 + [50]


@pytest.mark.parametrize("is_recorded", [False, True])
@pytest.mark.parametrize("count", [1, 2])
def test_whole_task_of_random_labels_earns_little_because_it_stays_unlearned(count, is_recorded):
    """No discount finds them. Two honest members have a hundredth of the usual rate, and a negative one."""
    rates, deviations = [1000] * 7 + [10, -900] + [0] * count, [1000] * 7 + [5, 500] + [1000] * count
    learning, converged = create_noisy_steps(rates, deviations), create_noisy_steps([0] * len(rates), 100)
    options = {"model_tasks": UNLEARNED_TAGS, "pay_rules": record_task(range(9, 11)) if is_recorded else None}
    percentages = compute_relative_pay(learning, **options)
    assert percentages[:9] == [100] * 9 and max(percentages[9:]) <= 20
    assert max(compute_relative_pay(learning, converged, **options)[9:]) <= 5


def test_members_of_a_slow_task_are_paid_in_full_beside_an_unlearned_one():
    """Their net scores are a third of their absolute ones, and their rate is a tenth of the others'."""
    month = [create_step([1000] * 6 + [rate] * 3) for rate in (400, -200)] * 100
    assert compute_relative_pay(month, model_tasks=UNLEARNED_TAGS) == [100] * 9


def test_negative_scores_do_not_clear_a_member_while_a_task_is_worse_than_untrained():
    month = create_noisy_steps([1000] * 5 + [-900], 500)
    assert compute_relative_pay(month, model_tasks=replace(UNLEARNED_TAGS, harm=1000)) == [100] * 5 + [0]


@pytest.mark.parametrize("is_recorded", [False, True])
@pytest.mark.parametrize("seed", range(8))
def test_overfitted_tasks_are_no_evidence_against_a_member_while_nobody_helps(seed, is_recorded):
    """The ratios of rates and noise are those of two honest members with 200 rows each."""
    month = create_noisy_steps([0, -300], 1000, seed=seed)
    overfitted = replace(SHARED_HEAD, suspicions=dict.fromkeys(SHARED_HEAD.suspicions, 1000), harm=1000)
    rules = record_task([1]) if is_recorded else None
    assert compute_relative_pay(month, model_tasks=overfitted, pay_rules=rules) == [100, 100]


def measure_constant_losses(end_step, ratio, model=None, unsupplied_steps=()):
    """The first task has ratio times its untrained loss, and the others have half of theirs."""
    control = MemoryLedger().control
    control = replace(control, manifest=replace(control.manifest, model=model or MIXED_SPEC))
    count = len(control.manifest.model.tasks)
    fields = {"task_losses": (ratio, *[0.5] * (count - 1)), "untrained_losses": (1.0,) * count}
    records = [
        SimpleNamespace(
            step=step, format_version=6, unsupplied_tasks=(0,) * (step in unsupplied_steps), **fields
        )
        for step in range(end_step)
    ]
    measurements = (measure_model_tasks(control, stop, records) for stop in list_measurement_steps(end_step))
    return interpolate_model_tasks(*measurements, end_step)


@pytest.mark.parametrize(
    ("end_step", "ratio", "expected_suspicion", "expected_harm"),
    [
        (0, 1, 0, 0),
        (128, 1, 0, 0),
        (160, 1, 500, 0),
        (161, 1, 515, 0),
        # An honest task that is learned slowly.
        (300, 0.96875, 0, 0),
        (300, 0.984375, 700, 0),
        (200, 1.05, 1000, 1000),
    ],
)
def test_task_is_suspected_once_it_has_had_time_and_is_still_unlearned(
    end_step, ratio, expected_suspicion, expected_harm
):
    first, *others = (task.name for task in MIXED_SPEC.tasks)
    expected = ModelTasks(True, {first: expected_suspicion} | dict.fromkeys(others, 0), expected_harm)
    assert measure_constant_losses(end_step, ratio) == expected


@pytest.mark.parametrize("first_unsupplied_step", [0, 3])
def test_task_that_nobody_supplies_raises_no_suspicion(first_unsupplied_step):
    model_tasks = measure_constant_losses(200, 1.05, unsupplied_steps=range(first_unsupplied_step, 200))
    assert not any([*model_tasks.suspicions.values(), model_tasks.harm])


def test_audit_keeps_every_step_that_a_later_measurement_samples():
    for stop in range(0, 5000, 16):
        assert all(may_be_sampled(step, stop) for step in list_sampled_steps(stop))


@pytest.mark.parametrize("end_step", [240, 330, 440])
def test_unlearned_task_stays_suspected_after_its_supplier_has_stopped(end_step):
    model_tasks = measure_constant_losses(end_step, 1, unsupplied_steps=range(220, end_step))
    assert max(model_tasks.suspicions.values()) == 1000


@pytest.mark.parametrize(("end_step", "expected_suspicion"), [(0, 1000), (112, 1000), (176, 400), (224, 0)])
def test_scores_judge_classification_until_the_label_test_has_started(end_step, expected_suspicion):
    model_tasks = measure_constant_losses(end_step, 0.5, MemoryLedger().control.manifest.model)
    assert model_tasks.early_suspicion == expected_suspicion


@pytest.mark.parametrize("is_recorded", [False, True])
def test_first_steps_underpay_only_the_useless_member(is_recorded):
    """One honest member has a task with a low rate, and one a large quota and very noisy scores."""
    rates, deviations, quotas = [1000] * 8 + [100, 400, 0], [500] * 8 + [50, 2000, 500], [10] * 9 + [40, 10]
    options = {"model_tasks": replace(SHARED_HEAD, early_suspicion=1000)}
    options["pay_rules"] = record_task([8]) if is_recorded else None
    month = create_noisy_steps(rates, deviations, quotas=quotas)
    assert compute_relative_pay(month, **options) == [100] * 9 + [400, 0]
