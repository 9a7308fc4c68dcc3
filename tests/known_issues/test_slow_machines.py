"""Slow processes and disks that are avoided late or never. Times are virtual."""

from dataclasses import replace

import pytest

from guildhall.ledger.etcd.supervisor.slow_disks import WINDOW_SECONDS
from guildhall.testing.simulator.cluster import simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.transport.slow_peers import SlowPeerDetector
from tests.ledger.etcd.test_slow_disks import FAST, list_successors
from tests.orchestrator.test_slow_processes import SHAPE, count_steps
from tests.support.coroutines import run_async
from tests.transport.test_slow_peers import run_probes

MAX_EDIT_DELAY_SECONDS = 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a handover needs three windows of 2 s")
@run_async
async def test_etcd_leader_with_a_slow_disk_hands_over_within_2_seconds(tmp_path):
    """Every edit waits for that disk until then."""
    slow_windows = int(MAX_EDIT_DELAY_SECONDS / WINDOW_SECONDS) * [(0.3, 2 * FAST, FAST)]
    assert await list_successors(tmp_path, [(FAST, FAST, FAST), *slow_windows]) == [2]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the median delay beside busy peers counts"
)
@pytest.mark.parametrize(
    ("get_delay", "get_rate", "idle_name"),
    [
        # It is stopped for 0.45 s of every second.
        pytest.param(lambda now: max(0, 0.45 - now % 1) * (now > 10), lambda now: 9 - 4 * (now > 10), None),
        pytest.param(lambda now: 0.05 * (now > 0), lambda now: 4, None),
        pytest.param(lambda now: 0.5 * (now > 10), lambda now: 9 - 8 * (now > 10), "b"),
    ],
    ids=["runs_over_half_of_the_time", "mildly_slow_from_the_start", "peers_are_idle"],
)
def test_process_that_halves_the_step_rate_is_avoided(get_delay, get_rate, idle_name):
    """Without it, the cluster would commit 9 steps per second."""
    changes = run_probes(
        SlowPeerDetector(0), lambda now: {"a": get_delay(now), "b": 0}, 60, 0.3, idle_name, get_rate
    )
    assert {"a"} in [names for _, names in changes]


@pytest.mark.parametrize(
    "slow_member_seconds",
    [
        0,
        pytest.param(
            30, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="its nodes count as ready")
        ),
    ],
)
def test_known_straggler_delays_no_step_after_a_worker_is_lost(slow_member_seconds):
    """With thousands of members, the rerouted stragglers arrive one by one, and each delays another step."""
    shape = replace(
        SHAPE, member_count=4, slow_member_seconds=slow_member_seconds, min_step_interval_seconds=0.2
    )
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(15)
        cluster.processes["worker-0"].kill_process()
        assert all(count_steps(cluster, 0.6) for _ in range(6))
