"""Five replicas tolerate two simultaneous faults."""

from guildhall.testing.workload.spec import Fault
from tests.support.scenarios import (
    continue_through_faults,
    create_test_workload,
    resume_after_faults,
    run_verified_scenario,
)


def test_training_continues_with_two_of_five_replicas_faulty(tmp_path):
    faults = [Fault(kind=kind, role="ledger", count=2) for kind in ("partition", "pause", "kill")]
    effects = run_verified_scenario(
        tmp_path, create_test_workload(*faults, replica_count=5), continue_through_faults
    )
    assert effects["kill ledger"]["killed_processes"] == 2


def test_five_replicas_recover_from_damaged_disks_and_power_loss(tmp_path):
    workload = create_test_workload(
        Fault(kind="power_loss", role="ledger", count="all"),
        Fault(kind="corrupt_disk", role="ledger"),
        Fault(kind="empty_disk", role="ledger", count=2),
        replica_count=5,
    )
    effects = run_verified_scenario(tmp_path, workload, resume_after_faults)
    assert effects["power_loss ledger"]["killed_processes"] == 5
    assert effects["empty_disk ledger"]["lost_files"] > 0
