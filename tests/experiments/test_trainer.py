import pytest

from experiments.cooperative import create_workload_cooperative
from experiments.scoring import Scorer
from experiments.trainer import Trainer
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
