from guildhall.ledger.training.presence import PresenceTracker


def test_orchestrator_is_running_only_while_its_revision_advances():
    tracker = PresenceTracker(timeout_seconds=3)
    tracker.observe_revisions({"running": 5, "stopped": 2}, now=0)
    tracker.observe_revisions({"running": 6, "stopped": 2}, now=1)
    assert tracker.list_running_names(now=1) == ["running"]
    tracker.observe_revisions({"running": 6, "stopped": 2}, now=3)
    assert tracker.list_running_names(now=3) == ["running"]
    assert tracker.list_running_names(now=4) == []
