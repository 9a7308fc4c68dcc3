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
