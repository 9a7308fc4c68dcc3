"""Failed writes never count toward a majority."""

import asyncio

from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.recording.history import read_clock
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.workload.spec import Fault
from tests.support.scenarios import (
    MIN_FAULT_SECONDS,
    ROLES,
    continue_through_faults,
    create_test_workload,
    run_verified_scenario,
)


def test_training_continues_with_one_full_disk_in_each_role(tmp_path):
    workload = create_test_workload(*(Fault(kind="full_disk", role=role) for role in ROLES))
    effects = run_verified_scenario(tmp_path, workload, continue_through_faults)
    assert effects["full_disk ledger"]["limited_processes"] >= 2


def test_no_write_is_acknowledged_while_a_majority_of_disks_is_full(tmp_path):
    fault = Fault(kind="full_disk", role="ledger", count=2)
    window = []

    async def fill_majority(driver):
        await driver.wait_for_new_steps(5)
        async with driver.injector.inject_fault(fault):
            window.append(read_clock())
            await asyncio.sleep(2 * MIN_FAULT_SECONDS)
            window.append(read_clock())

    run_verified_scenario(tmp_path, create_test_workload(fault), fill_majority)
    evidence, (start_time, end_time) = Evidence.load(RunDirectory(tmp_path)), window
    edits = [
        edit for edit in evidence.select_operations("edit") if start_time < edit.invocation_time < end_time
    ]
    assert edits
    assert not any(edit.is_success and edit.response_time < end_time for edit in edits)
    assert not any((evidence.earliest_begin_times > start_time) & (evidence.commit_times < end_time))
