import pytest

from experiments.cooperative import create_workload_cooperative
from experiments.scoring import Scorer
from experiments.trainer import Trainer
from guildhall.accounting.entries import Reason
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.formats.entries import get_periods
from guildhall.learning.scoring import compute_score
from guildhall.testing.workload.spec import Cohort, Workload


def test_score_of_a_single_member_on_the_whole_set_is_the_loss_reduction_of_the_step():
    cohorts = (Cohort(name="clean.no-rules", member_count=1),)
    cooperative = create_workload_cooperative(Workload(seed=1, cohorts=cohorts, validation_sample_count=64))
    trainer = Trainer(cooperative, Scorer(cooperative.validation, 1, [64]))
    result = trainer.run_step(0)
    expected_score = compute_score(
        result.validation_loss, cooperative.validation.compute_loss(trainer.weights)
    )
    assert abs(expected_score) > 100_000
    assert result.scores.item() == pytest.approx(expected_score, abs=200)


def test_member_with_a_period_supplies_its_quota_in_one_visit_and_changes_no_other_quota():
    cohort = Cohort(name="clean.no-rules", member_count=8, min_node_gigabytes=1.0, max_node_gigabytes=1.0)
    policy = TrainingPolicy(target_batch_size=64)
    workload = Workload(seed=1, cohorts=(cohort,), policy=policy, validation_sample_count=64)
    cooperative = create_workload_cooperative(workload)
    trainer = Trainer(cooperative, Scorer(cooperative.validation, 1, [8]))
    trainer.periods = {next(iter(cooperative.agents)): 2}
    due_entries, next_entries = (trainer.run_step(step).entries for step in range(2))
    assert (due_entries["sample_count"][0], next_entries["reason"][0]) == (16, Reason.NOT_DUE)
    assert due_entries["sample_count"][1:].tolist() == next_entries["sample_count"][1:].tolist() == [8] * 7
    assert get_periods(next_entries).tolist() == [2] + [1] * 7
