"""Drives a worker's state machines without sockets or tensors."""

import math
from collections import deque

from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.manifest import Manifest, ModelSpec, Task, TrainingPolicy
from guildhall.accounting.steps.schedule import find_reason_without_visit
from guildhall.learning.verdict import PASSED
from guildhall.scheduling.deadlines import TimerSettings
from guildhall.transport.tls import PeerIdentity
from guildhall.wire import agent_messages as messages
from guildhall.wire.step_messages import MemberState, StartStep, StepKey
from guildhall.worker.actions import Send
from guildhall.worker.admission import AgentAdmission
from guildhall.worker.attempts import LocalAttempt, ShareAttempt
from guildhall.worker.core import WorkerCore
from guildhall.worker.fallback import FallbackLimiter
from guildhall.worker.plan import StepPlan
from guildhall.worker.sessions import AgentSession, SessionRegistry
from guildhall.worker.shard import FilterJob, Shard
from guildhall.worker.visits import RequestForward, TrunkJob

EMPTY = memoryview(b"")
MEMBER_IDS = ("archive", "clinic")
NODE_IDS = ("first", "second")
ARCHIVE_LINKS = frozenset(("archive", node_id) for node_id in NODE_IDS)
QUOTA = 3
TICK_SECONDS = 0.01
VISIT_SECONDS = 0.05


def get_initial_cursor(node):
    return 10 * (node.index + 1)


def create_control(member_ids):
    manifest = Manifest(
        name="test",
        model=ModelSpec(tasks=(Task("task", ("no", "yes")),)),
        model_digest="model",
        parameter_shapes={"w": (4,)},
        seed=1,
        first_month="2030-01",
    )
    changes = [events.CooperativeCreated(manifest, TrainingPolicy(max_quota=32), "0" * 64)]
    for member_id in member_ids:
        changes.append(events.MemberAdmitted(member_id))
        for node_id in NODE_IDS:
            changes.append(events.NodeEnrolled(member_id, node_id, (f"{member_id}-{node_id}",)))
            changes.append(events.NodeDataChanged(member_id, node_id, 100, "data"))
    return apply_events(None, [events.Event(sequence, change) for sequence, change in enumerate(changes, 1)])


