"""The report's figures agree with values that are known without it."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.progress import Participation
from guildhall.testing.recording.history import FaultRecord
from guildhall.testing.recording.resources import list_processes_by_role
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.recording.runner import record_local_run
from guildhall.testing.results.measurements import measure_run
from guildhall.testing.results.report import print_report
from guildhall.testing.results.verification import verify_run
from guildhall.testing.workload.spec import Cohort, Fault, RuleMix, Stragglers, Traffic
from tests.support.scenarios import create_test_workload, wait_for_recovery

QUOTA = 16
SEQUENCE_LENGTH = 12
OUTAGE = Fault(kind="kill", role="custodian", count="all")
OUTAGE_SECONDS = 3
CONSENTING_COUNT = 10
# The only protected member is less than 10% of the cooperative.
PROTECTED_INDEX = CONSENTING_COUNT
MEMBER_COUNT = CONSENTING_COUNT + 1


@pytest.fixture(scope="module")
def kernel_byte_counts():
    """The bytes that the agents read and wrote during the timed interval, according to Linux."""
    return np.zeros(2, np.int64)


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory, kernel_byte_counts):
    async def interrupt_custodians(driver):
        agents = list_processes_by_role(driver.injector.cluster)["agent"]

        def read_byte_counts():
            counters = [agent.io_counters() for agent in agents]
            return np.sum([(each.read_chars, each.write_chars) for each in counters], axis=0)

        initial_counts = read_byte_counts()
        await driver.wait_for_new_steps(15)
        async with driver.injector.inject_fault(OUTAGE):
            await driver.wait_for_new_steps(1)
            await asyncio.sleep(OUTAGE_SECONDS)
            await driver.wait_for_new_steps(1)
        await wait_for_recovery(driver)
        await driver.wait_for_new_steps(15)
        kernel_byte_counts[:] = read_byte_counts() - initial_counts

    workload = create_test_workload(
        OUTAGE,
        sequence_length=SEQUENCE_LENGTH,
        policy=TrainingPolicy(target_batch_size=MEMBER_COUNT * QUOTA, min_quota=QUOTA, max_quota=QUOTA),
        cohorts=(
            Cohort(member_count=CONSENTING_COUNT, nodes_per_member=1),
            Cohort(name="protected", member_count=1, nodes_per_member=1, is_protected=True),
        ),
        stragglers=Stragglers(absent_fraction=0, delayed_fraction=0),
        rules=RuleMix(member_fraction=0),
        traffic=Traffic(reads_per_second=5, edits_per_second=0),
    )
    # No visit is repeated or late on an overloaded machine.
    workload.service.overrides["worker"] = {"min_deadline_seconds": 10}
    directory = RunDirectory(tmp_path_factory.mktemp("run"))
    record_local_run(workload, directory, interrupt_custodians)
    return directory


@pytest.fixture(scope="module")
def report(run_directory):
    step = int(Participation(Evidence.load(run_directory)).counted_steps[0])
    with mock.patch("guildhall.testing.results.verification.choose_steps", return_value={step}):
        return verify_run(run_directory)


@pytest.fixture
def evidence(run_directory):
    return Evidence.load(run_directory)


def test_run_with_another_sequence_length_has_no_violation(report, evidence):
    assert evidence.ledger.creation.manifest.model.sequence_length == SEQUENCE_LENGTH
    assert report.violations == {}


def test_applied_samples_omit_vetoed_and_excluded_ones(evidence):
    steps = Participation(evidence).counted_steps[:2]
    assert measure_run(evidence, steps).applied_samples_per_step == MEMBER_COUNT * QUOTA
    evidence.ledger.entries["excluded_count"][steps[0], 0] = 6
    evidence.ledger.entries["status"][steps, 1], evidence.ledger.is_applied[steps, 1] = Status.VETOED, False
    assert measure_run(evidence, steps).applied_samples_per_step == (MEMBER_COUNT - 1) * QUOTA - 3


def test_bytes_match_the_kernel_and_the_recorded_visits(report, evidence, kernel_byte_counts):
    result, entries = report.measurements, evidence.ledger.entries[Participation(evidence).steps]
    bytes_per_visit = kernel_byte_counts / np.count_nonzero(entries["sample_count"])
    # Visits of the steps in flight at the ends of the interval are in only one of the counts.
    assert [result.download_bytes_per_visit, result.upload_bytes_per_visit] == pytest.approx(
        bytes_per_visit, rel=0.15
    )
    assert [result.download_bytes_per_member_month, result.upload_bytes_per_member_month] == pytest.approx(
        kernel_byte_counts / MEMBER_COUNT / result.duration_seconds * 30 * 24 * 3600, rel=0.1
    )


def test_outage_of_the_custodians_is_a_gap_between_complete_steps(report, evidence, capsys):
    (impact,) = report.measurements.fault_impacts
    protected_times = evidence.commit_times[evidence.ledger.is_applied[:, PROTECTED_INDEX]]
    index = np.searchsorted(protected_times, impact.fault.end_time)
    assert impact.complete_step_gap_seconds == protected_times[index] - protected_times[index - 1]
    assert impact.complete_step_gap_seconds > max(OUTAGE_SECONDS, impact.commit_gap_seconds)
    assert report.measurements.complete_step_gap_max_seconds >= impact.complete_step_gap_seconds
    print_report(report)
    assert f" {impact.complete_step_gap_seconds:.2f} " in capsys.readouterr().out


def test_outage_that_never_ends_is_a_gap_until_the_last_commit(evidence):
    step = Participation(evidence).counted_steps[1]
    evidence.ledger.entries["status"][step + 1 :, PROTECTED_INDEX] = Status.SKIPPED
    gap_seconds = measure_run(evidence, np.array([step])).complete_step_gap_max_seconds
    assert gap_seconds >= evidence.interval.end_time - evidence.commit_times[step]


@pytest.mark.parametrize(
    ("member_indexes", "status", "reason", "is_complete"),
    [
        ([0], Status.SKIPPED, Reason.LATE, True),
        ([0, 1], Status.SKIPPED, Reason.LATE, False),
        ([PROTECTED_INDEX], Status.SKIPPED, Reason.LATE, False),
        ([PROTECTED_INDEX], Status.SKIPPED, Reason.ALL_EXCLUDED, True),
        (range(MEMBER_COUNT), Status.VETOED, Reason.NONE, True),
    ],
)
def test_complete_step_needs_90_percent_of_each_disclosure(
    evidence, member_indexes, status, reason, is_complete
):
    step = Participation(evidence).counted_steps[1]
    evidence.ledger.entries["status"][step, member_indexes] = status
    evidence.ledger.entries["reason"][step, member_indexes] = reason
    assert (step in Participation(evidence).list_complete_steps()) == is_complete


@pytest.mark.parametrize(("failed_count", "is_complete"), [(MEMBER_COUNT - 1, True), (MEMBER_COUNT, False)])
def test_complete_step_needs_no_unhealthy_member_but_one_member(evidence, failed_count, is_complete):
    step = Participation(evidence).counted_steps[1]
    targets = tuple(node_id for _, node_id in evidence.ledger.nodes[-failed_count:])
    evidence.faults.append(FaultRecord(kind="kill agent", targets=targets, start_time=0, end_time=np.inf))
    evidence.ledger.entries["status"][step, -failed_count:] = Status.SKIPPED
    assert (step in Participation(evidence).list_complete_steps()) == is_complete


@pytest.mark.parametrize("due_status", [Status.APPLIED, Status.SKIPPED])
def test_period_does_not_hide_an_outage(evidence, due_status):
    step = next(step for step in Participation(evidence).counted_steps if step % 4 == 0)
    entries = evidence.ledger.entries[step : step + 4, PROTECTED_INDEX]
    entries["period_exponent"], entries["status"] = 2, [due_status, *[Status.SKIPPED] * 3]
    is_complete = np.isin(range(step, step + 4), Participation(evidence).list_complete_steps())
    assert is_complete.tolist() == [due_status == Status.APPLIED] * 4


def test_every_applied_score_of_a_recomputed_step_is_counted(report):
    assert (report.recomputation.score_count, report.recomputation.protected_score_count) == (MEMBER_COUNT, 1)
