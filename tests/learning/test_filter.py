import functools
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest
import torch

from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.profiles import (
    DenyAll,
    ExcludeTask,
    MaxSkillGain,
    MaxSkillLoss,
    MaxTotalSkillGain,
    MaxUpdateNorm,
)
from guildhall.data.synthetic import create_probe, create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.filter import RuleContext, evaluate_cheap_rules_first, evaluate_rules
from guildhall.learning.skill_baseline import DirectionalCheck, SkillBaseline, evaluate_probe
from guildhall.learning.traversal import run_visit
from guildhall.learning.verdict import PASSED, Verdict
from guildhall.models.factory import build_model
from tests.support.centralized import CentralizedModel, find_rejecting_rule
from tests.support.models import create_small_spec


class FilterFixture:
    def __init__(self, training_step_count=0, weight_factor=1):
        self.model = build_model(create_small_spec())
        self.weights = self.model.initial_weights * weight_factor
        self.probe = create_probe(self.model.spec, 0, 7, 32)
        evaluator = LossEvaluator(self.model, self.probe)
        for _ in range(training_step_count):
            self.weights = self.weights - np.float32(0.005) * np.sign(
                evaluator.compute_gradient(self.weights)[1]
            )
        self.reference = CentralizedModel(self.model)
        self.probe_gradient = self.reference.sum_gradients(self.weights, self.probe) / len(self.probe)
        baselines = {"skill": SkillBaseline(evaluator, self.weights, evaluate_probe(evaluator, self.weights))}
        self.context = RuleContext(baselines.__getitem__, {}, {})
        self.evaluate_rules = functools.partial(evaluate_rules, context=self.context)

    def create_update(self, seed):
        batch = create_validation_set(self.model.spec, seed, 8)
        return np.float32(-0.01) * run_visit(self.model, self.weights, batch)

    def compute_gains(self, update):
        """Return the directional and the measured gain."""
        loss = self.reference.compute_loss(np.float64(self.weights) + update, self.probe)
        return -self.probe_gradient @ update, self.reference.compute_loss(self.weights, self.probe) - loss


@pytest.fixture
def fixture():
    return FilterFixture()


def test_verdicts_match_the_reference(fixture):
    rules = [MaxSkillGain("skill"), MaxSkillLoss("skill", 3e-4), MaxUpdateNorm(0.033)]
    reasons = set()
    for seed in range(60):
        update = fixture.create_update(seed)
        verdict = fixture.evaluate_rules(update, rules)
        probes = {"skill": fixture.probe}
        expected_index = find_rejecting_rule(fixture.reference, fixture.weights, update, rules, probes)
        assert (None if verdict == PASSED else verdict.rule_index) == expected_index
        assert verdict == PASSED or verdict.measurement > rules[verdict.rule_index].limit
        reasons.add(verdict.reason)
    assert reasons == {Reason.NONE, Reason.MAX_SKILL_GAIN, Reason.MAX_SKILL_LOSS, Reason.MAX_UPDATE_NORM}


@pytest.mark.parametrize("seed", range(12))
def test_limit_closer_than_float32_error_is_decided_correctly(fixture, seed):
    update = fixture.create_update(seed)
    gain = max(fixture.compute_gains(update), key=abs)
    rule_type = MaxSkillGain if gain > 0 else MaxSkillLoss
    assert fixture.evaluate_rules(update, [rule_type("skill", abs(gain) + 1e-13)]) == PASSED
    assert fixture.evaluate_rules(update, [rule_type("skill", abs(gain) - 1e-13)]).status == Status.VETOED


def test_confident_model_repeats_only_some_samples_in_float64(monkeypatch):
    fixture, sample_counts = FilterFixture(training_step_count=60), []
    compute_loss = LossEvaluator.compute_updated_sample_losses

    def count_samples(evaluator, weights, update):
        sample_counts.append(len(evaluator.batch))
        return compute_loss(evaluator, weights, update)

    monkeypatch.setattr(LossEvaluator, "compute_updated_sample_losses", count_samples)
    # Curvature makes the measured loss of this update exceed the directional one.
    update = np.float32(1e-3 * np.sign(fixture.probe_gradient))
    skill_loss = -fixture.compute_gains(update)[1]
    assert fixture.evaluate_rules(update, [MaxSkillLoss("skill", skill_loss * (1 + 2e-5))]) == PASSED
    assert 0 < sum(sample_counts) < len(fixture.probe)
    for offset in np.logspace(-14, -7, 8):
        assert fixture.evaluate_rules(update, [MaxSkillLoss("skill", skill_loss + offset)]) == PASSED
        verdict = fixture.evaluate_rules(update, [MaxSkillLoss("skill", skill_loss - offset)])
        assert verdict == Verdict(
            Status.VETOED, Reason.MAX_SKILL_LOSS, 0, pytest.approx(skill_loss, abs=1e-8)
        )


