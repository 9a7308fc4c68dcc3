"""Every guarantee holds for distant members while the steps of their periods are aborted."""

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.entries import Reason
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.workload.spec import Cohort, Fault, RuleMix
from tests.support.scenarios import continue_through_faults, create_test_workload, run_verified_scenario


def run_with_lost_worker_and_leader(directory, *cohorts, **fields):
    """Return the verified ledger."""
    workload = create_test_workload(
        Fault(kind="kill", role="worker"), Fault(kind="pause", role="orchestrator"), cohorts=cohorts, **fields
    )
    # With the default share, none of six members could have a period.
    workload = replace(workload, policy=replace(workload.policy, max_period_share=1))
    run_verified_scenario(directory, workload, continue_through_faults)
    return Evidence.load(RunDirectory(directory)).ledger


def test_distant_majority_survives_the_loss_of_a_worker_and_of_the_leader(tmp_path):
    ledger = run_with_lost_worker_and_leader(
        tmp_path,
        Cohort(member_count=5, nodes_per_member=2, latency_seconds=0.15),
        Cohort(name="single", member_count=1, nodes_per_member=1),
    )

    # The nearby member alone could not keep the batch constant, so few of the others can have a period.
    assert (ledger.entries["period_exponent"][:, :5] == 0).mean() > 0.5


def test_period_continues_through_the_loss_of_a_worker_and_of_the_leader(tmp_path):
    ledger = run_with_lost_worker_and_leader(
        tmp_path,
        # Its small quota leaves room for a long period.
        Cohort(name="remote", member_count=1, nodes_per_member=2, latency_seconds=0.6, max_node_gigabytes=20),
        Cohort(member_count=5, nodes_per_member=2),
        # The first fault must find the period established. A member with deny_all would never be measured.
        warmup_step_count=12,
        rules=RuleMix(member_fraction=0.5, probe_sample_count=16),
    )

    entries = ledger.entries[:, ledger.member_indexes["remote-000"]]
    epochs = np.array([record.epoch for record in ledger.steps])
    assert len(set(epochs[entries["reason"] == Reason.NOT_DUE])) >= 3
    assert entries["sample_count"][entries["period_exponent"] > 1].any()
