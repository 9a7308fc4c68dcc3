import dataclasses
import itertools
import random

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import Event, MemberRemoved, PauseChanged, ProfileEdited
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Reason, Status, create_entries, decode_entries
from guildhall.accounting.records import Head, compute_sha256, decode_record
from guildhall.accounting.steps.progress import Progress
from guildhall.config import Endpoint, OrchestratorConfig, Topology
from guildhall.formats.weights import decode_checkpoint
from guildhall.orchestrator import pipeline as pipeline_module
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.pacing import Pacer
from guildhall.orchestrator.pipeline import Pipeline, Snapshot
from guildhall.orchestrator.step import PlannerState
from guildhall.orchestrator.workers import WorkerPool
from guildhall.testing.simulator.model import create_genesis
from guildhall.transport.routes import Router
from guildhall.wire import step_messages as messages

EPOCH = 3
# Worker i serves member i.
WORKER_NAMES = ["worker-0", "worker-1", "worker-2"]
HOST_RESULT = messages.HostResult("weights", None)


class Driver:
    """Answers a Pipeline in place of its workers."""

    def __init__(self, round_trip_seconds=0.0, **settings):
        genesis = create_genesis({f"member-{index}": ["node"] for index in range(3)})
        control = apply_events(None, decode_record(genesis.record).events)
        checkpoint = dataclasses.replace(
            decode_checkpoint(genesis.checkpoint), second_moment=np.empty(0, np.float32)
        )
        head = Head(0, compute_sha256(genesis.record), control.sequence)
        snapshot = Snapshot(head, 0, PlannerState(checkpoint, control, {}), Progress())
        self.pool = WorkerPool(1)
        topology = Topology(replicas=(), workers=(), round_trip_seconds=round_trip_seconds)
        self.pacer = Pacer(OrchestratorConfig(name="leader", tls=None, topology=topology, **settings))
        self.now = 10.0
        self.sent_messages = []
        for name in WORKER_NAMES:
            self.pool.add_connection(name, 0)
        self.start_epoch(snapshot)

    def start_epoch(self, snapshot):
        router = Router(Endpoint(name=name, host=name, port=1) for name in WORKER_NAMES)
        membership = Membership(EPOCH, snapshot.state.control, self.pool, router)
        self.pipeline = Pipeline(snapshot, membership, self.pacer, lambda *_: None, random.Random(0))
        for index, name in enumerate(WORKER_NAMES):
            self.send_message(name, messages.WorkerStatus(EPOCH, 1, frozenset([f"member-{index}"]), ()))
        self.pipeline.membership.update_routes(self.now)

    def send_message(self, name, message):
        sends = list(self.pipeline.handle_message(name, message, self.now))
        self.sent_messages += [send.message for send in sends]
        return sends

    def create_events(self, change):
        return (Event(self.pipeline.membership.control.sequence + 1, change),)

    def start_step(self, events=()):
        sends = list(self.pipeline.record_begin(1, events, self.now, 0.0))
        self.sent_messages += [send.message for send in sends]
        return next(
            (send.message.key for send in sends if isinstance(send.message, messages.StartStep)), None
        )

    def send_updates(self, key, names=WORKER_NAMES, status=Status.APPLIED):
        for name in names:
            self.send_message(name, create_update(key, name, status))
        return key

    def send_scores(self, key, names=WORKER_NAMES):
        for name in names:
            self.send_message(name, create_scores(key, name))

    def commit_group(self):
        group = self.pipeline.get_commit_group()
        record = group[-1].draft.record
        head = Head(record.model_version, "hash", record.control_sequence)
        self.pipeline.record_commit(group, Snapshot(head, EPOCH, group[-1].state, Progress()))

    def fill_pipeline(self):
        keys = []
        while self.pipeline.can_begin_step(self.now):
            keys.append(self.send_updates(self.start_step()))
        return keys

    def commit_steps(self, step_seconds, step_count=20):
        for _ in range(step_count):
            self.now += step_seconds
            self.send_scores(self.send_updates(self.start_step()))
            self.commit_group()

    def get_last_message(self, message_type):
        return [message for message in self.sent_messages if isinstance(message, message_type)][-1]

    def get_records(self):
        return [step.draft.record for step in self.pipeline.get_commit_group()]


def create_update(key, name, status=Status.APPLIED):
    entries = create_entries(1)
    entries["member_index"] = entries["node_index"] = WORKER_NAMES.index(name)
    entries["status"] = status
    entries["sample_count"] = 4
    return messages.ShardUpdate(key, entries.tobytes(), b"", (0.01,), (0.01,), 0.01)


def create_scores(key, name, host_result=HOST_RESULT):
    index = WORKER_NAMES.index(name)
    return messages.ShardScores(key, {index: 100 + index}, {index: 0.0}, host_result)


