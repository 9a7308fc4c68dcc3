"""A replica that returns with a torn, empty, old or corrupt disk repairs itself."""

import pytest

from guildhall.testing.workload.spec import Fault
from tests.support.scenarios import continue_through_faults, create_test_workload, run_verified_scenario


@pytest.mark.parametrize(
    ("kind", "effect_name"),
    [
        ("power_loss", "damaged_bytes"),
        ("empty_disk", "lost_files"),
        ("old_disk", "lost_files"),
        ("corrupt_disk", "damaged_bytes"),
    ],
)
def test_replica_recovers_from_a_damaged_disk(tmp_path, kind, effect_name):
    workload = create_test_workload(Fault(kind=kind, role="ledger"))
    effects = run_verified_scenario(tmp_path, workload, continue_through_faults)
    assert effects[f"{kind} ledger"][effect_name] > 0
