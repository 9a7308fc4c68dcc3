import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.errors import IntegrityError
from guildhall.learning.verdict import PASSED
from guildhall.wire.agent_messages import Hello
from guildhall.wire.step_messages import StartEpoch, WorkerStatus, hash_control
from guildhall.worker.actions import Reject
from tests.support.worker import ARCHIVE_LINKS


def test_former_leader_is_refused_only_while_its_successor_is_connected(worker):
    worker.core.start_epoch("successor", 2, worker.core.control)
    assert [worker.core.accepts_epoch(epoch) for epoch in (1, 2, 3)] == [False, True, True]

    worker.core.leader_link = None

    assert worker.core.accepts_epoch(1)


def test_worker_derives_the_leaders_control_state_only_from_a_prefix_of_the_same_log(worker):
    committed = worker.core.control
    changes = [events.ProfileEdited("archive", version, ()) for version in (1, 2, 3)]
    log = tuple(events.Event(*each) for each in enumerate(changes, committed.sequence + 1))
    control = apply_events(committed, log)
    message = StartEpoch(2, events=log, control_sha256=hash_control(control))
    # After a restore, the same sequence can stand for another event.
    other = apply_events(committed, [replace(log[0], change=events.PauseChanged(True))])
    paused = replace(control, is_paused=True)

    for own, expected in [
        (committed, control),
        (apply_events(committed, log[:2]), control),
        (control, control),
        (None, None),
        (other, None),
        (paused, None),
    ]:
        worker.core.control = own
        assert worker.core.derive_control(message) == expected
    worker.core.control = committed
    assert worker.core.derive_control(replace(message, events=log[1:])) is None


def test_epoch_of_another_model_is_refused_without_effect(worker):
    control = worker.core.control
    other_control = replace(control, manifest=replace(control.manifest, model_digest="other"))

    with pytest.raises(IntegrityError, match="model_digest"):
        worker.core.start_epoch("successor", 2, other_control)

    assert (worker.core.leader_link, worker.core.epoch, worker.core.control) == ("leader", 1, control)


@pytest.mark.parametrize(
    ("serial", "hello", "expected_text"),
    [
        ("clinic-first", None, "not enrolled"),
        ("archive-first", Hello("other", 100, "data"), "model_digest"),
        ("archive-first", Hello("model", 100, "data", (1.0,)), "reference_output"),
    ],
)
def test_agent_with_another_identity_or_model_is_rejected(worker, serial, hello, expected_text):
    worker.connect_agent("new", "archive", "first", serial, hello)
    (rejection,) = worker.list_actions(Reject)
    assert rejection.link == "new"
    assert expected_text in rejection.reason


def test_revocation_rejects_a_connected_agent(worker):
    worker.append_change(events.NodeEnrolled("archive", "first", ()))
    assert [rejection.link for rejection in worker.list_actions(Reject)] == [("archive", "first")]


def test_removed_member_completes_the_step_that_began_before_its_removal(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    worker.append_change(events.MemberRemoved("archive"))
    assert not worker.list_actions(Reject)

    worker.answer_requests()
    worker.advance_time(0.05)

    assert worker.finish_step()["archive"].verdict == PASSED
    assert {rejection.link for rejection in worker.list_actions(Reject)} == ARCHIVE_LINKS


def test_node_with_changed_data_is_reported_and_not_visited(worker):
    worker.disconnect_agent(("archive", "first"))
    worker.connect_agent("new", "archive", "first", "archive-first", Hello("model", 10**9, "changed"))
    worker.advance_time(0.05)

    expected_change = events.NodeDataChanged("archive", "first", 10**9, "changed")
    assert worker.list_actions(WorkerStatus)[-1].message.data_changes == (expected_change,)
    assert {worker.run_step()["archive"].attempt.node.node_id for _ in range(10)} == {"second"}
