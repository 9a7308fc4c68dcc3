import json
import os
import subprocess
import sys
from collections import Counter

import pytest

from guildhall.testing.simulator.faults import PAIRS, Fault, Phase
from guildhall.testing.simulator.run import run_seed
from tests.support.commands import run_guildhall

SEEDS_PER_TEST = 50


@pytest.mark.parametrize("first_seed", range(0, 100, SEEDS_PER_TEST))
def test_seeds_keep_every_guarantee_and_cover_every_phase_and_fault(first_seed):
    results = [run_seed(seed) for seed in range(first_seed, first_seed + SEEDS_PER_TEST)]

    assert {result.seed: result.violation for result in results if result.violation} == {}
    coverage = sum((result.coverage for result in results), Counter())
    assert {phase for phase, _ in coverage} == set(Phase)
    assert {fault for _, fault in coverage} == set(Fault)


@pytest.mark.parametrize("max_staleness", [1, 2])
def test_seeds_keep_every_guarantee_with_stale_gradients(max_staleness):
    results = [run_seed(seed, max_staleness) for seed in range(20)]

    assert {result.seed: result.violation for result in results if result.violation} == {}


def test_results_are_equal_in_another_interpreter():
    script = "from guildhall.testing.simulator.run import run_seed; print([run_seed(n) for n in range(4)])"
    environment = os.environ | {"PYTHONHASHSEED": "random"}

    output = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, text=True)

    assert output.stdout.strip() == str([run_seed(seed) for seed in range(4)])


def test_command_prints_a_summary_and_a_log():
    output = run_guildhall("simulate", "--seeds", 2, "--first-seed", 7, "--verbose")

    summary = json.loads(output.stdout)
    assert (summary["seed_count"], summary["failed_seeds"], summary["pair_count"]) == (2, [], len(PAIRS))
    assert "simulator: seed=8 runs" in output.stderr
