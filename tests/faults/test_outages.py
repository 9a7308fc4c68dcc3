"""Training resumes unattended after every process of a role fails at once."""

from guildhall.testing.workload.spec import Fault
from tests.support.scenarios import ROLES, create_test_workload, resume_after_faults, run_verified_scenario


def test_training_resumes_after_each_whole_role_loses_power(tmp_path):
    """Restarting all agents, and later all workers, also makes all agents reconnect at once."""
    workload = create_test_workload(*(Fault(kind="power_loss", role=role, count="all") for role in ROLES))
    effects = run_verified_scenario(tmp_path, workload, resume_after_faults)
    assert effects["power_loss agent"]["killed_processes"] == workload.count_agents()
    assert effects["power_loss ledger"]["killed_processes"] == 3
    assert effects["power_loss ledger"]["damaged_bytes"] > 0


def test_training_resumes_after_each_whole_role_is_paused(tmp_path):
    workload = create_test_workload(
        *(Fault(kind="pause", role=role, count="all") for role in ("scorer", *ROLES))
    )
    effects = run_verified_scenario(tmp_path, workload, resume_after_faults)
    assert effects["pause agent"]["stopped_processes"] == workload.count_agents()
    assert effects["pause scorer"]["stopped_processes"] >= 2
