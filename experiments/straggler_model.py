"""A workload's steps in virtual time, with the production scheduler and without tensors or processes.

The leader's Pipeline and the workers' Shards decide. Each worker is one core, the agents share the other
cores, and the costs are those of the reference workload on 32 cores. Every member counts as consenting.
"""

import argparse
import heapq
import itertools
import logging
import random
from collections import deque
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from experiments.leader_cost import create_snapshot
from guildhall.accounting.entries import Reason, Status, create_entries
from guildhall.accounting.records import Head
from guildhall.config import Disclosure, Endpoint, OrchestratorConfig, Topology, load_config
from guildhall.learning.verdict import PASSED
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.pacing import Pacer
from guildhall.orchestrator.pipeline import Pipeline
from guildhall.orchestrator.sends import Send as LeaderSend
from guildhall.orchestrator.workers import WorkerPool
from guildhall.scheduling.deadlines import TimerSettings
from guildhall.testing.checks.progress import HEALTHY_AFTER_SECONDS
from guildhall.testing.simulator import model
from guildhall.testing.workload.network import AgentLink
from guildhall.testing.workload.spec import Workload
from guildhall.testing.workload.stragglers import ABSENT, StragglerSchedule
from guildhall.transport.routes import Router, name_routes
from guildhall.transport.tls import PeerIdentity
from guildhall.wire import agent_messages as agents
from guildhall.wire import step_messages as messages
from guildhall.worker.actions import Send
from guildhall.worker.admission import AgentAdmission
from guildhall.worker.core import WorkerCore
from guildhall.worker.fallback import FallbackLimiter
from guildhall.worker.plan import StepPlan
from guildhall.worker.sessions import AgentSession, SessionRegistry
from guildhall.worker.shard import FilterJob, RestartTimers, Shard
from guildhall.worker.visits import RequestForward, TrunkJob

WORKER_COUNT = 10
AGENT_CORE_COUNT = 18
REQUEST_SECONDS, REPLY_SECONDS, NODE_SECONDS, PING_SECONDS = 0.0004, 0.0016, 0.003, 0.0001
# From a step's last verdict to the next model, and between the leader and a worker.
MODEL_SECONDS, LEADER_SECONDS = 0.035, 0.002
TICK_SECONDS = 0.05
EMPTY = memoryview(b"")


