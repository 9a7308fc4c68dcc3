"""See docs/models.md."""

from dataclasses import replace

import numpy as np
import pytest

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.pay.month_values import ModelTasks
from guildhall.data.synthetic import create_probe
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.label_products import compute_label_direction
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import build_update
from guildhall.models.factory import build_model
from tests.accounting.test_quality import create_noisy_steps, record_task
from tests.accounting.test_smoothed_rule import THREE_TASKS, compute_relative_pay
from tests.support.random_steps import create_step, get_percentages, settle_months
from tests.support.task_kinds import MIXED_SPEC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the service cannot know a member's task")
def test_unrecorded_task_of_shuffled_pairs_earns_little():
    """These are the scores per sample of three archives, two clinics and the only translator in the example.

    Its shuffled pairs lower the loss to that of a uniform guess, so its scores resemble a clinic's.
    """
    model_tasks = ModelTasks(has_heads=True, suspicions={"records": 0, "tags": 0, "pairs": 1000})
    month = [create_step([167, 167, 167, 11, 11, 6])] * 100
    percentages = get_percentages(settle_months(month, model_tasks=model_tasks), 6)
    if percentages[3] < 0.85 * percentages[0]:
        pytest.fail("an honest clinic is underpaid")
    assert percentages[5] <= 0.2 * percentages[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the norm limit counts samples, not tokens")
def test_visit_with_a_third_of_the_tokens_scores_at_most_half():
    model, policy = build_model(MIXED_SPEC), TrainingPolicy()
    weights, rows = model.initial_weights, create_probe(MIXED_SPEC, 0, 1, 256)
    _, pool_gradient = LossEvaluator(model, rows[128:]).compute_gradient(weights)
    # As in early training, the scale puts every update at its norm limit.
    scale = np.full_like(weights, 1e4)

    def compute_score(visit):
        gradient = run_visit(model, weights, visit)
        return -pool_gradient @ build_update(gradient, scale, policy, policy.learning_rate, len(visit), 1024)

    short_visit = replace(rows[:128], lengths=rows.lengths[:128] // 3)
    assert compute_score(short_visit) <= compute_score(rows[:128]) / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the label direction omits the head for text")
def test_label_product_of_a_protected_node_shows_shuffled_words():
    model, task_count = build_model(MIXED_SPEC), len(MIXED_SPEC.tasks)
    weights, rows = model.initial_weights, create_probe(MIXED_SPEC, 0, MIXED_SPEC.text_task_index, 32)
    direction = compute_label_direction(model, weights, np.ones_like(weights), 0.003, 1024, [1] * task_count)
    shuffled_rows = replace(rows, tokens=np.random.default_rng(0).permuted(rows.tokens, axis=1))
    original, shuffled = (direction @ run_visit(model, weights, each) for each in (rows, shuffled_rows))
    assert shuffled != original


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its scores equal those of random labels")
def test_honest_task_that_is_not_learned_yet_earns_in_full():
    model_tasks = ModelTasks(has_heads=True, suspicions={"topic": 0, "entailment": 1000})
    month = create_noisy_steps([1000] * 6 + [20] * 2, [1000] * 6 + [300] * 2)
    assert min(compute_relative_pay(month, model_tasks=model_tasks)) >= 85


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a low mean discount raises little suspicion")
def test_random_labels_whose_discount_starts_late_in_the_month_earn_little():
    rates = [1000] * 7 + [0]
    month = create_noisy_steps(rates, 500, 260) + create_noisy_steps(rates, 500, 40, discount=[0] * 7 + [990])
    assert compute_relative_pay(month, model_tasks=THREE_TASKS)[7] <= 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an honest task can have such scores too")
def test_harmful_updates_that_no_discount_finds_earn_little_without_a_recorded_task():
    """These are the scores per sample of real text, and of a protected node's uniformly random words."""
    month = create_noisy_steps([11_000] * 7 + [-15_000], 5000)
    assert compute_relative_pay(month, model_tasks=THREE_TASKS)[7] <= 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sums of a month have no order")
def test_labels_that_are_corrected_within_their_first_month_earn_for_the_rest_of_it():
    rates = [1000] * 3 + [-300]
    month = create_noisy_steps(rates, 500, 40) + create_noisy_steps(rates, 500, 400, discount=[0] * 3 + [990])
    month += create_noisy_steps([0] * 4, 100, 200)
    assert compute_relative_pay(month, model_tasks=THREE_TASKS)[3] >= 0.85 * 100 * 200 / 640


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a solved task's honest member has such scores")
def test_only_member_of_a_task_earns_little_for_noise():
    """Its task counts as learned, and it has no discount."""
    month = create_noisy_steps([1000] * 9 + [0], 1000)
    assert compute_relative_pay(month, pay_rules=record_task([9]), model_tasks=THREE_TASKS)[9] <= 20
