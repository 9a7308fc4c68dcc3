from types import SimpleNamespace

import numpy as np
import pytest

from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillGain, MaxUpdateNorm
from guildhall.learning.filter import RuleContext, evaluate_rules
from guildhall.member.recomputation import RecomputedUpdate, UpdateRecomputer
from guildhall.member.verification import _check_skill_gains, _recompute_verdict


@pytest.mark.parametrize(("recorded_index", "expected_index"), [(0, 0), (2, 2), (1, 0), (3, 0), (None, 0)])
def test_entry_may_name_any_rule_that_rejects_its_update(recorded_index, expected_index):
    def evaluate_profile(rules):
        return evaluate_rules(np.ones(4, np.float32), rules, RuleContext(None, {}, {}))

    rules = (MaxUpdateNorm(1), ExcludeTask("absent"), DenyAll())
    verdict = _recompute_verdict(SimpleNamespace(rule_index=recorded_index), rules, evaluate_profile)
    assert verdict.rule_index == expected_index


@pytest.mark.parametrize(("recorded_gain", "expected_status"), [(15_000, "ok"), (30_000, "failed")])
def test_gain_may_differ_by_what_the_elements_on_a_rounding_boundary_explain(recorded_gain, expected_status):
    values, gradient = np.zeros(3, np.float32), np.float32([1, -1, 1])
    update = RecomputedUpdate(values, values, np.float32([1e-5, 1e-5, 0]))
    recomputer = SimpleNamespace(_get_result=lambda *_: SimpleNamespace(gradient=gradient))
    errors = UpdateRecomputer.list_rounding_errors(recomputer, None, update, [MaxSkillGain("risk", 0, True)])
    check = _check_skill_gains(
        SimpleNamespace(skill_gains=(recorded_gain,)), SimpleNamespace(skill_gains=(0,)), errors
    )
    assert check.status == expected_status
