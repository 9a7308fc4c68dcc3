"""Fault scenarios on small real clusters, under training, profile edits, reads and month closes."""

import asyncio
import operator
import statistics

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.schemas import Step
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.progress import HEALTHY_AFTER_SECONDS, LOSS_TARGET_VERSION
from guildhall.testing.recording.driver import poll_until
from guildhall.testing.recording.history import Request, list_outcomes
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.recording.runner import record_local_run
from guildhall.testing.results.report import print_report
from guildhall.testing.results.verification import verify_run
from guildhall.testing.workload.spec import Cohort, RuleMix, Service, Traffic, Workload

# Above 2**53, so that floating-point arithmetic anywhere in a settlement gives a wrong sum.
REVENUE_CENTS = 2**53 + 12_345
# Twice the time after which a silent process counts as failed.
MIN_FAULT_SECONDS = 2.0
# Over the 20 model versions up to LOSS_TARGET_VERSION. See journal/strict-fault-tests.md.
MAX_MEDIAN_LOSS = 1.15
SERVICE_ROLES = ("api", "worker", "orchestrator", "ledger")
ROLES = ("agent", *SERVICE_ROLES)


def create_test_workload(*faults, replica_count=3, **fields):
    defaults = {
        "seed": 1,
        "warmup_step_count": 2,
        "validation_sample_count": 64,
        # The initial loss. With a batch of 48 a single step can come close to it; see MAX_MEDIAN_LOSS.
        "max_loss_at_step_120": 1.38,
        "policy": TrainingPolicy(target_batch_size=48),
        "cohorts": (Cohort(member_count=6, nodes_per_member=2),),
        "service": Service(
            replica_count=replica_count,
            overrides={"orchestrator": {"min_step_interval_seconds": 0.1, "min_steps_in_flight": 4}},
        ),
        "rules": RuleMix(
            member_fraction=0.5,
            probe_sample_count=16,
            type_weights={"max_skill_gain": 4, "max_update_norm": 1, "deny_all": 1},
            update_norm_limit=0.2,
        ),
        "traffic": Traffic(
            reads_per_second=30,
            edits_per_second=3,
            read_weights=dict.fromkeys(Traffic().read_weights, 1.0),
        ),
    }
    return Workload(faults=faults, **(defaults | fields))


async def read_step(driver, number):
    return await driver.session.fetch_response(Request("step", "auditor", number=number), Step)


async def read_new_step(driver):
    return await read_step(driver, await driver.wait_for_new_steps(1) - 1)


async def wait_for_recovery(driver):
    """Wait until every process is healthy and a new step has applied or vetoed every member."""

    def is_healthy(health):
        return all(worker.is_connected for worker in health.workers) and all(
            (replica.model_version or 0) >= version
            and not (replica.pause_reason or replica.pending_repair_count)
            for replica in health.replicas
        )

    def is_complete(step):
        # A connected worker first warms up, and a scenario that ended then would never see it train again.
        # Of more than two workers, some may get no member.
        worker_names = {visit.worker for entry in step.entries for visit in entry.path}
        return len(worker_names) >= 2 and all(
            entry.status != "skipped" or entry.reason == "all_excluded" for entry in step.entries
        )

    version = await driver.wait_for_new_steps(1)
    await poll_until(driver.get_health, is_healthy, "full health")
    await poll_until(lambda: read_new_step(driver), is_complete, "a complete step")


async def continue_through_faults(driver, faults=None):
    """Revert each fault only after steps have committed and a month has settled in its presence."""
    for fault in faults or driver.workload.faults:
        async with driver.injector.inject_fault(fault):
            await asyncio.gather(asyncio.sleep(MIN_FAULT_SECONDS), driver.traffic.close_month(REVENUE_CENTS))
            # An agent that no step visits receives only a heartbeat every 10 s.
            await poll_until(driver.injector.count_unused_partitions, operator.not_, "a partition's effect")
            await driver.wait_for_new_steps(3)
        await wait_for_recovery(driver)


async def resume_after_faults(driver):
    """Start a month close during each fault. Training and the close may wait until the fault is reverted."""
    for fault in driver.workload.faults:
        async with driver.injector.inject_fault(fault):
            close = asyncio.create_task(driver.traffic.close_month(REVENUE_CENTS))
            await asyncio.sleep(MIN_FAULT_SECONDS)
        await close
        await wait_for_recovery(driver)


def list_unexpected_failures(evidence):
    """Return the unanswered requests during which an API server and a majority of replicas had no fault.

    A benchmark excuses a request during any fault of those roles.
    """
    service = evidence.workload.service

    def get_end_time(fault):
        if fault.kind != "old_disk ledger":
            return fault.end_time
        # A rolled-back replica does not vote until it has caught up, for which it may need the absent ones.
        return max(other.end_time for other in evidence.faults if other.start_time <= fault.end_time)

    def count_faulty_processes(role, request):
        names = {
            name
            for fault in evidence.faults
            if fault.start_time <= request.response_time
            and request.invocation_time <= get_end_time(fault) + HEALTHY_AFTER_SECONDS
            for name in fault.targets
        }
        return sum(name.startswith(role) for name in names)

    return [
        outcome
        for outcome in list_outcomes(evidence.operations)
        if not outcome.is_final
        and count_faulty_processes("api", outcome) < service.api_count
        and count_faulty_processes("ledger", outcome) <= service.replica_count // 2
    ]


def run_verified_scenario(directory, workload, scenario, final_step_count=0, max_median_loss=MAX_MEDIAN_LOSS):
    """Run scenario, assert that its faults occurred and the run is valid, and return their effects.

    final_step_count steps follow the last month close.
    """

    async def run_and_recover(driver):
        await scenario(driver)
        await wait_for_recovery(driver)
        # The loss limits apply at this version. Before version 60, one loss in 70 exceeds the initial one.
        await poll_until(
            driver.get_status, lambda status: status.model_version > LOSS_TARGET_VERSION, "the loss target"
        )
        await driver.traffic.close_month(REVENUE_CENTS)
        if final_step_count:
            await driver.wait_for_new_steps(final_step_count)

    run = RunDirectory(directory)
    print(f"seed={workload.seed}; history and logs are in {directory}")
    record_local_run(workload, run, run_and_recover)
    report = verify_run(run)
    print_report(report)
    faults = [impact.fault for impact in report.measurements.fault_impacts]
    assert report.violations == {}
    assert report.shortfalls == {}
    evidence = Evidence.load(run)
    assert list_unexpected_failures(evidence) == []
    losses = evidence.ledger.validation_losses[: LOSS_TARGET_VERSION + 1]
    assert statistics.median(losses[-20:]) < max_median_loss
    assert report.measurements.read_count and report.measurements.edit_count
    assert report.recomputation.score_count > report.recomputation.protected_score_count
    assert {fault.kind for fault in faults} == {f"{fault.kind} {fault.role}" for fault in workload.faults}
    assert all(any(fault.effects.values()) for fault in faults), faults
    return {fault.kind: fault.effects for fault in faults}
