"""Training continues while one process of any role is killed or paused."""

import pytest

from guildhall.testing.workload.spec import Fault
from tests.support.scenarios import (
    ROLES,
    continue_through_faults,
    create_test_workload,
    run_verified_scenario,
)


@pytest.mark.parametrize(
    ("kind", "effect_name"), [("kill", "killed_processes"), ("pause", "stopped_processes")]
)
def test_training_continues_without_one_process_of_each_role(tmp_path, kind, effect_name):
    workload = create_test_workload(*(Fault(kind=kind, role=role) for role in ("scorer", *ROLES)))
    effects = run_verified_scenario(tmp_path, workload, continue_through_faults)
    assert all(effect[effect_name] for effect in effects.values())
