"""The float64 recomputation confirms sampled scores on their recorded subset, and on no other."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.records import CHECKPOINT_INTERVAL
from guildhall.accounting.steps.validation_draw import EARLY_STEP_COUNT, DrawnRows
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.workload.spec import RuleMix
from tests.support.scenarios import create_test_workload, run_verified_scenario
from tests.support.tampering import TamperedRun

SUBSET_DEFECTS = {
    "omitted": lambda subset: None,
    "other_indexes": lambda subset: replace(subset, indexes=tuple(index ^ 1 for index in subset.indexes)),
    "other_weights": lambda subset: replace(subset, sample_weights=subset.sample_weights[::-1]),
}


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    workload = create_test_workload(
        policy=TrainingPolicy(
            target_batch_size=48,
            scoring="sampled",
            scoring_subset_size=16,
            validation_draw_size=32,
            max_validation_draw_size=32,
            task_weights={"sentiment": 2.0, "news-topic": 0.5},
        ),
        rules=RuleMix(member_fraction=0.5, probe_sample_count=16),
    )
    directory = tmp_path_factory.mktemp("run")
    # TamperedRun drops the steps after the last checkpoint, and the month must end before that.
    run_verified_scenario(
        directory,
        workload,
        lambda driver: driver.wait_for_new_steps(20),
        final_step_count=2 * CHECKPOINT_INTERVAL,
    )
    return RunDirectory(directory)


def test_sampled_scores_match_float64_on_the_recorded_subset(run_directory):
    run = TamperedRun(run_directory)
    assert len(run.record.scoring_subset.indexes) == 16
    assert len(run.list_applied_indexes())
    assert run.find_violations() == {}


@pytest.mark.parametrize(
    ("changes", "expected_checks"),
    [
        ({"drawn_rows": DrawnRows((1,) * 32, bytes(32), (1.0,))}, {"recomputation"}),
        ({"drawn_rows": DrawnRows((1,) * 33, bytes(33), (1.0,))}, {"audit"}),
        ({"half_differences": bytes(400)}, {"audit"}),
    ],
)
def test_wrong_validation_field_is_detected(run_directory, changes, expected_checks):
    run = TamperedRun(run_directory)
    run.record = replace(run.record, **changes)
    assert expected_checks <= run.find_violations().keys()


def test_omitted_validation_loss_is_detected(run_directory):
    # After EARLY_STEP_COUNT, no loss is due in a step whose parent has a checkpoint.
    run = TamperedRun(run_directory, step=EARLY_STEP_COUNT - CHECKPOINT_INTERVAL)
    run.months, run.settlements = [replace(run.months[0], end_step=None, is_settled=False)], []
    assert "audit" not in run.find_violations()
    run.record = replace(run.record, validation_loss=None)
    assert "has no validation_loss" in run.find_violations()["audit"][0]


def test_wrong_half_difference_is_detected(run_directory):
    run = TamperedRun(run_directory)
    run.record = replace(run.record, half_differences=bytes(len(run.record.half_differences)))
    assert "half_difference" in run.find_violations()["recomputation"][0]


@pytest.mark.parametrize("defect_name", SUBSET_DEFECTS)
def test_wrong_subset_is_detected(run_directory, defect_name):
    run = TamperedRun(run_directory)
    run.record = replace(run.record, scoring_subset=SUBSET_DEFECTS[defect_name](run.record.scoring_subset))
    assert "recomputation" in run.find_violations()
