"""Faults at chosen phases of a step and of a settlement."""

import asyncio

import pytest

from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.faults.hooks import Breakpoint
from guildhall.testing.recording.driver import poll_until
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.workload.cooperative import create_members
from guildhall.testing.workload.spec import Cohort, Fault, Stragglers
from tests.support.scenarios import (
    MIN_FAULT_SECONDS,
    REVENUE_CENTS,
    create_test_workload,
    run_verified_scenario,
    wait_for_recovery,
)


@pytest.mark.parametrize("kind", ["pause", "kill"])
def test_leader_failure_around_its_commit_commits_each_step_once(tmp_path, kind):
    """A paused leader resumes after its successor has committed other payloads for the same steps."""
    fault = Fault(kind=kind, role="orchestrator")

    async def interrupt_commits(driver):
        for phase in Breakpoint.BEFORE_COMMIT, Breakpoint.AFTER_COMMIT:
            injector = driver.injector
            (leader,) = await injector.stop_at_breakpoint(injector.cluster.list_names("orchestrator"), phase)
            async with injector.inject_fault(fault, [leader]):
                await driver.wait_for_new_steps(3)
                assert (await driver.get_status()).leader != leader
            await wait_for_recovery(driver)

    run_verified_scenario(tmp_path, create_test_workload(fault), interrupt_commits)


def test_resumed_leader_cannot_commit_on_the_unchanged_head(tmp_path):
    """The workers are paused, so the head stays the same and only the epoch fences the former leader."""
    leader_pause, worker_pause = (
        Fault(kind="pause", role="orchestrator"),
        Fault(kind="pause", role="worker", count="all"),
    )
    takeovers = []

    async def resume_former_leader(driver):
        injector = driver.injector
        names = injector.cluster.list_names("orchestrator")
        (leader,) = await injector.stop_at_breakpoint(names, Breakpoint.BEFORE_COMMIT)
        async with injector.inject_fault(worker_pause):
            async with injector.inject_fault(leader_pause, [leader]):
                takeovers.append(
                    await poll_until(driver.get_status, lambda status: status.leader != leader, "a failover")
                )
            await asyncio.sleep(MIN_FAULT_SECONDS)

    run_verified_scenario(tmp_path, create_test_workload(leader_pause, worker_pause), resume_former_leader)
    ledger = Evidence.load(RunDirectory(tmp_path)).ledger
    assert ledger.steps[takeovers[0].model_version].epoch >= takeovers[0].epoch


def test_member_that_dies_between_forward_and_backward_is_skipped(tmp_path):
    fault = Fault(kind="kill", role="agent")
    workload = create_test_workload(
        fault,
        cohorts=(Cohort(member_count=6, nodes_per_member=1),),
        stragglers=Stragglers(absent_fraction=0, delayed_fraction=0),
        # With 8-bit visits, a nearby node would have only one round trip.
        policy=TrainingPolicy(target_batch_size=48, visit_codec="float32"),
        # Replaying every step shows that the trunk gradient of the incomplete visit was not applied.
        recomputed_step_count=10_000,
    )
    member = next(member for member in create_members(workload) if not member.rules)

    async def kill_during_visit(driver):
        names = list(member.get_node_sources())
        assert await driver.injector.stop_at_breakpoint(names, Breakpoint.BEFORE_BACKWARD_REPLY) == names
        async with driver.injector.inject_fault(fault, names):
            await driver.wait_for_new_steps(3)

    # Vetoes and the dead member leave half of the batch, so this run learns more slowly than the others.
    run_verified_scenario(tmp_path, workload, kill_during_visit, max_median_loss=1.3)
    ledger = Evidence.load(RunDirectory(tmp_path)).ledger
    entries = ledger.entries[:, ledger.member_indexes[member.member_id]]
    skipped = entries[entries["status"] == Status.SKIPPED]
    assert len(skipped) >= 4
    assert set(skipped["reason"]) <= {Reason.ABSENT, Reason.LATE}
    assert not skipped["sample_count"].any()


def test_scorer_failure_during_a_rule_loses_no_passing_update(tmp_path):
    fault = Fault(kind="kill", role="scorer", count="all")
    workload = create_test_workload(
        fault,
        cohorts=(Cohort(member_count=6, nodes_per_member=2, own_skill_count=1, own_probe_sample_count=16),),
        stragglers=Stragglers(absent_fraction=0, delayed_fraction=0),
    )

    async def stop_scorer(injector):
        assert await injector.stop_at_breakpoint(
            injector.cluster.list_names("worker"), Breakpoint.DURING_RULE
        )

    async def interrupt_rules(driver):
        # Its worker replaces a paused scorer. Any scorer may have evaluated the probe, so this is repeated.
        for _ in range(6):
            await stop_scorer(driver.injector)
            await driver.wait_for_new_steps(1)
        await stop_scorer(driver.injector)
        async with driver.injector.inject_fault(fault):
            await driver.wait_for_new_steps(3)

    run_verified_scenario(tmp_path, workload, interrupt_rules)
    evidence = Evidence.load(RunDirectory(tmp_path))
    entries = evidence.ledger.entries[evidence.commit_times > evidence.interval.start_time]
    assert set(map(Reason, entries["reason"].flat)) == {Reason.NONE}
    assert (entries["status"] == Status.APPLIED).all()


def test_crash_during_settlement_settles_the_month_once(tmp_path):
    fault = Fault(kind="kill", role="api", count="all")

    async def interrupt_settlements(driver):
        for phase in Breakpoint.BEFORE_SETTLEMENT_WRITE, Breakpoint.AFTER_SETTLEMENT_WRITE:
            close = asyncio.create_task(driver.traffic.close_month(REVENUE_CENTS))
            assert await driver.injector.stop_at_breakpoint(driver.injector.cluster.list_names("api"), phase)
            async with driver.injector.inject_fault(fault):
                assert not close.done()
            assert (await close).revenue_cents == REVENUE_CENTS
            await wait_for_recovery(driver)

    run_verified_scenario(tmp_path, create_test_workload(fault), interrupt_settlements)
