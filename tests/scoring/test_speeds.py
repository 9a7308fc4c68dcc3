"""Scorers are monitors with rows of their own, and times are virtual."""

from types import SimpleNamespace

import pytest

from guildhall.scoring import speeds
from guildhall.scoring.speeds import SpeedMonitor, open_speed_table


class VirtualHost:
    """Scorer 0 is under test. The others run a job whenever it runs one or sleeps, until end_time."""

    def __init__(self, path, monkeypatch, get_speed, other_speeds, end_time):
        self.now = self._cpu_seconds = 0.0
        self._get_speed, self._other_speeds, self._end_time = get_speed, other_speeds, end_time
        self._table = open_speed_table(path)
        clock = SimpleNamespace(
            monotonic=self._tick, process_time=lambda: self._cpu_seconds, sleep=self._sleep
        )
        monkeypatch.setattr(speeds, "time", clock)
        self.monitor = SpeedMonitor(open_speed_table(path))
        self.monitor._row_index = 0

    def _tick(self, seconds=0.001):
        self._cpu_seconds += seconds * self._get_speed(self.now)
        self._sleep(seconds)
        return self.now

    def _sleep(self, seconds):
        self.now += seconds
        if self.now < self._end_time:
            for index, speed in enumerate(self._other_speeds, start=1):
                self._table[index] = self.now + speeds.PAUSE_SECONDS, speed

    def list_pauses(self, duration_seconds):
        pauses = []
        while self.now < duration_seconds:
            with self.monitor.measure_job():
                self._tick(0.05)
            start_time = self.now
            self.monitor.pause_while_slow()
            if self.now - start_time > 1:
                pauses.append((start_time, self.now))
        return pauses


@pytest.mark.parametrize(
    ("other_speeds", "end_time", "expected_times"),
    [
        ([1], 60, [7, 21]),
        ([0.1, 1, 1], 60, [7, 21]),
        ([1], 10, [7, 12]),
        ([0.2, 0.3, 1], 60, []),
        ([], 60, []),
    ],
    ids=["slow", "one_worker_is_slow", "others_stop", "host_is_busy", "only_scorer"],
)
def test_scorer_pauses_only_while_faster_ones_run(
    tmp_path, monkeypatch, other_speeds, end_time, expected_times
):
    def get_speed(now):
        return 0.1 if 5 < now < 20 else 1

    host = VirtualHost(tmp_path / "speeds", monkeypatch, get_speed, other_speeds, end_time)
    assert [time for pause in host.list_pauses(30) for time in pause] == pytest.approx(
        expected_times, abs=1.5
    )
