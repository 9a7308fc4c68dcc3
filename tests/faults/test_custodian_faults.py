"""Protected members train through faults of the custodian, and of the processes that hold their shares."""

import numpy as np

from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.workload.spec import Cohort, Fault, RuleMix, Stragglers
from tests.support.scenarios import (
    continue_through_faults,
    create_test_workload,
    read_step,
    run_verified_scenario,
    wait_for_recovery,
)

# The own noise of 8 protected members with this many samples each is exactly their floor.
MIN_QUOTA = 128
QUOTA = 160
PROTECTED_COUNT = 10
UNPROTECTED = Cohort(name="unprotected", member_count=2, nodes_per_member=2)
# The reference workload's limit, for the median of the last 10 of this many steps with protected updates.
MAX_LOSS, PROTECTED_STEP_COUNT = 0.3, 70
PAUSE = Fault(kind="pause", role="custodian")


async def continue_on_standby_and_through_faults(driver):
    async with driver.injector.inject_fault(PAUSE, ["custodian-0"]):
        await driver.wait_for_new_steps(10)
        await wait_for_recovery(driver)
    await continue_through_faults(driver, driver.workload.faults[1:])


async def wait_for_protected_steps(driver):
    """The number of steps that the faults leave to the protected members depends on the machine's speed."""
    end_step = (await driver.get_status()).model_version
    steps = [await read_step(driver, number) for number in range(end_step)]
    count = sum(step.entries[-1].status == "applied" for step in steps)
    await driver.wait_for_new_steps(max(1, PROTECTED_STEP_COUNT - count))


def test_training_continues_through_faults_with_protected_members(tmp_path):
    workload = create_test_workload(
        PAUSE,
        Fault(kind="pause", role="custodian", count="all"),
        Fault(kind="partition", role="custodian", count="all"),
        Fault(kind="kill", role="custodian", count="all"),
        Fault(kind="kill", role="worker"),
        Fault(kind="pause", role="orchestrator"),
        policy=TrainingPolicy(target_batch_size=12 * QUOTA, min_quota=QUOTA, max_quota=QUOTA),
        cohorts=(
            UNPROTECTED,
            Cohort(name="protected", member_count=PROTECTED_COUNT, nodes_per_member=2, is_protected=True),
        ),
        # Every update passes these rules, so that only a fault omits one.
        rules=RuleMix(member_fraction=0.5, probe_sample_count=16, skill_gain_limit=1),
        recomputed_step_count=2,
    )

    async def continue_and_train(driver):
        await continue_on_standby_and_through_faults(driver)
        await wait_for_protected_steps(driver)

    run_verified_scenario(tmp_path, workload, continue_and_train)
    ledger = Evidence.load(RunDirectory(tmp_path)).ledger
    steps = np.flatnonzero((ledger.is_applied & ledger.entries["is_protected"]).any(axis=1))
    assert np.median(np.take(ledger.validation_losses, steps[:PROTECTED_STEP_COUNT][-10:])) < MAX_LOSS


def test_vetoes_and_faults_withhold_no_other_update_and_leave_no_sum_below_the_floor(tmp_path):
    """No member has a spare node or sample, and three can veto, so a sum often has 7 or 8 members."""
    # The sizes are equal, because a small member would be discounted in every step.
    protected = Cohort(
        name="protected",
        member_count=PROTECTED_COUNT,
        nodes_per_member=1,
        min_node_gigabytes=200,
        is_protected=True,
    )
    workload = create_test_workload(
        PAUSE,
        Fault(kind="kill", role="custodian", count="all"),
        Fault(kind="kill", role="worker"),
        policy=TrainingPolicy(target_batch_size=12 * MIN_QUOTA, min_quota=MIN_QUOTA, max_quota=MIN_QUOTA),
        cohorts=(protected, UNPROTECTED),
        # Every node is then healthy, so that any other skip outside a fault is a shortfall.
        stragglers=Stragglers(absent_fraction=0, delayed_fraction=0),
        rules=RuleMix(member_fraction=0.25, probe_sample_count=16),
        # Most steps withhold most data, so a single loss can be twice the median, whose limit applies.
        max_loss_at_step_120=2,
        recomputed_step_count=2,
    )
    # Local agents have a low priority, so on busy cores these large visits can miss the default deadline.
    workload.service.overrides["worker"] = {"min_deadline_seconds": 5.0}
    # The checkers compare every step's supplementary noise with its floor, and excuse no skip.
    run_verified_scenario(tmp_path, workload, continue_on_standby_and_through_faults)
    ledger = Evidence.load(RunDirectory(tmp_path)).ledger
    entries = ledger.entries[:, :PROTECTED_COUNT]
    member_counts = (entries["status"] == Status.APPLIED).sum(axis=1)
    has_veto = (entries["status"] == Status.VETOED).any(axis=1)
    # Every sum has the noise of 8 samples or fewer against the rounding; a small one needs far more.
    weights = [sum(noise.weight for noise in record.supplementary_noise) for record in ledger.steps]
    has_supplement = np.array(weights) > 16 * 10**6
    is_small = (member_counts > 0) & (member_counts < 8)
    assert (is_small & has_veto).any() and has_supplement[is_small].all()
    assert not (ledger.entries["reason"] == Reason.SMALL_GROUP).any()
