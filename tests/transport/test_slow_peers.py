import itertools
import random

import pytest

from guildhall.transport.slow_peers import PROBE_INTERVAL_SECONDS, SlowPeerDetector


def run_probes(detector, get_delays, duration_seconds, utilization=0.1, idle_name=None, get_rate=None):
    """Return the times at which slow_names changed, with its new value."""
    changes, version = [], 0.0
    for index in range(int(duration_seconds / PROBE_INTERVAL_SECONDS)):
        now, previous_names = index * PROBE_INTERVAL_SECONDS, detector.slow_names
        for name, delay_seconds in get_delays(now).items():
            cpu_seconds = now * (0.03 if name == idle_name else utilization)
            detector.record_reply(name, now - delay_seconds, cpu_seconds, now)
        if get_rate:
            version += get_rate(now) * PROBE_INTERVAL_SECONDS
            detector.step_rate.record_version(int(version), now)
        detector.update_peers(utilization * now, now)
        if detector.slow_names != previous_names:
            changes.append((round(now), set(detector.slow_names)))
    return changes


@pytest.mark.parametrize(
    ("get_delays", "utilization", "expected_changes"),
    [
        (lambda now: {"a": 0.1 * (10 < now < 40), "b": 0}, 0.1, [(13, {"a"}), (52, set())]),
        (lambda now: {"a": 0.1 * (now > 10), "b": 0}, 0.9, []),
        (lambda now: {"a": 0.1 * (now > 10), "b": 0.06 * (now % 1 < 0.3)}, 0.1, []),
        (lambda now: {"a": 0.1, "b": 0}, 0.1, []),
        (lambda now: {"a": 0.9 * (10 < now < 12), "b": 0}, 0.1, []),
        (
            lambda now: {"a": 0.1 * (now > 10)} | ({"b": 0} if now < 15 else {}),
            0.1,
            [(13, {"a"}), (16, set())],
        ),
    ],
    ids=["slow", "busy", "all_overloaded", "always_distant", "one_stall", "last_peer"],
)
def test_peers_that_are_avoided(get_delays, utilization, expected_changes):
    assert run_probes(SlowPeerDetector(0), get_delays, 60, utilization) == expected_changes


@pytest.mark.parametrize(("idle_name", "expected_changes"), [("b", []), ("a", [(13, {"a"})])])
def test_idle_peer_does_not_displace_one_that_works(idle_name, expected_changes):
    changes = run_probes(SlowPeerDetector(0), lambda now: {"a": 0.1 * (now > 10), "b": 0}, 30, 0.3, idle_name)
    assert changes == expected_changes


def test_peer_that_is_slow_only_under_load_is_tried_ever_more_rarely():
    detector = SlowPeerDetector(0)

    changes = run_probes(
        detector, lambda now: {"a": 0.1 * (now > 1 and not detector.slow_names), "b": 0}, 200
    )

    # Its median is late for 2.5 s more.
    durations = [end - start for (start, names), (end, _) in itertools.pairwise(changes) if names]
    assert durations == pytest.approx([12.5, 22.5, 42.5, 82.5], abs=1)


@pytest.mark.parametrize(("utilization", "expected_delay"), [(0.1, 0.1), (0.9, 0)])
def test_own_delay_is_common_to_all_peers_and_excludes_own_work(utilization, expected_delay):
    detector = SlowPeerDetector(0)
    run_probes(detector, lambda now: {"a": 0.1 * (now > 1), "b": 0.15 * (now > 1)}, 10, utilization)

    assert detector.get_own_delay() == pytest.approx(expected_delay)
    assert not detector.is_slower_than_self(0.15)
    assert detector.is_slower_than_self(0.25)


def create_large_detector():
    detector = SlowPeerDetector(0)
    detector.hosts = {f"worker-{index}": f"host-{index // 3}" for index in range(24)}
    return detector


def test_cpu_steal_avoids_nobody_while_the_step_rate_holds():
    """Each host's steal changes every 10 s. Its worst median delay is about 45 ms."""
    detector, generator = create_large_detector(), random.Random(0)

    def get_delays(now):
        max_delays = {
            host: random.Random(f"{host}/{now // 10}").choice([0.004, 0.004, 0.004, 0.03, 0.06])
            for host in detector.hosts.values()
        }
        return {name: generator.uniform(0, max_delays[host]) for name, host in detector.hosts.items()}

    assert run_probes(detector, get_delays, 120, get_rate=lambda _: generator.uniform(2, 7)) == []


def test_short_delay_that_lowers_the_step_rate_removes_its_host_in_one_epoch():
    detector = create_large_detector()
    delays, end_times = {"worker-0": 0.04, "worker-1": 0.03, "worker-2": 0.02}, {"worker-0": 40}

    def get_delays(now):
        return {name: delays.get(name, 0) * (20 < now < end_times.get(name, 30)) for name in detector.hosts}

    def get_rate(now):
        return 2 if 20 < now < 40 and not detector.slow_names else 8

    assert run_probes(detector, get_delays, 120, get_rate=get_rate) == [(22, set(delays)), (72, set())]


@pytest.mark.parametrize(("later_rate", "expected_delay"), [(8, 0), (2, 0.04)])
def test_leader_reports_a_short_delay_only_if_the_step_rate_has_fallen(later_rate, expected_delay):
    detector = SlowPeerDetector(0)
    run_probes(
        detector, lambda now: {"a": 0.04 * (now > 20)}, 30, get_rate=lambda now: later_rate if now > 20 else 8
    )
    assert detector.get_own_delay() == pytest.approx(expected_delay)
