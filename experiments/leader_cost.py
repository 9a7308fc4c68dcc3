"""Measures the CPU time and bytes that a large cooperative costs the leader, without any process or socket.

It drives the production Pipeline. Stand-ins for the workers answer at once, with realistic entries.
"""

import argparse
import contextlib
import cProfile
import dataclasses
import pstats
import random
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np

from guildhall.accounting.control import events
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.accounting.records import Head, chain_records, decode_record
from guildhall.accounting.steps.progress import Progress, advance_progress
from guildhall.config import Endpoint, OrchestratorConfig, Topology
from guildhall.formats.weights import decode_checkpoint
from guildhall.learning.sketches import SKETCHES_PER_STEP, sketch_samples
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.pacing import Pacer
from guildhall.orchestrator.pipeline import Pipeline, Snapshot
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.step import PlannerState
from guildhall.orchestrator.workers import WorkerPool
from guildhall.testing.simulator import model
from guildhall.transport.routes import Router, name_routes
from guildhall.wire import step_messages as messages

STEP_SECONDS = 1 / 3
WORKERS_PER_HOST = 3
# The reference workload's nodes fail this often per second, and recover as often.
FAILURE_RATE = 0.003
FAILURE_SECONDS = 20
SESSION_KEY = messages.SessionKey(b"key", b"signature")


def create_snapshot(node_counts: dict[str, int]) -> Snapshot:
    """node_counts is by member_id."""
    members = {key: [f"node-{index}" for index in range(count)] for key, count in node_counts.items()}
    genesis = model.create_genesis(
        members, visit_codec="int8", pay_rules=model.PAY_RULES, target_batch_size=10 * len(members)
    )
    control = apply_events(None, decode_record(genesis.record).events)
    generator = random.Random(0)
    changes: list[events.Change] = [
        events.NodeDataChanged(member_id, node_id, generator.randrange(10**7, 10**8), member_id + node_id)
        for member_id, node_ids in members.items()
        for node_id in node_ids
    ]
    rules = (MaxSkillGain("first", 0.0),)
    changes += [events.ProfileEdited(each, 1, rules) for each in members if generator.random() < 0.6]
    control = apply_events(control, create_events(control, changes))
    checkpoint = decode_checkpoint(genesis.checkpoint or b"")
    checkpoint = dataclasses.replace(checkpoint, second_moment=np.empty(0, np.float32))
    return Snapshot(Head(0, "hash", control.sequence), 0, PlannerState(checkpoint, control, {}), Progress())


def create_events(control: ControlState, changes: Iterable[events.Change]) -> tuple[events.Event, ...]:
    return tuple(events.Event(control.sequence + index, each) for index, each in enumerate(changes, 1))


