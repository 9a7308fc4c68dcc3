import os
import re
import subprocess
import sys

import pytest

from experiments import incentives, sampled_scoring
from tests.support.docs import REPOSITORY_DIRECTORY


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("experiments") / "run"
    arguments = [
        "experiments/workloads/strategies.toml",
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


def test_incentives_report_is_relative_to_clean_members_without_rules(run_directory, capsys):
    incentives.print_report(run_directory, ["0:2"])
    report = capsys.readouterr().out
    assert "| clean, rule_count=0 | 100%" in report
    assert "| random.loss-correct-256, rule_count=1 |" in report


def test_sampling_report_shows_less_error_for_larger_subsets(run_directory, capsys):
    sampled_scoring.print_report(run_directory, ["0:2"])
    report = capsys.readouterr().out
    assert 0 < float(re.search(r"Another pool \| ([\d.]+)%", report)[1]) < 100
    errors = dict(re.findall(r"^\| (\d+) \|.*, ([\d.]+)%", report, re.MULTILINE))
    assert float(errors["64"]) < float(errors["16"]) < 5
