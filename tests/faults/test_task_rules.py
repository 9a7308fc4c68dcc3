"""Totals and exclusions hold when 50 steps in flight, which pin profile edits, are committed or aborted."""

import asyncio

from guildhall.accounting.control.events import ProfileEdited
from guildhall.accounting.entries import Reason
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.profiles import MAX_STEPS_IN_FLIGHT
from guildhall.testing.faults.hooks import pause_scoring
from guildhall.testing.recording.driver import poll_until
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.workload.spec import Fault, RuleMix, Service
from tests.support.scenarios import (
    MIN_FAULT_SECONDS,
    create_test_workload,
    run_verified_scenario,
    wait_for_recovery,
)


async def fail_processes_with_a_full_pipeline(driver):
    """No step commits while scoring is paused. The last full pipeline commits without a failure."""
    cluster = driver.injector.cluster
    for failure in *driver.workload.faults, None:
        with pause_scoring(cluster.directory, cluster.list_names("worker")):
            await poll_until(
                driver.get_status,
                lambda status: status.steps_in_flight == MAX_STEPS_IN_FLIGHT,
                "a full pipeline",
            )
            if failure:
                async with driver.injector.inject_fault(failure):
                    await asyncio.sleep(MIN_FAULT_SECONDS)
        await wait_for_recovery(driver)
    await driver.wait_for_new_steps(MAX_STEPS_IN_FLIGHT)


def test_total_limits_hold_across_failover_aborts_and_edits(tmp_path):
    workload = create_test_workload(
        Fault(kind="kill", role="orchestrator"),
        Fault(kind="pause", role="worker"),
        service=Service(
            overrides={
                "orchestrator": {
                    "min_step_interval_seconds": 0.03,
                    "min_steps_in_flight": MAX_STEPS_IN_FLIGHT,
                }
            }
        ),
        rules=RuleMix(
            member_fraction=0.85,
            skill_count=2,
            probe_sample_count=16,
            type_weights={"max_total_skill_gain": 3, "exclude_task": 1},
            skill_gain_limit=0.001,
        ),
    )
    run_verified_scenario(tmp_path, workload, fail_processes_with_a_full_pipeline)

    ledger = Evidence.load(RunDirectory(tmp_path)).ledger
    assert len({record.epoch for record in ledger.steps}) >= 3
    assert ledger.entries["skill_gains"].min() < 0 < ledger.entries["skill_gains"].max()
    assert Reason.MAX_TOTAL_SKILL_GAIN in ledger.entries["reason"]
    assert ledger.entries["excluded_count"][ledger.is_applied].any()
    assert any(edit.signed_profile for _, edit in ledger.select_changes(ProfileEdited))
