"""Combinations of replica faults that a plain majority vote would not survive."""

import asyncio
import contextlib

import pytest

from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.workload.spec import Fault
from tests.support.scenarios import REVENUE_CENTS, create_test_workload, run_verified_scenario

# Several times as long as the replicas need to restart and hold an election.
STALE_MAJORITY_SECONDS = 10.0


@pytest.mark.parametrize("replica_count", [3, 5])
def test_rolled_back_replica_and_lagging_replicas_lose_no_step(tmp_path, replica_count):
    """For a time, the only running majority lacks steps, edits and a settlement that clients have seen."""
    kill, rollback = Fault(kind="kill", role="ledger"), Fault(kind="old_disk", role="ledger")
    settlements = []

    async def form_stale_majority(driver):
        injector = driver.injector
        rolled_back_name, *names = injector.cluster.list_names("ledger")
        lagging_names, current_names = names[: replica_count // 2], names[replica_count // 2 :]
        async with contextlib.AsyncExitStack() as current_outage:
            async with (
                injector.inject_fault(kill, lagging_names),
                injector.inject_fault(rollback, [rolled_back_name]),
            ):
                await driver.wait_for_new_steps(10)
                settlements.append(await driver.traffic.close_month(REVENUE_CENTS))
                await current_outage.enter_async_context(injector.inject_fault(kill, current_names))
            await asyncio.sleep(STALE_MAJORITY_SECONDS)

    workload = create_test_workload(kill, rollback, replica_count=replica_count)
    effects = run_verified_scenario(tmp_path, workload, form_stale_majority)
    assert effects["old_disk ledger"]["lost_files"] >= 10
    assert Evidence.load(RunDirectory(tmp_path)).ledger.settlements[0].settlement == settlements[0]
