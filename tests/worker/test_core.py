import numpy as np
import pytest

from guildhall.accounting import events
from guildhall.accounting.control import apply_events
from guildhall.accounting.entries import ENTRY_DTYPE, Reason, Status
from guildhall.accounting.manifest import Manifest, ModelSpec, Task, TrainingPolicy
from guildhall.accounting.profiles import DenyAll, MaxSkillGain
from guildhall.formats.wire import agent_messages, step_messages
from guildhall.formats.wire.agent_messages import (
    BackwardReply,
    ForwardReply,
    ForwardRequest,
    Hello,
    Ping,
    Pong,
)
from guildhall.formats.wire.step_messages import MemberPlan, ShardScores, ShardUpdate, StepKey, WorkerStatus
from guildhall.learning.contribution import FilterResult
from guildhall.learning.verdict import PASSED
from guildhall.transport.tls import PeerIdentity
from guildhall.worker.actions import FilterJob, LossJob, PrepareSkills, Reject, Send, TrunkJob, TrunkResult
from guildhall.worker.core import WorkerCore
from guildhall.worker.latency import LatencyTracker

EMPTY = memoryview(b"")
MEMBER_IDS = ("archive", "clinic")


def create_control():
    spec = ModelSpec(tasks=(Task("task", ("no", "yes")),))
    manifest = Manifest(
        name="test",
        model=spec,
        model_digest="model",
        parameter_shapes={"w": (4,)},
        seed=1,
        first_month="2030-01",
    )
    changes = [events.CooperativeCreated(manifest, TrainingPolicy(), "0" * 64)]
    for member_id in MEMBER_IDS:
        changes.append(events.MemberAdmitted(member_id))
        for node_id in ("first", "second"):
            changes.append(events.NodeEnrolled(member_id, node_id, (f"{member_id}-{node_id}",)))
            changes.append(events.NodeDataChanged(member_id, node_id, 100, "data"))
    return apply_events(None, [events.Event(sequence, change) for sequence, change in enumerate(changes, 1)])


class WorkerHarness:
    """Runs jobs at once and answers for every agent whose link is not in silent_links."""

    def __init__(self):
        self.core = WorkerCore([], "model", 2, LatencyTracker(1.0, 10.0))
        self.control = create_control()
        self.now, self.epoch, self.reply_count = 0.0, 1, 1
        self.silent_links, self.actions = set(), []
        self.send_from_leader(step_messages.StartEpoch(self.epoch, self.control))
        for member_id in MEMBER_IDS:
            for node_id in ("first", "second"):
                self.connect_agent((member_id, node_id), member_id, node_id, f"{member_id}-{node_id}")

    def connect_agent(self, link, member_id, node_id, serial, hello=None):
        peer = PeerIdentity(node_id, "agent", member_id, serial)
        self.perform_actions(self.core.handle_agent_hello(link, peer, hello or Hello("model", 100, "data")))

    def send_from_leader(self, message, link="leader"):
        self.perform_actions(self.core.handle_orchestrator_message(link, message, self.now))

    def append_change(self, change):
        event = events.Event(self.control.sequence + 1, change)
        self.control = apply_events(self.control, [event])
        self.send_from_leader(step_messages.UpdateControl((event,)))

    def start_step(self, step, link="leader"):
        self.actions.clear()
        plans = tuple(MemberPlan(member_id, 3, (10, 20)) for member_id in MEMBER_IDS)
        vector = np.ones(4, np.float32).data
        key = StepKey(self.epoch, step, "parent")
        for message in (
            step_messages.StartBroadcast(key, (), None, "parent"),
            step_messages.ModelChunk(key, 0, vector),
            step_messages.StartStep(key, self.control.sequence, 0.1, 6, plans),
            step_messages.ModelChunk(key, 1, vector),
        ):
            self.send_from_leader(message, link)

    def start_stale_step(self, step):
        """Return the messages that deliver the parent model, whose weights are 5."""
        key = StepKey(self.epoch, step, "parent", staleness=1)
        plans = tuple(MemberPlan(member_id, 3, (13, 23)) for member_id in MEMBER_IDS)
        self.send_from_leader(step_messages.StartStep(key, self.control.sequence, 0.1, 6, plans))
        chunks = [step_messages.ModelChunk(key, index, np.full(4, 5, np.float32).data) for index in range(2)]
        return [step_messages.StartBroadcast(key, (), None, "next parent"), *chunks]

    def advance_time(self, seconds):
        for _ in range(round(seconds / 0.05)):
            self.now += 0.05
            self.perform_actions(self.core.handle_tick(self.now))

    def list_actions(self, kind):
        return [action for action in self.actions if isinstance(getattr(action, "message", action), kind)]

    def get_entries(self):
        (send,) = self.list_actions(ShardUpdate)
        return np.frombuffer(send.message.entries, ENTRY_DTYPE)

    def perform_actions(self, actions):
        actions = list(actions)
        self.actions += actions
        vector = np.ones(4, np.float32)
        for action in actions:
            match action:
                case TrunkJob():
                    self.perform_actions(
                        self.core.handle_trunk_result(action, TrunkResult(vector, vector), self.now)
                    )
                case FilterJob():
                    self.perform_actions(
                        self.core.handle_filter_result(action, FilterResult(PASSED, vector, vector))
                    )
                case LossJob():
                    self.perform_actions(
                        self.core.handle_loss(action, 1.0 if action.update is None else 0.75)
                    )
                case Send() if action.link not in self.silent_links:
                    self.answer_request(action)

    def answer_request(self, send):
        match send.message:
            case ForwardRequest(visit):
                reply = ForwardReply(visit, EMPTY, EMPTY, EMPTY)
            case agent_messages.BackwardRequest(visit):
                reply = BackwardReply(visit, EMPTY)
            case Ping(send_time):
                reply = Pong(send_time)
            case _:
                return
        for _ in range(self.reply_count):
            self.perform_actions(self.core.handle_agent_message(send.link, reply, self.now))


