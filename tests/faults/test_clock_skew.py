"""Wrong wall clocks neither stop training nor move a step to another month."""

from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.recording.driver import poll_until
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.workload.spec import Fault
from tests.support.scenarios import (
    ROLES,
    continue_through_faults,
    create_test_workload,
    run_verified_scenario,
)

DAY_SECONDS = 86400


def test_one_skewed_clock_of_each_role_ends_no_month(tmp_path):
    # The scenario closes one month per fault, so the offset must exceed that many months.
    faults = [Fault(kind="clock_skew", role=role, clock_offset_seconds=300 * DAY_SECONDS) for role in ROLES]
    faults.append(Fault(kind="clock_skew", role="orchestrator", clock_offset_seconds=-300 * DAY_SECONDS))
    effects = run_verified_scenario(tmp_path, create_test_workload(*faults), continue_through_faults)
    ledger = Evidence.load(RunDirectory(tmp_path)).ledger
    timestamps = [record.timestamp for record in ledger.steps]
    assert max(timestamps) - min(timestamps) > 599 * DAY_SECONDS
    assert effects["clock_skew ledger"]["skewed_reads"] > 0
    assert all(month.is_settled for month in ledger.months[:-1])


def test_a_majority_of_clocks_ends_the_month_permanently(tmp_path):
    fault = Fault(kind="clock_skew", role="ledger", count=2, clock_offset_seconds=32 * DAY_SECONDS)
    open_months = []

    async def skew_majority(driver):
        open_months.append((await driver.get_status()).open_month)
        async with driver.injector.inject_fault(fault):
            await poll_until(
                driver.get_status, lambda status: status.open_month > open_months[0], "a new month"
            )
        await driver.wait_for_new_steps(5)
        open_months.append((await driver.get_status()).open_month)

    run_verified_scenario(tmp_path, create_test_workload(fault), skew_majority)
    assert open_months[1] > open_months[0]
