"""Random faults from a genesis with the default period share and the default pause on convergence."""

import pytest

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.convergence import MIN_PLATEAU_STEP_COUNT
from guildhall.testing.simulator import model
from guildhall.testing.simulator.cluster import ClusterShape
from guildhall.testing.simulator.run import run_scenario, run_seed


@pytest.mark.parametrize("seed", range(8))
def test_default_policy_keeps_every_guarantee(seed, monkeypatch):
    def create_policy(max_period_share, pause_on_convergence, **fields):
        return TrainingPolicy(**fields)

    monkeypatch.setattr(model, "TrainingPolicy", create_policy)
    assert run_seed(seed).violation is None


@pytest.mark.parametrize("seed", range(2))
def test_pause_on_convergence_outlasts_faults_and_ends_on_request(seed):
    result = run_scenario(seed, ClusterShape(has_convergence_pause=True))
    assert result.violation is None
    assert result.step_count > MIN_PLATEAU_STEP_COUNT