class WorkerHarness:
    """Runs jobs at once, and answers for every agent whose link is not in silent_links.

    A link is (member_id, node_id). A silent agent's requests wait in unanswered for answer_requests.
    """

    def __init__(self, member_ids=MEMBER_IDS, sample_seconds=0.001):
        self.sessions = SessionRegistry()
        self.timer_settings = TimerSettings(1.0, 10.0, sample_seconds)
        self.admission = AgentAdmission(self.sessions, [], "model", (), ())
        self.core = WorkerCore(self.sessions, self.admission, "backend", "domain")
        self.fallback_limiter = FallbackLimiter()
        self.shard = Shard(self.sessions, self.timer_settings, self.fallback_limiter)
        self.now = 0.0
        self.step = -1
        self.reply_count = 1
        self.cut_gradient = EMPTY
        self.silent_links = set()
        self.unanswered = deque()
        self.actions = []
        self.perform_actions(self.core.start_epoch("leader", 1, create_control(member_ids)))
        for member_id in member_ids:
            for node_id in NODE_IDS:
                self.connect_agent((member_id, node_id), member_id, node_id, f"{member_id}-{node_id}")
        self.assign_members(member_ids)

    def assign_members(self, member_ids):
        states = []
        for member_id in member_ids:
            nodes = self.core.control.members[member_id].nodes.values()
            states.append(MemberState(member_id, {node.index: get_initial_cursor(node) for node in nodes}))
        self.shard.assign_members(states)

    def connect_agent(self, link, member_id, node_id, serial, hello=None):
        peer = PeerIdentity(node_id, "agent", member_id, serial)
        hello = hello or messages.Hello("model", 100, "data", can_run_trunk=True)
        session = AgentSession(link, peer, replace(hello, message_version=messages.MESSAGE_VERSION))
        self.perform_actions(self.admission.admit_agent(session, self.core.control))

    def disconnect_agent(self, link, *, is_invalid=False):
        session = self.sessions.remove_session(link)
        self.perform_actions(self.shard.handle_disconnect(session, self.now, is_invalid=is_invalid))

    def append_change(self, change):
        event = events.Event(self.core.control.sequence + 1, change)
        self.perform_actions(self.core.update_control((event,), self._list_planned_member_ids()))

    def create_plan(self, step, **fields):
        control = self.core.control
        member_count = len(control.members)
        defaults = {
            "key": StepKey(self.core.epoch, step),
            "control_sequence": self.core.control.sequence,
            "committed_version": 0,
            "learning_rate": 0.1,
            "validation_draw": None,
            "noisy_member_count": member_count,
            "quotas": (QUOTA,) * member_count,
            "visit_sizes": (QUOTA,) * member_count,
            "discounts": (0,) * member_count,
            "period_exponents": bytes(member_count),
            "local_flags": bytes(member_count),
            "batch_size": QUOTA * member_count,
            "typical_visit_seconds": VISIT_SECONDS,
            "visit_seconds": (VISIT_SECONDS,) * member_count,
            "round_trip_seconds": (math.inf,) * member_count,
            "reasons": bytes(
                find_reason_without_visit(control, each, step) for each in control.members.values()
            ),
        }
        fields = {
            name: dict(enumerate(value)) if isinstance(value, tuple | list | bytes) else value
            for name, value in (defaults | fields).items()
        }
        return StepPlan(StartStep(**fields), self.core.control)

    def start_step(self, **fields):
        """Start the next step. fields replace those of its StartStep, with sequences for its dictionaries."""
        self.actions.clear()
        self.step += 1
        members = self.shard.start_step(self.create_plan(self.step, **fields))
        self.perform_actions(self.shard.check_late_members(self.now))
        for member in members:
            self.perform_actions(self.shard.start_visit(member, self.now))

    def finish_step(self):
        """Return the decisions by member_id."""
        assert self.shard.is_complete
        decisions = self.shard.finish_step()
        self.shard.advance_skill_totals(decisions)
        return {decision.member.member_id: decision for decision in decisions}

    def run_step(self, **fields):
        """Run a step that must not wait for anything."""
        self.start_step(**fields)
        return self.finish_step()

    def advance_time(self, seconds):
        for _ in range(round(seconds / TICK_SECONDS)):
            self.now += TICK_SECONDS
            self.perform_actions(self.core.handle_tick(self.now, self._list_planned_member_ids))
            self.perform_actions(self.shard.handle_timers(self.now))

    def list_actions(self, kind):
        return [action for action in self.actions if isinstance(getattr(action, "message", action), kind)]

    def list_attempts(self, member_id):
        """Return those that started since the latest start_step."""
        attempts = (action.attempt for action in self.list_actions(RequestForward))
        return [attempt for attempt in attempts if attempt.request.member.member_id == member_id]

    def perform_actions(self, actions):
        actions = list(actions)
        self.actions += actions
        for action in actions:
            match action:
                case TrunkJob(attempt):
                    self.perform_actions(self.shard.handle_trunk_result(attempt, self.cut_gradient, self.now))
                case FilterJob(member):
                    self.shard.record_verdict(member.member_id, PASSED)
                case RequestForward(attempt):
                    reply = messages.ForwardReply(attempt.key, EMPTY, EMPTY, EMPTY, None)
                    if isinstance(attempt, LocalAttempt):
                        reply = messages.LocalReply(attempt.key, EMPTY, EMPTY, EMPTY, None, EMPTY)
                    elif isinstance(attempt, ShareAttempt):
                        reply = messages.ShareReply(attempt.key, attempt.sample_count, b"", (), EMPTY, b"")
                    self.send_reply(attempt.session.link, reply)
                case Send(link, messages.BackwardRequest(visit)):
                    self.send_reply(link, messages.BackwardReply(visit, EMPTY))
                case Send(link, messages.Ping(send_time)):
                    self.send_reply(link, messages.Pong(send_time))

    def send_reply(self, link, reply):
        if link in self.silent_links:
            self.unanswered.append((link, reply))
        else:
            self.deliver_reply(link, reply)

    def answer_requests(self):
        """End the silence of all agents."""
        self.silent_links = set()
        while self.unanswered:
            self.deliver_reply(*self.unanswered.popleft())

    def deliver_reply(self, link, reply):
        session = self.sessions.by_link[link]
        for _ in range(self.reply_count):
            if isinstance(reply, messages.Pong):
                self.sessions.record_pong(session, reply.send_time, self.now)
            else:
                self.perform_actions(self.shard.handle_reply(session, reply, self.now))

    def _list_planned_member_ids(self):
        return set() if self.shard.is_complete else set(self.shard.member_ids)
