"""Every guarantee holds while traversals overlap and the steps that they depend on are aborted."""

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.workload.spec import Cohort, Fault
from tests.support.scenarios import continue_through_faults, create_test_workload, run_verified_scenario


def test_stale_steps_survive_the_loss_of_a_worker_and_of_the_leader(tmp_path):
    workload = create_test_workload(
        Fault(kind="kill", role="worker"),
        Fault(kind="pause", role="orchestrator"),
        # Equally distant members lag only if all of them fit into max_stale_share.
        policy=TrainingPolicy(target_batch_size=48, max_staleness=2, max_stale_share=0.95),
        cohorts=(
            Cohort(member_count=4, nodes_per_member=2, latency_seconds=0.15),
            # A lag is relative to the step duration. This member's is 2 on a slow machine as well.
            Cohort(name="remote", member_count=1, nodes_per_member=2, latency_seconds=0.6),
            Cohort(name="single", member_count=1, nodes_per_member=1),
        ),
    )
    run_verified_scenario(tmp_path, workload, continue_through_faults)
    assert {record.staleness for record in Evidence.load(RunDirectory(tmp_path)).ledger.steps} == {0, 1, 2}
