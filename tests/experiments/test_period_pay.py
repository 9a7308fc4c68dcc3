import numpy as np
import pytest
import typer

from experiments import period_pay
from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.formats.entries import get_periods
from guildhall.scheduling.periods import choose_periods
from guildhall.scheduling.planning import limit_periods
from tests.support.docs import REPOSITORY_DIRECTORY

WORKLOAD_FILE = REPOSITORY_DIRECTORY / "experiments/workloads/16-small-members.toml"


def test_period_grows_as_in_the_orchestrator():
    quotas, periods = np.full(400, 10), np.ones(400, np.int64)
    round_trip_seconds = np.array([5.0] + [0.0] * 399)
    policy = TrainingPolicy()
    for step in range(1, 600):
        max_periods = limit_periods(policy, quotas, step)
        periods = choose_periods(step, quotas, periods, round_trip_seconds, 0.1, max_periods)
        assert period_pay.limit_periods(np.full(400, 128), policy, quotas, step)[0] == periods[0]
    assert periods[0] > 1


def test_training_gives_the_periods_to_the_first_members(tmp_path):
    workload_file = tmp_path / "workload.toml"
    workload_file.write_text(
        WORKLOAD_FILE.read_text().replace("policy = {", "policy = { max_period_share = 1.0,")
    )
    period_pay.run_training(workload_file, tmp_path / "run.npz", [2], step_count=4)
    entries = np.load(tmp_path / "run.npz")["entries"]
    assert entries["sample_count"][:, 0].tolist() == [4, 4, 8, 0]
    assert get_periods(entries[-1])[:2].tolist() == [2, 1]


@pytest.mark.parametrize("periods", [[3], [0], [2] * 16])
def test_training_refuses_invalid_periods(tmp_path, periods):
    with pytest.raises(typer.BadParameter, match="powers of two"):
        period_pay.run_training(WORKLOAD_FILE, tmp_path / "run.npz", periods)


def test_report_compares_with_the_nearby_members_of_the_first_cohort(tmp_path, capsys):
    entries = create_entries(4)
    entries["member_index"] = range(4)
    entries["status"] = Status.APPLIED
    entries["sample_count"] = 1, 1, 1, 8
    entries["score"] = 200, 90, 110, 800
    np.savez(tmp_path / "run.npz", entries=[entries], losses=[1.0], groups=["period 4", "nearby", "nearby"])
    period_pay.print_report("0:1", [tmp_path / "run.npz"])
    lines = capsys.readouterr().out.splitlines()
    assert "| net score, period 4 | 200 |" in lines
    assert "| net score, standard deviation among nearby | 10 |" in lines
    assert "| settlement weight, period 4 | 100 |" in lines
    assert lines[-1] == "Steps to loss_target=0.25: -"