class Worker:
    def __init__(self, name: str, cluster: "Cluster") -> None:
        self.name, self.cluster, self.sessions = name, cluster, SessionRegistry()
        self.admission = AgentAdmission(self.sessions, [], model.MODEL_DIGEST, (), ())
        self.core = WorkerCore(self.sessions, self.admission, "backend", name)
        self.core.finish_loading()
        self.shard = Shard(self.sessions, TimerSettings(1.0, 10.0, 0.001), FallbackLimiter())
        self.inbox: deque[messages.AssignMembers | messages.StartStep] = deque()
        self.plan: messages.StartStep | None = None
        self.version, self._idle_time, self._timer_count = 0, 0.0, 0

    def enqueue_work(self, seconds: float, work: Callable[[float], Iterable[object]]) -> None:
        self._idle_time = max(self._idle_time, self.cluster.now) + seconds * self.cluster.draw_factor()
        self.cluster.call_at(self._idle_time, lambda: self.perform_actions(work(self.cluster.now)))

    def run_tick(self) -> None:
        self.perform_actions(self.core.handle_tick(self.cluster.now, set))
        self.cluster.call_at(self.cluster.now + TICK_SECONDS, self.run_tick)

    def handle_message(self, message: messages.OrchestratorMessage) -> None:
        if isinstance(message, messages.CloseStep) and self.plan:
            self.perform_actions(self.shard.close_step(message, self.cluster.now))
        elif isinstance(message, messages.AssignMembers | messages.StartStep):
            self.inbox.append(message)
            self.start_step()

    def start_step(self) -> None:
        while self.inbox and not self.plan and self.version <= self.cluster.version:
            if isinstance(message := self.inbox.popleft(), messages.AssignMembers):
                self.shard.assign_members(message.members)
                continue
            self.plan = message
            for member in self.shard.start_step(StepPlan(message, self.cluster.control)):
                self.enqueue_work(REQUEST_SECONDS, lambda now, m=member: self.shard.start_visit(m, now))  # type: ignore[misc]
            self.enqueue_work(0, lambda _: [RestartTimers()])
            self.perform_actions(self.shard.check_late_members(self.cluster.now))

    def perform_actions(self, actions: Iterable[object]) -> None:
        cluster = self.cluster
        for action in actions:
            match action:
                case RequestForward(attempt):
                    reply = agents.LocalReply(attempt.key, EMPTY, EMPTY, EMPTY, None, EMPTY)
                    self._send_to_agent(
                        attempt.session, reply, NODE_SECONDS * max(1, attempt.sample_count / 40)
                    )
                case Send(link, agents.Ping(send_time)):
                    self._send_to_agent(self.sessions.by_link[link], agents.Pong(send_time), PING_SECONDS)
                case TrunkJob(attempt):
                    self.perform_actions(self.shard.handle_trunk_result(attempt, EMPTY, cluster.now))
                case FilterJob(member):
                    self.shard.record_verdict(member.member_id, PASSED)
                case RestartTimers():
                    self._start_timer()
                case Send(_, messages.WorkerStatus() as message) | (messages.ShardProgress() as message):
                    cluster.send_to_leader(self.name, message)
        if self.plan and self.shard.is_complete:
            self._finish_step(self.plan)

    def _start_timer(self) -> None:
        self._timer_count += 1
        count, now = self._timer_count, self.cluster.now

        def handle_timers(now: float) -> Iterable[object]:
            is_current = self.plan and count == self._timer_count
            return [*self.shard.handle_timers(now), RestartTimers()] if is_current else []

        if self.plan:
            due_time = min(max(self.shard.get_timer_time(now), now), now + 0.1) + 0.001
            self.cluster.call_at(due_time, lambda: self.enqueue_work(0, handle_timers))

    def _send_to_agent(self, session: AgentSession, reply: Any, cpu_seconds: float) -> None:
        cluster, send_time = self.cluster, self.cluster.now
        end_time = max(send_time, heapq.heappop(cluster.core_times)) + cpu_seconds * cluster.draw_factor()
        heapq.heappush(cluster.core_times, end_time)
        schedule, link = cluster.nodes[session.link]
        arrival_time = end_time + schedule.get_delay(end_time) + link.compute_delay(reply, reply, end_time)

        def receive_reply(now: float) -> Iterable[object]:
            if isinstance(reply, agents.Pong):
                self.sessions.record_pong(session, reply.send_time, now, now - arrival_time)
                return []
            session.queue_seconds = now - arrival_time
            return self.shard.handle_reply(session, replace(reply, busy_seconds=end_time - send_time), now)

        if arrival_time != ABSENT:
            seconds = PING_SECONDS if isinstance(reply, agents.Pong) else REPLY_SECONDS
            cluster.call_at(arrival_time, lambda: self.enqueue_work(seconds, receive_reply))

    def _finish_step(self, plan: messages.StartStep) -> None:
        self.plan, self.version, decisions = None, self.version + 1, self.shard.finish_step()
        entries = create_entries(len(decisions))
        entries["member_index"] = indexes = [each.member.index for each in decisions]
        entries["status"] = [each.verdict.status if each.verdict else 0 for each in decisions]
        entries["reason"] = [each.verdict.reason if each.verdict else 0 for each in decisions]
        entries["period_exponent"] = [plan.period_exponents[index] for index in indexes]
        entries["node_index"] = [each.attempt.node.index if each.attempt else 0 for each in decisions]
        entries["sample_count"] = [each.attempt.sample_count if each.attempt else 0 for each in decisions]
        seconds = tuple(each.visit_seconds for each in decisions)
        round_trips = tuple(each.attempt.round_trip_seconds if each.attempt else 0.0 for each in decisions)
        delay_seconds = self.sessions.take_pong_delay()
        scores = dict.fromkeys(entries["member_index"][entries["status"] == Status.APPLIED].tolist(), 0)
        update = messages.ShardUpdate(
            plan.key, entries.tobytes(), b"", seconds, round_trips, 3 + len(indexes), (), delay_seconds
        )
        result = messages.ShardScores(
            plan.key, scores, dict.fromkeys(scores, 0.0), messages.HostResult("", None)
        )
        for message in update, result:
            self.cluster.send_to_leader(self.name, message)
        if all(worker.version >= self.version for worker in self.cluster.workers.values()):
            self.cluster.call_at(self.cluster.now + MODEL_SECONDS, self.cluster.advance_model)