class LeaderDriver:
    """Every second member is protected, and one profile changes per step."""

    def __init__(self, member_count: int, node_count: int, host_count: int) -> None:
        self.seconds: defaultdict[str, list[float]] = defaultdict(list)
        self.byte_counts = Counter[str]()
        self.profile = cProfile.Profile()
        self.is_profiled = False
        self._snapshot = create_snapshot({f"member-{index:04d}": node_count for index in range(member_count)})
        self._members = list(self._snapshot.state.control.members.values())
        self._generator = np.random.default_rng(0)
        self._workers = [
            Endpoint(name=f"worker-{index:03d}", host=f"host-{index // WORKERS_PER_HOST}", port=1)
            for index in range(WORKERS_PER_HOST * host_count)
        ]
        self._router, self._pool, self._now = Router(self._workers), WorkerPool(1), 10.0
        with self._measure("first routes"):
            names, member_ids = list(self._router.workers), tuple(each.member_id for each in self._members)
            routes = self._router.compute_routes(member_ids, names)
        self._routes = name_routes(member_ids, np.array(names)[routes])
        self._recovery_times = np.zeros((member_count, node_count))
        self._statuses: dict[str, messages.WorkerStatus] = {}
        self._shards: dict[str, list[int]] = {}
        self._plans: list[tuple[messages.StepKey, dict[str, list[int]]]] = []
        for worker in self._workers:
            self._pool.add_connection(worker.name, 0)

    def start_epoch(self, epoch: int) -> None:
        topology = Topology(replicas=(), workers=())
        config = OrchestratorConfig(name="leader", tls=None, topology=topology)  # type: ignore[arg-type]
        self._plans.clear()
        with self._measure("start of an epoch"):
            self._pool.start_epoch(epoch, self._now)
            membership = Membership(epoch, self._snapshot.state.control, self._pool, self._router)
            self._pipeline = Pipeline(
                self._snapshot, membership, Pacer(config), lambda *_: None, random.Random(0)
            )
            sends = self._pipeline.announce_epoch()
        self._send_messages(sends)
        self._statuses.clear()
        self._report_statuses()

    def run_step(self) -> None:
        pipeline, membership = self._pipeline, self._pipeline.membership
        self._now += STEP_SECONDS
        has_failed = self._generator.random(self._recovery_times.shape) < FAILURE_RATE * STEP_SECONDS
        self._recovery_times[has_failed] = self._now + FAILURE_SECONDS
        self._report_statuses()
        member = membership.control.members[self._members[self._generator.integers(100)].member_id]
        edit = events.ProfileEdited(member.member_id, member.profile.version + 1, member.profile.rules)
        with self._measure("begin and plan"):
            sends = pipeline.record_begin(1, create_events(membership.control, [edit]), self._now, 0.0)
        self._send_messages(sends)
        key, shards = self._plans.pop(0)
        results = {name: self._create_results(key, indexes) for name, indexes in shards.items()}
        for stage, position in ("entries", 0), ("scores", 1):
            self._receive_messages(stage, {name: each[position] for name, each in results.items()})
        with self._measure("commit"):
            (scored,) = group = pipeline.get_commit_group()
            record, previous = scored.draft.record, self._snapshot
            chain_records([record], previous.head.hash, [None])
            control = scored.state.control
            progress = advance_progress(previous.progress, previous.state.control, control, record)
            head = Head(record.model_version, "hash", record.control_sequence)
            self._snapshot = Snapshot(head, key.epoch, scored.state, progress)
            pipeline.record_commit(group, self._snapshot)

    def _report_statuses(self) -> None:
        """The leader looks at the statuses every 50 ms, so several of them change in between."""
        ready_ids = defaultdict[str, set[str]](set)
        node_indexes = defaultdict[str, set[int]](set)
        for member, times in zip(self._members, self._recovery_times.tolist(), strict=True):
            for name in self._routes[member.member_id]:
                ready_ids[name].update([member.member_id] * (min(times) < self._now))
                node_indexes[name].update(node.index for node in member.nodes.values())
        changed = {}
        for worker in self._workers:
            protected_ids = frozenset(each for each in ready_ids[worker.name] if int(each[-1]) % 2)
            status = messages.WorkerStatus(
                self._pipeline.membership.epoch,
                len(node_indexes[worker.name]),
                frozenset(ready_ids[worker.name]),
                (),
                sharing_domain=worker.host,
                trained_epoch=self._pipeline.membership.epoch,
                noisy_member_ids=protected_ids,
                protected_minimums=dict.fromkeys(protected_ids, 1),
                session_keys=(SESSION_KEY,),
                node_indexes=frozenset(node_indexes[worker.name]),
            )
            if status != self._statuses.get(worker.name):
                changed[worker.name] = self._statuses[worker.name] = status
        items, tick_count = list(changed.items()), round(STEP_SECONDS / 0.05)
        for tick in range(tick_count):
            self._receive_messages("statuses", dict(items[tick::tick_count]))
            with self._measure("routes and shards"):
                sends = self._pipeline.membership.update_routes(self._now)
                self._pipeline.can_begin_step(self._now)
            self._send_messages(sends)

    def _create_results(
        self, key: messages.StepKey, indexes: list[int]
    ) -> tuple[messages.ShardUpdate, messages.ShardScores]:
        generator, count = self._generator, len(indexes)
        entries = create_entries(count)
        entries["member_index"] = indexes
        entries["node_index"] = [next(iter(self._members[each].nodes.values())).index for each in indexes]
        is_applied = generator.random(count) < 0.6
        entries["status"] = np.where(is_applied, Status.APPLIED, Status.VETOED)
        entries["sample_count"] = 10
        entries["sample_start"] = 10 * key.step
        entries["is_protected"] = entries["has_noise"] = entries["member_index"] % 2
        entries["noise_nonce"] = generator.integers(256, size=(count, 16)) * entries["has_noise"][:, None]
        entries["fingerprint"] = generator.random((count, 4)) * is_applied[:, None]
        entries["label_product"] = generator.integers(1 << 20, size=count) * is_applied
        entries["measurement"] = generator.random(count) * ~is_applied
        entries["update_norm"] = (1 + generator.random(count)) * is_applied
        entries["trunk_norm"] = entries["update_norm"] / 2 * (1 - entries["is_protected"])
        rows = generator.choice(indexes, SKETCHES_PER_STEP * count // len(self._members))
        labels = generator.integers(2, size=len(rows), dtype=np.int32)
        sketches = sketch_samples(generator.random((len(rows), 64), np.float32), labels, labels, rows)
        seconds = tuple(generator.uniform(0.1, 0.2, count).tolist())
        applied = entries["member_index"][is_applied].tolist()
        return (
            messages.ShardUpdate(key, entries.tobytes(), sketches, seconds, (0.001,) * count, 0.005 * count),
            messages.ShardScores(
                key,
                {index: int(generator.integers(1 << 20)) for index in applied},
                dict.fromkeys(applied, 1e-6),
                messages.HostResult("weights", None),
            ),
        )

    def _receive_messages(self, stage: str, by_name: dict[str, messages.WorkerMessage]) -> None:
        frames = {name: msgspec.msgpack.encode(message) for name, message in by_name.items()}
        self.byte_counts[f"{stage} received"] += sum(map(len, frames.values()))
        decoder, sends = msgspec.msgpack.Decoder(messages.WorkerMessage), []
        with self._measure(stage):
            for name, frame in frames.items():
                sends += self._pipeline.handle_message(name, decoder.decode(frame), self._now)
        self._send_messages(sends)

    def _send_messages(self, sends: list[Send]) -> None:
        decoder = msgspec.msgpack.Decoder(messages.OrchestratorMessage)
        with self._measure("encoding"):
            frames = [msgspec.msgpack.encode(send.message) for send in sends]
        for send, frame in zip(sends, frames, strict=True):
            message, name = send.message, send.worker_names[0]
            self.byte_counts[type(message).__name__] += len(frame) * len(send.worker_names)
            if self._workers[0].name in send.worker_names:
                with self._measure(f"one worker decodes {type(message).__name__}"):
                    decoder.decode(frame)
            if isinstance(message, messages.AssignMembers):
                members = self._pipeline.membership.control.members
                self._shards[name] = [members[each.member_id].index for each in message.members]
            elif isinstance(message, messages.StartStep) and name == self._workers[0].name:
                self._plans.append((message.key, self._shards))

    @contextlib.contextmanager
    def _measure(self, stage: str) -> Iterator[None]:
        start_time = time.process_time()
        with self.profile if self.is_profiled else contextlib.nullcontext():
            yield
        self.seconds[stage].append(time.process_time() - start_time)

    def print_costs(self, title: str, count: int) -> None:
        print(f"\n{title:40} {'mean ms':>8} {'longest':>8}")
        for stage, seconds in self.seconds.items():
            print(f"{stage:40} {1000 * sum(seconds) / count:8.2f} {1000 * max(seconds):8.2f}")
        own_seconds = sum(sum(each) for stage, each in self.seconds.items() if "one worker" not in stage)
        print(f"{'the leader in total':40} {1000 * own_seconds / count:8.2f}")
        print("KB:", {name: round(size / count / 1000) for name, size in self.byte_counts.items()})
        if self.is_profiled:
            pstats.Stats(self.profile).sort_stats("cumulative").print_stats(45)
        self.seconds.clear()
        self.byte_counts.clear()
        self.profile = cProfile.Profile()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--member-count", type=int, default=4000)
    parser.add_argument("--nodes-per-member", type=int, default=2)
    parser.add_argument("--host-count", type=int, default=32)
    parser.add_argument("--step-count", type=int, default=90)
    parser.add_argument("--profile", action="store_true", help="also print the time of each function")
    options = parser.parse_args()
    driver = LeaderDriver(options.member_count, options.nodes_per_member, options.host_count)
    driver.is_profiled = options.profile
    for epoch, title in enumerate(["A new leader's first step", "A later epoch's first step"], 1):
        driver.start_epoch(epoch)
        driver.run_step()
        driver.print_costs(title, 1)
    for _ in range(options.step_count):
        driver.run_step()
    driver.print_costs("Each later step", options.step_count)


if __name__ == "__main__":
    main()
