from contextlib import closing

import pytest

from experiments.cooperative import Cooperative
from experiments.trainer import Trainer
from guildhall.learning.scoring import compute_score
from guildhall.testing.workload.spec import Cohort, Workload


def test_score_of_a_single_member_on_the_whole_set_is_the_loss_reduction_of_the_step():
    cohorts = (Cohort(name="clean.no-rules", member_count=1),)
    cooperative = Cooperative(Workload(seed=1, cohorts=cohorts, validation_sample_count=64))
    with closing(Trainer(cooperative, [64], process_count=1)) as trainer:
        trainer.weights[:], trainer.second_moment[:] = cooperative.model.initial_weights, 1e-4
        parent_loss, _, scores = trainer.run_step(0)
    expected_score = compute_score(parent_loss, cooperative.validation.compute_loss(trainer.weights))
    assert abs(expected_score) > 100_000
    assert scores.item() == pytest.approx(expected_score, abs=200)