class Cluster:
    def __init__(self, workload: Workload) -> None:
        self.now, self.version = 1000.0, 0
        self.core_times = [0.0] * AGENT_CORE_COUNT
        # By step: its end and its entries.
        self.steps: list[tuple[float, Any]] = []
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._counter, self._generator = itertools.count(), random.Random(workload.seed)
        cohorts = workload.get_member_cohorts()
        snapshot = create_snapshot({key: cohort.nodes_per_member for key, cohort in cohorts.items()})
        self.control = snapshot.state.control
        self.workers = {name: Worker(name, self) for name in map("worker-{}".format, range(WORKER_COUNT))}
        router, pool = Router(Endpoint(name=name, host=name, port=1) for name in self.workers), WorkerPool(1)
        config = OrchestratorConfig(name="leader", tls=None, topology=Topology(replicas=(), workers=()))  # type: ignore[arg-type]
        membership = Membership(1, self.control, pool, router)
        self._pipeline = Pipeline(snapshot, membership, Pacer(config), lambda *_: None, self._generator)
        self.nodes: dict[Any, tuple[StragglerSchedule, AgentLink]] = {}
        indexes = router.compute_routes(tuple(cohorts), list(self.workers))
        for member_id, route in name_routes(cohorts, np.array(list(self.workers))[indexes]).items():
            for node_id, node in self.control.members[member_id].nodes.items():
                link, name = (member_id, node_id), f"{member_id}-{node_id}"
                self.nodes[link] = StragglerSchedule(workload, name), AgentLink(workload, member_id, name)
                hello = agents.Hello(
                    model.MODEL_DIGEST, node.sample_count, node.dataset_digest or "", can_run_trunk=True
                )
                hello = replace(hello, disclosure=Disclosure.MEMBERS)
                peer = PeerIdentity(node_id, "agent", member_id, model.CERTIFICATE_SERIAL)
                for worker_name in route:
                    list(self.workers[worker_name].sessions.add_session(AgentSession(link, peer, hello)))
        for name, worker in self.workers.items():
            pool.add_connection(name, 0)
            worker.perform_actions(worker.core.start_epoch("leader", 1, self.control))
            worker.run_tick()
        self._run_tick()

    def draw_factor(self) -> float:
        return self._generator.lognormvariate(-0.125, 0.5)

    def call_at(self, time: float, function: Callable[[], None]) -> None:
        heapq.heappush(self._events, (time, next(self._counter), function))

    def run_while(self, condition: Callable[[], bool]) -> None:
        while condition():
            self.now, _, function = heapq.heappop(self._events)
            function()

    def advance_model(self) -> None:
        self.version += 1
        for worker in self.workers.values():
            worker.start_step()

    def send_to_leader(self, name: str, message: messages.WorkerMessage) -> None:
        def deliver_message() -> None:
            self._send_messages(self._pipeline.handle_message(name, message, self.now))
            if self._pipeline.get_commit_group():
                self._advance_pipeline()

        self.call_at(self.now + LEADER_SECONDS, deliver_message)

    def _run_tick(self) -> None:
        self._advance_pipeline()
        self.call_at(self.now + TICK_SECONDS, self._run_tick)

    def _advance_pipeline(self) -> None:
        pipeline = self._pipeline
        for scored in pipeline.get_commit_group():
            head = Head(scored.draft.record.model_version, "hash", self.control.sequence)
            pipeline.record_commit(
                [scored], type(pipeline.committed)(head, 1, scored.state, pipeline.committed.progress)
            )
            self.steps.append((self.now, scored.state.entries))
        pipeline.membership.update_routes(self.now)
        while pipeline.can_begin_step(self.now):
            self._send_messages(pipeline.record_begin(1, (), self.now, 0.0))

    def _send_messages(self, sends: Iterable[LeaderSend]) -> None:
        for send in sends:
            for worker in map(self.workers.__getitem__, send.worker_names):
                self.call_at(self.now + LEADER_SECONDS, lambda w=worker, s=send: w.handle_message(s.message))  # type: ignore[misc]

    def count_healthy_skips(self, step: int) -> int:
        (start_time, _), (end_time, entries) = self.steps[step - 1 : step + 1]
        members = list(self.control.members.values())
        is_missed = (entries["status"] == Status.SKIPPED) & (entries["reason"] != Reason.NOT_DUE)
        return sum(
            any(
                not self.nodes[member.member_id, node_id][0].has_fault(
                    start_time - HEALTHY_AFTER_SECONDS, end_time
                )
                for node_id in member.nodes
            )
            for member in map(members.__getitem__, entries["member_index"][is_missed])
        )


def describe_run(workload: Workload) -> str:
    cluster, first_step = Cluster(workload), workload.warmup_step_count
    cluster.run_while(lambda: len(cluster.steps) < first_step)
    end_time = cluster.now + workload.duration_seconds
    cluster.run_while(lambda: cluster.now < end_time)
    durations = np.diff([time for time, _ in cluster.steps])
    timed = durations[first_step - 1 :]
    skip_count = sum(map(cluster.count_healthy_skips, range(first_step, len(cluster.steps))))
    long_steps = np.flatnonzero(durations > 2 * np.median(timed))[:16]
    return (
        f"seed={workload.seed}: {len(timed) / workload.duration_seconds:.2f} steps/s, median "
        f"{np.median(timed):.3f} s, {skip_count} healthy members skipped; long steps: "
        + " ".join(f"{index + 1}:{durations[index]:.1f}" for index in long_steps)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--duration-seconds", type=float, default=30)
    parser.add_argument("--without-stragglers", action="store_true")
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    workload = replace(load_config(options.workload, Workload), duration_seconds=options.duration_seconds)
    if options.without_stragglers:
        stragglers = replace(workload.stragglers, absent_fraction=0, delayed_fraction=0)
        workload = replace(workload, stragglers=stragglers)
    for seed in range(1, options.seeds + 1):
        print(describe_run(replace(workload, seed=seed)), flush=True)


if __name__ == "__main__":
    main()
