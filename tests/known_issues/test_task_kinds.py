"""See docs/models.md."""

from dataclasses import replace

import numpy as np
import pytest

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.data.synthetic import create_probe
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import build_update
from guildhall.models.factory import build_model
from tests.support.random_steps import MEMBER_IDS, create_step, get_percentages, settle_months
from tests.support.task_kinds import MIXED_SPEC


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the service cannot know a protected member's task"
)
def test_kinds_earn_alike_without_member_tasks():
    """These are the scores per sample of three archives, a clinic and a translator in the example."""
    percentages = get_percentages(settle_months([create_step([127, 127, 128, 14, 12])] * 100), 5)
    assert percentages.min() >= 0.75 * percentages.max()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its noise exceeds a sixteenth of the median rate"
)
def test_only_member_of_a_task_earns_little_for_noise():
    generator, rules = np.random.default_rng(0), PayRules(member_tasks={MEMBER_IDS[9]: "tags"})
    month = [create_step(generator.normal([1000] * 9 + [0], 1000)) for _ in range(300)]
    percentages = get_percentages(settle_months(month, pay_rules=rules), 10)
    assert percentages[9] <= 0.2 * percentages[0]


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
