"""Faults under policies whose code the default policy does not reach in a small cooperative."""

import pytest

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.testing.workload.spec import Fault
from tests.support.scenarios import continue_through_faults, create_test_workload, run_verified_scenario

POLICIES = {
    "background-scorers": TrainingPolicy(target_batch_size=48, scoring="direct"),
    "partial-draws": TrainingPolicy(
        target_batch_size=48, scoring_subset_size=16, validation_draw_size=32, max_validation_draw_size=32
    ),
}


@pytest.mark.parametrize("policy_name", POLICIES)
def test_training_continues_through_killed_and_paused_processes(tmp_path, policy_name):
    # All scorers fail, because a random one may be of a kind that the policy leaves idle.
    counts = {"scorer": "all", "worker": 1, "orchestrator": 1}
    faults = (
        Fault(kind=kind, role=role, count=count)
        for kind in ("kill", "pause")
        for role, count in counts.items()
    )
    workload = create_test_workload(*faults, policy=POLICIES[policy_name])
    run_verified_scenario(tmp_path, workload, continue_through_faults)
