import pytest

from guildhall.formats.wire.agent_messages import Hello
from guildhall.worker.paths import PathChooser

VISIT_COUNT = 500


def measure_local_share(chooser, round_trip_seconds, trunk_seconds):
    """trunk_seconds is the time that a node needs to receive and run the trunk."""
    local_count = 0
    for _ in range(VISIT_COUNT):
        is_local = chooser.choose_local_visit(round_trip_seconds)
        second_part_seconds = trunk_seconds if is_local else round_trip_seconds
        chooser.record_visit(0.003 + round_trip_seconds + second_part_seconds, is_local=is_local)
        local_count += is_local
    return local_count / VISIT_COUNT


def test_nearby_member_never_uses_local_visits():
    assert measure_local_share(PathChooser(), 0.001, 0.002) == 0


def test_distant_member_uses_the_faster_path_as_its_bandwidth_changes():
    chooser = PathChooser()

    shares = [measure_local_share(chooser, 0.1, trunk_seconds) for trunk_seconds in (0.02, 0.5, 0.02)]

    assert shares[0] > 0.95
    assert shares[1] < 0.05
    assert shares[2] > 0.8


@pytest.mark.parametrize("can_run_trunk", [False, True])
def test_local_visit_needs_an_agent_that_can_run_the_trunk(worker, monkeypatch, can_run_trunk):
    monkeypatch.setattr(PathChooser, "choose_local_visit", lambda *_: True)
    worker.sessions.remove_session(("archive", "second"))
    hello = Hello("model", 100, "data", can_run_trunk=can_run_trunk)
    worker.connect_agent("new", "archive", "first", "archive-first", hello)

    assert worker.run_step()["archive"].attempt.is_local == can_run_trunk
