import json
import os
import subprocess
import sys
from collections import Counter
from itertools import pairwise

import pytest

from guildhall.scheduling.durations import PRIOR_VISIT_COUNT
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.environment import _CONSTANTS
from guildhall.testing.simulator.faults import PAIRS, Fault, Phase
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.occurrences import Occurrence
from guildhall.testing.simulator.run import draw_shape, run_protected_seed, run_seed
from tests.support.commands import run_guildhall

SEEDS_PER_TEST = 70
# These seeds have no nodes with noise. test_custodian.py requires each of these from the seeds that do.
NOISE_OCCURRENCES = {Occurrence.CUSTODIAN_NOISE, Occurrence.SERVICE_NOISE, Occurrence.UNMET_MEMBER_COUNT}
NOISE_OCCURRENCES |= {Occurrence.MODEL_DELTA, Occurrence.INPUTS_MISSING}
# Nor have they projected rules, which the next test requires.
NOISE_OCCURRENCES |= {Occurrence.PROJECTED_UPDATE}


@pytest.mark.parametrize("first_seed", [0, SEEDS_PER_TEST])
def test_seeds_keep_every_guarantee_and_cover_every_fault_and_occurrence(first_seed):
    results = [run_seed(seed) for seed in range(first_seed, first_seed + SEEDS_PER_TEST)]

    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert {phase for result in results for phase, _ in result.coverage} == set(Phase)
    assert {fault for result in results for _, fault in result.coverage} == set(Fault)
    assert (
        set(sum((result.occurrences for result in results), Counter())) == set(Occurrence) - NOISE_OCCURRENCES
    )


@pytest.mark.parametrize("run", [run_seed, run_protected_seed])
def test_seeds_with_projected_rules_keep_every_guarantee(run):
    results = [run(seed, has_projections=True) for seed in range(5)]

    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert sum(result.occurrences[Occurrence.PROJECTED_UPDATE] for result in results)


def test_custodian_accepts_the_part_of_a_small_models_update_that_cancels_its_noise():
    assert run_protected_seed(7100793, has_projections=True).violation is None


def test_half_of_the_seeds_fail_one_scorer_job_in_200():
    counts = Counter(draw_shape(seed).scorer_failure_probability for seed in range(2 * SEEDS_PER_TEST))

    assert counts.keys() == {0, 0.005}
    assert counts[0.005] >= 0.4 * counts.total()


def test_small_cluster_has_every_phase_and_several_slices():
    packets = []
    shape = ClusterShape(
        worker_count=5,
        workers_per_machine=2,
        region_count=2,
        member_count=6,
        min_step_interval_seconds=0,
    )
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.network.on_packet = packets.append
        cluster.scheduler.advance_time(15)

    assert {phase for phase in Phase if any(map(phase.matches_packet, packets))} == set(Phase)
    assert any(b"update/1" in packet.data for packet in packets)


@pytest.mark.parametrize(("prior_visit_count", "limits"), [(PRIOR_VISIT_COUNT, (0.5, 1.5)), (16, (0, 0.5))])
def test_silent_node_delays_a_step_by_the_minimum_deadline_until_enough_visits_are_measured(
    prior_visit_count, limits, monkeypatch
):
    monkeypatch.setitem(_CONSTANTS["scheduling"], "PRIOR_VISIT_COUNT", prior_visit_count)
    with simulate_cluster(Scheduler(seed=0), ClusterShape(nodes_per_member=1, client_count=0)) as cluster:
        cluster.scheduler.advance_time(4)
        cluster.processes["member-0-node-0"].pause_process()
        cluster.scheduler.advance_time(6)

    intervals = [later.timestamp - earlier.timestamp for earlier, later in pairwise(cluster.checker.records)]
    assert limits[0] < max(intervals) < limits[1]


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


@pytest.mark.parametrize("seed", [703645, 706276], ids=["longer-route-after-overruns", "outdated-route"])
def test_seed_that_skipped_a_healthy_member_passes(seed):
    assert run_seed(seed).violation is None
