import pytest

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain, MaxTotalSkillGain
from guildhall.learning.exclusion import list_excluded_tasks

SPEC = ModelSpec(tasks=(Task("triage", ("no", "yes")), Task("risk", ("no", "yes"))))


@pytest.mark.parametrize(
    ("rule", "expected_indexes"),
    [
        (ExcludeTask("risk"), (1,)),
        (MaxTotalSkillGain("risk"), (1,)),
        (MaxTotalSkillGain("risk", 0.1), ()),
        (MaxTotalSkillGain("patient-risk"), ()),
        (MaxSkillGain("risk"), ()),
    ],
)
def test_only_rules_against_any_gain_on_a_whole_task_omit_its_samples(rule, expected_indexes):
    assert list_excluded_tasks(SPEC, [rule]) == expected_indexes