def test_record_is_independent_of_arrival_order_and_duplicates():
    records = []
    for names in itertools.permutations(WORKER_NAMES):
        driver = Driver()
        driver.send_scores(driver.send_updates(driver.start_step(), (names[0], *names, *names)), 2 * names)
        records += driver.get_records()

    assert records == [records[0]] * 6
    entries = decode_entries(records[0].entries)
    assert (entries["score"].tolist(), entries["worker_index"].tolist()) == ([100, 101, 102], [0, 1, 2])


def test_plan_is_sent_one_step_ahead_and_is_aborted_with_its_parent():
    driver = Driver()
    first = driver.start_step()
    assert driver.start_step().step == 1
    assert driver.start_step() is None

    driver.send_updates(first)
    assert driver.get_last_message(messages.StartStep).key.step == 2
    driver.send_message("worker-0", messages.EpochFailed(EPOCH, "scorer failure"))
    assert driver.pipeline.is_finished


def test_member_moves_only_after_the_parent_is_reduced_and_takes_its_cursor_along():
    driver = Driver()
    first = driver.start_step()
    driver.send_message("worker-2", messages.WorkerStatus(EPOCH, 2, frozenset(["member-0", "member-2"]), ()))
    driver.send_message("worker-0", messages.WorkerStatus(EPOCH, 0, frozenset(), ()))
    assert driver.start_step() is None

    driver.send_updates(first)

    assignment = driver.get_last_message(messages.AssignMembers)
    assert (assignment.first_step, [state.cursors for state in assignment.members]) == (1, [{0: 4}, {2: 4}])


def test_steps_commit_in_order_and_in_groups_of_bounded_size(monkeypatch):
    driver = Driver()
    first, second = driver.fill_pipeline()
    driver.send_scores(second)
    assert driver.get_records() == []

    driver.send_scores(first)
    assert [record.step for record in driver.get_records()] == [0, 1]
    monkeypatch.setattr(pipeline_module, "MAX_GROUP_PARAMETERS", 1)
    assert [record.step for record in driver.get_records()] == [0]


@pytest.mark.parametrize(
    ("settings", "step_seconds", "expected_depth"),
    [
        ({}, 5, 2),
        ({"round_trip_seconds": 0.08}, 5, 4),
        ({}, 0.25, 6),
        ({}, 0.001, 50),
        ({"min_steps_in_flight": 50}, 5, 50),
        ({"max_steps_in_flight": 1}, 0.25, 1),
    ],
)
def test_depth_follows_the_step_time_within_the_configured_bounds(settings, step_seconds, expected_depth):
    driver = Driver(**settings)
    driver.commit_steps(step_seconds)

    assert len(driver.fill_pipeline()) == expected_depth


@pytest.mark.parametrize(("step_seconds", "is_expected"), [(0.1, True), (5, False)])
def test_only_short_steps_begin_during_the_traversal_of_their_parent(step_seconds, is_expected):
    driver = Driver()
    driver.commit_steps(step_seconds)

    driver.start_step()

    assert driver.pipeline.can_begin_step(driver.now) == is_expected


def test_depth_returns_to_its_minimum_after_an_abort():
    driver = Driver()
    driver.commit_steps(0.1)

    driver.start_step()
    driver.send_message("worker-0", messages.EpochFailed(EPOCH, "scorer failure"))

    assert [driver.pacer.has_capacity(0, unscored_count, 0) for unscored_count in (1, 2)] == [True, False]


def test_step_that_began_early_starts_with_its_own_pin():
    driver = Driver()
    keys = [driver.start_step(), driver.start_step()]
    events = driver.create_events(ProfileEdited("member-0", 1, ()))
    assert driver.start_step(events) is None
    assert not driver.pipeline.can_begin_step(driver.now)
    assert not driver.pipeline.can_add_events

    for key in keys:
        driver.send_scores(driver.send_updates(key))
    driver.send_scores(driver.send_updates(driver.get_last_message(messages.StartStep).key))

    assert [record.events for record in driver.get_records()] == [(), (), events]


def test_step_without_an_applied_update_delays_the_next_one():
    driver = Driver()
    driver.send_updates(driver.start_step(), status=Status.VETOED)

    assert not driver.pipeline.can_begin_step(driver.now + 0.19)
    assert driver.pipeline.can_begin_step(driver.now + 0.21)


def test_lost_worker_aborts_only_the_unscored_steps():
    driver = Driver(min_steps_in_flight=3)
    keys = driver.fill_pipeline()
    driver.send_scores(keys[0])

    driver.pipeline.fail_worker("worker-0", "disconnected", driver.now)
    for key in keys:
        driver.send_scores(key)

    assert [record.step for record in driver.get_records()] == [0]
    assert not driver.pipeline.is_finished
    driver.commit_group()
    assert driver.pipeline.is_finished
    assert not driver.pipeline.can_begin_step(driver.now + 10)


def test_lost_worker_that_does_not_train_aborts_nothing():
    driver = Driver()
    driver.start_step()

    driver.pipeline.fail_worker("worker-3", "disconnected", driver.now)

    assert driver.pipeline.abort_reason is None