@pytest.fixture
def worker():
    harness = WorkerHarness()
    harness.start_step(0)
    return harness


def test_duplicate_replies_count_once(worker):
    worker.reply_count = 3
    worker.start_step(1)
    (chunk,), (scores,) = worker.list_actions(step_messages.SumChunk), worker.list_actions(ShardScores)
    assert len(worker.get_entries()) == 2
    assert np.frombuffer(chunk.message.data, np.float32).tolist() == [2.0] * 4
    assert scores.message.scores == {0: 250_000_000, 1: 250_000_000}
    assert not worker.core.steps


def test_stale_step_is_traversed_at_once_but_filtered_and_scored_at_its_parent(worker):
    worker.actions.clear()
    parent_messages = worker.start_stale_step(1)
    assert [job.visit.step.weights[0] for job in worker.list_actions(TrunkJob)] == [1, 1]
    assert worker.list_actions((FilterJob, ShardUpdate)) == []

    for message in parent_messages:
        worker.send_from_leader(message)
    models = [job.visit.step for job in worker.list_actions(FilterJob)] + worker.list_actions(LossJob)
    assert {(model.weights[0], model.weights_sha256) for model in models} == {(5, "next parent")}
    assert worker.get_entries()["status"].tolist() == [Status.APPLIED] * 2


def test_stale_step_waits_for_a_node_that_serves_the_previous_step(worker):
    worker.perform_actions(worker.core.handle_disconnect(("archive", "second")))
    worker.silent_links = {link := ("archive", "first")}
    worker.start_step(1)
    worker.start_stale_step(2)
    worker.advance_time(0.3)
    (request,) = [send for send in worker.list_actions(ForwardRequest) if send.link == link]

    worker.silent_links = set()
    worker.answer_request(request)
    worker.advance_time(0.05)
    visits = [job.visit for job in worker.list_actions(TrunkJob) if job.visit.member.member_id == "archive"]
    assert [visit.sample_start for visit in visits] == [10, 13]


def test_slow_node_is_hedged_and_its_late_reply_is_discarded(worker):
    worker.silent_links = {("archive", "first"), ("archive", "second")}
    worker.start_step(1)
    slow_request = worker.list_actions(ForwardRequest)[0]
    worker.silent_links = {slow_request.link}
    worker.advance_time(0.2)
    entry = worker.get_entries()[0]
    assert (entry["status"], entry["attempt"]) == (Status.APPLIED, 1)
    assert entry["node_index"] == 1 - slow_request.message.node_index
    assert entry["sample_start"] == (10, 20)[entry["node_index"]]
    worker.actions.clear()
    worker.answer_request(slow_request)
    assert not worker.actions


