import os
import re
import subprocess
import sys
from pathlib import Path

import pytest


def run_experiment(name, *arguments):
    return subprocess.check_output(
        [sys.executable, "-m", f"experiments.{name}", *arguments],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"OMP_NUM_THREADS": "1"},
        text=True,
    )


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("experiments") / "run"
    options = ["--end-step=2", "--direct-interval=2", "--process-count=2"]
    run_experiment("train", directory, "--model-factory=experiments.pooled_model:create_model", *options)
    return directory


def test_scores_of_a_run_agree_with_direct_scores(run_directory):
    report = run_experiment("incentives", run_directory, "0:2")
    assert "| clean, 0 rules | 100%" in report
    # A subset of 8 samples has an expected RMS error of 2% at this model.
    assert float(re.search(r"error against direct scores \| ([\d.]+)%", report)[1]) < 5


def test_sampling_report_shows_less_error_for_larger_subsets(run_directory):
    report = run_experiment("sampled_scoring", run_directory, "0:2", "--step-count=20", "--trial-count=1")
    errors = list(map(float, re.findall(r"/ ([\d.]+)%", re.search("the product.*", report)[0])))
    assert errors[-1] < errors[0]