@pytest.mark.parametrize("change", [{"epoch": EPOCH - 1}, {"step": 1}])
def test_results_of_another_attempt_are_discarded(change):
    driver = Driver()

    driver.send_scores(driver.send_updates(replace(driver.start_step(), **change)))

    assert (driver.get_records(), driver.pipeline.abort_reason) == ([], None)


@pytest.mark.parametrize(
    ("name", "create_message", "expected_reason"),
    [
        ("worker-0", lambda key: messages.EpochFailed(EPOCH, "out of memory"), "out of memory"),
        ("worker-0", lambda key: messages.EpochFailed(EPOCH, "lost", "worker-2"), "worker=worker-2 failed"),
        ("worker-0", lambda key: create_scores(key, "worker-1"), "scores cover the members [1]"),
        ("worker-1", lambda key: create_scores(key, "worker-1"), "before ShardUpdate"),
        ("worker-1", lambda key: replace(create_update(key, "worker-1"), entries=b""), "bytes; expected"),
    ],
)
def test_failed_or_inconsistent_result_aborts_the_step(name, create_message, expected_reason):
    driver = Driver()

    driver.send_message(name, create_message(driver.send_updates(driver.start_step(), ["worker-0"])))

    assert driver.pipeline.is_finished
    assert expected_reason in driver.pipeline.abort_reason


def test_step_whose_hosts_computed_different_models_is_aborted():
    driver = Driver()
    key = driver.send_updates(driver.start_step())
    driver.send_scores(key, WORKER_NAMES[:2])

    driver.send_message("worker-2", create_scores(key, "worker-2", messages.HostResult("other", None)))

    assert driver.pipeline.is_finished
    assert "differs from another host's" in driver.pipeline.abort_reason


def test_step_embeds_and_applies_events_that_were_read_before_it_began():
    driver = Driver()
    driver.pipeline.add_events(earlier := driver.create_events(MemberRemoved("member-2")))
    pinned = driver.create_events(ProfileEdited("member-0", 1, ()))

    key = driver.start_step(pinned)
    driver.send_scores(driver.send_updates(key, WORKER_NAMES[:2]), WORKER_NAMES[:2])
    driver.send_message("worker-2", messages.ShardUpdate(key, b"", b"", (), (), 0.0))
    driver.send_message("worker-2", messages.ShardScores(key, {}))

    (record,) = driver.get_records()
    assert record.events == earlier + pinned
    assert decode_entries(record.entries)["member_index"].tolist() == [0, 1]


def test_step_that_pins_a_pause_is_not_started():
    driver = Driver()

    assert driver.start_step(driver.create_events(PauseChanged(True))) is None
    assert driver.pipeline.is_finished


@pytest.mark.parametrize(("step_seconds", "timeout_seconds"), [([], 300), ([0.1], 60), ([20], 200)])
def test_stall_timeout_follows_the_steps_and_doubles_only_until_one_completes(step_seconds, timeout_seconds):
    driver = Driver()
    for seconds in step_seconds:
        key = driver.start_step()
        driver.now += seconds
        driver.send_scores(driver.send_updates(key))
    key = driver.send_updates(driver.start_step())
    driver.send_scores(key, WORKER_NAMES[1:])

    assert driver.pipeline.find_stalled_workers(driver.now + timeout_seconds - 1) == []
    assert driver.pipeline.find_stalled_workers(driver.now + timeout_seconds + 1) == ["worker-0"]
    assert driver.pacer.stall_timeout_seconds == 2 * timeout_seconds
    driver.send_scores(key)
    assert driver.pacer.stall_timeout_seconds <= timeout_seconds


@pytest.mark.parametrize(("is_skipped", "has_period"), [(False, True), (True, False)])
def test_shorter_steps_give_no_period_to_a_member_without_a_custodian(monkeypatch, is_skipped, has_period):
    monkeypatch.setattr("guildhall.scheduling.planning.compute_max_periods", lambda _, quotas: 0 * quotas + 2)
    driver = Driver()
    for step in range(32):
        has_custodian = not 8 <= step < 24
        driver.now += 0.8 if has_custodian else 0.1
        key = driver.start_step()
        update = replace(create_update(key, "worker-0"), visit_seconds=(0.09,), round_trip_seconds=(0.08,))
        if is_skipped and not has_custodian:
            entries = create_entries(1)
            entries["status"], entries["reason"] = Status.SKIPPED, Reason.NO_CUSTODIAN
            update = replace(
                update, entries=entries.tobytes(), visit_seconds=(0.0,), round_trip_seconds=(0.0,)
            )
        driver.send_message("worker-0", update)
        driver.send_updates(key, WORKER_NAMES[1:])
        scores = create_scores(key, "worker-0")
        driver.send_message(
            "worker-0",
            scores if any(update.visit_seconds) else replace(scores, scores={}, half_differences={}),
        )
        driver.send_scores(key, WORKER_NAMES[1:])
        driver.commit_group()

    plans = [message for message in driver.sent_messages if isinstance(message, messages.StartStep)]
    assert any(any(plan.period_exponents.values()) for plan in plans) == has_period