def test_silent_member_is_skipped_without_waiting_again_and_returns_after_a_ping(worker):
    worker.silent_links = {("archive", "first"), ("archive", "second")}
    worker.start_step(1)
    worker.advance_time(1.5)
    assert worker.get_entries()["reason"].tolist() == [Reason.LATE, Reason.NONE]
    assert worker.list_actions(WorkerStatus)[-1].message.ready_member_ids == {"clinic"}
    worker.start_step(2)
    assert worker.get_entries()["reason"].tolist() == [Reason.LATE, Reason.NONE]
    worker.silent_links = set()
    worker.advance_time(1.5)
    worker.start_step(3)
    assert worker.get_entries()["status"].tolist() == [Status.APPLIED] * 2


def test_invalid_forward_reply_consumes_its_samples(worker):
    worker.silent_links = {("archive", "first"), ("archive", "second")}
    worker.start_step(1)
    request = worker.list_actions(ForwardRequest)[0]
    reply = ForwardReply(request.message.visit, EMPTY, EMPTY, EMPTY)
    (job,) = worker.core.handle_agent_message(request.link, reply, worker.now)
    worker.perform_actions(worker.core.handle_trunk_result(job, None, worker.now))
    entry = worker.get_entries()[0]
    assert (entry["reason"], entry["sample_count"]) == (Reason.INVALID, 3)


def test_deny_all_member_is_not_visited(worker):
    worker.append_change(events.ProfileEdited("archive", 1, (DenyAll(),)))
    worker.start_step(1)
    entry = worker.get_entries()[0]
    assert (entry["status"], entry["reason"], entry["profile_version"]) == (Status.VETOED, Reason.DENY_ALL, 1)
    assert [send.link[0] for send in worker.list_actions(ForwardRequest)] == ["clinic"]


def test_new_epoch_discards_visits_and_ignores_the_former_leader(worker):
    worker.silent_links = {("archive", "first"), ("archive", "second")}
    worker.start_step(1)
    aborted_request = worker.list_actions(ForwardRequest)[0]
    worker.send_from_leader(step_messages.StartEpoch(2, worker.control), link="successor")
    worker.send_from_leader(step_messages.StartEpoch(1, worker.control))
    worker.start_step(2)
    worker.answer_request(aborted_request)
    assert not worker.actions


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
    worker.silent_links = links = {("archive", "first"), ("archive", "second")}
    worker.start_step(1)
    worker.append_change(events.MemberRemoved("archive"))
    assert not worker.list_actions(Reject)

    worker.silent_links = set()
    worker.answer_request(worker.list_actions(ForwardRequest)[0])
    worker.advance_time(0.05)

    assert worker.get_entries()["status"].tolist() == [Status.APPLIED] * 2
    assert {rejection.link for rejection in worker.list_actions(Reject)} == links


def test_node_with_changed_data_is_reported_and_not_visited(worker):
    worker.connect_agent("new", "archive", "first", "archive-first", Hello("model", 10**9, "changed"))
    worker.start_step(1)
    worker.advance_time(0.05)
    expected_change = events.NodeDataChanged("archive", "first", 10**9, "changed")
    assert worker.list_actions(WorkerStatus)[-1].message.data_changes == (expected_change,)
    assert worker.list_actions(ForwardRequest)[0].link == ("archive", "second")


def test_expensive_profile_is_visited_and_evaluated_only_once_per_period(worker):
    worker.append_change(events.SkillRegistered("large", "1" * 64, 1024, "clinic"))
    worker.append_change(events.ProfileEdited("clinic", 1, (MaxSkillGain("large"),)))
    for step in range(1, 9):
        worker.start_step(step)
        is_contributing = step in (3, 7)
        expected_reason = Reason.NONE if is_contributing else Reason.PROFILE_COST
        assert worker.get_entries()["reason"].tolist() == [Reason.NONE, expected_reason]
        assert len(worker.list_actions(ForwardRequest)) == 1 + is_contributing
        assert ("large" in worker.list_actions(PrepareSkills)[0].skills) == is_contributing
