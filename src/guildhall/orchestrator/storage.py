"""The leader's use of the ledger: loading the committed state, and storing and committing steps."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

import numpy as np

from guildhall.accounting.entries import decode_entries
from guildhall.accounting.records import Head, chain_records, create_head, decode_record
from guildhall.accounting.steps.progress import advance_progress
from guildhall.config import Topology
from guildhall.errors import ConflictError, IntegrityError, UnavailableError
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.training.leadership import Leadership
from guildhall.ledger.training.training_state import load_planner_state
from guildhall.orchestrator.election import OutageTimer
from guildhall.orchestrator.metrics import StageTimer
from guildhall.orchestrator.pipeline import ScoredStep, Snapshot
from guildhall.orchestrator.step import PlannerState
from guildhall.orchestrator.uploads import Uploader

T = TypeVar("T")
RETRY_DELAY_SECONDS = 0.05
# Longer, because each attempt sends the payloads again.
STORE_RETRY_DELAY_SECONDS = 0.25

logger = logging.getLogger(__name__)


class LedgerWriter:
    """Retries while the ledger is unavailable. Raises FencedError or IsolatedError to end the epoch."""

    def __init__(self, topology: Topology, leadership: Leadership, replicas: ReplicaClient) -> None:
        # Why the replicas refuse the current request.
        self.pause_reason: str | None = None
        self._topology = topology
        self._leadership = leadership
        self._replicas = replicas
        self._committed: Snapshot | None = None

    async def load_snapshot(self, head: Head) -> Snapshot:
        """Return the state at head: from memory after a rollback, and from the replicas after a takeover."""
        if self._committed is None or self._committed.head != head:
            self._committed = await self._call_replicas(partial(self._read_snapshot, head))
        return self._committed

    async def commit_group(
        self,
        epoch: int,
        previous: Snapshot,
        group: Sequence[ScoredStep],
        uploader: Uploader,
        timer: StageTimer,
    ) -> Snapshot:
        """Return once group is committed. Raises IntegrityError or ConflictError if it cannot be stored."""
        previous_head, progress, control = previous.head, previous.progress, previous.state.control
        drafts = [step.draft for step in group]
        store = partial(uploader.store_steps, previous_head, drafts)
        stored = await self._call_replicas(store, uploader)
        records = chain_records(
            [draft.record for draft in drafts], previous_head.hash, stored.checkpoint_digests
        )
        head = create_head(drafts[-1].record, records[-1])
        steps = range(previous_head.model_version, head.model_version)
        for step in steps:
            timer.end_stage(step, "store")
        # The group must not change between attempts: any of them can still take effect.
        while True:
            # A worker of another release may encode a record differently, and no replica would have head.
            if stored.head_hash != head.hash:
                raise IntegrityError(f"the worker stored head_hash={stored.head_hash}; expected {head.hash}")
            try:
                await self._leadership.commit_steps(epoch, previous_head, head, stored.incarnations)
                break
            except UnavailableError:
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            except ConflictError as error:
                logger.warning(
                    "storing the steps below model_version=%d again: %s", head.model_version, error
                )
                await asyncio.sleep(RETRY_DELAY_SECONDS)
                stored = await self._call_replicas(store, uploader)
        for scored in group:
            progress = advance_progress(progress, control, scored.state.control, scored.draft.record)
            control = scored.state.control
        self._committed = Snapshot(head, epoch, group[-1].state, progress)
        for step in steps:
            timer.end_stage(step, "commit")
        await self._replicas.announce_head(head)
        return self._committed

    async def _read_snapshot(self, head: Head) -> Snapshot:
        version = head.model_version
        state, checkpoint, (encoded_record,) = await asyncio.gather(
            self._replicas.get_state(head, version),
            load_planner_state(self._replicas, head),
            self._replicas.get_records(head, version - 1, version),
        )
        record = decode_record(encoded_record)
        entries = decode_entries(record.entries)
        period_exponents = np.zeros(len(state.control.members), np.uint8)
        period_exponents[entries["member_index"]] = entries["period_exponent"]
        shards = {
            name: entries["member_index"][entries["worker_index"] == index].tolist()
            for index, name in enumerate(record.workers)
        }
        planner_state = PlannerState(
            checkpoint, state.control, state.skill_totals, period_exponents.tobytes(), shards, entries
        )
        return Snapshot(head, record.epoch, planner_state, state.progress)

    async def _call_replicas(self, call: Callable[[], Awaitable[T]], uploader: Uploader | None = None) -> T:
        loop = asyncio.get_running_loop()
        outage = OutageTimer("a majority of replicas", self._topology.failure_timeout_seconds, loop.time())
        try:
            while True:
                try:
                    return await call()
                except UnavailableError as error:
                    is_answering, is_accepting = await self._diagnose_failure(error)
                    outage.observe_reachability(is_answering, loop.time())
                    if uploader:
                        uploader.handle_diagnosis(is_accepting, loop.time())
                await asyncio.sleep(STORE_RETRY_DELAY_SECONDS)
        finally:
            self.pause_reason = None

    async def _diagnose_failure(self, error: UnavailableError) -> tuple[bool, bool]:
        """Set pause_reason, and return whether a majority of the replicas answers, and accepts steps."""
        statuses = {name: status for name, status in (await self._replicas.get_statuses()).items() if status}
        reasons = [
            f"{name}: {status.pause_reason}" for name, status in statuses.items() if status.pause_reason
        ]
        if self.pause_reason is None:
            logger.warning("training waits for the replicas: %s", error)
        self.pause_reason = "; ".join(reasons) or str(error)
        has_majority = self._replicas.tracker.configuration.has_majority
        accepting_names = [name for name, status in statuses.items() if not status.pause_reason]
        return has_majority(statuses), has_majority(accepting_names)
