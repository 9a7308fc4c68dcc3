import json
import os
import re
import subprocess
import sys

import pytest

from experiments import pay_report, sampled_scoring, skill_without_task, task_rules
from experiments.strategies import STRATEGIES
from tests.support.docs import REPOSITORY_DIRECTORY


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("experiments") / "run"
    arguments = [
        "experiments/workloads/little-noise.toml",
        directory,
        "16",
        "16",
        "64",
        "256",
        "--pool-count=2",
    ]
    subprocess.run(
        [sys.executable, "-m", "experiments.train", *arguments, "--end-step=2", "--process-count=2"],
        cwd=REPOSITORY_DIRECTORY,
        env=os.environ | {"OMP_NUM_THREADS": "1"},
        check=True,
    )
    return directory


def test_pay_report_covers_every_strategy_relative_to_clean_members(tmp_path, capsys):
    options = ["--reduced-model", "--step-count=2", "--member-count=70"]
    command = [sys.executable, "-m", "experiments.pay", tmp_path / "run.npz", *STRATEGIES, *options]
    subprocess.run(command, cwd=REPOSITORY_DIRECTORY, check=True)
    pay_report.print_report("0:2", [tmp_path / "run.npz"])
    percentages = dict(
        re.findall(r"^\| ([\w.-]+)(?:, together)? \| (\d+)", capsys.readouterr().out, re.MULTILINE)
    )
    assert percentages.keys() > STRATEGIES.keys()
    assert (percentages["clean"], percentages["late"]) == ("100", "0")


def test_sampling_report_shows_less_error_for_larger_subsets(run_directory, capsys):
    sampled_scoring.print_report(run_directory, ["0:2"])
    report = capsys.readouterr().out
    assert 0 < float(re.search(r"Another pool \| ([\d.]+)%", report)[1]) < 100
    errors = dict(re.findall(r"^\| (\d+) \|.*, ([\d.]+)%", report, re.MULTILINE))
    assert float(errors["64"]) < float(errors["16"]) < 5


def test_projected_rule_on_a_skill_without_a_task_keeps_pay(capsys):
    skill_without_task.run_experiment(1, 1, member_count=2, quota=128, probe_size=32, step_count=4)
    initial, final = map(json.loads, capsys.readouterr().out.splitlines())
    assert final["passed"] == 1 and final["pay"] > 0.1
    assert final["other_accuracy"] > initial["other_accuracy"]


def test_task_rules_report_has_the_pay_of_each_profile(capsys):
    task_rules.run_experiment(seed=1, member_count=7, step_count=2)
    names = re.findall(r"([\w-]+)=\d+%", capsys.readouterr().out.splitlines()[-1])
    assert names == ["clean", *task_rules.PROFILES]
