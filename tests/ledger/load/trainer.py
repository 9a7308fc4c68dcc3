"""Makes the ledger requests of two orchestrators and a storing worker, for steps without any training.

Usage: python -m tests.ledger.load.trainer OPERATOR_CONFIG STEPS_PER_SECOND
"""

import asyncio
import contextlib
import random
import sys
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.control.quotas import allocate_batch
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import FINGERPRINT_SIZE, Status, encode_entries
from guildhall.accounting.records import CHECKPOINT_INTERVAL, StepPayload, compute_sha256, encode_record
from guildhall.accounting.steps.validation_draw import create_draw
from guildhall.config import ServiceConfig, load_config
from guildhall.errors import ConflictError, FencedError, UnavailableError
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.store.retention import get_checkpoint_version
from guildhall.ledger.store.state import advance_state
from guildhall.ledger.training.leadership import Leadership, LeaderStatus
from guildhall.ledger.training.presence import report_presence
from guildhall.orchestrator.server import HEARTBEATS_PER_TIMEOUT, LEADER_READS_PER_TIMEOUT
from guildhall.system.runtime import configure_process, exit_with_parent, run_until_signal
from guildhall.testing.workload.preload import SCORE_RANGE, _create_entry_template

MAX_STEPS_IN_FLIGHT = 50
RETRY_DELAY_SECONDS = 0.05


async def retry_request(send_request, *arguments):
    while True:
        with contextlib.suppress(UnavailableError, ConflictError):
            return await send_request(*arguments)
        await asyncio.sleep(RETRY_DELAY_SECONDS)


async def repeat_request(interval_seconds, send_request, *arguments):
    while True:
        await retry_request(send_request, *arguments)
        await asyncio.sleep(interval_seconds)


class Trainer:
    """Begins steps at a fixed rate, and commits all begun steps as one group."""

    def __init__(self, ledger, steps_per_second):
        self._ledger = ledger
        self._leadership = Leadership(ledger.store, "orchestrator-0")
        self._interval_seconds = 1 / steps_per_second
        self._generator = np.random.default_rng(0)
        self._begun_steps = asyncio.Queue(MAX_STEPS_IN_FLIGHT)

    async def run_steps(self, timeout_seconds):
        self._epoch, head = await retry_request(self._acquire_epoch)
        replicas = self._ledger.replicas
        state = await retry_request(replicas.get_state, head, head.model_version)
        self._weights = await retry_request(replicas.get_weights, head, head.model_version)
        checkpoint_version = get_checkpoint_version(head.model_version)
        self._checkpoint = await retry_request(replicas.get_checkpoint, head, checkpoint_version)
        self._template = _create_entry_template(state.control)
        self._batch_size = sum(allocate_batch(state.control).quotas.values())
        heartbeat = self._leadership.send_heartbeat, self._epoch, LeaderStatus()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(repeat_request(timeout_seconds / HEARTBEATS_PER_TIMEOUT, *heartbeat))
            tasks.create_task(self._begin_steps(state))
            while True:
                group = [await self._begun_steps.get()]
                group += [self._begun_steps.get_nowait() for _ in range(self._begun_steps.qsize())]
                await retry_request(self._commit_group, head, group)
                head = group[-1][0]

    async def _acquire_epoch(self):
        while True:
            with contextlib.suppress(FencedError):
                return await self._leadership.acquire_epoch(await self._leadership.read_leader())

    async def _begin_steps(self, state):
        while True:
            end_time = time.monotonic() + self._interval_seconds
            revision, events = await retry_request(
                self._leadership.begin_step, self._epoch, state.model_version, state.control.sequence
            )
            payload = self._create_payload(state, revision, events)
            state = advance_state(state, payload.record)
            await self._begun_steps.put((state.head, payload))
            await asyncio.sleep(end_time - time.monotonic())

    async def _commit_group(self, previous_head, group):
        heads, payloads = zip(*group, strict=True)
        incarnations = await self._ledger.replicas.store_payloads(self._epoch, previous_head, payloads)
        await retry_commit(self._leadership, self._epoch, previous_head, heads[-1], incarnations)
        await self._ledger.replicas.announce_head(heads[-1])

    def _create_payload(self, parent, revision, events):
        """The fingerprints cancel in pairs, so the weights need not change."""
        control = apply_events(parent.control, events)
        entries = self._template.copy()
        entries["profile_version"] = [member.profile.version for member in control.members.values()]
        applied = np.flatnonzero(entries["status"] == Status.APPLIED)
        entries["score"][applied] = self._generator.integers(*SCORE_RANGE, len(applied))
        half = self._generator.standard_normal((len(applied) // 2, FINGERPRINT_SIZE), np.float32)
        entries["fingerprint"][applied[: 2 * len(half)]] = np.concatenate([half, -half])
        checkpoint = None if (parent.model_version + 1) % CHECKPOINT_INTERVAL else self._checkpoint
        record = replace(
            parent.record,
            step=parent.model_version,
            parent_hash=parent.head.hash,
            epoch=self._epoch,
            begin_revision=revision,
            control_sequence=control.sequence,
            events=events,
            timestamp=time.time(),
            batch_size=self._batch_size,
            checkpoint_sha256=checkpoint and compute_sha256(checkpoint),
            validation_draw=create_draw(control, random.Random(revision)),
            workers=("worker-0",),
            entries=encode_entries(entries),
        )
        return StepPayload(encode_record(record), self._weights, checkpoint)


async def retry_commit(leadership, *arguments):
    """A ConflictError reaches the caller, which must store the steps again."""
    while True:
        with contextlib.suppress(UnavailableError):
            return await leadership.commit_steps(*arguments)
        await asyncio.sleep(RETRY_DELAY_SECONDS)


async def run_orchestrators(config, steps_per_second):
    timeout_seconds = config.topology.failure_timeout_seconds
    async with (
        LedgerClient(config.topology, config.tls) as leader,
        LedgerClient(config.topology, config.tls) as standby,
        asyncio.TaskGroup() as tasks,
    ):
        for index, ledger in enumerate([leader, standby]):
            tasks.create_task(report_presence(ledger.store, f"orchestrator-{index}", timeout_seconds))
        read_leader = Leadership(standby.store, "orchestrator-1").read_leader
        tasks.create_task(repeat_request(timeout_seconds / LEADER_READS_PER_TIMEOUT, read_leader))
        await Trainer(leader, steps_per_second).run_steps(timeout_seconds)


if __name__ == "__main__":
    exit_with_parent()
    configure_process("trainer")
    run_until_signal(run_orchestrators(load_config(Path(sys.argv[1]), ServiceConfig), float(sys.argv[2])))
