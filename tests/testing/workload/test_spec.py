"""Workload files, the cooperative that they describe, and the straggler schedule."""

from collections import Counter

import pytest

from guildhall.config import load_config, write_config
from guildhall.errors import InvalidInputError
from guildhall.testing.workload.cooperative import create_cluster_spec
from guildhall.testing.workload.spec import Workload
from guildhall.testing.workload.stragglers import ABSENT, StragglerSchedule
from tests.support.docs import REPOSITORY_DIRECTORY

WORKLOAD_FILES = sorted((REPOSITORY_DIRECTORY / "workloads").glob("*.toml"))


def test_defaults_are_the_reference_workload():
    spec = create_cluster_spec(Workload(seed=1))
    nodes = [node for member in spec.members for node in member.nodes]
    assert (len(spec.members), len(nodes)) == (400, 2000)
    assert Counter(len(member.rules) for member in spec.members) == {0: 160, 1: 120, 2: 120}
    assert Counter(member.nodes[0].label_noise for member in spec.members) == {0.0: 350, 0.4: 40, 1.0: 10}
    assert all(20e6 <= node.sample_count <= 200e6 for node in nodes)
    assert [skill.probe.sample_count for skill in spec.skills] == [64] * 8
    assert (spec.policy.target_batch_size, spec.policy.learning_rate, spec.policy.scoring) == (
        4096,
        0.003,
        "sampled",
    )
    assert (spec.policy.validation_draw_size, spec.validation.sample_count) == (256, 65536)
    assert (spec.replica_count, spec.orchestrator_count, spec.api_count, spec.overrides) == (3, 2, 2, {})


def test_saved_workload_keeps_its_new_seed_and_cooperative(tmp_path):
    workload = Workload()
    write_config(tmp_path / "workload.toml", workload)
    assert create_cluster_spec(load_config(tmp_path / "workload.toml", Workload)) == create_cluster_spec(
        workload
    )
    assert workload.seed != Workload().seed


@pytest.mark.parametrize("path", WORKLOAD_FILES, ids=lambda path: path.name)
def test_example_workload_loads(path):
    assert create_cluster_spec(load_config(path, Workload)).members


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("members = 3", "unknown field `members`"),
        ("cohorts = [{member_count = 1}, {member_count = 2}]", "names must be distinct"),
        ("cohorts = [{member_count = 1, task_weights = [1, 2]}]", "task_weights"),
        ("cohorts = [{member_count = 1, join_seconds = 5, leave_seconds = 4}]", "leave_seconds=4"),
        ("stragglers = {absent_fraction = 0.99}", "absent_fraction=0.99"),
        ("rules = {skill_count = 1}", "exceeds skill_count=1"),
        ('faults = [{kind = "old_disk", role = "api"}]', "requires role='ledger'"),
        ('faults = [{kind = "partition", role = "scorer"}]', "role='scorer' supports"),
        ('faults = [{kind = "kill", role = "worker_host", count = 2}]', "requires count=1"),
    ],
)
def test_invalid_workload_names_the_cause(tmp_path, text, expected_message):
    (tmp_path / "workload.toml").write_text(text)
    with pytest.raises(InvalidInputError, match=expected_message):
        load_config(tmp_path / "workload.toml", Workload)


def test_stragglers_are_three_percent_each_and_change_gradually():
    schedules = [StragglerSchedule(Workload(seed=1), f"node-{index}") for index in range(2000)]
    first, second, later = (
        [schedule.get_delay(1.8e9 + offset) for schedule in schedules] for offset in (0, 1, 20)
    )
    for delays in first, later:
        assert delays.count(ABSENT) == pytest.approx(60, abs=20)
        assert sum(1 <= delay <= 5 for delay in delays) == pytest.approx(60, abs=20)
    assert 0 < sum(map(float.__ne__, first, second)) < 30
    assert sum(map(float.__ne__, first, later)) > 180
    assert [schedule.has_fault(1.8e9, 1.8e9 + 20) for schedule in schedules] == list(
        map(any, zip(first, later, strict=True))
    )
