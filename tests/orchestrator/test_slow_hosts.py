import pytest

from guildhall.orchestrator.slow_hosts import EXCLUSION_SECONDS, WINDOW_STEP_COUNT, SlowHostDetector
from guildhall.wire.step_messages import HostLayout


def run_steps(detector, durations, step_count):
    """Run steps of one second on the hosts that are not excluded."""
    for now in range(step_count):
        excluded_names = detector.list_excluded_workers(now)
        indexes = [index for index in range(len(durations)) if f"worker-{index}" not in excluded_names]
        for index in indexes:
            detector.record_shard(f"worker-{index}", [0.0, durations[index]])
        detector.record_step([HostLayout((f"worker-{index}",)) for index in range(len(durations))], now)
    return detector.list_excluded_workers(step_count)


@pytest.mark.parametrize(
    ("durations", "expected_names"),
    [
        ([2.0] + [1.0] * 5, {"worker-0"}),
        ([1.4] + [1.0] * 5, set()),
        ([9.0] + [1.0] * 4, set()),
        ([2.0, 4.0, 3.0] + [1.0] * 9, {"worker-1", "worker-2"}),
    ],
)
def test_only_the_slowest_sixth_of_the_hosts_is_excluded(durations, expected_names):
    assert run_steps(SlowHostDetector(), durations, 4 * WINDOW_STEP_COUNT) == expected_names


def test_excluded_host_is_tried_again():
    detector = SlowHostDetector()
    assert run_steps(detector, [2.0] + [1.0] * 5, WINDOW_STEP_COUNT)
    assert not detector.list_excluded_workers(WINDOW_STEP_COUNT + EXCLUSION_SECONDS)
