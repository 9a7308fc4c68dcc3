import pytest

from guildhall.testing.recording.resources import ResourceUsage
from guildhall.testing.recording.run_directory import TimedInterval
from guildhall.testing.results.loss_target import LossTargetResult, measure_loss_target

INTERVAL = TimedInterval(start_time=100, end_time=110, usage=ResourceUsage())
# Six slow steps during start-up, 20 in the timed interval, and five after it.
COMMIT_TIMES = [10, 20, 30, 40, 50, 60, *(100 + index / 2 for index in range(1, 26))]


@pytest.mark.parametrize(
    ("losses", "expected"),
    [
        ([1.0] * 10 + [0.2] * 21, LossTargetResult(15, 7.5)),
        ([0.3] * 10 + [0.1] + [0.3] * 9 + [0.1] * 11, LossTargetResult(22, 11.0)),
        ([0.2] * 31, LossTargetResult(5, 2.5)),
        ([1.0] * 24 + [0.2] * 7, LossTargetResult()),
    ],
    ids=["sudden_drop", "single_low_loss", "reached_during_start_up", "reached_after_the_interval"],
)
def test_target_is_the_mean_of_five_steps_and_excludes_start_up_time(losses, expected):
    assert measure_loss_target(losses, COMMIT_TIMES, INTERVAL) == expected


def test_run_without_enough_timed_steps_has_no_result():
    assert measure_loss_target([0.1] * 4, COMMIT_TIMES[6:10], INTERVAL) == LossTargetResult()
    assert measure_loss_target([0.1] * 6, COMMIT_TIMES[:6], INTERVAL) == LossTargetResult()
