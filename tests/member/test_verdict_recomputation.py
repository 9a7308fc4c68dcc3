from types import SimpleNamespace

import numpy as np
import pytest

from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxUpdateNorm
from guildhall.learning.filter import RuleContext, evaluate_rules
from guildhall.member.verification import _recompute_verdict


@pytest.mark.parametrize(("recorded_index", "expected_index"), [(0, 0), (2, 2), (1, 0), (3, 0), (None, 0)])
def test_entry_may_name_any_rule_that_rejects_its_update(recorded_index, expected_index):
    def evaluate_profile(rules):
        return evaluate_rules(np.ones(4, np.float32), rules, RuleContext(None, {}, {}))

    rules = (MaxUpdateNorm(1), ExcludeTask("absent"), DenyAll())
    verdict = _recompute_verdict(SimpleNamespace(rule_index=recorded_index), rules, evaluate_profile)
    assert verdict.rule_index == expected_index
