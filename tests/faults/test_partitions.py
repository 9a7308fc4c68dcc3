"""Training continues while one process of any role is partitioned in one or both directions."""

import pytest

from guildhall.testing.workload.spec import Fault
from tests.support.scenarios import (
    ROLES,
    continue_through_faults,
    create_test_workload,
    run_verified_scenario,
)


@pytest.mark.parametrize("kind", ["partition", "partition_inbound", "partition_outbound"])
def test_training_continues_with_one_partitioned_process_of_each_role(tmp_path, kind):
    workload = create_test_workload(*(Fault(kind=kind, role=role) for role in ROLES))
    effects = run_verified_scenario(tmp_path, workload, continue_through_faults)
    assert all(effect["held_bytes"] for effect in effects.values())