@pytest.mark.parametrize("step_size", [-1e-4, 1e-4])
def test_limit_within_the_float32_error_of_a_diverged_model_is_decided_correctly(step_size):
    fixture = FilterFixture(weight_factor=12)
    update = np.float32(step_size * np.sign(fixture.probe_gradient))
    gain = max(fixture.compute_gains(update), key=abs)
    rule_type = MaxSkillGain if gain > 0 else MaxSkillLoss
    verdicts = [fixture.evaluate_rules(update, [rule_type("skill", abs(gain) + x)]) for x in (1e-6, -1e-6)]
    assert [verdict == PASSED for verdict in verdicts] == [True, False]


def test_directional_gain_vetoes_an_update_whose_measured_gain_is_negative(fixture):
    update = np.float32(-30 * fixture.probe_gradient)
    directional_gain, measured_gain = fixture.compute_gains(update)
    assert measured_gain < 0
    verdict = fixture.evaluate_rules(update, [MaxSkillGain("skill")])
    assert verdict == Verdict(Status.VETOED, Reason.MAX_SKILL_GAIN, 0, pytest.approx(directional_gain, 1e-5))


def test_later_rule_that_vetoes_by_a_dot_product_saves_the_passes_of_earlier_ones(fixture, monkeypatch):
    baseline = fixture.context.get_baseline("skill")
    monkeypatch.setattr(
        baseline, "compute_measured_change", measure := Mock(wraps=baseline.compute_measured_change)
    )
    rules = [MaxSkillLoss("skill", 10), MaxTotalSkillGain("skill", 10), MaxSkillGain("skill")]
    for sign, status, pass_count in (-1, Status.VETOED, 0), (1, Status.APPLIED, 2):
        update = np.float32(sign * 1e-3 * fixture.probe_gradient)
        verdict = evaluate_cheap_rules_first(
            update, rules, fixture.context, lambda _: DirectionalCheck(baseline)
        )
        assert (verdict.status, measure.call_count) == (status, pass_count)
        assert verdict == fixture.evaluate_rules(update, rules)
        measure.reset_mock()


def test_zero_update_passes_every_limit_but_not_deny_all(fixture):
    rules = [MaxSkillGain("skill"), MaxSkillLoss("skill"), MaxUpdateNorm(0), DenyAll()]
    verdict = fixture.evaluate_rules(np.zeros_like(fixture.weights), rules)
    assert verdict == Verdict(Status.VETOED, Reason.DENY_ALL, 3)


@pytest.mark.parametrize(
    ("rule", "factor"),
    [
        (MaxSkillGain("unavailable"), 1),
        (MaxSkillGain("skill"), np.nan),
        (MaxUpdateNorm(1), np.nan),
        # The directional gain is finite and negative, but the model overflows at the updated weights.
        (MaxSkillGain("skill"), 1e30),
    ],
)
def test_rule_that_cannot_be_evaluated_skips_the_update(fixture, rule, factor):
    verdict = fixture.evaluate_rules(np.float32(factor * fixture.probe_gradient), [rule])
    assert verdict == Verdict(Status.SKIPPED, Reason.RULE_ERROR)


def test_total_rule_records_the_gain_rounded_up_and_decides_to_the_unit(fixture):
    update = np.float32(-0.01 * fixture.probe_gradient)
    rules = [MaxUpdateNorm(1.0), MaxTotalSkillGain("skill", 1.0)]
    [gain] = fixture.evaluate_rules(update, rules).skill_gains
    assert 0 <= gain - fixture.compute_gains(update)[1] * 1e9 < 1

    at_limit, above_limit = (
        fixture.evaluate_rules(update, rules, context=replace(fixture.context, skill_totals={"skill": total}))
        for total in (10**9 - gain, 10**9 - gain + 1)
    )
    assert at_limit == Verdict(Status.APPLIED, Reason.NONE, skill_gains=(gain,))
    assert above_limit == Verdict(Status.VETOED, Reason.MAX_TOTAL_SKILL_GAIN, 1, 1.000000001)


def test_update_that_a_later_rule_vetoes_has_no_gain(fixture):
    rules = [MaxTotalSkillGain("skill", 1.0), ExcludeTask("absent"), ExcludeTask("present")]
    context = replace(fixture.context, task_counts={"present": 2})
    verdict = fixture.evaluate_rules(fixture.create_update(0), rules, context=context)
    assert verdict == Verdict(Status.VETOED, Reason.EXCLUDE_TASK, 2, 2)


def test_total_rule_withholds_an_update_whose_gain_is_not_finite(fixture):
    verdict = fixture.evaluate_rules(np.full_like(fixture.weights, np.nan), [MaxTotalSkillGain("skill")])
    assert verdict == Verdict(Status.SKIPPED, Reason.RULE_ERROR)


def test_failed_tensor_allocation_is_not_a_rule_error(fixture, monkeypatch):
    monkeypatch.setattr("guildhall.learning.filter._decide_rule", lambda *_: torch.empty(1 << 58))
    with pytest.raises(MemoryError):
        fixture.evaluate_rules(fixture.create_update(0), [MaxSkillGain("skill")])
